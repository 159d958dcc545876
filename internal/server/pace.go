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
	seat  core.Seat
	spoke time.Time

	// timed is an entry whose commit is being timed, since began.
	timed uint64
	began time.Time
	// quick is set if a commit has been quick since the last tick, and tip and
	// ordered are the view's at that tick.
	quick        bool
	tip, ordered uint64
	carried      uint64
}

// wait returns how much longer the core should keep quiet. Around a hub the group
// goes in step, with one message each way for an entry: a follower answers when it
// has stored the entry, and the hub goes on when a majority has. Neither waits long.
func (p *pace) wait(view *core.View, interval time.Duration, written bool, now time.Time) time.Duration {
	switch hub := view.Leader.Seat == p.seat; {
	case !view.Gathered:
	case !hub && written:
		return 0
	case !hub && !view.Durable, hub && view.Committed < view.Tip:
		interval *= 3
	}
	return interval - now.Sub(p.spoke).Abs()
}

func (p *pace) observe(view *core.View, now time.Time) {
	if p.timed != 0 && (view.Committed >= p.timed || view.Tip < p.timed) {
		p.timed, p.quick = 0, p.quick || now.Sub(p.began).Abs() < quickCommit
	}
	if p.timed == 0 && view.Committed < view.Tip {
		p.timed, p.began = view.Tip, now
	}
}

// review lets a leader carry more while commits are quick and many replicas have
// batches for each entry. If it fills its own link they slow down, and it backs off.
func (p *pace) review(view *core.View, _ time.Time) core.Carry {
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
