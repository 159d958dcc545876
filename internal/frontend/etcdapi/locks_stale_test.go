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

func TestHolderThatCallsAgainAfterALossKeepsItsPlace(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		enter(lease)
		before, lost := s.holder(0), s.put("other", "")+500
		lose()
		again, rival := enter(lease), enter(s.keptLease(6*time.Second))
		time.Sleep(briefTTL)
		after := s.holder(0)
		if rival.done.Load() || !again.holds() || !bytes.Equal(after.Key, before.Key) || after.CreateRevision <= lost {
			s.Fatalf("after %v the holder got %v, and its rival %v", before, after, rival.won)
		}
		if token := again.won.Leader.Rev; token != 0 && token != after.CreateRevision || !enter(lease).holds() || !proto.Equal(s.holder(0), after) {
			s.Errorf("it was told of token %d, and a further call made %v of %v", token, s.holder(0), after)
		}
		if s.release(lease); !rival.holds() || s.holder(0).CreateRevision <= after.CreateRevision {
			s.Errorf("its rival then got %v, %v", s.holder(0), rival.err)
		}
	})
}

func TestHolderThatCallsAgainAfterALossKeepsItsPlaceAheadOfEarlierWaiters(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		enter(lease)
		waiters := []*contender{s.enterLock(s.briefLease()), s.enter(s.briefLease()), s.enterLock(s.briefLease())}
		token := s.put("other", "") + 500 // which a lost write may have had
		lose()
		inTurn := append([]*contender{enter(lease)}, waiters...)
		time.Sleep(2 * briefTTL)
		for i, c := range inTurn {
			if !c.holds() || i < len(waiters) && waiters[i].done.Load() || s.holder(0).CreateRevision <= token {
				s.Fatalf("after token %d, number %d got %v, and the first key is %v", token, i, c.err, s.holder(0))
			}
			token = s.holder(0).CreateRevision
			s.unlockKey(c.won.Leader.Key)
		}
	})
}

// The epoch may have lost the first key's deletion. The second key then holds the lock, and has a higher token.
func TestKeyThatALossLeftAheadOfASilentOneIsRefusedOnceAndThenGoesToTheBack(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		lease := s.briefLease()
		enter(lease)
		before, later := s.holder(0), s.put("x/later", "")
		rival := s.enterLock(s.briefLease())
		lose()
		refused := enter(lease)
		if time.Sleep(2 * briefTTL); !refused.done.Load() || refused.err != errContested || rival.done.Load() || s.holder(0).CreateRevision != before.CreateRevision {
			s.Fatalf("it got %v, and its rival %v", refused.err, rival.won)
		}
		again := enter(lease)
		if again.done.Load() || s.holder(0).CreateRevision != later {
			s.Fatalf("its next call got %v, and the first key is %v", again.err, s.holder(0))
		}
		s.unlockKey([]byte("x/later"))
		if again.holds() == rival.holds() || s.holder(0).CreateRevision <= later+500 {
			s.Errorf("then the first key is %v, and they got %v and %v", s.holder(0), again.won, rival.won)
		}
	})
}

func TestWaiterWithALongerTTLMakesWayDuringItsGrace(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.enter(lease)
		must(s.Txn(s.Context(), recipe(1, false))) // the key of a call that the blackout ends
		s.group.RollCall(0)
		waiter, again := s.enter(1), s.enter(lease)
		if time.Sleep(2 * briefTTL); !again.holds() || waiter.done.Load() {
			s.Error(again.err, waiter.won)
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
			must(0, election.Campaign(ctx, value))
			if leader := must(election.Leader(ctx)).Kvs[0]; election.Rev() <= before+500 || leader.CreateRevision != election.Rev() || string(leader.Value) != value {
				t.Errorf("after %s and token %d it has %d, and the leader is %v", loss, before, election.Rev(), leader)
			}
		}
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
func TestNoLossChangesARegistrationAndNoBlackoutHoldsItUp(t *testing.T) {
	for loss, lose := range losses {
		for _, value := range []string{"", "draining"} {
			play(t, func(s *scene) {
				lease := s.briefLease()
				txn := recipe(lease, false)
				must(s.Put(s.Context(), &pb.PutRequest{Key: txn.Compare[0].Key, Value: []byte(value), Lease: lease}))
				before, began := s.holder(0), time.Now()
				lose(s.group)
				again, other := must(s.Txn(s.Context(), txn)), must(s.Txn(s.Context(), recipe(s.briefLease(), false)))
				inTime := time.Since(began) == 0
				if loss == "a reset" {
					inTime = time.Since(began) >= briefTTL && time.Since(began) <= briefTTL+2*time.Second
				}
				if again.Succeeded || len(again.Responses) != 1 || !proto.Equal(s.holder(0), before) || !other.Succeeded || !inTime ||
					again.Responses[0].GetResponseRange().Kvs[0].CreateRevision != before.CreateRevision {
					s.Errorf("%v after %s the key is %v, and the answer %v", time.Since(began), loss, s.holder(0), again)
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
