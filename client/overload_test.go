package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// The calls fall due whatever has become of the earlier ones, and go on until the first 300 have ended, repeats and all.
func TestAClientAddsLittleToAnOverload(t *testing.T) {
	simulate(t, 9, func(t *testing.T, g *nativetest.Group) {
		const calls = 300
		c := settledController(t, g, ordinaryWait)
		do(t, c.Client, Add("n", 1))
		g.Set(faults{Delay: ordinaryWait, Overload: 0.5})
		dials, before, added := c.dials.Load(), g.Submitted(), 1
		all := calls + int(c.config.Timeout/callPause) + 1
		errs := make(chan error, all)
		for made := 1; made <= all; made++ {
			go func() {
				_, err := c.Do(t.Context(), Add("n", 1))
				errs <- err
			}()
			time.Sleep(callPause)
			if sent := int(g.Submitted() - before); (made == calls || made == all) && (sent <= made || sent > made*11/10+spareRetries) || c.dials.Load() > dials {
				t.Fatalf("%d calls were sent %d times, and made %d connections", made, sent, c.dials.Load()-dials)
			}
		}
		for range all {
			if err := <-errs; err == nil {
				added++
			} else if reason, _ := RefusalOf(err); !errors.Is(err, ErrBusy) || !errors.Is(err, ErrUnavailable) || reason != backend.ErrOverloaded {
				t.Fatal(err)
			}
		}
		g.Set(faults{})
		if total := do(t, c.Client, Add("n", 0)).Counter; total != int64(added) {
			t.Errorf("%d adds succeeded, and made %d", added, total)
		}
	})
}

func TestACallerThatWaitsSendsLessInAnOverload(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		const calls = 300
		c := settledController(t, g, ordinaryWait)
		g.Set(faults{Delay: ordinaryWait, Overload: 0.5})
		before, began := g.Submitted(), time.Now()
		for range calls {
			if _, err := c.Do(t.Context(), Get("n")); err != nil && !errors.Is(err, ErrBusy) {
				t.Fatal(err)
			}
			time.Sleep(callPause)
		}
		if sent, calm := g.Submitted()-before, int64(time.Since(began)/(ordinaryWait+callPause)); sent > calm {
			t.Errorf("it sent %d requests in the time in which it sends %d when calm", sent, calm)
		}
	})
}

func TestAClientRepeatsFewCallsQuicklyAsAnOverloadBegins(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		const calls = 100
		c := settledController(t, g, ordinaryWait)
		g.Set(faults{Refuse: 1})
		before, errs := g.Submitted(), start(t.Context(), c.Client, Get("k"), calls)
		if time.Sleep(200 * time.Millisecond); g.Submitted()-before != calls+spareRetries {
			t.Errorf("%d calls were sent %d times", calls, g.Submitted()-before)
		}
		g.Set(faults{})
		succeed(t, errs)
	})
}

func spendRetries(c *Client) {
	c.mutex.Lock()
	defer c.unlock()
	c.ration.owed = spareRetries * answersPerRetry
}

// The client has no retry to spare, and makes no new call by which it could learn that the overload is over.
func TestCallsOutlastAnOverloadThatEndsBeforeTheirDeadline(t *testing.T) {
	for _, deadline := range []time.Duration{600 * time.Millisecond, 2 * time.Second, 5 * time.Second, 30 * time.Second} {
		for _, lasts := range []time.Duration{deadline / 20, deadline / 3} {
			for _, calls := range []int{1, 5, min(int(deadline/(20*time.Millisecond)), maxRefused)} {
				if calls > 1 && deadline < time.Second {
					continue // which leaves time for one round trip
				}
				simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
					c := settledController(t, g, ordinaryWait)
					do(t, c.Client, Add("n", 0))
					spendRetries(c.Client)
					g.Set(faults{Overload: 1})
					time.AfterFunc(lasts, func() { g.Set(faults{Delay: ordinaryWait}) })
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					defer cancel()
					before, errs := g.Submitted(), start(ctx, c.Client, Add("n", 1), calls)
					for range calls {
						if err := <-errs; err != nil {
							t.Fatalf("%d calls with %v, in an overload of %v: %v", calls, deadline, lasts, err)
						}
					}
					if sent := g.Submitted() - before; sent > int64(2*calls+3) {
						t.Errorf("%d calls with %v, in an overload of %v, were sent %d times", calls, deadline, lasts, sent)
					}
					wantValue(t, c.Client, "n", fmt.Sprint(calls))
				})
			}
		}
	}
}

