package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// A scene is a service in simulated time, with the leases 1 to 9.
type scene struct {
	*testing.T
	*Service
	group                     *backendtest.Backend
	refuseReads, refuseWrites atomic.Bool
}

type refuser struct {
	backend.Backend
	scene *scene
}

func (r refuser) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly && r.scene.refuseReads.Load() || !request.ReadOnly && r.scene.refuseWrites.Load() {
		done(backend.Reply{}, backend.ErrRefused)
		return
	}
	r.Backend.Submit(request, done)
}

func play(t *testing.T, plot func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{T: t, group: newBackend(t)}
		broker := watch.NewBroker(s.group)
		defer broker.Close()
		s.Service = New(refuser{s.group, s}, broker)
		for id := range int64(9) {
			must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id + 1, TTL: 3600}))
		}
		plot(s)
		s.group.SetReady(errCutOff) // which ends the calls that still wait
		time.Sleep(2 * queue.LeaveFor)
	})
}

// A contender is a call of Campaign. Its fields can be read once done is set.
type contender struct {
	request *queuepb.JoinRequest
	giveUp  context.CancelFunc
	done    atomic.Bool
	won     *queuepb.CampaignResponse
	err     error
}

func (c *contender) holds() bool { return c.done.Load() && c.err == nil }

// enter returns once the call has ended or is waiting.
func (s *scene) enter(lease int64) *contender { return s.call(lease, s.campaign) }

// enterLock is enter for Lock. Its answer has only the key.
func (s *scene) enterLock(lease int64) *contender {
	return s.call(lease, func(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
		locked, err := s.lock(ctx, r)
		return &queuepb.CampaignResponse{Leader: &queuepb.LeaderKey{Key: locked.GetKey()}}, err
	})
}

func (s *scene) call(lease int64, join func(context.Context, *queuepb.JoinRequest) (*queuepb.CampaignResponse, error)) *contender {
	ctx, cancel := context.WithCancel(s.Context())
	c := &contender{request: &queuepb.JoinRequest{Name: []byte("x"), Lease: lease}, giveUp: cancel}
	go func() {
		c.won, c.err = join(ctx, c.request)
		c.done.Store(true)
	}()
	s.settle()
	return c
}

func (s *scene) settle() {
	time.Sleep(time.Second)
	synctest.Wait()
}

func (s *scene) release(lease int64) {
	must(s.unlock(s.Context(), &queuepb.UnlockRequest{Key: fmt.Appendf(nil, "x/%x", lease)}))
	s.settle()
}

func (s *scene) expectQueue(want int64) {
	s.Helper()
	if got := must(s.Range(s.Context(), &pb.RangeRequest{Key: []byte("x/"), RangeEnd: []byte("x0")})); got.Count != want {
		s.Errorf("the queue is %v, want %d keys", got.Kvs, want)
	}
}

func TestWaiterWithADamagedNameDoesNotGetTheLock(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		s.enter(2)
		last := s.enter(3)
		last.request.Name[0] ^= 1
		if s.release(2); !last.done.Load() || last.err != rpctypes.ErrGRPCTimeout {
			s.Errorf("behind the holder it got %v, %v", last.won, last.err)
		}
	})
}

func TestWaiterLeavesThoughTheOneBeforeItHasJustLeft(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		s.enter(2)
		last := s.enter(3)
		s.group.SkipFollow(true)
		must(s.unlock(s.Context(), &queuepb.UnlockRequest{Key: []byte("x/2")}))
		last.giveUp()
		s.settle()
		s.expectQueue(1)
	})
}

func TestWaiterLeavesThoughItsFirstTryIsRefused(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		waiter := s.enter(2)
		s.refuseWrites.Store(true)
		waiter.giveUp()
		s.settle()
		s.refuseWrites.Store(false)
		s.settle()
		s.expectQueue(1)
	})
}

func TestRetryWhosePlaceHasGoneIsToldToCallAgain(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		first, retry := s.enter(2), s.enter(2)
		first.giveUp()
		s.settle()
		if s.release(1); !retry.done.Load() || retry.err != rpctypes.ErrGRPCTimeout || !s.enter(2).holds() {
			s.Errorf("with a live lease it got %v", retry.err)
		}
	})
}

func TestLateCallDoesNotEndTheLeaseOfItsRetry(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		retry, late := s.enter(2), s.enter(2)
		late.giveUp()
		s.settle()
		if s.release(1); !retry.done.Load() || retry.err != rpctypes.ErrGRPCTimeout {
			s.Errorf("with a live lease it got %v", retry.err)
		}
	})
}

func TestAbandonedCallDoesNotUndoAnUnlock(t *testing.T) {
	play(t, func(s *scene) {
		s.enter(1)
		s.enter(2)
		s.enter(2) // a retry, whose connection dies in silence
		s.release(2)
		s.release(1)
		s.expectQueue(0)
	})
}

