package batcher

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func TestADrainRefusesNewCallsAndAnswersThoseInHand(t *testing.T) {
	for _, answerAfter := range []time.Duration{300 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			b, h := newBatcher()
			outcomes := make(chan error, 3)
			submit := func(client *backend.Client) {
				b.Submit(backend.Request{Wrapped: []byte("write"), Client: client}, func(_ backend.Reply, err error) { outcomes <- err })
			}
			submit(new(backend.Client))
			batches, _ := h.cut(b, time.Now())
			answer := time.AfterFunc(answerAfter, func() { b.Complete(batches[0].ticket, [][]byte{nil}, nil, nil) })
			defer answer.Stop()
			time.AfterFunc(time.Millisecond, func() {
				submit(new(backend.Client))
				submit(nil) // The process's own requests go on, and hold nothing up.
			})

			began, want := time.Now(), error(nil)
			b.Drain(false)
			took := time.Since(began)
			if b.Close(); answerAfter > longestDrain {
				want = ErrUnanswered
			}
			if late, inHand := <-outcomes, <-outcomes; late != backend.ErrStopping || inHand != want {
				t.Errorf("the late write got %v, and that in hand %v", late, inHand)
			}
			if least := min(answerAfter, longestDrain) + linger; took < least || took > least+drainPoll {
				t.Errorf("it took %v, want %v", took, least)
			}
		})
	}
}

func TestADrainOutlastsAFarClientsNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _ := newBatcher()
		var outcome atomic.Value
		time.AfterFunc(600*time.Millisecond, func() {
			b.Submit(backend.Request{Wrapped: []byte("write"), Client: new(backend.Client)}, func(_ backend.Reply, err error) { outcome.Store(err) })
		})
		began := time.Now()
		if b.Drain(true); outcome.Load() != backend.ErrStopping || time.Since(began) > time.Second {
			t.Errorf("after %v the write has %v", time.Since(began), outcome.Load())
		}
	})
}
