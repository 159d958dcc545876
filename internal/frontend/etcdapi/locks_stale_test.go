package etcdapi

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// playEntrances plays a scene for each way into a queue, with each kind of loss, and with and without its history.
func playEntrances(t *testing.T, story func(s *scene, enter func(int64) *contender, lose func())) {
	for name, enter := range entrances {
		for loss, lose := range losses {
			for compacted, history := range map[bool]string{false: "", true: " and a compaction"} {
				t.Run(name+" after "+loss+history, func(t *testing.T) {
					play(t, func(s *scene) {
						story(s, func(lease int64) *contender { return enter(s, lease) }, func() {
							if lose(s.group); compacted {
								s.put("other", "")
								s.compact()
							}
						})
					})
				})
			}
		}
	}
}

// refuses checks that a call is refused at once, and leaves the first key as it was.
func (s *scene) refuses(call func(int64) *contender, lease int64) {
	s.Helper()
	before := s.holder(0)
	if c := call(lease); !c.done.Load() || c.err != errStale || !proto.Equal(s.holder(0), before) {
		s.Fatalf("the call was not refused, or %v has become %v", before, s.holder(0))
	}
}

// anotherReplica has later calls go to a service that has seen none of the earlier ones.
func (s *scene) anotherReplica() *scene {
	return &scene{T: s.T, Service: New(s.backend, s.broker), group: s.group}
}

func TestHolderThatCallsAgainAfterALossIsRefusedOnceAndThenGetsANewToken(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		enter(lease)
		before, lost := s.holder(0), s.put("other", "")+500 // a token that a lost write may have had
		lose()
		due := time.Now().Add(briefTTL)
		s.refuses(enter, lease)
		again := enter(lease)
		s.holdsAfter(again, due)
		after := s.holder(0)
		if token := again.won.Leader.Rev; after.CreateRevision <= lost || token != 0 && token != after.CreateRevision || !bytes.Equal(after.Key, before.Key) {
			s.Errorf("after %v it got %v, and was told of token %d", before, after, token)
		}
		if !enter(lease).holds() || !proto.Equal(s.holder(0), after) {
			s.Errorf("a further call made %v of %v", s.holder(0), after)
		}
	})
}

func TestARefusalCountsOnEveryReplicaAndUntilTheNextLoss(t *testing.T) {
	for _, enter := range entrances {
		play(t, func(s *scene) {
			lease := s.briefLease()
			enter(s, lease)
			for range 2 {
				s.group.RollCall(0)
				s.refuses(func(lease int64) *contender { return enter(s, lease) }, lease)
			}
			s.holdsAfter(enter(s.anotherReplica(), lease), time.Now().Add(briefTTL-2*time.Second))
		})
	}
}

// forgetful is a group that runs writes, and does not say so.
type forgetful struct{ backend.Backend }

func (f forgetful) Submit(request backend.Request, done func(backend.Reply, error)) {
	f.Backend.Submit(request, func(reply backend.Reply, err error) {
		if !request.ReadOnly {
			reply, err = backend.Reply{}, backend.ErrUnknown
		}
		done(reply, err)
	})
}

func TestAHolderIsRefusedThoughTheNoteOfThatHasAnUnknownOutcome(t *testing.T) {
	playLosses(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		enter(lease)
		lose()
		s.backend = forgetful{s.group}
		s.refuses(enter, lease)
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

func TestASilentHolderKeepsItsLockAndOneThatCallsTwiceGoesBehindItsRival(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease, rivals := s.briefLease(), s.briefLease()
		enter(lease)
		lost := s.put("other", "") + 500
		lose()
		rival := enter(rivals)
		time.Sleep(2 * briefTTL)
		if s.refuses(enter, lease); rival.done.Load() {
			s.Fatalf("beside the holder, its rival got %v, %v", rival.won, rival.err)
		}
		again, first := enter(lease), s.holder(0).CreateRevision
		if again.done.Load() || !rival.holds() || first <= lost {
			s.Fatalf("after its second call, the first key is %v", s.holder(0))
		}
		if s.release(rivals); !again.holds() || s.holder(0).CreateRevision <= first {
			s.Errorf("after token %d, it got %v", first, s.holder(0))
		}
	})
}

