package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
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

// enterByRecipe is enter for the transaction by which clientv3's mutex and election join an empty queue.
func (s *scene) enterByRecipe(lease int64) *contender {
	return s.call(lease, func(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
		key := fmt.Appendf(nil, "%s/%x", r.Name, lease)
		_, err := s.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: lease}}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
		})
		return &queuepb.CampaignResponse{Leader: &queuepb.LeaderKey{Key: key}}, err
	})
}

// passGrace lets the grace of clientv3's sessions go by, and keeps their leases.
func passGrace(ctx context.Context, client *clientv3.Client, b *backendtest.Backend) {
	for range 7 {
		b.Pass(10 * time.Second)
		for _, lease := range must(client.Leases(ctx)).Leases {
			must(client.KeepAliveOnce(ctx, lease.ID))
		}
	}
}

var entrances = map[string]func(*scene, int64) *contender{"Lock": (*scene).enterLock, "Campaign": (*scene).enter, "a recipe": (*scene).enterByRecipe}

// Nobody renews the caller's lease.
func TestLockThatAnEpochForgotHasNoSecondHolder(t *testing.T) {
	for name, enter := range entrances {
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
		due := time.Now().Add(queue.DefaultTTL * time.Second)
		s.holdsAfter(s.enterLock(0), due)
		time.Sleep(queue.DefaultTTL * time.Second / 2)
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
	for _, enter := range entrances {
		play(t, func(s *scene) {
			lease, due := s.briefLease(), time.Now().Add(briefTTL)
			s.backend = &lossBeforeWrite{refuser: refuser{s.group, s}}
			s.holdsAfter(enter(s, lease), due)
		})
	}
}

func TestRecipeDoesNotWaitAfterABlackout(t *testing.T) {
	play(t, func(s *scene) {
		if s.group.RollCall(0); !s.enterByRecipe(1).holds() {
			s.Error("its transaction is not answered")
		}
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

// losses open the two kinds of epoch that may have lost writes.
var losses = map[string]func(*backendtest.Backend){
	"a blackout": func(g *backendtest.Backend) { g.RollCall(0) },
	"a reset":    func(g *backendtest.Backend) { g.NewEpoch(true) },
}

// holder returns the key at the head of the queue at a revision, or at present.
func (s *scene) holder(revision int64) *v1.KeyValue {
	return must(s.leaderAt(s.Context(), []byte("x"), revision)).Kv
}

// playLosses plays a scene for Lock and Campaign, with each kind of loss.
func playLosses(t *testing.T, story func(s *scene, enter func(int64) *contender, lose func())) {
	for call, enter := range map[string]func(*scene, int64) *contender{"Lock": (*scene).enterLock, "Campaign": (*scene).enter} {
		for loss, lose := range losses {
			t.Run(call+" after "+loss, func(t *testing.T) {
				play(t, func(s *scene) {
					story(s, func(lease int64) *contender { return enter(s, lease) }, func() { lose(s.group) })
				})
			})
		}
	}
}

func TestHolderThatCallsAgainAfterALossKeepsItsPlace(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		playLosses(t, func(s *scene, enter func(int64) *contender, lose func()) {
			lease := s.briefLease()
			told, before := enter(lease).won.Leader, s.holder(0)
			if lose(); compacted {
				s.compact()
			}
			again := enter(lease)
			must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{ID: 20, TTL: 6}))
			rival := enter(20)
			if time.Sleep(briefTTL); rival.done.Load() || !again.holds() || !proto.Equal(again.won.Leader, told) || !proto.Equal(s.holder(0), before) {
				s.Errorf("after %v the holder got %v, and its rival %v", before, again.won, rival.won)
			}
		})
	}
}

func TestHolderThatCallsAgainAfterALossGetsANewTokenIfNobodyWaits(t *testing.T) {
	playLosses(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		before := enter(lease).won.Leader
		lose()
		due, latest := time.Now().Add(briefTTL), s.put("other", "")
		again := enter(lease)
		s.holdsAfter(again, due)
		if after := s.holder(0); after.CreateRevision <= latest || !bytes.Equal(after.Key, before.Key) || !bytes.Equal(again.won.Leader.Key, before.Key) {
			s.Errorf("after %v and revision %d it got %v", before, latest, after)
		}
		for revision, end := latest, s.put("other", ""); revision <= end; revision++ {
			if s.holder(revision) == nil {
				s.Errorf("the lock was free at revision %d", revision)
			}
		}
	})
}

func TestWaiterFromBeforeALossGetsANewTokenThoughOthersWait(t *testing.T) {
	playLosses(t, func(s *scene, enter func(int64) *contender, lose func()) {
		key, first, second := s.hold(1), enter(s.briefLease()), enter(s.briefLease())
		lose()
		due, latest := time.Now().Add(briefTTL), s.put("other", "")
		s.unlockKey(key)
		if s.holdsAfter(first, due); s.holder(0).CreateRevision <= latest || second.done.Load() {
			s.Errorf("after revision %d they got %v and %v", latest, first.won, second.won)
		}
	})
}

func TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait(t *testing.T) {
	for loss, lose := range losses {
		b := newBackend(t)
		ctx, client := stockClient(t, b)
		mutex := func() *concurrency.Mutex {
			session := must(concurrency.NewSession(client))
			t.Cleanup(session.Orphan)
			return concurrency.NewMutex(session, "x")
		}
		holder := mutex()
		must(0, holder.Lock(ctx))
		held := holder.IsOwner()
		// The transaction by which a mutex joins.
		lease := must(client.Grant(ctx, 60)).ID
		key := fmt.Sprintf("x/%x", lease)
		join := func() *clientv3.TxnResponse {
			absent := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
			return must(client.Txn(ctx).If(absent).Then(clientv3.OpPut(key, "", clientv3.WithLease(lease))).Else(clientv3.OpGet(key)).Commit())
		}
		joined := join().Header.Revision
		must(client.Put(ctx, "x/last", ""))
		lose(b)
		passGrace(ctx, client, b)
		if err := holder.TryLock(ctx); err != nil || !must(client.Txn(ctx).If(held).Commit()).Succeeded {
			t.Errorf("after %s the holder's key was deleted: %v", loss, err)
		}
		if waiter := join().Responses[0].GetResponseRange().Kvs[0]; waiter.CreateRevision <= joined {
			t.Errorf("after %s a waiter kept its token: %v", loss, waiter)
		}
	}
}
