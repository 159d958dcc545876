package client

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

func TestAClientAddsLittleToAnOverload(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		const calls = 300
		c := settledController(t, g, ordinaryWait)
		do(t, c.Client, Add("n", 1))
		g.Set(faults{Delay: ordinaryWait, Overload: 0.5})
		dials, before, added := c.dials.Load(), g.Submitted(), 1
		for range calls {
			if _, err := c.Do(t.Context(), Add("n", 1)); err == nil {
				added++
			} else if !errors.Is(err, ErrBusy) || !errors.Is(err, ErrUnavailable) {
				t.Fatal(err)
			}
			time.Sleep(callPause)
		}
		if sent := g.Submitted() - before; sent <= calls || sent > calls*11/10+spareRetries || c.dials.Load() > dials {
			t.Errorf("%d calls were sent %d times, and made %d connections", calls, sent, c.dials.Load()-dials)
		}
		g.Set(faults{})
		if total := do(t, c.Client, Add("n", 0)).Counter; total != int64(added) {
			t.Errorf("%d adds succeeded, and made %d", added, total)
		}
	})
}

func TestLateCallsMakeFewConnectionsWhileHomeIsAtWork(t *testing.T) {
	for name, test := range map[string]struct {
		faults  faults
		allowed int64
	}{
		"a queue":     {faults{Delay: 700 * time.Millisecond}, 1},
		"an overload": {faults{Delay: 700 * time.Millisecond, Overload: 0.5}, 0},
	} {
		simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
			c := settledController(t, g, ordinaryWait)
			c.handshake.Store(int64(time.Minute))
			dials := c.dials.Load()
			var calls sync.WaitGroup
			for i := range 100 {
				calls.Go(func() { c.Get(t.Context(), "k") })
				if time.Sleep(20 * time.Millisecond); i == 4 {
					g.Set(test.faults)
				}
			}
			if made := c.dials.Load() - dials; made > test.allowed {
				t.Errorf("%s: %d connections", name, made)
			}
			calls.Wait()
		})
	}
}

func TestALeaseAndAPlaceInAQueueOutlastAnOverload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		const ttl = 9 * time.Second
		holder, waiter := connect(t, g), connect(t, g)
		held, err := holder.Lock(t.Context(), "l", LockOptions{TTL: ttl})
		if err != nil {
			t.Fatal(err)
		}
		won := make(chan error)
		go func() {
			_, err := waiter.Lock(t.Context(), "l", LockOptions{TTL: 10 * ttl})
			won <- err
		}()
		time.Sleep(time.Second)
		var refused atomic.Int64
		g.Set(faults{Instead: backendtest.Overloaded{Backend: g.Backend, Rule: func(backend.Request) error {
			refused.Add(1)
			return backend.ErrOverloaded
		}}})
		time.Sleep(ttl - 2500*time.Millisecond)
		if sent := refused.Load(); sent < 3 || sent > 16 {
			t.Errorf("%d requests were sent", sent)
		}
		g.Set(faults{})
		if time.Sleep(ttl); held.Err() != nil {
			t.Fatal(held.Err())
		}

		g.Set(faults{Overload: 1})
		if _, err := waiter.Get(t.Context(), "k"); !errors.Is(err, ErrBusy) { // which leaves it no retry to spare
			t.Fatal(err)
		}
		revoke := &pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: int64(held.lease.id)}}}
		if _, err := backend.Ask(t.Context(), g.Backend, revoke); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(5*time.Second, func() { g.Set(faults{}) })
		if err := <-won; err != nil {
			t.Error(err)
		}
	})
}

func TestAPatientClientWaitsOutAnOverload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		c.config.Patient = true
		g.Set(faults{Overload: 1})
		for _, op := range []Op{Get("n"), Add("n", 1)} {
			began := time.Now()
			if _, err := c.Do(t.Context(), op); !errors.Is(err, ErrBusy) || !errors.Is(err, ErrUnavailable) || time.Since(began) < c.config.Timeout {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		g.Set(faults{Overload: 0.8})
		for want := range int64(100) {
			if got := do(t, c, Add("n", 1)).Counter; got != want+1 {
				t.Fatal(got, want)
			}
		}
	})
}
