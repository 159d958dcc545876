package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// An election loses a write if one of its voters has gone back in time with its memory. The write's other holders
// were away then, and their seals prove the loss when they return. By that time the log may have been trimmed.
// So each entry repeats the [Handover] of an election until the leader has heard from every seat.

// handOver records in a ballot's first entry which entry it follows. A new epoch answers for all before it.
func handOver(env *environment, first, tip *Entry) {
	if first.Resets() {
		first.Handovers = nil
		return
	}
	handover := Handover{From: tip.Certificate.Ballot, Position: tip.Position, To: first.Certificate.Ballot, Unheard: env.all()}
	first.Handovers = append(slices.Clone(first.Handovers), handover)
}

// settleHandovers strikes out the seats whose seals the leader has seen in its ballot. If too many handovers
// are left, it keeps the first that each seat has missed, and then the latest.
func settleHandovers(env *environment, peers *peerTable, e *Entry) {
	if len(e.Handovers) == 0 {
		return
	}
	unheard := peers.where(env, func(seat Seat, p *peer) bool {
		return seat != env.self() && (p.status.Promised != e.Certificate.Ballot || !p.status.Finished())
	})
	var open []Handover
	for _, h := range e.Handovers {
		if h.Unheard &= unheard; h.Unheard != 0 {
			open = append(open, h)
		}
	}
	if len(open) > MaxHandovers {
		spare := 0
		for i := len(open) - 1; i > 0; i-- {
			if open[i].Unheard == open[i-1].Unheard {
				spare = i
			}
		}
		open = slices.Delete(open, spare, spare+1)
	}
	e.Handovers = open
}

// skips reports whether the log that ends in an entry is known to have passed over a point.
func skips(e *Entry, p Point) bool {
	return slices.ContainsFunc(e.Handovers, func(h Handover) bool {
		return p.Above(Point{Ballot: h.From, Position: h.Position}) && h.To.Above(p.Ballot)
	})
}