// The epoch may have lost the deletions of the first two keys. The third then holds the lock, and has the highest token.
func TestAWaiterWhoseKeyALossBroughtBackDoesNotWinBesideTheHolder(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		key, lease := s.hold(1), s.briefLease()
		waiter, holder := enter(lease), s.put("x/holder", "")
		lose()
		s.unlockKey(key)
		if time.Sleep(2 * briefTTL); waiter.done.Load() { // which only a recipe is, since its read cannot give it a token
			if waiter.err != errStale {
				s.Fatalf("beside the holder it got %v, %v", waiter.won, waiter.err)
			}
			waiter = enter(lease)
		}
		if waiter.done.Load() || s.holder(0).CreateRevision != holder {
			s.Fatalf("the waiter does not wait, or the first key is %v", s.holder(0))
		}
		if s.unlockKey([]byte("x/holder")); !waiter.holds() || s.holder(0).CreateRevision <= holder+500 {
			s.Errorf("after token %d, the first key is %v", holder, s.holder(0))
		}
	})
}

func TestAHolderThatCallsAgainBehindAKeyThatCameBackIsRefusedAndSoIsThatKey(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		earlier, holder := s.briefLease(), s.briefLease()
		enter(earlier)
		token := must(s.Txn(s.Context(), recipe(holder, true))).Header.Revision // the epoch loses the deletion that made this key the first
		lose()
		s.refuses(enter, holder)
		s.refuses(enter, earlier)
		rival := enter(earlier)
		if time.Sleep(2 * briefTTL); rival.done.Load() || s.holder(0).CreateRevision != token {
			s.Fatalf("the rival does not wait, or the first key is %v", s.holder(0))
		}
		if again := enter(holder); again.done.Load() || !rival.holds() || s.holder(0).CreateRevision <= token+500 {
			s.Errorf("after token %d, the first key is %v", token, s.holder(0))
		}
	})
}

func session(t *testing.T, client *clientv3.Client) *concurrency.Session {
	s := must(concurrency.NewSession(client))
	t.Cleanup(s.Orphan)
	return s
}

func TestStockElectionThatCampaignsAgainAfterALossGetsANewToken(t *testing.T) {
	for loss, lose := range losses {
		for _, value := range []string{"first", "other"} {
			b := newBackend(t)
			ctx, client := stockClient(t, b)
			election := concurrency.NewElection(session(t, client), "x")
			must(0, election.Campaign(ctx, "first"))
			before := election.Rev()
			lose(b)
			passGrace(ctx, client, b)
			if err := election.Campaign(ctx, value); status.Code(err) != codes.FailedPrecondition {
				t.Errorf("after %s its first call got %v", loss, err)
			}
			must(0, election.Campaign(ctx, value))
			if leader := must(election.Leader(ctx)).Kvs[0]; election.Rev() <= before+500 || leader.CreateRevision != election.Rev() || string(leader.Value) != value {
				t.Errorf("after %s and token %d it has %d, and the leader is %v", loss, before, election.Rev(), leader)
			}
		}
	}
}

