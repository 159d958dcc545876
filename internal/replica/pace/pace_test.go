package pace

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// host is a node whose view the test sets. How the pacer drives a real one is tested in the simulator.
type host struct {
	view        consensus.View
	ticks, cuts int
}

func (h *host) Latest() *consensus.View { return &h.view }
func (h *host) Latency() time.Duration  { return math.MaxInt64 }

func (h *host) Cut(mail []any) ([]any, bool) {
	h.cuts++
	return mail, false
}

func (h *host) Step(mail []any) bool {
	if slices.ContainsFunc(mail, isTick) {
		h.ticks++
	}
	return true
}

func TestNoStateHoldsBackATickOrARequestForLong(t *testing.T) {
	const start = time.Hour
	times := []time.Duration{math.MinInt64, 0, start, start + patience/2, math.MaxInt64}
	for _, leads := range []bool{false, true} {
		for _, a := range times {
			for _, b := range times {
				h := &host{view: consensus.View{Leader: protocol.Ballot{Era: 1}, Leads: leads, Unordered: true, Tip: 2}}
				p := Pacer{spoke: a, toldAt: b, rounds: rounds{tip: 2, began: b, committedAt: a, heard: a > b, sealing: b}}
				now := start
				for mail := []any{replica.Tick{}}; h.ticks == 0; mail = nil {
					alarm := p.Turn(h, mail, now)
					if now += alarm; h.ticks == 0 && (alarm <= 0 || now > start+2*patience) {
						t.Fatalf("after %v the tick is still held, with an alarm of %v: %+v", now-start, alarm, p)
					}
				}
				if h.ticks != 1 || h.cuts == 0 {
					t.Errorf("%d ticks and %d cuts", h.ticks, h.cuts)
				}
			}
		}
	}
}

func TestLeadersBatchesWaitForOneEntryAtMost(t *testing.T) {
	h := &host{view: consensus.View{Leader: protocol.Ballot{Era: 1}, Leads: true, Unordered: true}}
	p := Pacer{rounds: rounds{sealing: 2 * fullRound}}
	for turn := range 10 { // an entry is due at each
		p.Turn(h, nil, time.Duration(turn+1)*time.Second)
	}
	if h.cuts != 5 {
		t.Errorf("%d cuts in ten rounds", h.cuts)
	}
}

func TestThriftStretchesARoundWithinABound(t *testing.T) {
	for thrifty, want := range map[bool]time.Duration{false: fullRound, true: maxStretch} {
		h := &host{view: consensus.View{Leader: protocol.Ballot{Era: 1}, Leads: true, Unordered: true}}
		p := Pacer{Thrifty: thrifty, rounds: rounds{sealing: 2 * fullRound, heard: true}}
		if alarm := p.Turn(h, nil, time.Second); alarm != want {
			t.Errorf("thrifty is %v, and the next entry is due in %v", thrifty, alarm)
		}
	}
}