func TestLockThatHasJoinedNeverSaysNotExecuted(t *testing.T) {
	play(t, func(s *scene) {
		s.refuseReads.Store(true)
		first := s.enter(1)
		s.refuseReads.Store(false)
		if s.settle(); !first.holds() {
			s.Errorf("after a refused read it got %v", first.err)
		}
		second := s.enter(2)
		s.group.SetReady(errCutOff)
		s.settle()
		if s.settle(); !second.done.Load() || second.err != rpctypes.ErrGRPCTimeout {
			s.Errorf("in an outage it got %v", second.err)
		}
	})
}

func TestLockLeavesALeadersValue(t *testing.T) {
	play(t, func(s *scene) {
		must(s.campaign(s.Context(), &queuepb.JoinRequest{Name: []byte("x"), Lease: 1, Value: []byte("here")}))
		must(s.lock(s.Context(), &queuepb.JoinRequest{Name: []byte("x"), Lease: 1}))
		if leader := must(s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")})); string(leader.Kv.Value) != "here" {
			s.Errorf("the leader is %v", leader.Kv)
		}
	})
}

func TestProclamationThatNamesNoLeaseKeepsTheLeaders(t *testing.T) {
	play(t, func(s *scene) {
		first, second := s.enter(1), s.enter(2)
		request := &queuepb.ProclaimRequest{Leader: &queuepb.LeaderKey{Key: first.won.Leader.Key, Rev: first.won.Leader.Rev}}
		must(s.proclaim(s.Context(), request))
		must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: 1}))
		if s.settle(); !second.holds() {
			s.Error("the leader has outlived its lease")
		}
		if _, err := s.proclaim(s.Context(), request); !errors.Is(err, errNotLeader) {
			s.Error("a proclamation after that ends with", err)
		}
	})
}

// A lossy epoch can bring back a key whose lock has had later holders.
func TestTokenFromBeforeALossyEpochIsNotGivenAgain(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		play(t, func(s *scene) {
			first, second := s.briefLease(), s.briefLease()
			s.enter(first)
			waiter := s.enter(second)
			s.group.NewEpoch(lossy)
			s.group.NewEpoch(false)
			outlastGrace := func() {
				if lossy {
					time.Sleep(briefTTL)
					s.settle()
				}
			}
			latest := must(s.Put(s.Context(), &pb.PutRequest{Key: []byte("other")})).Header.Revision
			s.release(first)
			if outlastGrace(); !waiter.holds() || waiter.won.Leader.Rev > latest != lossy {
				s.Errorf("lossy is %v, and a waiter got %v, %v", lossy, waiter.won, waiter.err)
			}
			s.release(second)
			first = s.briefLease()
			holder := s.enter(first)
			if s.group.NewEpoch(lossy); lossy {
				s.refuses(s.enter, first)
			}
			again := s.enter(first)
			if outlastGrace(); !again.holds() || again.won.Leader.Rev > holder.won.Leader.Rev != lossy {
				s.Errorf("lossy is %v, and after %v its holder got %v, %v", lossy, holder.won, again.won, again.err)
			}
			s.expectQueue(1)
		})
	}
}

func TestStockRecipesTakeUpNoKeyFromBeforeALossyEpoch(t *testing.T) {
	for _, lossy := range []bool{false, true} {
		b := newBackend(t)
		ctx, client := stockClient(t, b)
		session := must(concurrency.NewSession(client))
		defer session.Close()
		mutex, election := concurrency.NewMutex(session, "x"), concurrency.NewElection(session, "y")
		must(0, mutex.Lock(ctx))
		must(0, election.Campaign(ctx, "me"))
		latest := must(client.Put(ctx, "other", "", clientv3.WithLease(session.Lease()))).Header.Revision
		b.NewEpoch(lossy)
		passGrace(ctx, client, b)
		for _, err := range []error{mutex.Lock(ctx), election.Campaign(ctx, "me")} {
			if errors.Is(err, errStale) != lossy {
				t.Errorf("lossy is %v, and a first call got %v", lossy, err)
			}
		}
		must(0, mutex.Lock(ctx))
		must(0, election.Campaign(ctx, "me"))
		if mutex.Header().Revision <= latest {
			t.Errorf("the header's revision is %d, after %d", mutex.Header().Revision, latest)
		}
		token := must(client.Get(ctx, mutex.Key())).Kvs[0].CreateRevision
		if token > latest != lossy || election.Rev() > latest != lossy {
			t.Errorf("lossy is %v, and after %d the tokens are %d and %d", lossy, latest, token, election.Rev())
		}
		if must(0, mutex.Lock(ctx)); !must(client.Txn(ctx).If(mutex.IsOwner(), clientv3.Compare(clientv3.CreateRevision(mutex.Key()), "=", token)).Commit()).Succeeded {
			t.Error("a key of the present epoch was not taken up")
		}
		absent, put := clientv3.Compare(clientv3.CreateRevision("other"), "=", 0), clientv3.OpPut("other", "", clientv3.WithLease(session.Lease()))
		if must(client.Txn(ctx).If(absent).Then(put).Else(clientv3.OpGet("other")).Commit()).Succeeded {
			t.Error("a key that is in no queue was replaced")
		}
	}
}

