package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func keepLease(t *testing.T, c *Client, key string) *Lease {
	t.Helper()
	lease, err := c.KeepLease(t.Context(), 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	do(t, c, Put(key, []byte("here")).WithLease(lease.ID()))
	return lease
}

func lock(t *testing.T, c *Client, options LockOptions) *Lock {
	t.Helper()
	l, err := c.Lock(t.Context(), "lock", options)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestALeaseOutlivesItsTTLAndItsReplica(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		lease := keepLease(t, c, "k")
		ranked(c, g)[0].Set(faults{Paused: true})
		time.Sleep(lease.TTL() + time.Second)
		if keys := keysOf(do(t, c, InspectLease(lease.ID()))); lease.Err() != nil || keys != "k" {
			t.Fatal(lease.Err(), keys)
		}
		if err := lease.Revoke(t.Context()); err != nil || lease.Err() != ErrReleased {
			t.Fatal(err, lease.Err())
		}
		wantValue(t, c, "k", "")
	})
}

func TestACutOffHolderKnowsBeforeItsKeysGo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		lease := keepLease(t, connect(t, g), "k")
		time.Sleep(lease.TTL() / 2)
		g.Set(faults{Paused: true})
		eventually(t, "the lease runs out", func() bool { return readDirectly(g, "k") == nil })
		if !errors.Is(lease.Err(), ErrLeaseLapsed) {
			t.Fatal(lease.Err())
		}
	})
}

func TestALeaseEndsWhenRevokedElsewhereOrItsClientCloses(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		revoked, orphaned := keepLease(t, c, "a"), keepLease(t, c, "b")
		do(t, c, RevokeLease(revoked.ID()))
		await(t, revoked.Done())
		c.Close()
		await(t, orphaned.Done())
		if !errors.Is(revoked.Err(), ErrLeaseNotFound) || !errors.Is(orphaned.Err(), ErrClosed) {
			t.Fatal(revoked.Err(), orphaned.Err())
		}
	})
}

func TestALockExcludesAndItsTokensRiseThroughAnyFault(t *testing.T) {
	g := startGroup(t, 5)
	defer harass(g)()
	var holders atomic.Int32
	var lastToken atomic.Uint64
	var running sync.WaitGroup
	for range 5 {
		c := connect(t, g)
		running.Go(func() {
			for range 6 {
				l, err := c.Lock(t.Context(), "lock", LockOptions{TTL: time.Minute})
				if err != nil {
					t.Error(err)
					return
				}
				alone := holders.Add(1) == 1 && lastToken.Swap(l.Token()) < l.Token()
				fenced, err := c.Do(t.Context(), If(l.Held()).Then(Add("n", 1)))
				holders.Add(-1)
				if err = errors.Join(err, l.Unlock(t.Context())); err != nil || !alone || !fenced.Succeeded {
					t.Errorf("alone %v, held %v, error %v", alone, fenced.Succeeded, err)
				}
			}
		})
	}
	running.Wait()
}

func TestThoseWhoGiveUpLeaveTheQueue(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		held := lock(t, c, LockOptions{})
		if _, err := c.TryLock(t.Context(), "lock", LockOptions{}); err != ErrLocked {
			t.Fatal(err)
		}
		if _, err := c.Lock(briefly(t), "lock", LockOptions{}); err == nil {
			t.Fatal("locked twice")
		}
		if queue := do(t, c, Count(Prefix("lock/"))).Count; queue != 1 {
			t.Fatalf("%d in the queue", queue)
		}
		if err := held.Unlock(t.Context()); err != nil || do(t, c, If(held.Held())).Succeeded {
			t.Fatal("still held", err)
		}
	})
}

