package cli

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/monotonic"
)

// tellEvery is how often the guard is told its deadline.
const tellEvery = 50 * time.Millisecond

// term is how long a lock's command may work. The guard keeps the deadline itself, since
// `keelhaul lock` may be paused or killed.
type term struct {
	lock interface {
		Until() time.Time
		Err() error
	}
	// notice is how long before the deadline the command is asked to stop.
	notice time.Duration
	// cut is whether it came to that.
	cut bool
}

// sharedClock reads the same in every process, and is never set.
func sharedClock() time.Duration { return monotonic.Now() }

// deadline is when the command must be gone, by sharedClock.
func (t *term) deadline() time.Duration {
	now, left := sharedClock(), time.Until(t.lock.Until())
	if t.lock.Err() != nil {
		left = min(left, t.notice)
	}
	return now + left
}

// tell keeps the guard told of the deadline, and returns when the command has to stop or has ended.
func (t *term) tell(guard io.Writer, stop, ended <-chan struct{}) {
	for stopping := false; ; {
		deadline := t.deadline()
		if binary.Write(guard, binary.BigEndian, deadline) != nil || stopping {
			return
		}
		if t.cut = deadline-sharedClock() <= t.notice; t.cut {
			return
		}
		select {
		case <-stop:
			stopping = true
		case <-ended:
			return
		case <-time.After(tellEvery):
		}
	}
}
