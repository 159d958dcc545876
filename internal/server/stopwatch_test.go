package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// liveThrough lets time pass while the node ticks.
func liveThrough(watch *stopwatch, duration time.Duration) {
	for range duration / protocol.TickInterval {
		time.Sleep(protocol.TickInterval)
		watch.read()
	}
}

// To the stopwatch a jump of the clock looks like a sleep.
func TestClockThatJumpsEndsNoLeaseEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch, store := new(stopwatch), merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{1}), ChunkSize: merkle.DefaultChunkSize})
		defer store.Close()
		leases := kv.New(store, new(kv.Limits))
		grant := &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: 8, Ttl: 60}}}
		leases.Apply([]kv.Batch{{Data: kvapi.AppendRequest(nil, pb.WrapRequest(grant))}}, -1)
		ended := false
		machine := watch.timing(func(mail []any) {
			ended = leases.Tick(mail[0].(replica.Tick).Elapsed) != nil
			leases.Apply([]kv.Batch{{Data: leases.Claim()}}, 0)
		})
		machine([]any{replica.Tick{}})
		var lived time.Duration
		for ; !ended && lived < time.Hour; lived += time.Second / 2 {
			for _, jump := range []time.Duration{time.Hour, 2 * longestStep} {
				time.Sleep(jump)
				watch.read()
				liveThrough(watch, time.Second/4) // the state machine is busy meanwhile
			}
			machine([]any{replica.Tick{}})
		}
		if lived < 60*time.Second || lived > 61*time.Second {
			t.Errorf("a lease of 60 s ended after %v", lived)
		}
	})
}

// A lease's timer starts at the first tick after its renewal, so the second must not include earlier time.
func TestTimeSpentBeforeARenewalIsNotCountedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		s.mailboxes[replica.StateMachine] = newMailbox()
		in, watch := s.inbox(replica.StateMachine), new(stopwatch)
		var elapsed []time.Duration
		machine := watch.timing(func(mail []any) {
			if tick, ok := mail[0].(replica.Tick); ok {
				elapsed = append(elapsed, tick.Elapsed)
			} else {
				liveThrough(watch, 2*time.Second)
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
		for i := range watch.dials {
			watch.dials[i] = dial{last: time.Now().Add(-longestStep / 2), counted: time.Hour}
			if got := untilTick(); got > protocol.TickInterval {
				t.Errorf("a corrupt reading counts %v", got)
			}
		}
	})
}

// Otherwise the time of a long entry would be one step, which does not count.
func TestNodeKeepsTheLeasesTimeWhileTheStateMachineIsBusy(t *testing.T) {
	m := newGroup(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		const busy = 8 * longestStep
		s := newServer(m.Config)
		defer s.replica.Close()
		ctx, cancel := context.WithTimeout(t.Context(), busy)
		defer cancel()
		s.stopwatch.lap()
		must(t, s.runNode(ctx, func(uint64) {}))
		if counted := s.stopwatch.lap(); counted != busy {
			t.Errorf("%v were counted of %v", counted, busy)
		}
	})
}
