package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// fakeLanes has frames that are the times at which they came.
type fakeLanes struct {
	box     *mailbox
	armed   atomic.Bool
	arrived chan time.Time
}

func (f *fakeLanes) Arm() {
	if f.armed.Store(true); len(f.arrived) > 0 {
		f.notify()
	}
}

func (f *fakeLanes) notify() {
	if f.armed.Swap(false) {
		f.box.wake()
	}
}

func (f *fakeLanes) Poll() (found bool) {
	for ; len(f.arrived) > 0; found = true {
		f.box.add(mailboxSize, <-f.arrived)
	}
	return found
}

func TestFramesAreReadTogetherOnlyWhileRequestsAreSlowAnyway(t *testing.T) {
	const frames, gap = 1000, 130 * time.Microsecond
	for _, c := range []struct {
		latency, longestWait time.Duration
		mostTurns            int
		corrupt              bool
	}{
		{time.Millisecond, 0, 2 * frames, false},
		{40 * time.Millisecond, listeningRest, frames / 6, false},
		{time.Millisecond, protocol.TickInterval, 2 * frames, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := new(server)
			s.mailboxes[replica.Consensus] = newMailbox()
			in := s.inboxEvery(replica.Consensus, protocol.TickInterval)
			lanes := &fakeLanes{box: in.box, arrived: make(chan time.Time, frames)}
			in.peers = &listening{network: lanes, latency: func() time.Duration { return c.latency }, timer: time.NewTimer(time.Hour), resting: c.corrupt}
			go func() {
				for range frames {
					time.Sleep(gap)
					lanes.arrived <- time.Now()
					lanes.notify()
				}
			}()
			var read, turns int
			var longest, last time.Duration
			for ; read < frames && in.wait(t.Context()); turns++ {
				for _, mail := range in.mail {
					if came, ok := mail.(time.Time); ok {
						read, last = read+1, time.Since(came)
						longest = max(longest, last)
					}
				}
			}
			if longest > c.longestWait || turns > c.mostTurns || c.corrupt && last > 0 {
				t.Errorf("%+v: %d turns; a frame waited %v, and the last %v", c, turns, longest, last)
			}
		})
	}
}
