package server

import (
	"os"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// knob reads the setting of an experiment.
func knob(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("KEELHAUL_TRY_" + name)); err == nil {
		return n
	}
	return usual
}

var (
	// roundInterval is the least time between a hub's rounds.
	roundInterval = time.Duration(knob("ROUND", 1500)) * time.Microsecond
	mostCarried   = uint64(knob("CARRY", smallBatch))
	pipe          = knob("PIPE", 300)
	quickSeal     = knob("QUICK", 1)
	alwaysCarry   = knob("ALWAYS", 0) == 1
	readsInLog    = knob("READS_IN_LOG", 0) == 1
)

const (
	// quickCommit is the longest that a commit may take for a hub to be worth its
	// two further hops. With slower rounds there are few messages to save.
	quickCommit = 8 * time.Millisecond
	// carryStep is how much more a hub offers to carry after each good tick.
	carryStep = 256
)

// pace decides when the core speaks, and how much it carries if it leads. Nothing
// here bears on safety, and all of it is overwritten or clamped at each tick.
type pace struct {
	seat            core.Seat
	spoke, proposed time.Time
	told            [2]uint64
	last            uint64
	held            bool

	// timed is an entry whose commit is being timed, since began.
	timed uint64
	began time.Time
	// quick is set if a commit has been quick since the last tick, and tip and
	// ordered are the view's at that tick.
	quick        bool
	tip, ordered uint64
	carried      uint64
}

// news is what the others wait for around a hub: from a follower what it has stored
// and applied, and from the hub what a majority has.
func (p *pace) news(view *core.View) [2]uint64 {
	if view.Leader.Seat == p.seat {
		return [2]uint64{view.Committed, view.Confirmed.Position * uint64(quickSeal)}
	}
	return [2]uint64{view.Stored, view.Applied.Position * uint64(quickSeal)}
}

// wait returns how much longer the core should keep quiet.
func (p *pace) wait(view *core.View, interval time.Duration, now time.Time) time.Duration {
	if view.Gathered && p.news(view) != p.told {
		return 0
	}
	wait := interval - now.Sub(p.spoke).Abs()
	if view.Gathered && view.Leader.Seat == p.seat {
		if next := p.entryWait(view, interval, now); next > 0 || p.held {
			return min(wait, next)
		}
	}
	return wait
}

func (p *pace) entryWait(view *core.View, interval time.Duration, now time.Time) time.Duration {
	if view.Committed < view.Tip {
		interval = interval * time.Duration(pipe) / 100
	}
	return interval - now.Sub(p.proposed).Abs()
}

// early reports whether it is too soon for a hub's next entry.
func (p *pace) early(view *core.View, interval time.Duration, now time.Time) bool {
	p.held = view.Gathered && view.Leader.Seat == p.seat && p.entryWait(view, interval, now) > 0
	return p.held
}

func (p *pace) observe(view *core.View, spoke bool, now time.Time) {
	if spoke {
		p.spoke, p.told = now, p.news(view)
	}
	if view.Tip != p.last {
		p.proposed, p.last = now, view.Tip
	}
	if p.timed != 0 && (view.Committed >= p.timed || view.Tip < p.timed) {
		p.timed, p.quick = 0, p.quick || now.Sub(p.began).Abs() < quickCommit
	}
	if p.timed == 0 && view.Committed < view.Tip {
		p.timed, p.began = view.Tip, now
	}
}

// review lets a leader carry more while commits are quick and many replicas have
// batches for each entry. If it fills its own link they slow down, and it backs off.
func (p *pace) review(view *core.View) core.Carry {
	busy := 2*(view.Ordered-p.ordered) > 5*(view.Tip-p.tip)
	switch {
	case view.Leader == core.Ballot{} || view.Leader.Seat != p.seat:
		p.carried = 0
	case alwaysCarry:
		p.carried = 1 << 30
	case p.quick && busy:
		p.carried = min(p.carried+carryStep, mostCarried)
	default:
		p.carried = min(p.carried, mostCarried) / (2 * carryStep) * carryStep
	}
	p.quick, p.tip, p.ordered = false, view.Tip, view.Ordered
	return core.Carry{Bytes: p.carried}
}
