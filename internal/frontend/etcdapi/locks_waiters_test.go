package etcdapi

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// These tests are of the waiters from before a loss, behind a holder that calls again.

func TestHolderThatCallsAgainAfterABlackoutKeepsItsPlaceAheadOfAnyThatWait(t *testing.T) {
	for name, first := range map[string]func(*scene, int64) *contender{
		"a mutex": (*scene).enterByMutex, "a Lock": (*scene).enterLock, "one that leaves": (*scene).enterByMutex,
	} {
		for _, compacted := range []bool{false, true} {
			play(t, func(s *scene) {
				lease, nextLease, lastLease := s.briefLease(), s.briefLease(), s.briefLease()
				s.enter(lease)
				s.put("other", "")
				next, last := first(s, nextLease), s.enterByMutex(lastLease)
				if s.group.RollCall(0); name == "one that leaves" {
					next.giveUp()
					s.release(nextLease)
				}
				if s.put("other", ""); compacted {
					s.compact()
				}
				again := s.enter(lease)
				if time.Sleep(2 * briefTTL); name != "a mutex" {
					if !last.done.Load() || status.Code(last.err) != codes.FailedPrecondition {
						s.Fatalf("behind %s, the last was not told of its new place", name)
					}
					last = s.enterByMutex(lastLease)
				}
				if !again.holds() || next.holds() || last.done.Load() || s.enter(lease).won.GetLeader().GetRev() != s.holder(0).CreateRevision {
					s.Errorf("ahead of %s it got %v, %v", name, again.won, again.err)
				}
			})
		}
	}
}

// If the disks were old, the key between them has had the lock.
func TestOnlyTheNextInLineShowsThatALockNeverPassedOn(t *testing.T) {
	for _, between := range []bool{false, true} {
		for _, compacted := range []bool{false, true} {
			play(t, func(s *scene) {
				lease, waiting, lost := s.briefLease(), s.briefLease(), int64(0)
				if s.enter(lease); between {
					lost = s.put("x/between", "")
				}
				s.put("other", "")
				waiter := s.enterByRecipe(waiting)
				s.group.RollCall(0)
				if s.unlockKey([]byte("x/between")); compacted {
					s.compact()
				}
				again := s.enter(lease)
				if time.Sleep(2 * briefTTL); !again.holds() || again.won.Leader.Rev <= lost || waiter.holds() || waiter.done.Load() != between {
					s.Fatalf("after token %d, the first got %v, %v", lost, again.won, again.err)
				}
				if between {
					waiter = s.enterByRecipe(waiting)
				}
				if s.release(lease); !waiter.holds() || waiter.won.Leader.Rev <= again.won.Leader.Rev {
					s.Errorf("after %v, the waiter got %v, %v", again.won, waiter.won, waiter.err)
				}
			})
		}
	}
}

func TestAWaiterThatLeftBeforeABlackoutCostsTheNextNothing(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.enter(lease)
		s.put("x/between", "")
		waiter := s.enterByMutex(s.briefLease())
		s.unlockKey([]byte("x/between"))
		s.group.RollCall(0)
		again := s.enter(lease)
		if time.Sleep(2 * briefTTL); !again.holds() || waiter.done.Load() {
			s.Error(again.err, waiter.err)
		}
	})
}

func TestHolderThatHasKeptItsPlaceOnceKeepsItAheadOfASilentKey(t *testing.T) {
	play(t, func(s *scene) {
		lease, waiting := s.briefLease(), s.briefLease()
		s.enter(lease)
		waiter := s.enterByMutex(waiting)
		s.put("x/silent", "")
		s.group.RollCall(0)
		again := s.enter(lease)
		time.Sleep(2 * briefTTL)
		waiter.giveUp()
		s.release(waiting)
		if further := s.enter(lease); !further.holds() || further.won.Leader.Rev != again.won.Leader.Rev {
			s.Error("its further call is not answered with the same token")
		}
	})
}

