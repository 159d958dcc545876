package batcher

import "time"

// A write that times out in the log is still applied, and its client sends it again. If writes are
// costly, their retries can keep the state machine so far behind that none is ever answered. So
// after such a timeout only one write may await its reply, and each answer allows more, as in TCP's
// slow start. The rest wait in the queue, where a refusal costs nothing. Renewals are cheap, and exempt.

// window is how many writes may await their replies. Unless it is positive there is no such limit.
//
// Restored: every answer widens it, until it is gone.
type window int

// A batch that took over slowReply leaves no time for twice as many writes.
const slowReply = time.Second

// onAnswer widens the window after a batch of writes has been answered.
func (w *window) onAnswer(calls int, took time.Duration) {
	if took > slowReply {
		calls = 1
	}
	if *w > 0 && *w < maxRequests {
		*w += window(calls)
	} else {
		*w = 0
	}
}

// onFailure narrows the window if a batch of writes has timed out behind the state machine.
func (w *window) onFailure(took time.Duration, condition Condition) {
	if took > 2*slowReply && condition.Applying {
		*w = 1
	}
}

// room returns how many more writes, other than renewals, may be submitted.
func (b *Batcher) room() int {
	if b.window <= 0 {
		return maxRequests
	}
	room := int(b.window)
	for _, batch := range b.pending {
		if !batch.readOnly {
			room -= batch.others
		}
	}
	return room
}
