package batcher

import (
	"slices"
	"time"
)

const (
	// longestDrain is well within the time that a supervisor gives its worker to stop.
	longestDrain = 2 * time.Second
	// linger lets the last replies reach their sockets, before those are closed.
	linger, drainPoll = 50 * time.Millisecond, 5 * time.Millisecond
	// farTrip is over the longest round trip that is promised. It lets a write that is on its way meet a refusal, and not a closed socket.
	farTrip = 700 * time.Millisecond
)

// Drain begins an orderly stop. It refuses clients' new requests, and waits until their writes in hand have been
// answered, since Close would leave those outcomes unknown. The destination must go on working meanwhile.
func (b *Batcher) Drain(anyoneConnected bool) {
	began := time.Now()
	b.mu.Lock()
	b.drained = began
	b.mu.Unlock()
	for b.hasClientsWrites() && time.Since(began) < longestDrain {
		time.Sleep(drainPoll)
	}
	if anyoneConnected {
		time.Sleep(min(farTrip, longestDrain-time.Since(began)))
	}
	time.Sleep(linger)
}

// Draining reports whether an orderly stop has begun.
func (b *Batcher) Draining() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.draining(time.Now())
}

// draining goes by a time and not a flag, so that no flipped bit can refuse requests for long.
func (b *Batcher) draining(now time.Time) bool {
	return !b.drained.IsZero() && now.Sub(b.drained).Abs() < 2*longestDrain
}

func (b *Batcher) hasClientsWrites() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	has := func(calls []call) bool {
		return slices.ContainsFunc(calls, func(c call) bool { return c.client != nil && !c.read && c.done != nil })
	}
	for _, batch := range b.pending {
		if has(batch.calls) {
			return true
		}
	}
	return has(b.queues[writes].calls) || has(b.queues[writes].renewals) || has(b.queues[largeWrites].calls)
}
