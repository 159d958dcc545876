package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A lease's timer starts at the first tick after its renewal, so the second must not include earlier time.
func TestTimeSpentBeforeARenewalIsNotCountedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		s.mailboxes[replica.StateMachine] = newMailbox()
		in, watch := s.inbox(replica.StateMachine), newStopwatch()
		var elapsed []time.Duration
		machine := watch.timing(func(mail []any) {
			if tick, ok := mail[0].(replica.Tick); ok {
				elapsed = append(elapsed, tick.Elapsed)
			} else {
				time.Sleep(2 * time.Second)
			}
		})
		untilTick := func(before ...any) time.Duration {
			for in.wait(t.Context()) && !in.ticked {
			}
			machine(append(before, in.mail...))
			return elapsed[len(elapsed)-1]
		}
		untilTick(protocol.Apply{})
		if got := untilTick(); got > protocol.TickInterval {
			t.Errorf("the second tick after a slow entry counts %v", got)
		}
		for i := range watch.last {
			watch.last[i] = time.Time{}
			if got := untilTick(); got > protocol.TickInterval {
				t.Errorf("a corrupt reading counts %v", got)
			}
		}
	})
}