func TestAStockWaiterFailsAfterABlackoutAndWinsWhenItLocksAgain(t *testing.T) {
	b := newBackend(t)
	ctx, client := stockClient(t, b)
	holder, waiter, waited := concurrency.NewMutex(session(t, client), "x"), concurrency.NewMutex(session(t, client), "x"), make(chan error, 1)
	must(0, holder.Lock(ctx))
	go func() { waited <- waiter.Lock(ctx) }()
	for must(client.Get(ctx, "x/", clientv3.WithPrefix())).Count < 2 {
		time.Sleep(time.Millisecond)
	}
	lost := must(client.Put(ctx, "other", "")).Header.Revision + 500
	b.RollCall(0)
	passGrace(ctx, client, b)
	if err := holder.TryLock(ctx); status.Code(err) != codes.FailedPrecondition || !must(client.Txn(ctx).If(holder.IsOwner()).Commit()).Succeeded {
		t.Fatal("the holder's key is gone, or its call got", err)
	}
	must(0, holder.Unlock(ctx))
	if err := <-waited; status.Code(err) != codes.FailedPrecondition {
		t.Fatal("the waiter got", err)
	}
	if must(0, waiter.Lock(ctx)); must(client.Get(ctx, waiter.Key())).Kvs[0].CreateRevision <= lost {
		t.Error("the waiter kept its token")
	}
}

func TestElectionWhoseFirstReadALossOvertakesMustAskAgain(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		before := must(s.Txn(s.Context(), recipe(lease, false))).Header.Revision
		s.group.RollCall(0)
		refused, again := s.enterByRecipe(lease), s.enterByRecipe(lease)
		if time.Sleep(briefTTL); status.Code(refused.err) != codes.FailedPrecondition || !again.holds() || again.won.Leader.Rev <= before {
			s.Error(refused.err, again.won, again.err)
		}
	})
}

// A service that registers under its lease's ID sends an election's transaction, but never its read.
func TestNoLossChangesOrHoldsUpARegistrationButANewOneWaits(t *testing.T) {
	for loss, lose := range losses {
		for _, value := range []string{"", "draining"} {
			play(t, func(s *scene) {
				lease := s.briefLease()
				txn := recipe(lease, false)
				must(s.Put(s.Context(), &pb.PutRequest{Key: txn.Compare[0].Key, Value: []byte(value), Lease: lease}))
				before, began := s.holder(0), time.Now()
				lose(s.group)
				again := must(s.Txn(s.Context(), txn))
				if again.Succeeded || len(again.Responses) != 1 || !proto.Equal(s.holder(0), before) || time.Since(began) > 0 ||
					again.Responses[0].GetResponseRange().Kvs[0].CreateRevision != before.CreateRevision {
					s.Errorf("%v after %s the key is %v, and the answer %v", time.Since(began), loss, s.holder(0), again)
				}
				if other := must(s.Txn(s.Context(), recipe(s.briefLease(), false))); !other.Succeeded || time.Since(began) < briefTTL || time.Since(began) > briefTTL+2*time.Second {
					s.Errorf("%v after %s a new one got %v", time.Since(began), loss, other)
				}
			})
		}
	}
}

func TestARecipesTransactionSaysThatItCreatedItsKeyAnewAndKeepsItsValue(t *testing.T) {
	for loss, lose := range losses {
		for _, isMutex := range []bool{false, true} {
			for _, value := range []string{"", "draining"} {
				play(t, func(s *scene) {
					lease := s.briefLease()
					txn := recipe(lease, isMutex)
					before := s.enterBy(txn).won.Leader
					must(s.Put(s.Context(), &pb.PutRequest{Key: before.Key, Value: []byte(value), Lease: lease}))
					lose(s.group)
					s.refuses(func(int64) *contender { return s.enterBy(txn) }, lease)
					again, after := must(s.Txn(s.Context(), txn)), s.holder(0)
					put, results := 0, len(txn.Success)
					if value != "" {
						put, results = results, results+1
					}
					if again.Succeeded != (value == "") || len(again.Responses) != results || again.Responses[put].GetResponsePut() == nil ||
						after.CreateRevision != again.Header.Revision || after.CreateRevision == before.Rev || string(after.Value) != value || after.Lease != lease {
						s.Errorf("after %s the key is %v, and the answer %v", loss, after, again)
					}
				})
			}
		}
	}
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
