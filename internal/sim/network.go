package sim

import (
	"bytes"
	"math/bits"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// network is worse than TCP in every way but one: a packet that is damaged by
// chance is lost, as its checksum would have it.
type network struct {
	latency time.Duration
	// loss, duplication and straggling are chances for each packet.
	loss, duplication, straggling float64
	// cut[from] is the seats that from cannot reach, and lag[from][to] a delay on top.
	cut [core.MaxSeats]core.Seats
	lag [core.MaxSeats][core.MaxSeats]time.Duration
	// perByte is what a byte of pieces takes on a replica's link, which is busy until then.
	perByte time.Duration
	busy    [core.MaxSeats]time.Duration
	// thin is set if no leader is to be a hub.
	thin bool
	// tamper, if set, sees each of the cores' messages, and returns another or nil.
	tamper func(from, to *node, message core.Message) core.Message
}

type packet struct {
	from, to core.Seat
	// pieces is set if the bytes are a keeper's, and not the core's.
	pieces bool
	bytes  []byte
	// pulse, if set, is what the bytes would decode to, and stands in for them.
	pulse *core.Pulse
}

// spelled returns the packet as bytes alone.
func (p packet) spelled() packet {
	if p.pulse != nil {
		p.bytes, p.pulse = core.Encode(nil, p.pulse), nil
	}
	return p
}

func (g *Group) send(from *node, mail any) {
	switch mail := mail.(type) {
	case replica.Pieces:
		g.transmit(packet{from: from.seat, to: mail.To, pieces: true, bytes: mail.Data})
	case core.Send:
		sampled := g.random.IntN(256) == 0
		if pulse, ok := mail.Message.(*core.Pulse); ok && g.network.tamper == nil && mail.To.Count() == 1 && detachable(pulse) {
			p := packet{from: from.seat, to: core.Seat(bits.TrailingZeros16(uint16(mail.To))), pulse: pulse}
			if sampled {
				g.sample(g.enclose(p).packet)
			}
			g.transmit(p)
			return
		}
		encoded := core.Encode(make([]byte, 0, 256), mail.Message)
		if sampled {
			g.sample(packet{bytes: encoded})
		}
		for _, to := range g.nodes {
			switch tamper := g.network.tamper; {
			case !mail.To.Has(to.seat):
			case tamper == nil:
				g.transmit(packet{from: from.seat, to: to.seat, bytes: encoded})
			default:
				if message := tamper(from, to, mail.Message); message != nil {
					g.transmit(packet{from: from.seat, to: to.seat, bytes: core.Encode(nil, message)})
				}
			}
		}
	}
}

// sample gives a message to the donors, and checks that a pulse is what its bytes would be.
func (g *Group) sample(p packet) {
	message, err := core.DecodeMessage(p.spelled().bytes)
	if p.pulse != nil && (err != nil || !reflect.DeepEqual(message, p.pulse)) {
		g.fail("a pulse from %v is not the same once encoded and decoded", p.from)
	} else if err == nil {
		g.donors.keep(g, message)
	}
}

func (g *Group) transmit(p packet) {
	w := &g.network
	if int(p.to) >= len(g.nodes) || w.cut[p.from].Has(p.to) || g.chance(w.loss) {
		return
	}
	for {
		delay := g.between(w.latency, 3*w.latency/2) + w.lag[p.from][p.to]
		if g.chance(w.straggling) {
			delay += g.between(0, pick(g, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second))
		}
		if p.pieces && w.perByte > 0 {
			w.busy[p.to] = max(w.busy[p.to], g.now) + w.perByte*time.Duration(len(p.bytes))
			delay += w.busy[p.to] - g.now
		}
		if g.schedule(delay, g.enclose(p)); !g.chance(w.duplication) {
			return
		}
		p = p.spelled()
	}
}

// happen is a packet's arrival.
func (e *envelope) happen(g *Group) {
	switch to := g.nodes[e.to]; {
	case !to.up():
	case e.pieces:
		to.deliver(replica.Keeper, replica.PiecesReceived{From: e.from, Data: bytes.Clone(e.bytes)})
	case e.pulse != nil:
		if to.deliver(replica.Core, core.Received{From: e.from, Message: e.pulse}) {
			to.opened = append(to.opened, e)
			return
		}
	default:
		// A message shares the bytes it was decoded from, and each node's are its own.
		if message, err := core.DecodeMessage(bytes.Clone(e.bytes)); err == nil {
			to.deliver(replica.Core, core.Received{From: e.from, Message: message})
		}
	}
	g.envelopes = append(g.envelopes, e)
}

func seatsOf(nodes ...*node) (seats core.Seats) {
	for _, n := range nodes {
		seats = seats.With(n.seat)
	}
	return seats
}

// sever stops what one side sends to the rest.
func (g *Group) sever(side core.Seats) {
	for _, n := range g.nodes {
		if side.Has(n.seat) {
			g.network.cut[n.seat] |= ^side
		}
	}
}

// partition cuts one side off from the rest, both ways.
func (g *Group) partition(side core.Seats) {
	g.tell("fault", "%v are cut off", side)
	g.sever(side)
	g.sever(^side)
}

func (g *Group) heal() {
	g.tell("fault", "the network heals")
	g.network = network{latency: g.network.latency}
}
