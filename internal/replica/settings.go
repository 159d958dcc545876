package replica

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/core"
)

// NoteOverruled says that the group's settings are not this replica's.
const NoteOverruled core.NoteKind = "overruled"

const (
	// proposeTicks is long enough for most votes to reach the log before the next.
	proposeTicks = 8
	// overruledAfter is how many proposals a difference must outlast to be told of.
	overruledAfter = 25
)

// proposer puts the configured settings to the group.
type proposer struct{ pause, differed uint8 }

func (m *machine) propose(post func(any)) {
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
	if agreed {
		p.differed = 0
	} else if p.differed = min(p.differed, overruledAfter) + 1; p.differed == overruledAfter {
		detail := fmt.Sprintf("the group has quota %d KiB and history %d KiB", group.QuotaBytes>>10, group.HistoryBytes>>10)
		post(core.Note{Kind: NoteOverruled, Detail: detail})
	}
}
