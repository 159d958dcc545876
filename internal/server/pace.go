package server

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	// A replica that has just spoken to the others keeps quiet for an eighth of
	// what a request takes, within these bounds. So an idle group answers at once,
	// and a busy or a distant one says more in fewer messages.
	minInterval, maxInterval = time.Millisecond, 5 * time.Millisecond
	// hubInterval is the least time between a hub's entries. Each costs every
	// replica two synced writes.
	hubInterval = 2 * time.Millisecond
	// quickCommit is the longest that a commit may take for a hub to be worth its
	// two further hops. With slower rounds there are few messages to save.
	quickCommit = 8 * time.Millisecond
	// carryStep is how much more a hub offers to carry after each good tick.
	carryStep = 256
	// A leader that was too slow as a hub waits between these many ticks to try again.
	minRest, maxRest = 8, 2400
)

func quietInterval(latency time.Duration, aroundHub bool) time.Duration {
	least := minInterval
	if aroundHub {
		least = hubInterval
	}
	return min(max(latency/8, least), maxInterval)
}

// pace decides when the node speaks to its peers, and, if it leads, up to what size it
// passes their batches on as a hub. Nothing here bears on safety, and at each tick the
// node speaks regardless.
type pace struct {
	seat protocol.Seat
	// spoke is when the node last did, and told its news at that time.
	spoke time.Time
	told  [2]uint64
	// proposed is when the log grew to tip, and held is set if an entry has been held back since.
	proposed time.Time
	tip      uint64
	held     bool

	// timed is an entry whose commit is being timed, since began.
	timed uint64
	began time.Time
	// quick is set if a commit has been quick since the view that was reviewed.
	quick    bool
	reviewed consensus.View
	carried  uint64
	// rest is the ticks until it may be a hub again, and penalty the last such wait.
	rest, penalty uint
}

func (p *pace) leads(view *consensus.View) bool {
	return view.Leader != protocol.Ballot{} && view.Leader.Seat == p.seat
}

// news is what the others wait for around a hub: from a follower what it has stored
// and applied, and from the hub what a majority has.
func (p *pace) news(view *consensus.View) [2]uint64 {
	if p.leads(view) {
		return [2]uint64{view.Committed, view.Confirmed.Position}
	}
	return [2]uint64{view.Stored, view.Applied.Position}
}

// wait returns how much longer the node should keep quiet. Around a hub messages
// are few and hops many, so news does not wait.
func (p *pace) wait(view *consensus.View, interval time.Duration, now time.Time) time.Duration {
	wait := interval - now.Sub(p.spoke).Abs()
	switch {
	case view.UsesHub && p.news(view) != p.told:
		return 0
	case p.held:
		return min(wait, interval-now.Sub(p.proposed).Abs())
	}
	return wait
}

// holds reports whether it is too soon for a hub's next entry.
func (p *pace) holds(view *consensus.View, interval time.Duration, now time.Time) bool {
	p.held = view.UsesHub && p.leads(view) && now.Sub(p.proposed).Abs() < interval
	return p.held
}

func (p *pace) observe(view *consensus.View, spoke bool, now time.Time) {
	if spoke {
		p.spoke, p.told = now, p.news(view)
	}
	if view.Tip != p.tip {
		p.proposed, p.tip = now, view.Tip
	}
	if p.timed != 0 && (view.Committed >= p.timed || view.Tip < p.timed) {
		p.timed, p.quick = 0, p.quick || now.Sub(p.began).Abs() < quickCommit
	}
	if p.timed == 0 && view.Committed < view.Tip {
		p.timed, p.began = view.Tip, now
	}
}

// review lets a leader carry more while commits are quick and several replicas have
// batches for each entry. If it fills its own link they slow down, and it backs off.
// A link that is too thin for any hub would be filled by every try, so tries grow rare.
func (p *pace) review(view *consensus.View) protocol.HubLimit {
	busy := 2*(view.Ordered-p.reviewed.Ordered) > 5*(view.Tip-p.reviewed.Tip)
	slow := !p.quick && (view.Committed < view.Tip || view.Committed != p.reviewed.Committed)
	switch p.rest = max(min(p.rest, maxRest), 1) - 1; {
	case !p.leads(view) || p.rest > 0:
		p.carried = 0
	case p.quick && busy:
		p.carried, p.penalty = min(p.carried+carryStep, smallBatch), p.penalty*31/32
	case p.carried > 0:
		if p.carried = min(p.carried, smallBatch) / (2 * carryStep) * carryStep; p.carried == 0 && slow {
			p.penalty = min(4*p.penalty+minRest, maxRest)
			p.rest = p.penalty
		}
	}
	p.quick, p.reviewed = false, *view
	return protocol.HubLimit{Bytes: p.carried}
}
