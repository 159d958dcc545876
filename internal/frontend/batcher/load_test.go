package batcher

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func ignore(backend.Reply, error) {}

// fill submits until it is refused.
func fill(b *Batcher, request backend.Request) (taken int, err error) {
	for {
		if _, err := b.enqueue(request, ignore); err != nil {
			return taken, err
		}
		taken++
	}
}

func old() backend.Request { return backend.Request{Arrived: time.Now().Add(-time.Minute)} }

// overload has a batcher refuse calls for two seconds.
func overload(b *Batcher) {
	for range 2 * time.Second / admission.Period {
		fill(b, old())
		for range 100 {
			_ = b.Precheck(old())
		}
		b.reviewed = time.Now().Add(-admission.Period)
		b.queues[writes].since = time.Now()
		b.Expire(time.Now())
	}
}

func TestOldCallsAreRefusedBeforeAndAfterTheyAreRead(t *testing.T) {
	b, _ := newBatcher()
	if taken, err := fill(b, old()); taken == 0 || taken > 100 || err != backend.ErrQueueFull || b.Precheck(old()) != backend.ErrQueueFull {
		t.Errorf("%d are taken, and then: %v", taken, err)
	}
	renewal, step, young := old(), backend.Request{}, backend.Request{Arrived: time.Now()}
	renewal.Renewal = true
	for _, request := range []backend.Request{renewal, step, young} {
		if _, err := b.enqueue(request, ignore); err != nil || b.Precheck(request) != nil {
			t.Errorf("%+v: %v", request, err)
		}
	}
}

func TestRefusalsBecomeFinalUnlessAnotherReplicaIsBetterOff(t *testing.T) {
	b, h := newBatcher()
	overload(b)
	finals := func() (count int) {
		for range 320 {
			if errors.Is(b.Precheck(old()), backend.ErrOverloaded) {
				count++
			}
		}
		return count
	}
	if got := finals(); got != 310 {
		t.Errorf("%d of 320 refusals are final", got)
	}
	for _, h.condition.Standing = range []admission.Standing{admission.Behind, admission.Lagging} {
		if got := finals(); got > 0 {
			t.Errorf("with standing %d, %d are final", h.condition.Standing, got)
		}
	}
	h.condition.Standing, h.refusal = admission.Abreast, ErrNotTaken
	if _, err := b.enqueue(old(), ignore); finals() > 0 || err != ErrNotTaken {
		t.Errorf("a replica that is cut off keeps its clients: %v", err)
	}
}

func TestAFloodLeavesRoomForOthers(t *testing.T) {
	for _, request := range []backend.Request{{}, {Wrapped: make([]byte, 1<<20)}, {Renewal: true}, {Arrived: time.Now()}, {Arrived: time.Now(), Renewal: true}} {
		b, _ := newBatcher()
		b.admission.Observe(1, 1, time.Millisecond)
		b.Expire(time.Now())
		request.Client = &backend.Client{Name: "flood"}
		fill(b, request)
		request.Client = &backend.Client{Name: "modest"}
		if _, err := b.enqueue(request, ignore); err != nil {
			t.Errorf("%d bytes, renewal %v: %v", len(request.Wrapped), request.Renewal, err)
		}
	}
}

func TestAFloodThatWasAdmittedBeforeAnOverloadLeavesRoomForOthers(t *testing.T) {
	b, _ := newBatcher()
	fill(b, backend.Request{Arrived: time.Now(), Client: &backend.Client{Name: "flood"}})
	overload(b)
	for _, request := range []backend.Request{old(), {Arrived: time.Now()}} {
		request.Client = &backend.Client{Name: "modest"}
		if _, err := b.enqueue(request, ignore); err != nil {
			t.Error(err)
		}
	}
}

func TestRenewalThatFindsNoRoomInABurstMayBeSentAgain(t *testing.T) {
	b, _ := newBatcher()
	b.admission.Observe(1, 1, time.Millisecond)
	b.Expire(time.Now())
	var err error
	for i := 0; err == nil; i++ {
		_, err = b.enqueue(backend.Request{Renewal: true, Arrived: time.Now(), Client: &backend.Client{Name: fmt.Sprint(i)}}, ignore)
	}
	// Told that there are too many requests, its client would give up.
	if !errors.Is(err, backend.ErrRefused) || errors.Is(err, backend.ErrOverloaded) {
		t.Error(err)
	}
	backend.Urgent{Backend: submitsTo{batcher: b}}.Submit(backend.Request{ReadOnly: true, Arrived: time.Now()}, func(_ backend.Reply, err error) {
		if err == backend.ErrQueueFull {
			t.Error("the replica's own read is refused")
		}
	})
}

type submitsTo struct {
	backend.Backend
	batcher *Batcher
}

func (s submitsTo) Submit(request backend.Request, done func(backend.Reply, error)) {
	s.batcher.Submit(request, done)
}

func (submitsTo) Precheck(backend.Request) error { return nil }

func TestDamagedTotalsAreCountedAgain(t *testing.T) {
	b, _ := newBatcher()
	b.load, b.loads[""] = load{bytes: 2 * maxBytes}, load{Load: admission.Load{Others: 16 * maxRequests}}
	b.Expire(time.Now())
	if taken, _ := fill(b, backend.Request{}); taken != maxRequests {
		t.Errorf("%d are taken", taken)
	}
}

func TestRenewalsPassAFullQueueAndLeaveFirst(t *testing.T) {
	renewal := backend.Request{Wrapped: []byte("renewal"), Renewal: true}
	for _, size := range []int{1, largeBytes, 1 << 20} {
		f, h := newBatcher()
		load := backend.Request{Wrapped: make([]byte, size)}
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
		mail, _ := h.cut(f, time.Now())
		calls := f.pending[mail[0].ticket].calls
		if !calls[0].renewal || size <= largeBytes && calls[len(calls)-1].renewal {
			t.Errorf("beside writes of %d bytes the first batch is not renewals and then writes", size)
		}
	}
}

func TestOnlyAWaitInAQueueCountsAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, h := newBatcher()
		period := func(cut bool) time.Duration {
			b.Submit(backend.Request{}, ignore)
			if cut {
				h.cut(b, time.Now())
			}
			time.Sleep(admission.Period)
			b.Expire(time.Now())
			return b.admission.Queue()
		}
		if period(true); period(true) != 0 {
			t.Error("batches that await their replies count")
		}
		h.condition.Queued = time.Millisecond
		if period(false); period(false) != 2*admission.Period+time.Millisecond {
			t.Error("a queue that nothing leaves is", b.admission.Queue())
		}
		if got := period(true); got != time.Millisecond {
			t.Error("a queue that has emptied is", got)
		}
	})
}
