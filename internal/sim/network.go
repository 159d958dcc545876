package sim

import (
	"bytes"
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
	// tamper, if set, sees each of the cores' messages, and returns another or nil.
	tamper func(from, to *node, message core.Message) core.Message
}

type packet struct {
	from, to core.Seat
	// pieces is set if the bytes are a keeper's, and not the core's.
	pieces bool
	bytes  []byte
}

func (g *Group) send(from *node, mail any) {
	switch mail := mail.(type) {
	case replica.Pieces:
		g.transmit(packet{from.seat, mail.To, true, mail.Data})
	case core.Send:
		encoded := core.Encode(make([]byte, 0, 256), mail.Message)
		if g.random.IntN(256) == 0 {
			g.donors.keepMessage(g, encoded)
		}
		for _, to := range g.nodes {
			switch tamper := g.network.tamper; {
			case !mail.To.Has(to.seat):
			case tamper == nil:
				g.transmit(packet{from.seat, to.seat, false, encoded})
			default:
				if message := tamper(from, to, mail.Message); message != nil {
					g.transmit(packet{from.seat, to.seat, false, core.Encode(nil, message)})
				}
			}
		}
	}
}

func (g *Group) transmit(p packet) {
	w := &g.network
	if int(p.to) >= len(g.nodes) || w.cut[p.from].Has(p.to) || g.chance(w.loss) {
		return
	}
	for again := true; again; again = g.chance(w.duplication) {
		delay := g.between(w.latency, 3*w.latency/2) + w.lag[p.from][p.to]
		if g.chance(w.straggling) {
			delay += g.between(0, pick(g, 20*time.Millisecond, 200*time.Millisecond, 3*time.Second))
		}
		if p.pieces && w.perByte > 0 {
			w.busy[p.to] = max(w.busy[p.to], g.now) + w.perByte*time.Duration(len(p.bytes))
			delay += w.busy[p.to] - g.now
		}
		g.schedule(delay, &action{packet: p})
	}
}

func (g *Group) arrive(p packet) {
	to := g.nodes[p.to]
	if !to.up() {
		return
	}
	if p.pieces {
		to.deliver(replica.Keeper, replica.PiecesReceived{From: p.from, Data: bytes.Clone(p.bytes)})
		return
	}
	// A message shares the bytes it was decoded from, and each node's are its own.
	if message, err := core.DecodeMessage(bytes.Clone(p.bytes)); err == nil {
		to.deliver(replica.Core, core.Received{From: p.from, Message: message})
	}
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
