package server

import "time"

const (
	// Waking the node costs more than the frame that wakes it. So for listeningRest after frames have come, further
	// ones wait in the kernel, and are read together.
	listeningRest = time.Millisecond
	// That delays each hop, so it is done only while requests take at least restingLatency anyway.
	restingLatency = 16 * listeningRest
)

// listening reads the control lanes for the node's goroutine.
//
// Invariant: while resting is set, the timer runs.
// Restored: every tick reads the lanes, and any frame then restarts the timer or clears the flag.
type listening struct {
	network interface {
		Arm()
		Poll() (found bool)
	}
	latency func() time.Duration
	timer   *time.Timer
	resting bool
}

// await returns a channel that ends a rest, or else has the next frame wake the node's mailbox.
func (l *listening) await() <-chan time.Time {
	switch {
	case l == nil:
	case l.resting:
		return l.timer.C
	default:
		l.network.Arm()
	}
	return nil
}

// read puts what has arrived in the node's mailbox.
func (l *listening) read(rested bool) {
	switch {
	case l == nil:
	case !l.network.Poll():
		l.resting = l.resting && !rested
	case l.latency() >= restingLatency:
		l.resting = true
		l.timer.Reset(listeningRest)
	default:
		l.resting = false
	}
}