func TestALockThatAResetForgotHasNoSecondHolder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		options := LockOptions{TTL: 2 * time.Second}
		c := connect(t, g)
		forgotten := lock(t, connect(t, g), options)
		// The reset loses the lock's key and spares its lease, so renewals still work.
		do(t, c, Delete(forgotten.key))
		g.NewEpoch(true)
		reset := time.Now()

		next := lock(t, c, options)
		if waited := time.Since(reset); waited < options.TTL || forgotten.Err() == nil || next.Token() <= forgotten.Token() {
			t.Fatalf("waited %v; the old holder has %v; tokens %d, %d", waited, forgotten.Err(), forgotten.Token(), next.Token())
		}
		time.Sleep(2 * settleInterval)
		if err := next.Unlock(t.Context()); err != nil {
			t.Fatal(err)
		}
		// Neither that epoch nor a harmless one makes a newcomer wait again.
		g.NewEpoch(false)
		took := func() time.Duration {
			began := time.Now()
			defer lock(t, connect(t, g), options).Unlock(t.Context())
			return time.Since(began)
		}
		if waited := took(); waited >= settleInterval {
			t.Errorf("a newcomer waited %v", waited)
		}
		g.NewEpoch(true)
		if g.NewEpoch(false); took() < options.TTL {
			t.Error("the time before a loss counted towards its grace")
		}
	})
}

func restore(t *testing.T, c *Client, g *nativetest.Group, summary *pb.Summary, file *bytes.Buffer) {
	t.Helper()
	time.AfterFunc(200*time.Millisecond, func() { g.NewEpoch(true) }) // as a real group does after the last page
	if _, err := backup.Restore(t.Context(), c.Ask, summary, backup.Read(file)); err != nil {
		t.Fatal(err)
	}
}

func TestALockEndsIfARestoreBringsBackAnEarlierHolder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c, file := connect(t, g), new(bytes.Buffer)
		do(t, c, Put("lock/earlier", nil))
		won := make(chan *Lock, 1)
		go func() {
			l, _ := c.Lock(t.Context(), "lock", LockOptions{TTL: 3 * time.Second})
			won <- l
		}()
		eventually(t, "the waiter queues", func() bool { return do(t, c, Count(Prefix("lock/"))).Count == 2 })
		summary, err := backup.Write(file, backup.Take(t.Context(), c.Ask))
		do(t, c, Delete("lock/earlier"))
		held := await(t, won)
		if err != nil || !do(t, c, If(held.Held())).Succeeded {
			t.Fatal("no backup, or no lock:", err)
		}
		restore(t, c, g, summary, file)
		if !do(t, c, If(held.queued())).Succeeded || do(t, c, If(held.Held())).Succeeded {
			t.Error("its key is gone, or its fence holds behind another")
		}
		if time.Sleep(1500 * time.Millisecond); !errors.Is(held.Err(), ErrLeaseLapsed) {
			t.Error("after a renewal the lock says", held.Err())
		}
	})
}

// A key that stayed under "jobs/" would hold etcd's lock "jobs" for ever.
func TestALockLeavesNoKeyBehindAfterALoss(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		g.NewEpoch(true)
		l, err := c.Lock(t.Context(), "jobs/nightly", LockOptions{})
		if err != nil || l.Unlock(t.Context()) != nil {
			t.Fatal(err)
		}
		if left := do(t, c, List(Prefix("jobs"))); left.Found() {
			t.Error(left.Entries)
		}
	})
}

