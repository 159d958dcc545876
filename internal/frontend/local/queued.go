package local

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
)

// maxCommits is the rounds of several seconds.
const maxCommits = 256

// unsealed times the queue in front of the state machines: from an entry's commit until a majority has applied it.
// A replica's vote and its confirmation travel together if it keeps up, so that wait has no round trip or sync in it.
//
// Restored: a commit is forgotten once the log has passed it, or if the log does not have it.
type unsealed struct {
	commits []commit
	// least is the shortest that the first of them had waited at any look since the last take, if there was one.
	least  time.Duration
	looked bool
}

type commit struct {
	position uint64
	seen     time.Time
}

func (u *unsealed) look(view *consensus.View, now time.Time) {
	applied := view.Confirmed.Position
	if !view.Accepting || view.Ahead != 0 { // Its calls go to peers.
		applied = max(applied, view.Reached)
	}
	u.commits = slices.DeleteFunc(u.commits, func(c commit) bool { return c.position <= applied || c.position > view.Committed })
	if n := len(u.commits); view.Committed > applied && (n == 0 || n < maxCommits && u.commits[n-1].position < view.Committed) {
		u.commits = append(u.commits, commit{view.Committed, now})
	}
	if waited := u.waited(now); !u.looked || waited < u.least {
		u.least, u.looked = waited, true
	}
}

func (u *unsealed) waited(now time.Time) time.Duration {
	if len(u.commits) == 0 {
		return 0
	}
	return now.Sub(u.commits[0].seen)
}

// take returns the least wait of a period, and begins the next.
func (u *unsealed) take(now time.Time) time.Duration {
	if !u.looked {
		return u.waited(now)
	}
	u.looked = false
	return u.least
}

// A linkFloor is the part of the links' wait that is no queue. The kernel keeps a least round trip for minutes,
// so a path that has become longer looks like a full one, and would keep an overload going.
//
// Restored: it is never above the wait, and rises towards it.
type linkFloor time.Duration

// above returns the rest of a period's wait. The floor reaches that in a few seconds, or in an overload in about a minute.
func (f *linkFloor) above(wait time.Duration, overloaded bool) time.Duration {
	floor, periods := min(max(time.Duration(*f), 0), wait), time.Duration(32)
	if overloaded {
		periods = 512
	}
	*f = linkFloor(floor + (wait-floor)/periods)
	return wait - floor
}