func TestRevocationOfALargeLeaseWaitsForItsLastKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := backendtest.New(kv.Limits{Work: 10_000, ShareWork: 8000})
		defer group.Close()
		s := New(group, nil)
		must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 3600}))
		for i := range 1000 {
			must(s.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "k", i), Lease: 1}))
		}
		time.Sleep(time.Second) // for the group's first claim
		revoked, err := s.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1})
		must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 3600})) // which needs the last key to be swept
		left := must(s.Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true})).Count
		if revoked.GetHeader().GetRevision() != 1002 || left != 0 {
			t.Errorf("%v, %v, and %d keys are left", revoked, err, left)
		}
	})
}

// overtaken is a group that opens a lossy epoch before each request but the first.
type overtaken struct {
	*backendtest.Backend
	begun bool
}

func (o *overtaken) Submit(request backend.Request, done func(backend.Reply, error)) {
	if o.begun {
		o.NewEpoch(true)
	}
	o.begun = true
	o.Backend.Submit(request, done)
}

func TestRevocationThatANewEpochOvertakesTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := backendtest.New(kv.Limits{Work: 10_000, ShareWork: 8000})
		defer group.Close()
		s := New(group, nil)
		must(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 3600}))
		for i := range 1000 {
			must(s.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "k", i), Lease: 1}))
		}
		_, err := New(&overtaken{Backend: group}, nil).LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1})
		if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			t.Error(err)
		}
	})
}

// An observer is a call of Observe, whose client reads only when it is told to.
type observer struct {
	ctx   context.Context
	told  chan *queuepb.LeaderResponse
	ended chan error
}

func (o observer) Context() context.Context { return o.ctx }

func (observer) Recv() (*queuepb.LeaderRequest, error) {
	return &queuepb.LeaderRequest{Name: []byte("x")}, nil
}

func (o observer) Send(leader *queuepb.LeaderResponse) error {
	o.told <- leader
	return nil
}

func (s *scene) watchElection() observer {
	o := observer{s.Context(), make(chan *queuepb.LeaderResponse), make(chan error, 1)}
	go func() { o.ended <- s.observe(o) }()
	s.settle()
	return o
}

// hears reads all that the observer is told, and compares it with a list of KEY=VALUE.
func (o observer) hears(want ...string) error {
	for got := []string(nil); ; {
		select {
		case leader := <-o.told:
			got = append(got, fmt.Sprintf("%s=%s", leader.Kv.Key, leader.Kv.Value))
		case err := <-o.ended:
			return fmt.Errorf("after %q the stream ended with %w", got, err)
		case <-time.After(time.Second):
			if !slices.Equal(got, want) {
				return fmt.Errorf("the observer heard %q, want %q", got, want)
			}
			return nil
		}
	}
}

func (s *scene) put(key, value string) int64 {
	return must(s.Put(s.Context(), &pb.PutRequest{Key: []byte(key), Value: []byte(value)})).Header.Revision
}

func (s *scene) compact() {
	must(s.Compact(s.Context(), &pb.CompactionRequest{Revision: s.put("other", "")}))
}

func TestObserverOutlivesACompactionAfterCandidatesHaveJoined(t *testing.T) {
	play(t, func(s *scene) {
		s.put("x/1", "a")
		o := s.watchElection()
		s.put("x/2", "b")
		s.put("x/3", "c")
		s.put("x/3", "d")
		s.release(2)
		s.compact()
		s.put("x/1", "e")
		s.release(1)
		s.put("x/3", "f")
		s.release(3)
		s.put("x/4", "g")
		if err := o.hears("x/1=a", "x/1=e", "x/3=d", "x/3=f", "x/4=g"); err != nil {
			s.Error(err)
		}
	})
}

func TestObserverHearsLeadersThatOneTransactionWrote(t *testing.T) {
	play(t, func(s *scene) {
		s.put("x/1", "a")
		o := s.watchElection()
		put := func(key, value string) *pb.RequestOp {
			return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
		}
		must(s.Txn(s.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{put("x/2", "b"), put("x/3", "c")}}))
		s.release(1)
		s.release(2)
		if err := o.hears("x/1=a", "x/2=b", "x/3=c"); err != nil {
			s.Error(err)
		}
	})
}
