package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// briefTTL is that of the lease of a caller that is to wait out a grace.
const briefTTL = 10 * time.Second

// briefLease returns a lease that its client renews.
func (s *scene) briefLease() int64 { return s.keptLease(briefTTL) }

func (s *scene) keptLease(ttl time.Duration) int64 {
	id := must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{TTL: int64(ttl / time.Second)})).ID
	go func() {
		for err := error(nil); err == nil; {
			time.Sleep(ttl / 3)
			_, err = backend.Ask(s.Context(), s.group, &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: id}}})
		}
	}()
	return id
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

// recipe is the transaction by which clientv3's election joins the queue "x". Its mutex also reads the front.
func recipe(lease int64, isMutex bool) *pb.TxnRequest {
	key := fmt.Appendf(nil, "x/%x", lease)
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: lease}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	}
	if isMutex {
		front := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
			Key: []byte("x/"), RangeEnd: []byte("x0"), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
		}}}
		txn.Success, txn.Failure = append(txn.Success, front), append(txn.Failure, front)
	}
	return txn
}

// enterByRecipe and enterByMutex are enter for those recipes.
func (s *scene) enterByRecipe(lease int64) *contender { return s.enterBy(recipe(lease, false)) }
func (s *scene) enterByMutex(lease int64) *contender  { return s.enterBy(recipe(lease, true)) }

func (s *scene) enterBy(txn *pb.TxnRequest) *contender {
	return s.call(0, func(ctx context.Context, _ *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
		joined, err := s.Txn(ctx, txn)
		if err != nil {
			return nil, err
		}
		place := &queuepb.LeaderKey{Key: txn.Compare[0].Key, Rev: joined.Header.Revision}
		if !joined.Succeeded {
			place.Rev = joined.Responses[0].GetResponseRange().Kvs[0].CreateRevision
		}
		if len(txn.Success) == 1 || joined.Responses[1].GetResponseRange().Kvs[0].CreateRevision != place.Rev {
			err = s.awaitOlder(ctx, place.Rev)
		}
		return &queuepb.CampaignResponse{Leader: place}, err
	})
}

// awaitOlder is how the recipes wait.
func (s *scene) awaitOlder(ctx context.Context, revision int64) error {
	for range 100 {
		older, err := s.Range(ctx, &pb.RangeRequest{
			Key: []byte("x/"), RangeEnd: []byte("x0"), SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_DESCEND, Limit: 1, MaxCreateRevision: revision - 1,
		})
		if err != nil || len(older.Kvs) == 0 {
			return err
		}
		deletion := watch.Spec{Key: older.Kvs[0].Key, StartRevision: older.Header.Revision, NoPut: true}
		if err := s.broker.Visit(ctx, deletion, func(r *watch.Response) (bool, error) { return r.Kind == watch.Created, nil }); err != nil {
			return err
		}
	}
	s.Error("a waiter spins")
	return context.Canceled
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

var entrances = map[string]func(*scene, int64) *contender{
	"Lock": (*scene).enterLock, "Campaign": (*scene).enter, "an election": (*scene).enterByRecipe, "a mutex": (*scene).enterByMutex,
}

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

func TestStockMutexWaitsAfterABlackout(t *testing.T) {
	b := newBackend(t)
	ctx, client := stockClient(t, b)
	session := must(concurrency.NewSession(client))
	defer session.Orphan()
	b.RollCall(0)
	briefly, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	mutex := concurrency.NewMutex(session, "x")
	if mutex.TryLock(briefly) == nil {
		t.Error("it got the lock within the grace")
	}
	passGrace(ctx, client, b)
	must(0, mutex.TryLock(ctx))
}

func TestACallThatWaitsOutALossDoesNotRenewItsClientsLease(t *testing.T) {
	for name, enter := range entrances {
		play(t, func(s *scene) {
			s.group.NewEpoch(true)
			lease := must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{TTL: 10})).ID
			enter(s, lease)
			time.Sleep(10 * time.Second)
			if left := must(s.LeaseTimeToLive(s.Context(), &pb.LeaseTimeToLiveRequest{ID: lease})).TTL; left != -1 {
				s.Errorf("with %s, the lease has %d s left after its TTL", name, left)
			}
		})
	}
}

func TestARecipesTransactionThatALossOvertakesSaysThatItCreatedItsKey(t *testing.T) {
	play(t, func(s *scene) {
		txn := recipe(s.briefLease(), true)
		s.backend = &lossBeforeWrite{refuser: refuser{s.group, s}}
		if answer := must(s.Txn(s.Context(), txn)); !answer.Succeeded || answer.Header.Revision != s.holder(0).CreateRevision {
			s.Error(answer)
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
		if impatient.err == nil || revoked.err != rpctypes.ErrGRPCLeaseNotFound || !errors.Is(cutOff.err, errNotExecuted) {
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
	return must(s.showLeader(s.Context(), must(s.frontAt(s.Context(), []byte("x"), revision)), nil)).Kv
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

func TestLockWaitsOutTheLongerTTLOfAHolderThatARestoreForgot(t *testing.T) {
	for _, enter := range entrances {
		play(t, func(s *scene) {
			enter(s, s.keptLease(time.Minute))
			empty := &v1.Summary{Epoch: 1, Index: 1}
			for _, step := range []*v1.RestoreRequest{{Id: 1, Step: &v1.RestoreRequest_Begin{Begin: empty}}, {Id: 1, Step: &v1.RestoreRequest_Page{Page: &v1.Page{Summary: empty}}}} {
				must(backend.Ask(s.Context(), s.group, &v1.Request{Op: &v1.Request_Restore{Restore: step}}))
			}
			s.group.NewEpoch(true)
			due := time.Now().Add(time.Minute)
			s.holdsAfter(enter(s, s.briefLease()), due)
		})
	}
}