func TestHolderThatCallsAgainOutwaitsAWaiterThatIsDeadOrSlowToReturn(t *testing.T) {
	for _, returns := range []bool{false, true} {
		playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
			lease, waiting := s.briefLease(), must(s.LeaseGrant(s.Context(), &pb.LeaseGrantRequest{TTL: 60})).ID
			enter(lease)
			lost := must(s.Txn(s.Context(), recipe(waiting, true))).Header.Revision
			lose()
			again := enter(lease)
			if time.Sleep(40 * time.Second); returns {
				s.enter(waiting)
			} else {
				time.Sleep(22 * time.Second)
			}
			if !again.holds() || s.holder(0).CreateRevision <= lost {
				s.Error("it got", again.err)
			}
		})
	}
}

func TestStockMutexThatLocksAgainAfterALossKeepsItsKeyWhileOthersWait(t *testing.T) {
	for loss, lose := range losses {
		b := newBackend(t)
		ctx, client := stockClient(t, b)
		holder, waiter, waited := concurrency.NewMutex(session(t, client), "x"), concurrency.NewMutex(session(t, client), "x"), make(chan error, 1)
		must(0, holder.Lock(ctx))
		held := holder.IsOwner()
		go func() { waited <- waiter.Lock(ctx) }()
		for !isNoted(ctx, b) {
			time.Sleep(time.Millisecond)
		}
		keys, join := pb.NewKVClient(client.ActiveConnection()), recipe(int64(session(t, client).Lease()), true)
		joined := must(keys.Txn(ctx, join)).Header.Revision
		must(client.Put(ctx, "x/last", ""))
		lose(b)
		passGrace(ctx, client, b)
		// A reset ends the waiter's watch, so only the silent keys are left.
		if err := holder.TryLock(ctx); errors.Is(err, errContested) != (loss == "a reset") || (err == nil) != (loss == "a blackout") ||
			!must(client.Txn(ctx).If(held, holder.IsOwner()).Commit()).Succeeded {
			t.Fatalf("after %s the holder's key was deleted, or it got %v", loss, err)
		}
		if len(waited) > 0 && (<-waited == nil || loss == "a blackout") {
			t.Errorf("after %s the waiter does not wait", loss)
		}
		if again := must(keys.Txn(ctx, join)); !again.Succeeded || must(client.Get(ctx, string(join.Compare[0].Key))).Kvs[0].CreateRevision <= joined {
			t.Errorf("after %s a waiter kept its token: %v", loss, again)
		}
		must(client.Delete(ctx, "x/last"))
		if err := holder.TryLock(ctx); err != nil || !must(client.Txn(ctx).If(holder.IsOwner()).Commit()).Succeeded {
			t.Errorf("after %s, and with no silent key, the holder got %v", loss, err)
		}
	}
}

// isNoted reports whether a recipe has been seen to wait.
func isNoted(ctx context.Context, b backend.Backend) bool {
	all := &v1.Request{Op: &v1.Request_Range{Range: &v1.RangeRequest{Key: []byte("x/"), RangeEnd: []byte("x0"), QueuedAt: true}}}
	return slices.ContainsFunc(must(backend.Ask(ctx, b, all)).GetRange().Kvs, func(kv *v1.KeyValue) bool { return kv.QueuedAt > 1 })
}

// A restore tells a holder that it has lost its key only if that has a note.
func TestEveryWayIntoAQueueNotesItsKey(t *testing.T) {
	for name, enter := range entrances {
		play(t, func(s *scene) {
			own := &v1.RangeRequest{Key: enter(s, 1).won.Leader.Key, QueuedAt: true}
			if must(backend.Ask(s.Context(), s.group, &v1.Request{Op: &v1.Request_Range{Range: own}})).GetRange().Kvs[0].QueuedAt == 0 {
				s.Error(name, "does not")
			}
		})
	}
}
