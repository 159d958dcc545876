package server

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// carriedAfter plays a second in which each tick has one entry.
func carriedAfter(p *pace, batches uint64, commit time.Duration) (carried uint64) {
	view, now := p.reviewed, time.Now()
	view.Leader = protocol.Ballot{Era: 1}
	for range time.Second / protocol.TickInterval {
		view.Tip, view.Ordered = view.Tip+1, view.Ordered+batches
		p.observe(&view, true, now)
		view.Committed = view.Tip
		p.observe(&view, true, now.Add(commit))
		carried, now = p.review(&view).Bytes, now.Add(protocol.TickInterval)
	}
	return carried
}

func TestOnlyABusyLeaderOnQuickLinksIsAHub(t *testing.T) {
	for name, c := range map[string]struct {
		seat          protocol.Seat
		batches, want uint64
		commit        time.Duration
	}{
		"busy and quick": {batches: 8, commit: 2 * time.Millisecond, want: smallBatch},
		"one client":     {batches: 1, commit: 2 * time.Millisecond},
		"long links":     {batches: 8, commit: 12 * time.Millisecond},
		"a follower":     {seat: 1, batches: 8, commit: 2 * time.Millisecond},
	} {
		for _, p := range []pace{{seat: c.seat}, {seat: c.seat, carried: 1 << 63, timed: 1 << 63, quick: true}} {
			if got := carriedAfter(&p, c.batches, c.commit); got != c.want {
				t.Errorf("%s: it carries %d bytes, not %d", name, got, c.want)
			}
		}
	}
}

func TestALinkTooThinForAHubIsSeldomTried(t *testing.T) {
	var p pace
	view, now, tries := consensus.View{Leader: protocol.Ballot{Era: 1}}, time.Now(), 0
	for range 2 * time.Minute / protocol.TickInterval {
		commit := time.Millisecond
		if p.carried > 0 {
			commit, tries = 20*time.Millisecond, tries+1
		}
		view.Tip, view.Ordered = view.Tip+1, view.Ordered+8
		p.observe(&view, true, now)
		view.Committed = view.Tip
		p.observe(&view, true, now.Add(commit))
		p.review(&view)
	}
	if tries < 2 || tries > 8 {
		t.Errorf("it tried %d times in two minutes", tries)
	}
}
