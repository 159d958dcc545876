package etcdapi

import (
	"bufio"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// Python's etcd3gw never resumes a watch, and tells its program of nothing but events.
func TestKnownBugAWatchThatIgnoresErrorsIsSilentAfterAnOutage(t *testing.T) {
	b := newBackend(t)
	url := "http://" + serve(t, b, nil)
	lines := bufio.NewScanner(post(t, url+"/v3/watch", strings.NewReader(`{"create_request": {"key": "YQ=="}}`)).Body)
	lines.Scan()
	contains(t, lines.Text(), `"created":true`)
	next := make(chan string, 1)
	go func() {
		lines.Scan()
		next <- lines.Text()
	}()
	b.SetReady(errCutOff)
	var line string
	select {
	case line = <-next:
	case <-time.After(timeout):
		b.SetReady(nil)
		post(t, url+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`))
		line = <-next
	}
	var wrong error
	if !strings.Contains(line, `"events"`) {
		wrong = errors.New("the stream did not outlast the outage: " + line)
	}
	knownbug.Shows(t, wrong)
}

// Node's etcd3 resumes a watch after the revision of its last header. etcd's header is the same.
func TestKnownBugAClientThatResumesFromAHeaderSkipsTheHistoryThatItIsOwed(t *testing.T) {
	overSlowLink(t, func(t *testing.T, link slowLink, put func(int) int64) {
		var wrong error
		if owed := put(0); link.watch(owed).Header.Revision >= owed {
			wrong = errors.New("if the stream ended now, the client would resume past an event")
		}
		knownbug.Shows(t, wrong)
	})
}

func TestKnownBugACompactionEndsAnObserverThatIsBehindAChangeOfLeader(t *testing.T) {
	play(t, func(s *scene) {
		s.put("x/1", "a")
		o := s.watchElection()
		s.put("x/2", "b")
		s.release(1)
		s.settle()
		s.compact()
		knownbug.Shows(s, knownbug.Only(s, o.hears("x/1=a", "x/2=b"), "has been compacted"))
	})
}

func TestKnownBugAStockHolderWhoseLeaseOutlivesItsKeyIsNotTold(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.unlockKey(s.hold(lease)) // which stands for the loss of its key
		s.group.NewEpoch(true)
		next := s.enterLock(s.briefLease())
		var wrong error
		if time.Sleep(2 * briefTTL); next.holds() && must(s.LeaseTimeToLive(s.Context(), &pb.LeaseTimeToLiveRequest{ID: lease})).TTL > 0 {
			wrong = errors.New("another has the lock, and the first holder's renewals still succeed")
		}
		knownbug.Shows(s, wrong)
	})
}

// A proxy that answers pings itself leaves the replica nobody to ask, as does JSON.
func TestKnownBugAMutexsDeleteThatAProxyDelaysEndsALaterHold(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		unlock := &pb.DeleteRangeRequest{Key: s.enterByMutex(lease).won.Leader.Key}
		must(s.DeleteRange(s.Context(), unlock)) // the retry
		s.enterByMutex(lease)
		var wrong error
		if must(s.DeleteRange(s.Context(), unlock)); s.enterLock(2).holds() {
			wrong = errors.New("the lock has two holders")
		}
		knownbug.Shows(s, wrong)
	})
}

// Patroni and Node's lock take one key if it is absent.
func TestKnownBugALockOfOneKeyDoesNotWaitForAForgottenHolder(t *testing.T) {
	play(t, func(s *scene) {
		take := func() bool {
			txn := recipe(s.briefLease(), false)
			txn.Compare[0].Key, txn.Success[0].GetRequestPut().Key, txn.Failure = []byte("leader"), []byte("leader"), nil
			return must(s.Txn(s.Context(), txn)).Succeeded
		}
		take()
		must(s.DeleteRange(s.Context(), &pb.DeleteRangeRequest{Key: []byte("leader")})) // which stands for its loss
		s.group.NewEpoch(true)
		var wrong error
		if began := time.Now(); take() && time.Since(began) < briefTTL {
			wrong = errors.New("another has the lock before the first holder has had to renew")
		}
		knownbug.Shows(s, wrong)
	})
}

func TestKnownBugALockDoesNotWaitOutTheLongerTTLOfAForgottenHolder(t *testing.T) {
	play(t, func(s *scene) {
		s.hold(1)
		must(s.LeaseRevoke(s.Context(), &pb.LeaseRevokeRequest{ID: 1})) // which stands for the loss of its lease, of an hour
		s.group.NewEpoch(true)
		next := s.enterLock(s.briefLease())
		var wrong error
		if time.Sleep(2 * briefTTL); next.holds() {
			wrong = errors.New("another has the lock before the first holder has had to renew")
		}
		knownbug.Shows(s, wrong)
	})
}

// The epoch may have lost that release, and the win of the next key.
func TestKnownBugAHolderWhoseReleaseWasLostIsNamed(t *testing.T) {
	play(t, func(s *scene) {
		released := s.briefLease()
		s.hold(released)
		must(s.Txn(s.Context(), recipe(s.briefLease(), true)))
		s.group.NewEpoch(true)
		var wrong error
		if s.askLeader()[0].Lease == released {
			wrong = errors.New("a key that no longer leads is named")
		}
		knownbug.Shows(s, wrong)
	})
}

// Without a ping, as in JSON or behind a proxy, a refusal counts as heard.
func TestKnownBugAHolderThatMissesItsRefusalLosesTheLockUnawares(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.enterLock(lease)
		s.group.RollCall(0)
		rival := s.enterLock(s.briefLease())
		time.Sleep(2 * briefTTL)
		s.refuses(s.enterLock, lease) // which is lost on its way
		var wrong error
		if again := s.enterLock(lease); rival.holds() && !again.done.Load() {
			wrong = errors.New("another has the lock, and the holder's call only waits")
		}
		knownbug.Shows(s, wrong)
	})
}

func TestKnownBugAKeyThatCameBackBlocksItsLockWhileItsLeaseLasts(t *testing.T) {
	play(t, func(s *scene) {
		s.enterByMutex(s.briefLease())
		s.group.NewEpoch(true) // which loses its Unlock
		next := s.enterLock(s.briefLease())
		var wrong error
		if time.Sleep(10 * briefTTL); !next.done.Load() {
			wrong = errors.New("nobody holds the lock, and the next still waits")
		}
		knownbug.Shows(s, wrong)
	})
}