func TestTheMarkerOfOneLockDoesNotHoldAnother(t *testing.T) {
	g := startGroup(t, 1)
	c := connect(t, g)
	g.NewEpoch(true)
	do(t, c, Put("feeder/7"+markerSuffix, nil))
	for _, name := range []string{"feeder/7", "feeder"} {
		l, err := c.TryLock(t.Context(), name, LockOptions{Grace: time.Millisecond})
		if err != nil {
			t.Fatal(name, err)
		}
		if _, err := c.TryLock(t.Context(), "feeder", LockOptions{}); err != ErrLocked {
			t.Fatal(name, err)
		}
		if err := l.Unlock(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALockAndItsWaiterOutliveAHarmlessReset(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		held := lock(t, c, LockOptions{TTL: 2 * time.Second})
		waiter := make(chan error, 1)
		go func() {
			_, err := c.Lock(t.Context(), "lock", LockOptions{Grace: time.Hour})
			waiter <- err
		}()
		eventually(t, "the waiter queues", func() bool { return do(t, c, Count(Prefix("lock/"))).Count == 2 })
		g.NewEpoch(false)
		time.Sleep(2500 * time.Millisecond)
		if held.Err() != nil || len(waiter) > 0 {
			t.Fatal(held.Err(), len(waiter))
		}
		if err := errors.Join(held.Unlock(t.Context()), await(t, waiter)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTheRevocationOfALargeLeaseSucceeds(t *testing.T) {
	g := nativetest.Start(1, kv.Limits{Work: 10_000, ShareWork: 8000})
	t.Cleanup(g.Close)
	c := connect(t, g)
	lease := do(t, c, GrantLease(time.Hour)).Lease
	for i := range 1000 {
		do(t, c, Put(fmt.Sprint("k/", i), nil).WithLease(lease))
	}
	g.Pass(time.Second) // for the group's first claim
	revoked := do(t, c, RevokeLease(lease))
	status, err := c.Ask(t.Context(), &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
	if err != nil || revoked.Stamp.Index != 1002 || status.GetStatus().Keys != 0 {
		t.Error("it took several revisions, or keys are left:", revoked.Stamp, status, err)
	}
}

func TestARevocationThatANewEpochOvertakesHasAnUnknownOutcome(t *testing.T) {
	g := nativetest.Start(1, kv.Limits{})
	t.Cleanup(g.Close)
	c := connect(t, g)
	granted, outcome := do(t, c, GrantLease(time.Hour)), make(chan error, 1)
	g.NewEpoch(true) // which has lost the first step
	step := c.untilLastKey(t.Context(), int64(granted.Lease), func(_ *pb.Response, err error) { outcome <- err })
	step(&pb.Response{Header: &pb.Header{Epoch: granted.Stamp.Epoch}}, ErrLeaseEnding)
	if err := <-outcome; !errors.As(err, new(*UnknownOutcomeError)) {
		t.Error("the lease lives, and its revocation gives", err)
	}
}

func TestALockEndsIfItsKeyIsDeleted(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		held := lock(t, c, LockOptions{TTL: 3 * time.Second})
		do(t, c, Delete(held.key))
		if time.Sleep(1500 * time.Millisecond); !errors.Is(held.Err(), ErrLeaseLapsed) {
			t.Error("after a renewal the lock says", held.Err())
		}
	})
}

// overBudget refuses large requests, as a group does those of a name that is in debt.
type overBudget struct{ backend.Backend }

func (b overBudget) Submit(request backend.Request, done func(backend.Reply, error)) {
	if len(request.Wrapped) > 1<<10 {
		done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_BUSY}, request.Wrapped)}, nil)
	} else {
		b.Backend.Submit(request, done)
	}
}

func TestALockOutlivesASilentHomeWhileAnotherCallIsRefused(t *testing.T) {
	simulate(t, 3, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		held := lock(t, c, LockOptions{TTL: 6 * time.Second})
		g.Set(faults{Instead: overBudget{g.Backend}})
		ranked(c, g)[0].Set(faults{Paused: true})
		start(t.Context(), c, Put("k", make([]byte, 8<<10)), 1)
		if time.Sleep(9 * time.Second); held.Err() != nil {
			t.Error(held.Err())
		}
		g.Set(faults{})
	})
}

// undoRelease releases a lock, and restores a backup from just before that.
func undoRelease(t *testing.T, c *Client, g *nativetest.Group, l *Lock) {
	file := new(bytes.Buffer)
	summary, err := backup.Write(file, backup.Take(t.Context(), c.Ask))
	if err = errors.Join(err, l.Unlock(t.Context())); err != nil {
		t.Fatal(err)
	}
	restore(t, c, g, summary, file)
}

