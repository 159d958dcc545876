package batcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// serveCrowd runs a state machine that takes cost for each write, whether or not the write has been
// given up, and clients that retry until they are answered. It returns how many still wait at the end.
func serveCrowd(f *Batcher, h *host, crowd int, cost, patience time.Duration) (waiting int) {
	const requestTimeout = 3 * time.Second
	type entry struct {
		ticket        Ticket
		calls         int
		sent, applied time.Time
	}
	var log []entry
	waiting, due, free := crowd, crowd, time.Now()
	for end := time.Now().Add(patience); waiting > 0 && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		now, count := time.Now(), due
		due = 0
		for range count {
			f.Submit(backend.Request{}, func(_ backend.Reply, err error) {
				if err == nil {
					waiting--
				} else {
					due++
				}
			})
		}
		mail, _ := h.cut(f, now)
		for _, item := range mail {
			ticket := item.ticket
			calls := len(f.pending[ticket].calls)
			free = now.Add(max(free.Sub(now), 0) + time.Duration(calls)*cost)
			log = append(log, entry{ticket, calls, now, free})
		}
		for ; len(log) > 0 && !log[0].applied.After(now); log = log[1:] {
			f.Complete(log[0].ticket, make([][]byte, log[0].calls), nil, nil)
		}
		h.condition.Applying = len(log) > 0
		for _, e := range log {
			if now.Sub(e.sent) > requestTimeout {
				f.Complete(e.ticket, nil, nil, ErrUnanswered)
			}
		}
		f.Expire(now)
	}
	return waiting
}

func TestCrowdOfCostlyWritesIsServedDespiteItsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, h := newBatcher()
		if waiting := serveCrowd(f, h, 100, 300*time.Millisecond, 2*time.Minute); waiting > 0 {
			t.Fatalf("%d still wait", waiting)
		}
		time.Sleep(time.Minute)
		if waiting := serveCrowd(f, h, 600, 0, 300*time.Millisecond); waiting > 0 {
			t.Errorf("afterwards %d cheap writes wait", waiting)
		}
	})
}

func TestRenewalsPassANarrowWindow(t *testing.T) {
	f, h := newBatcher()
	f.window = 1
	for _, want := range []int{4, 3} {
		for range 3 {
			f.Submit(backend.Request{}, nil)
			f.Submit(backend.Request{Renewal: true}, nil)
		}
		if mail, _ := h.cut(f, time.Now()); len(mail) != 1 || len(f.pending[mail[0].ticket].calls) != want {
			t.Errorf("%d batches leave, and not one of %d calls", len(mail), want)
		}
	}
}
