package batcher

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// offer runs a queue that serves ten requests a millisecond, and returns how many
// it refused, and the wait at the end.
func offer(a *admission, now *time.Time, waiting *int, perMilli int, length time.Duration) (refused int, wait time.Duration) {
	const served = 10
	for end := now.Add(length); now.Before(end); *now = now.Add(time.Millisecond) {
		taken := min(perMilli, max(a.limit()-*waiting, 0))
		refused, *waiting = refused+perMilli-taken, *waiting+taken
		wait = time.Duration(*waiting) * time.Millisecond / served
		a.observe(min(*waiting, served), wait)
		*waiting -= min(*waiting, served)
		a.review(*now, *waiting)
	}
	return refused, wait
}

func TestAdmissionTakesABurstAndRefusesAnOverload(t *testing.T) {
	for _, cut := range []int{0, math.MaxInt, math.MinInt} {
		a, now, waiting := admission{cut: cut}, time.Now(), 0
		offer(&a, &now, &waiting, 5, 5*time.Second)
		if refused, _ := offer(&a, &now, &waiting, 25, 100*time.Millisecond); refused > 0 {
			t.Errorf("%d of a burst were refused", refused)
		}
		offer(&a, &now, &waiting, 5, time.Second)
		if refused, wait := offer(&a, &now, &waiting, 20, time.Second); refused == 0 || wait > 2*maxQueueDelay {
			t.Errorf("after a second of overload %d were refused, and the rest wait %v", refused, wait)
		}
		if _, wait := offer(&a, &now, &waiting, 5, time.Second); wait > time.Millisecond {
			t.Errorf("a second after the overload requests wait %v", wait)
		}
	}
}

func TestEachKindOfRequestHasItsRoom(t *testing.T) {
	f, _ := newBatcher(3)
	f.admission.cut = maxRequests
	fill := func(request backend.Request, want int) {
		t.Helper()
		var err error
		for err == nil {
			_, err = f.enqueue(request, nil)
		}
		if f.requests != want || !errors.Is(err, backend.ErrOverloaded) {
			t.Errorf("%+v: took %d requests, want %d: %v", request, f.requests, want, err)
		}
	}
	fill(backend.Request{Renewal: true}, 2*minRequests)
	f.Shed(false) // A call that is let in has a place kept.
	fill(backend.Request{}, 3*minRequests-1)
	fill(backend.Request{Admitted: true}, maxRequests)
}

func TestInvitationsToRetryRunOutAndComeBack(t *testing.T) {
	a := admission{retries: math.MinInt}
	invited := func() (count int) {
		for a.invite() {
			count++
		}
		return count
	}
	if got := invited(); got != maxRetries {
		t.Errorf("%d were invited at first", got)
	}
	a.review(time.Now(), 0)
	if got := invited(); got == 0 || got > retriesInPeriod {
		t.Errorf("%d were invited in the next period", got)
	}
}

func TestAQueueSoLongThatAllOfItExpiresIsCut(t *testing.T) {
	var a admission
	now := time.Now()
	for range 10 {
		a.observe(0, replyTimeout)
		for range 3 {
			now = now.Add(maxQueueDelay)
			a.review(now, a.limit())
		}
	}
	if a.limit() != minRequests {
		t.Errorf("the limit is %d", a.limit())
	}
}

func TestRenewalsPassAFullQueueAndLeaveFirst(t *testing.T) {
	renewal := backend.Request{Wrapped: []byte("renewal"), Renewal: true}
	for _, size := range []int{1, largeBytes, 1 << 20} {
		f, h := newBatcher(3)
		load := backend.Request{Wrapped: make([]byte, size), Admitted: true}
		for err := error(nil); err == nil; {
			_, err = f.enqueue(load, nil)
		}
		for range batchRequests {
			if _, err := f.enqueue(renewal, nil); err != nil {
				t.Fatalf("beside writes of %d bytes: %v", size, err)
			}
		}
		if _, err := f.enqueue(backend.Request{Wrapped: make([]byte, 1<<20), Renewal: true}, nil); err == nil {
			t.Error("a padded renewal is let in")
		}
		mail, _ := f.Cut(nil, &h.view, time.Now())
		calls := f.pending[mail[0].(protocol.Submit).Ticket].calls
		if !calls[0].renewal || size <= largeBytes && calls[len(calls)-1].renewal {
			t.Errorf("beside writes of %d bytes the first batch is not renewals and then writes", size)
		}
	}
}

// Reading every retry of every call took most of the processor from a reset that had to move data.
func TestCallsAreRationedOnlyWhileTheWholeGroupRecovers(t *testing.T) {
	const offered = 4 * outageCalls
	resetting := consensus.View{State: consensus.StateResetting, Willing: 0b11000}
	for name, c := range map[string]struct {
		view consensus.View
		want int
	}{
		"a reset":             {resetting, outageCalls},
		"all replay":          {consensus.View{State: consensus.StateCatchingUp}, outageCalls},
		"an election":         {consensus.View{State: consensus.StateElecting, Willing: 0b11111}, offered},
		"the others serve":    {consensus.View{State: consensus.StateRepairing, Willing: 0b11100}, offered},
		"this one is cut off": {consensus.View{State: consensus.StateIsolated, Absent: 0b11100}, offered},
		"doubt":               {consensus.View{State: consensus.StateDoubt, Absent: 0b10000}, offered},
	} {
		f, h := newBatcher(5)
		now := time.Now()
		period := func() (read int) {
			for range offered {
				if full, _ := f.Shed(false); !full {
					read++
				}
				if full, _ := f.Shed(true); full {
					t.Fatalf("%s: a renewal is shed", name)
				}
			}
			now = now.Add(maxQueueDelay)
			f.Expire(now)
			return read
		}
		h.view = c.view
		for range 2 * time.Second / maxQueueDelay {
			if read := period(); read != offered {
				t.Errorf("%s: %d calls are read in a period of the first two seconds", name, read)
			}
		}
		if read := period(); read != c.want {
			t.Errorf("%s: %d calls are read in a later period, want %d", name, read, c.want)
		}
		f.admission.observe(1, time.Millisecond)
		if read := period() + period(); read != 2*offered {
			t.Errorf("%s: %d calls are read in two periods after an answer", name, read)
		}
	}
}