func TestAReleasedLockFailsItsFenceAfterARestore(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		released := lock(t, c, LockOptions{})
		kept := If(released.Held())
		undoRelease(t, c, g, released)
		if !do(t, c, If(released.queued())).Succeeded || do(t, c, If(released.Held())).Succeeded || do(t, c, kept).Succeeded {
			t.Error("its key is not back, or its fence holds again")
		}
	})
}

// If the epoch lost writes, they may have passed the lock to the last key.
func TestAWaiterGoesToTheBackOnlyAfterALoss(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
			c, won := connect(t, g), make(chan *Lock, 1)
			do(t, c, Put("lock/first", nil))
			go func() {
				l, _ := c.Lock(t.Context(), "lock", LockOptions{})
				won <- l
			}()
			eventually(t, "the waiter queues", func() bool { return do(t, c, Count(Prefix("lock/"))).Count == 2 })
			last := do(t, c, Put("lock/last", nil)).Stamp.Index
			g.NewEpoch(lossy)
			opened := do(t, c, Delete("lock/first")).Stamp.Index
			if time.Sleep(30 * time.Second); (len(won) == 0) != lossy {
				t.Fatalf("with a loss being %v, %d have won ahead of the last key", lossy, len(won))
			}
			do(t, c, Delete("lock/last"))
			if token := await(t, won).Token(); lossy && token <= opened || !lossy && token != last-1 {
				t.Errorf("with a loss being %v, its token is %d", lossy, token)
			}
		})
	}
}

func TestALockWaitsOutTheLongerTTLOfAHolderThatARestoreForgot(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c, file, brief := connect(t, g), new(bytes.Buffer), LockOptions{TTL: 3 * time.Second}
		summary, err := backup.Write(file, backup.Take(t.Context(), c.Ask))
		if err != nil {
			t.Fatal(err)
		}
		forgotten := lock(t, c, LockOptions{TTL: time.Minute})
		time.Sleep(time.Second)
		restore(t, c, g, summary, file)
		waits := func(name string, want time.Duration) {
			began := time.Now()
			l, err := c.Lock(t.Context(), name, brief)
			if waited := time.Since(began); err != nil || (waited-want).Abs() > time.Second || l.Unlock(t.Context()) != nil {
				t.Errorf("%s waited for %v, and not %v: %v", name, waited, want, err)
			}
		}
		waits("other", brief.TTL)
		waits(forgotten.name, time.Minute-brief.TTL)
		do(t, c, GrantLease(brief.TTL)) // the group keeps time only while there is a lease
		time.Sleep(brief.TTL)
		g.NewEpoch(true)
		waits(forgotten.name, brief.TTL)
	})
}

func TestANumberedWriteFailsTheFenceOfAReleasedLockAfterARestore(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		released := lock(t, c, LockOptions{})
		fenced := If(released.Held()).Then(Add("n", 1)).Else(Add("refused", 1))
		do(t, c, fenced.Once("p", 1))
		undoRelease(t, c, g, released)
		if repeat := do(t, c, fenced.Once("p", 1)); !repeat.Duplicate || !repeat.Succeeded {
			t.Error("the repeat of a write from the hold gets", repeat)
		}
		if do(t, c, fenced.Once("p", 2)).Succeeded || !do(t, c, fenced.Once("p", 2)).Duplicate || do(t, c, Txn(fenced).Once("p", 3)).Results[0].Succeeded {
			t.Error("the fence holds again")
		}
		wantValue(t, c, "n", "1")
		wantValue(t, c, "refused", "2")
	})
}

func backUp(t *testing.T, c *Client) (*pb.Summary, *bytes.Buffer) {
	t.Helper()
	file := new(bytes.Buffer)
	summary, err := backup.Write(file, backup.Take(t.Context(), c.Ask))
	if err != nil {
		t.Fatal(err)
	}
	return summary, file
}

