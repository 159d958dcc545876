package server

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/replica"
)

// longestStep is the most time between two readings of the clock that the replica is taken to have lived
// through. A longer step is a pause or a jump of the clock, and nothing here tells the two apart. So
// it does not count, which can only make a lease late. A majority's timing then fills the gap: see kv/cohorts.go.
const longestStep = 250 * time.Millisecond

// stopwatch measures the time by which the state machine runs down the leases. The node reads the
// clock for it at each tick, so that time counts while the state machine is busy with a long entry.
type stopwatch struct {
	mutex sync.Mutex
	// There are two, so that corruption cannot age every lease.
	dials [2]dial
}

// A dial has the last reading of the clock, and the time that has been counted since the state machine's last tick.
type dial struct {
	last    time.Time
	counted time.Duration
}

func (s *stopwatch) read() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(time.Now())
}

func (s *stopwatch) advance(now time.Time) {
	for i := range s.dials {
		d := &s.dials[i]
		if step := now.Sub(d.last); 0 < step && step <= longestStep {
			d.counted += step
		}
		d.last = now
	}
}

// lap returns the time that has been counted since the last lap.
func (s *stopwatch) lap() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advance(time.Now())
	counted := max(min(s.dials[0].counted, s.dials[1].counted), 0)
	s.dials[0].counted, s.dials[1].counted = 0, 0
	return counted
}

// timing wraps the machine, so that a tick gets its elapsed time when its turn has come. An earlier
// reading would count the mail ahead of the tick against the leases which that mail renews.
func (s *stopwatch) timing(machine func([]any)) func([]any) {
	return func(mail []any) {
		for i, item := range mail {
			if tick, ok := item.(replica.Tick); ok {
				tick.Elapsed = s.lap()
				mail[i] = tick
			}
			machine(mail[i : i+1])
		}
	}
}
