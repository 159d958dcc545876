package etcdapi

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

// briefTTL is that of the lease of a caller that is to wait out a grace.
const briefTTL = 10 * time.Second

func (s *scene) briefLease() int64 {
	return must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{TTL: int64(briefTTL / time.Second)})).ID
}

// holdsAfter checks that a contender gets the lock no sooner than a time, and soon after.
func (s *scene) holdsAfter(c *contender, due time.Time) {
	s.Helper()
	if time.Sleep(time.Until(due) - time.Millisecond); c.done.Load() {
		s.Fatalf("within the grace it got %v, %v", c.won, c.err)
	}
	if time.Sleep(2 * time.Second); !c.holds() {
		s.Fatal("after the grace it does not hold the lock")
	}
}

// Nobody renews the caller's lease.
func TestLockThatAnEpochForgotHasNoSecondHolder(t *testing.T) {
	for name, enter := range map[string]func(*scene, int64) *contender{"Lock": (*scene).enterLock, "Campaign": (*scene).enter} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.unlockKey(s.hold(1)) // which stands for the loss of its key
				s.group.NewEpoch(true)
				due := time.Now().Add(briefTTL)
				s.group.NewEpoch(false)
				next := enter(s, s.briefLease())
				s.holdsAfter(next, due)
				s.unlockKey(next.won.Leader.Key)
				if s.group.NewEpoch(false); !enter(s, s.briefLease()).holds() {
					s.Error("the grace was waited out twice")
				}
			})
		})
	}
}

func TestLockWithoutALeaseOutlastsTheGrace(t *testing.T) {
	play(t, func(s *scene) {
		s.group.NewEpoch(true)
		due := time.Now().Add(defaultTTL * time.Second)
		s.holdsAfter(s.enterLock(0), due)
		time.Sleep(defaultTTL * time.Second / 2)
		s.expectQueue(1)
	})
}

func TestWaiterFromBeforeALossWaitsOutTheGrace(t *testing.T) {
	play(t, func(s *scene) {
		key, waiter := s.hold(1), s.enterLock(s.briefLease())
		s.group.NewEpoch(true)
		due := time.Now().Add(briefTTL)
		s.unlockKey(key)
		s.holdsAfter(waiter, due)
	})
}

// lossBeforeWrite is a group that opens a lossy epoch just before the first write.
type lossBeforeWrite struct {
	refuser
	opened bool
}

func (l *lossBeforeWrite) Submit(request backend.Request, done func(backend.Reply, error)) {
	if !request.ReadOnly && !l.opened {
		l.opened = true
		l.scene.group.NewEpoch(true)
	}
	l.refuser.Submit(request, done)
}

func TestLockThatJoinsJustAfterALossWaitsOutTheGrace(t *testing.T) {
	play(t, func(s *scene) {
		lease, due := s.briefLease(), time.Now().Add(briefTTL)
		s.backend = &lossBeforeWrite{refuser: refuser{s.group, s}}
		s.holdsAfter(s.enterLock(lease), due)
	})
}

func TestHolderWhoseKeyOutlivesALossGoesOn(t *testing.T) {
	play(t, func(s *scene) {
		leader := s.enter(1).won.Leader
		s.group.NewEpoch(true)
		time.Sleep(briefTTL / 2)
		rival := s.enter(s.briefLease())
		must(s.proclaim(s.Context(), &queuepb.ProclaimRequest{Leader: leader}))
		time.Sleep(briefTTL * 2 / 3)
		must(s.proclaim(s.Context(), &queuepb.ProclaimRequest{Leader: leader}))
		if s.expectQueue(2); rival.done.Load() {
			s.Fatalf("beside the holder, its rival got %v, %v", rival.won, rival.err)
		}
		if s.release(1); !rival.holds() {
			s.Error("the lock is not free")
		}
	})
}

func TestLockThatEndsInTheGraceLeavesNoKey(t *testing.T) {
	play(t, func(s *scene) {
		s.group.NewEpoch(true)
		impatient, lease := s.enterLock(1), s.briefLease()
		revoked, cutOff := s.enterLock(lease), s.enterLock(s.briefLease())
		impatient.giveUp()
		must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: lease}))
		time.Sleep(briefTTL / 3)
		s.group.SetReady(errCutOff)
		time.Sleep(briefTTL / 2)
		s.group.SetReady(nil)
		if !impatient.done.Load() || !revoked.done.Load() || !cutOff.done.Load() {
			s.Fatal("a call still waits")
		}
		if impatient.err == nil || revoked.err != rpctypes.ErrGRPCLeaseNotFound || cutOff.err != errNotExecuted {
			s.Error(impatient.err, revoked.err, cutOff.err)
		}
		s.expectQueue(0)
	})
}

func TestHolderThatCallsAgainAfterABlackoutKeepsItsPlace(t *testing.T) {
	for name, enter := range map[string]func(*scene, int64) *contender{"Lock": (*scene).enterLock, "Campaign": (*scene).enter} {
		for _, compacted := range []bool{false, true} {
			play(t, func(s *scene) {
				lease := s.briefLease()
				before := enter(s, lease).won.Leader
				s.group.RollCall(0)
				if compacted {
					s.compact()
				}
				again := enter(s, lease)
				must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{ID: 20, TTL: 6}))
				rival := enter(s, 20)
				if time.Sleep(briefTTL); rival.done.Load() || !again.holds() || !proto.Equal(again.won.Leader, before) {
					s.Errorf("%s: after %v the holder got %v, and its rival %v", name, before, again.won, rival.won)
				}
			})
		}
	}
}

func TestWaiterFromBeforeABlackoutGetsANewToken(t *testing.T) {
	play(t, func(s *scene) {
		key, waiter := s.hold(1), s.enter(s.briefLease())
		s.group.RollCall(0)
		due, latest := time.Now().Add(briefTTL), s.put("other", "")
		s.unlockKey(key)
		if s.holdsAfter(waiter, due); waiter.won.Leader.Rev <= latest {
			s.Errorf("after revision %d it got %v", latest, waiter.won)
		}
	})
}

func TestStockMutexThatLocksAgainAfterABlackoutKeepsItsKey(t *testing.T) {
	b := newBackend(t)
	ctx, client := stockClient(t, b)
	session := must(concurrency.NewSession(client))
	defer session.Close()
	mutex := concurrency.NewMutex(session, "x")
	must(0, mutex.Lock(ctx))
	held := mutex.IsOwner()
	b.RollCall(0)
	if must(0, mutex.Lock(ctx)); !must(client.Txn(ctx).If(held).Commit()).Succeeded {
		t.Error("the holder's key was deleted")
	}
}
