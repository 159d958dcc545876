package etcdapi

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
)

// These tests are of who counts as an election's leader after a loss.

// askLeader is how clientv3's election does that.
func (s *scene) askLeader() []*mvccpb.KeyValue {
	return must(s.Range(s.Context(), recipe(0, true).Success[1].GetRequestRange())).Kvs
}

// If clientv3's Observe finds no key, it takes the first that its watch shows for the leader's.
func TestACandidatePutsNoKeyDuringTheGrace(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			lose(s.group)
			due, candidate := time.Now().Add(briefTTL), s.enterByRecipe(s.briefLease())
			if time.Sleep(time.Until(due) - time.Second); s.holder(0) != nil {
				s.Errorf("after %s an observer sees %v", loss, s.holder(0))
			}
			s.holdsAfter(candidate, due)
		})
	}
}

func TestACandidateThatJoinsJustAsAnEpochOpensPutsNoKeyDuringTheGrace(t *testing.T) {
	for name, enter := range entrances {
		play(t, func(s *scene) {
			lease, due := s.briefLease(), time.Now().Add(briefTTL)
			s.backend = &lossBeforeWrite{refuser: refuser{s.group, s}}
			candidate := enter(s, lease)
			if time.Sleep(time.Until(due) - time.Second); s.holder(0) != nil {
				s.Errorf("with %s an observer sees %v", name, s.holder(0))
			}
			s.holdsAfter(candidate, due)
		})
	}
}

func TestNoStaleKeyIsNamedDuringTheGraceIfItWasRefusedOrHasMovedUp(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		leader := s.briefLease()
		enter(leader)
		must(s.Txn(s.Context(), recipe(s.briefLease(), true)))
		lose()
		s.refuses(enter, leader)
		for _, key := range []string{"that was refused", "that has moved up"} {
			if named, err := s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}); err != errNoLeader {
				s.Errorf("for a key %s, Leader gives %v, %v", key, named, err)
			}
			s.release(leader)
		}
	})
}

func TestARefusedKeyIsNotNamedAfterTheGraceEither(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		refused, next := s.briefLease(), s.briefLease()
		enter(refused)
		lose()
		s.refuses(enter, refused)
		observer := s.watchElection()
		s.enter(next)
		time.Sleep(2 * briefTTL)
		if named, err := s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}); err != errNoLeader || observer.hears() != nil {
			s.Errorf("an observer names it, or Leader gives %v, %v", named, err)
		}
		time.AfterFunc(time.Second, func() { must(s.unlock(s.Context(), &queuepb.UnlockRequest{Key: queue.Stem([]byte("x"), refused)})) })
		if named := s.askLeader(); named[0].Lease != next {
			s.Error("a read names", named)
		}
		time.Sleep(time.Second)
		if err := observer.hears(fmt.Sprintf("x/%x=", next)); err != nil {
			s.Error(err)
		}
	})
}

func TestACandidateIsNamedOnlyAfterTheGraceOfABlackout(t *testing.T) {
	play(t, func(s *scene) {
		quitter, lease := s.briefLease(), s.briefLease()
		s.enterByRecipe(quitter)
		must(s.Txn(s.Context(), recipe(lease, true)))
		s.group.RollCall(0)
		due := time.Now().Add(briefTTL)
		s.release(quitter)
		early := s.watchElection()
		s.refuses(s.enterByRecipe, lease)
		candidate, late := s.enterByRecipe(lease), s.watchElection()
		if _, err := s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}); err != errNoLeader || early.hears() != nil || late.hears() != nil {
			s.Error("a leader is named within the grace")
		}
		if named := s.askLeader(); time.Now().Before(due) || time.Since(due) > 2*time.Second || named[0].Lease != lease {
			s.Errorf("%v after the grace, a read names %v", time.Since(due), named)
		}
		for _, o := range []observer{early, late} {
			if err := o.hears(fmt.Sprintf("x/%x=", lease)); err != nil || !candidate.holds() {
				s.Error(err)
			}
		}
		must(s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}))
	})
}

