package sim

import (
	"bytes"
	"math/bits"
	"reflect"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// network is worse than TCP in every way but one: a packet that is damaged by chance is dropped, as
// its checksum would ensure.
type network struct {
	latency time.Duration
	// loss, duplication and straggling are chances for each packet.
	loss, duplication, straggling float64
	// cut[from] is the seats that from cannot reach, and lag[from][to] is an extra delay.
	cut [protocol.MaxSeats]protocol.Seats
	lag [protocol.MaxSeats][protocol.MaxSeats]time.Duration
	// perByte is how long a byte of checkpoint blobs occupies a replica's link, and busy is
	// when each link is next free.
	perByte time.Duration
	busy    [protocol.MaxSeats]time.Duration
	// arriving is the seats whose huge batches seem to be on their way to everybody.
	arriving protocol.Seats
	// tamper, if set, sees each consensus message, and returns the message to deliver, or nil to
	// drop it.
	tamper func(from, to *node, message protocol.Message) protocol.Message
}

type packet struct {
	from, to protocol.Seat
	// blobs is set if the bytes are a message between checkpointers, and not a consensus message.
	blobs bool
	bytes []byte
	// heartbeat, if set, is what the bytes would decode to, and stands in for them.
	heartbeat *protocol.Heartbeat
}

// encoded returns the packet with its message as bytes only.
func (p packet) encoded() packet {
	if p.heartbeat != nil {
		p.bytes, p.heartbeat = protocol.Encode(nil, p.heartbeat), nil
	}
	return p
}

func (g *Group) send(from *node, mail any) {
	switch mail := mail.(type) {
	case replica.Blobs:
		g.transmit(packet{from: from.seat, to: mail.To, blobs: true, bytes: mail.Data})
	case protocol.Send:
		sampled := g.random.IntN(256) == 0
		if heartbeat, ok := mail.Message.(*protocol.Heartbeat); ok && g.network.tamper == nil && mail.To.Count() == 1 && detachable(heartbeat) {
			p := packet{from: from.seat, to: protocol.Seat(bits.TrailingZeros16(uint16(mail.To))), heartbeat: heartbeat}
			if sampled {
				g.sample(g.enclose(p).packet)
			}
			g.transmit(p)
			return
		}
		encoded := protocol.Encode(make([]byte, 0, 256), mail.Message)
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
					g.transmit(packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)})
				}
			}
		}
	}
}

// sample offers a message to the donors, and checks that a copied heartbeat equals its decoded
// bytes.
func (g *Group) sample(p packet) {
	message, err := protocol.DecodeMessage(p.encoded().bytes)
	if p.heartbeat != nil && (err != nil || !reflect.DeepEqual(message, p.heartbeat)) {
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
		if p.blobs && w.perByte > 0 {
			w.busy[p.to] = max(w.busy[p.to], g.now) + w.perByte*time.Duration(len(p.bytes))
			delay += w.busy[p.to] - g.now
		}
		if g.schedule(delay, g.enclose(p)); !g.chance(w.duplication) {
			return
		}
		p = p.encoded()
	}
}

// happen is a packet's arrival.
func (e *envelope) happen(g *Group) {
	switch to := g.nodes[e.to]; {
	case !to.up():
	case e.blobs:
		to.deliver(replica.Checkpointer, replica.BlobsReceived{From: e.from, Data: bytes.Clone(e.bytes)})
	case e.heartbeat != nil:
		if to.deliver(replica.Consensus, protocol.Received{From: e.from, Message: e.heartbeat}) {
			to.opened = append(to.opened, e)
			return
		}
	default:
		// A decoded message points into its bytes, so each receiver needs its own copy.
		if message, err := protocol.DecodeMessage(bytes.Clone(e.bytes)); err == nil {
			to.deliver(replica.Consensus, protocol.Received{From: e.from, Message: message})
		}
	}
	g.envelopes = append(g.envelopes, e)
}

func seatsOf(nodes ...*node) (seats protocol.Seats) {
	for _, n := range nodes {
		seats = seats.With(n.seat)
	}
	return seats
}

// sever stops what one side sends to the rest.
func (g *Group) sever(side protocol.Seats) {
	for _, n := range g.nodes {
		if side.Has(n.seat) {
			g.network.cut[n.seat] |= ^side
		}
	}
}

// partition cuts one side off from the rest, both ways.
func (g *Group) partition(side protocol.Seats) {
	g.tell("fault", "%v are cut off", side)
	g.sever(side)
	g.sever(^side)
}

func (g *Group) heal() {
	g.tell("fault", "the network heals")
	g.network = network{latency: g.network.latency}
}