func TestNoMoreThanAThousandCallsWaitForAnOverloadToEnd(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := settledController(t, g, ordinaryWait)
		g.Set(faults{Overload: 1})
		errs := start(t.Context(), c.Client, Get("k"), maxRefused+10)
		if time.Sleep(10 * time.Millisecond); len(errs) != 10 {
			t.Errorf("%d calls have ended", len(errs))
		}
		g.Set(faults{})
		do(t, c.Client, Get("k")) // The backlog keeps no new call out.
	})
}

// refuseNext has whichever replica gets the next write refuse it, and tells which replicas got writes, and when.
func refuseNext(g *nativetest.Group, refusal error) <-chan arrival {
	arrivals := make(chan arrival, 64)
	var refused atomic.Bool
	for _, r := range g.Replicas {
		r.Set(faults{Instead: backendtest.Overloaded{Backend: g.Backend, Rule: func(request backend.Request) error {
			if request.ReadOnly {
				return nil
			} else if arrivals <- (arrival{r, time.Now()}); refused.Swap(true) {
				return nil
			}
			return refusal
		}}})
	}
	return arrivals
}

type arrival struct {
	replica *nativetest.Replica
	at      time.Time
}

func TestEveryRefusalIsRepeatedAsItsAdviceSays(t *testing.T) {
	for reason := range pb.Refusals {
		for _, refusal := range []error{reason, backend.Refuse(reason, errors.New("in other words"))} {
			simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
				c := connect(t, g)
				do(t, c, Add("n", 1))
				arrivals := refuseNext(g, refusal)
				if total := do(t, c, Add("n", 1)).Counter; total != 2 || len(arrivals) != 2 {
					t.Fatalf("%s: %d requests made a total of %d", reason.Label(), len(arrivals), total)
				}
				first, second, did := <-arrivals, <-arrivals, pb.RetrySoon
				if second.replica != first.replica {
					did = pb.RetryElsewhere
				} else if second.at.Sub(first.at) > 100*time.Millisecond {
					did = pb.RetryLater
				}
				if did != reason.Retry() {
					t.Errorf("%s was repeated %v, want %v", reason.Label(), did, reason.Retry())
				}

				g.Set(faults{Instead: backendtest.Overloaded{Backend: g.Backend, Rule: backendtest.OnlyRenewals(refusal)}})
				began := time.Now()
				_, err := c.Do(t.Context(), Get("n"))
				if last, refused := RefusalOf(err); !refused || last != reason || !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), refusal.Error()) {
					t.Errorf("%s became %s: %v", reason.Label(), last.Label(), err)
				}
				if took := time.Since(began); took < c.config.Timeout {
					t.Errorf("%s was given up after %v", reason.Label(), took)
				}
			})
		}
	}
}

func TestTheCheckOfALockIsServedWhereOnlyRenewalsAre(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		const ttl = 10 * time.Second
		held, err := connect(t, g).Lock(t.Context(), "door", LockOptions{TTL: ttl})
		if err != nil {
			t.Fatal(err)
		}
		g.Set(faults{Instead: backendtest.Overloaded{Backend: g.Backend, Rule: backendtest.OnlyRenewals(backend.ErrOverloaded)}})
		if time.Sleep(5 * ttl); held.Context().Err() != nil {
			t.Error(context.Cause(held.Context()))
		}
		g.Set(faults{})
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
		spendRetries(waiter)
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
