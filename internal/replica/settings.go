package replica

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// NoticeOverruled reports that the group's settings differ from those that this replica is
// configured with.
const NoticeOverruled protocol.NoticeKind = "overruled"

const (
	// proposeTicks is the interval between proposals. It is long enough for most proposals to reach
	// the log before the next is made.
	proposeTicks = 8
	// overruledAfter is for how many proposals the settings must differ before that is reported.
	overruledAfter = 25
)

// proposer submits this replica's configured settings to the group, as its vote.
type proposer struct {
	pause, differed uint8
	// settled says that the last proposal found no votes to wait for.
	settled bool
}

// settling reports whether a new group may be about to vote for other settings than its defaults.
func (m *stateMachine) settling() bool { return !m.proposer.settled && m.kv.IsNew() }

func (m *stateMachine) propose(post func(any)) {
	p := &m.proposer
	if p.pause = (p.pause + 1) % proposeTicks; p.pause != 0 {
		return
	}
	vote, group, agreed := m.kv.Propose(int(m.config.Seat), m.config.Settings)
	if !m.sound() {
		return
	}
	if vote != nil {
		m.submit(vote, post)
	}
	if p.settled = agreed || !m.kv.Undecided(); agreed {
		p.differed = 0
	} else if p.differed = min(p.differed, overruledAfter) + 1; p.differed == overruledAfter {
		detail := fmt.Sprintf("the group has quota %d KiB and history %d KiB", group.QuotaBytes>>10, group.HistoryBytes>>10)
		post(protocol.Notice{Kind: NoticeOverruled, Detail: detail})
	}
}
