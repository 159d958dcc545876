package client

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
)

// stockLeader is who a replica names to clientv3, to which a key without a note is a plain one.
func stockLeader(t *testing.T, c *Client) bool {
	t.Helper()
	ask := leads.Ask(func(compose func() *pb.Request) (*pb.Response, error) { return c.Ask(t.Context(), compose()) })
	front, err := c.Ask(t.Context(), &pb.Request{Op: &pb.Request_Range{Range: leads.Front([]byte("lock"))}})
	if err != nil {
		t.Fatal(err)
	}
	pause, err := ask.Until([]byte("lock"), front, true)
	if err != nil {
		t.Fatal(err)
	}
	return pause == 0 && len(front.GetRange().GetKvs()) > 0
}

func TestALockIsNamedJustWhileItIsHeldAfterALoss(t *testing.T) {
	for name, c := range map[string]struct {
		options LockOptions
		// known is for how long the client has known the epoch when it asks, and waits how long it must wait then.
		known, waits time.Duration
	}{
		"an ordinary grace":     {LockOptions{TTL: 5 * time.Second}, 0, 5 * time.Second},
		"an epoch known before": {LockOptions{TTL: 15 * time.Second}, 16 * time.Second, 0},
		"a longer grace":        {LockOptions{TTL: 3 * time.Second, Grace: 40 * time.Second}, 0, 40 * time.Second},
		"a shorter grace":       {LockOptions{TTL: 30 * time.Second, Grace: 2 * time.Second}, 0, 2 * time.Second},
	} {
		for _, behind := range []bool{false, true} {
			simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
				candidate, observer, won := connect(t, g), connect(t, g), make(chan *Lock, 1)
				g.NewEpoch(true)
				do(t, candidate, Get("k"))
				if time.Sleep(c.known); behind {
					do(t, observer, Put("lock/ahead", nil))
				}
				due := time.Now().Add(c.waits)
				go func() {
					l, _ := candidate.Lock(t.Context(), "lock", c.options)
					won <- l
				}()
				time.Sleep(100 * time.Millisecond)
				do(t, observer, Delete("lock/ahead"))
				for ; time.Until(due) > time.Second; time.Sleep(250 * time.Millisecond) {
					if leader, err := observer.Leader(t.Context(), "lock"); err != nil || leader.Found || stockLeader(t, observer) || len(won) > 0 {
						t.Fatalf("%s: %v early, a waiter is named or has won: %v, %v", name, time.Until(due), leader, err)
					}
					// clientv3's Observe takes the first key that is put in an empty queue for the leader's.
					if keys := do(t, observer, Count(Prefix("lock/"))).Count; (keys == 1) != behind {
						t.Fatalf("%s: with another ahead being %v, the queue has %d keys", name, behind, keys)
					}
				}
				held := <-won
				if late := time.Since(due); late.Abs() > time.Second {
					t.Errorf("%s: it won %v late", name, late)
				}
				if leader, err := observer.Leader(t.Context(), "lock"); err != nil || leader.Token != held.Token() || !stockLeader(t, observer) {
					t.Errorf("%s: the holder is not named: %v, %v", name, leader, err)
				}
			})
		}
	}
}

func TestAWaiterAtTheHeadDoesNotPassForTheLeaderWithWhichALaterEpochOpened(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		g.NewEpoch(true)
		do(t, c, Put("lock/ahead", nil))
		go c.Lock(t.Context(), "lock", LockOptions{})
		time.Sleep(100 * time.Millisecond)
		do(t, c, Delete("lock/ahead"))
		time.Sleep(100 * time.Millisecond)
		g.NewEpoch(true)
		if leader, err := connect(t, g).Leader(t.Context(), "lock"); err != nil || leader.Found {
			t.Error(leader, err)
		}
	})
}