func TestABlackoutHoldsUpNoReadOfAnEarlierLeaderOrOfARegistration(t *testing.T) {
	play(t, func(s *scene) {
		s.enterByRecipe(1)
		s.group.RollCall(0)
		began := time.Now()
		must(s.Put(s.Context(), recipe(2, false).Success[0].GetRequestPut()))
		must(s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}))
		leader := s.askLeader()
		must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: 1}))
		if registered := s.askLeader(); leader[0].Lease != 1 || registered[0].Lease != 2 || time.Since(began) > 0 {
			s.Error(leader, registered, time.Since(began))
		}
	})
}

func TestAPlainReadForTheLastOlderKeyIsAnsweredAfterALoss(t *testing.T) {
	play(t, func(s *scene) {
		before := s.put("other", "")
		s.group.RollCall(0)
		must(0, s.awaitOlder(s.Context(), before))
		s.put("x/job", "")
		s.group.NewEpoch(true)
		must(0, s.awaitOlder(s.Context(), before))
	})
}

func TestACandidateWhoseKeyALossTookDoesNotWin(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			kept := s.put("other", "")
			lose(s.group)
			if err := s.awaitOlder(s.Context(), kept+1); status.Code(err) != codes.FailedPrecondition {
				s.Errorf("after %s its read got %v", loss, err)
			}
			must(0, s.awaitOlder(s.Context(), s.put("other", "")))
			must(s.Txn(s.Context(), recipe(s.briefLease(), false)))
			if err := s.awaitOlder(s.Context(), kept); status.Code(err) != codes.FailedPrecondition {
				s.Errorf("after %s, one whose key has gone to the back got %v", loss, err)
			}
		})
	}
}

func TestACandidateWhoseKeyALossTookDoesNotWaitBehindItsEarlierOne(t *testing.T) {
	for loss, lose := range losses {
		play(t, func(s *scene) {
			earlier := s.enterByRecipe(1).won.Leader.Rev
			lose(s.group)
			ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
			defer cancel()
			if err := s.awaitOlder(ctx, earlier+2); status.Code(err) != codes.FailedPrecondition {
				s.Errorf("after %s its read got %v", loss, err)
			}
		})
	}
}

// An observer that lags looks at a queue as it was.
func TestACandidateThatWithdrewDuringTheGraceIsNotNamedAfterwards(t *testing.T) {
	for _, revokes := range []bool{false, true} {
		play(t, func(s *scene) {
			quitter, lease := s.briefLease(), s.briefLease()
			s.enterByRecipe(quitter)
			s.group.RollCall(0)
			put := recipe(lease, true).Success[0].GetRequestPut()
			must(s.Put(s.Context(), put))
			s.release(quitter)
			front := must(s.frontAt(s.Context(), []byte("x"), 0))
			if must(s.DeleteRange(s.Context(), &pb.DeleteRangeRequest{Key: put.Key})); revokes {
				must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: lease}))
			}
			if pause := must(s.queues().UntilLeads(s.Context(), []byte("x"), front, false)); pause == 0 {
				s.Error("it is named:", front)
			}
		})
	}
}

// The epoch may have lost the deletions of the first two keys. The third then leads.
func TestAKeyThatCameBackAndMovedUpIsNeverNamed(t *testing.T) {
	playEntrances(t, func(s *scene, enter func(int64) *contender, lose func()) {
		key, returned, next := s.hold(1), s.briefLease(), s.briefLease()
		must(s.Txn(s.Context(), recipe(returned, true)))
		lose()
		s.unlockKey(key)
		enter(next)
		time.Sleep(3 * briefTTL)
		observer := s.watchElection()
		if named, err := s.leader(s.Context(), &queuepb.LeaderRequest{Name: []byte("x")}); err != errNoLeader || observer.hears() != nil {
			s.Errorf("an observer names it, or Leader gives %v, %v", named, err)
		}
		time.AfterFunc(time.Second, func() { must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: returned})) })
		if named := s.askLeader(); named[0].Lease != next {
			s.Error("a read names", named)
		}
		time.Sleep(time.Second)
		if err := observer.hears(fmt.Sprintf("%s=", s.holder(0).Key)); err != nil {
			s.Error(err)
		}
	})
}
