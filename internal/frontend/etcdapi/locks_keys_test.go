package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

// hold takes the lock, which must be free or the lease's own, and returns its key.
func (s *scene) hold(lease int64) []byte {
	s.Helper()
	c := s.enterLock(lease)
	if !c.holds() {
		s.Fatalf("lease %d did not get the lock", lease)
	}
	return c.won.Leader.Key
}

func (s *scene) unlockKey(key []byte) {
	must(s.unlock(s.Context(), &queuepb.UnlockRequest{Key: key}))
	s.settle()
}

func TestAnUnlockThatTheNetworkDelaysEndsNoLaterHold(t *testing.T) {
	play(t, func(s *scene) {
		first := s.hold(1)
		s.unlockKey(first) // the retry
		second := s.hold(1)
		s.unlockKey(first)
		rival := s.enterLock(2)
		if rival.holds() {
			s.Fatal("the lock has two holders")
		}
		if s.unlockKey(second); !rival.holds() {
			s.Error("the lock is not free")
		}
	})
}

// delayer is a group that takes the first write, and applies it only when told to.
type delayer struct {
	backend.Backend
	apply func()
}

func (d *delayer) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly || d.apply != nil {
		d.Backend.Submit(request, done)
		return
	}
	d.apply = func() { d.Backend.Submit(request, func(backend.Reply, error) {}) }
	done(backend.Reply{}, backend.ErrUnknown)
}

func TestAnUnlockOfABareKeyThatTheGroupAppliesLateEndsNoLaterHold(t *testing.T) {
	for name, unlock := range map[string]func(*scene, []byte) (any, error){
		"delete": func(s *scene, key []byte) (any, error) {
			return s.DeleteRange(s.Context(), &pb.DeleteRangeRequest{Key: key})
		},
		"Unlock": func(s *scene, key []byte) (any, error) {
			return s.unlock(s.Context(), &queuepb.UnlockRequest{Key: key})
		},
	} {
		play(t, func(s *scene) {
			lease := s.briefLease()
			key, late := s.enterByRecipe(lease).won.Leader.Key, &delayer{Backend: s.group}
			s.backend = late
			if _, err := unlock(s, key); err != rpctypes.ErrGRPCTimeout {
				s.Fatal(name, err)
			}
			must(unlock(s, key))
			s.expectQueue(0)
			s.enterByRecipe(lease)
			if late.apply(); s.enterLock(2).holds() {
				s.Errorf("after a late %s the lock has two holders", name)
			}
		})
	}
}

func TestDeletionOfAMutexsKeyAnswersAsAnyOther(t *testing.T) {
	ctx, client := stockClient(t, newBackend(t))
	const key = "x/694d77aa9e38260f"
	put := must(client.Put(ctx, key, "v")).Header.Revision
	first, second := must(client.Delete(ctx, key, clientv3.WithPrevKV())), must(client.Delete(ctx, key))
	if first.Deleted != 1 || string(first.PrevKvs[0].Value) != "v" || first.Header.Revision != put+1 || second.Deleted != 0 || second.Header.Revision != put+1 {
		t.Error(first, second)
	}
}

// asksSenders is a group that refuses what its client has given up, as the batcher does.
type asksSenders struct{ backend.Backend }

func (a asksSenders) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.Sender != nil && request.Sender.Presence() != backend.Waiting {
		done(backend.Reply{}, backend.ErrRefused)
		return
	}
	a.Backend.Submit(request, done)
}

type hungUp struct{ atomic.Bool }

func (h *hungUp) Presence() backend.Presence {
	if h.Load() {
		return backend.Gone
	}
	return backend.Waiting
}

func TestWriteByWhichAWaiterLeavesRunsWithoutItsClient(t *testing.T) {
	play(t, func(s *scene) {
		s.backend = asksSenders{s.group}
		s.hold(1)
		client := new(hungUp)
		waiter := s.call(2, func(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
			return s.campaign((&access.Address{Caller: new(access.Caller), Sender: client}).Context(ctx), r)
		})
		s.expectQueue(2)
		client.Store(true)
		waiter.giveUp()
		synctest.Wait()
		s.expectQueue(1)
	})
}

func TestRetriedLockTakesUpItsKey(t *testing.T) {
	play(t, func(s *scene) {
		if first, retry := s.hold(1), s.hold(1); !bytes.Equal(first, retry) {
			s.Errorf("it has %s, and then %s", first, retry)
		}
		if c := s.enter(1); !c.holds() {
			s.Error("a Campaign waits behind its own lease")
		}
		s.expectQueue(1)
	})
}

// Such a key is one of clientv3's mutex, or was held across the upgrade from format 2.
func TestLockTakesUpAKeyWithoutANonce(t *testing.T) {
	play(t, func(s *scene) {
		must(s.Put(s.Context(), &pb.PutRequest{Key: []byte("x/1"), Lease: 1}))
		rival := s.enterLock(2)
		if key := s.hold(1); string(key) != "x/1" || rival.holds() {
			s.Fatalf("the holder has %s, and its rival %v", key, rival.won)
		}
		if s.release(1); !rival.holds() {
			s.Error("the lock is not free")
		}
	})
}

func TestUnlockOfTheStemEndsOnlyThatLeasesHold(t *testing.T) {
	for _, leases := range [][2]int64{{0xa, 0xab}, {0xab, 0xa}, {0xa, -0xa}, {-0xa, -0xab}} {
		play(t, func(s *scene) {
			for _, id := range leases {
				must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{ID: id, TTL: 3600}))
			}
			s.hold(leases[0])
			s.release(leases[1])
			rival := s.enterLock(leases[1])
			if rival.holds() {
				s.Fatalf("leases %x both hold the lock", leases)
			}
			if s.release(leases[0]); !rival.holds() {
				s.Errorf("of leases %x, the second did not follow the first", leases)
			}
			s.expectQueue(1)
		})
	}
}

func TestKeyOfALockWhoseNameBeginsWithTheStemIsNotTheLeases(t *testing.T) {
	play(t, func(s *scene) {
		nested := must(s.lock(s.Context(), &queuepb.JoinRequest{Name: []byte("x/1-b"), Lease: 2}))
		s.release(1)
		waiter := s.enterLock(1)
		if s.expectQueue(2); waiter.done.Load() {
			s.Fatalf("it got %v, %v", waiter.won, waiter.err)
		}
		if s.unlockKey(nested.Key); !waiter.holds() {
			s.Error("the lock is not free")
		}
	})
}

func TestLockAndTheStockMutexExcludeEachOther(t *testing.T) {
	b := newBackend(t)
	ctx, client := stockClient(t, b)
	session := must(concurrency.NewSession(client))
	defer session.Close()
	mutex, locked := concurrency.NewMutex(session, "x"), new(queuepb.LockResponse)
	lock := func() error {
		return client.ActiveConnection().Invoke(ctx, "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("x")}, locked)
	}
	must(0, lock())
	if err := mutex.TryLock(ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Fatal("beside a holder, the mutex got", err)
	}
	must(client.Delete(ctx, string(locked.Key)))
	must(0, mutex.Lock(ctx))
	done := make(chan error, 1)
	go func() { done <- lock() }()
	<-client.Watch(ctx, "x/", clientv3.WithPrefix(), clientv3.WithRev(mutex.Header().Revision+1))
	must(0, mutex.Unlock(ctx))
	unlocked := must(client.Get(ctx, "x/", clientv3.WithPrefix())).Header.Revision
	if must(0, <-done); locked.Header.Revision < unlocked {
		t.Errorf("Lock won at revision %d, and the mutex was held until %d", locked.Header.Revision, unlocked)
	}
}