func TestAForgottenTTLRunsOutInAGroupWithoutLeases(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		summary, file := backUp(t, c)
		lock(t, c, LockOptions{TTL: time.Minute})
		time.Sleep(time.Second)
		restore(t, c, g, summary, file)
		restored := time.Now()
		time.Sleep(40 * time.Second)
		if lock(t, connect(t, g), LockOptions{TTL: 3 * time.Second}); (time.Since(restored) - time.Minute).Abs() > 2*time.Second {
			t.Errorf("the lock was free %v after the restore", time.Since(restored))
		}
	})
}

func TestARestoreEndsTheRenewalsOfAHolderWhoseKeyItDrops(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c := connect(t, g)
		grant := func() LeaseID { return do(t, c, GrantLease(time.Minute)).Lease }
		join := func(name string, lease LeaseID) {
			put := &pb.PutRequest{Key: []byte(name + "/" + lease.String()), Lease: int64(lease), QueuedAt: 1}
			if _, err := c.Ask(t.Context(), &pb.Request{Op: &pb.Request_Put{Put: put}}); err != nil {
				t.Fatal(err)
			}
		}
		holder, waiter, kept := grant(), grant(), grant()
		join("old", kept)
		join("other", holder)
		summary, file := backUp(t, c)
		join("new", holder)
		join("new", waiter)
		join("old", waiter)
		do(t, c, Put("services/"+kept.String(), nil).WithLease(kept))
		for range 2 {
			restore(t, c, g, summary, bytes.NewBuffer(file.Bytes()))
			if _, err := c.Do(t.Context(), RenewLease(holder)); !errors.Is(err, ErrLeaseNotFound) {
				t.Error("the holder's renewal gets", err)
			}
		}
		for _, want := range []int64{1, 0} {
			time.Sleep(58 * time.Second)
			do(t, c, RenewLease(waiter))
			do(t, c, RenewLease(kept))
			if got := do(t, c, Count(Prefix("other/"))).Count; got != want {
				t.Errorf("its other lock has %d keys, want %d", got, want)
			}
		}
	})
}

func TestAHolderNeedsNoRenewalToLearnThatItsLockWasBroken(t *testing.T) {
	for _, breaks := range []func(*Lock) Op{
		func(l *Lock) Op { return Delete(l.key) }, func(l *Lock) Op { return RevokeLease(l.lease.id) },
	} {
		for _, held := range []time.Duration{0, time.Second, time.Minute} {
			simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
				l := lock(t, connect(t, g), LockOptions{TTL: time.Hour})
				if time.Sleep(held); held == time.Minute {
					g.NewEpoch(false)
				}
				do(t, connect(t, g), breaks(l))
				if time.Sleep(time.Second); !errors.Is(l.Err(), ErrLeaseLapsed) {
					t.Errorf("after %v the lock says %v", held, l.Err())
				}
			})
		}
	}
}

// refusesReads is a group that runs only writes.
type refusesReads struct{ backend.Backend }

func (b refusesReads) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		done(backend.Reply{Wrapped: pb.WrapResponse(&pb.Response{Error: pb.Error_ERROR_BUSY}, request.Wrapped)}, nil)
	} else {
		b.Backend.Submit(request, done)
	}
}

func TestAHolderWhoseCallsAreRefusedLearnsThatItsKeyIsGone(t *testing.T) {
	for _, checksToo := range []bool{false, true} {
		simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
			c, within := connect(t, g), 1500*time.Millisecond
			c.watchedLocks.Store(maxWatchedLocks)
			held := lock(t, c, LockOptions{TTL: 3 * time.Second})
			if do(t, c, Delete(held.key)); checksToo {
				g.Set(faults{Instead: refusesReads{g.Backend}})
				within += 3 * time.Second
			} else {
				g.Set(faults{Instead: overBudget{g.Backend}})
				start(t.Context(), c, Put("k", make([]byte, 2<<10)), maxRefused)
			}
			if time.Sleep(within); !errors.Is(held.Err(), ErrLeaseLapsed) {
				t.Errorf("after %v the lock says %v", within, held.Err())
			}
			g.Set(faults{})
		})
	}
}
