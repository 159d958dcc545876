package server

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/replica"
)

// stopwatch measures the time by which the state machine runs down the leases.
type stopwatch struct {
	// last is when the last tick was handled. It is kept twice, so that corruption cannot age every lease.
	last [2]time.Time
}

func newStopwatch() *stopwatch { return &stopwatch{[2]time.Time{time.Now(), time.Now()}} }

// timing wraps the machine, so that a tick gets its elapsed time when its turn has come. An earlier
// reading would count the mail ahead of the tick against the leases which that mail renews.
func (s *stopwatch) timing(machine func([]any)) func([]any) {
	return func(mail []any) {
		for i, item := range mail {
			if tick, ok := item.(replica.Tick); ok {
				now := time.Now()
				tick.Elapsed = min(now.Sub(s.last[0]), now.Sub(s.last[1]))
				mail[i], s.last = tick, [2]time.Time{now, now}
			}
			machine(mail[i : i+1])
		}
	}
}
