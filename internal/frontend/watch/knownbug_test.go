package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// clientv3 asks for each watch only once the last has been created.
func TestKnownBugWatchesThatResumeInTurnEachWaitForTheGroup(t *testing.T) {
	tell(t, func(s *fixture) {
		const watches = 1000
		start := s.put(nil, "other")
		s.with(func() { s.roundTrip = 15 * time.Millisecond })
		began := time.Now()
		for i := range watches {
			s.watch(Spec{Key: fmt.Append(nil, i), StartRevision: start})
		}
		var wrong error
		if took := time.Since(began); took > progressInterval {
			wrong = fmt.Errorf("%d watches took %v to come back", watches, took)
		}
		knownbug.Shows(s.T, wrong)
	})
}
