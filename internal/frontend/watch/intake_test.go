package watch

import (
	"math"
	"sync"
	"testing"
	"time"
)

func TestAFleetThatResumesItsWatchesCausesFewPassesOverHistory(t *testing.T) {
	tell(t, func(s *fixture) {
		const keys, length = 2000, 10 * time.Second
		s.with(func() { s.silent, s.roundTrip = true, slowRead })
		for s.put(nil, keyAt(s.index+1)) <= keys {
		}
		var watching sync.WaitGroup
		for i := range int64(keys) {
			watching.Go(func() {
				stream, began := s.broker.Open(s.Context()), time.Now()
				defer stream.Close()
				err := stream.Create(Spec{Key: []byte(keyAt(i + 2)), StartRevision: 1})
				for responses := []Response(nil); err == nil && (len(responses) == 0 || responses[len(responses)-1].Kind != Events); {
					responses, err = stream.Next()
				}
				if took := time.Since(began); err != nil || took > intakePause+pollInterval+4*slowRead {
					s.Errorf("watch %d: %v, after %v", i, err, took)
				}
			})
			time.Sleep(length / keys)
		}
		if watching.Wait(); s.historyReads > 2*int(length/intakePause) {
			s.Errorf("%d reads of history", s.historyReads)
		}
	})
}

func TestAnIntakeOpensFromAnyState(t *testing.T) {
	for _, wrong := range []intake{{number: math.MaxUint}, {waiting: math.MaxInt}, {next: time.Unix(1<<40, 0)}} {
		tell(t, func(s *fixture) {
			s.put(nil, "a")
			s.broker.mutex.Lock()
			s.broker.intake = wrong
			s.broker.mutex.Unlock()
			began := time.Now()
			s.watch(Spec{Key: keyA, StartRevision: 1})
			if s.expectRevisions(2, 2); time.Since(began) > intakePause+2*pollInterval {
				t.Errorf("%+v held a watch for %v", wrong, time.Since(began))
			}
		})
	}
}
