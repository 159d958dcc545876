package differential

import (
	"context"
	"regexp"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
)

// nonce ends the key of each hold of Keelhaul's Lock. Unlock takes the key with it or without.
var nonce = regexp.MustCompile(`-[0-9a-f]{16}$`)

// Locks and elections block, so they are compared by a script.
func TestLocksAndElectionsAsInEtcd(t *testing.T) { eachWay(t, locksAndElectionsAsInEtcd) }

func locksAndElectionsAsInEtcd(t *testing.T, addresses []string) {
	want, got := contend(t, dial(t, startEtcd(t))), contend(t, dial(t, addresses))
	for i := range want {
		if !want[i].equal(got[i]) {
			t.Errorf("step %d\n    etcd: %v\nkeelhaul: %v", i, want[i], got[i])
		}
	}
}

func contend(t *testing.T, s *side) (answers []answer) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	note := func(reply proto.Message, err error) {
		if err == nil {
			normalize(nil, reply)
		}
		answers = append(answers, answer{reply, err})
	}
	// inLine starts a call that must block, and returns the wait for its end.
	inLine := func(call func() (proto.Message, error)) func() {
		before, done := s.keyCount(t), make(chan answer, 1)
		go func() {
			reply, err := call()
			done <- answer{reply, err}
		}()
		s.awaitKeyCount(t, before+1)
		select {
		case a := <-done:
			t.Fatalf("did not wait its turn: %v", a)
		case <-time.After(100 * time.Millisecond):
		}
		return func() {
			a := <-done
			note(a.reply, a.err)
		}
	}
	for id := range int64(3) {
		note(s.call(&pb.LeaseGrantRequest{ID: 10 + id, TTL: 600}))
	}

	locks, name := lockpb.NewLockClient(s.conns[0]), []byte("x")
	var held []byte
	lock := func(ctx context.Context, lease int64) func() (proto.Message, error) {
		return func() (proto.Message, error) {
			locked, err := locks.Lock(ctx, &lockpb.LockRequest{Name: name, Lease: lease})
			if err == nil {
				held = locked.Key
				locked.Key = nonce.ReplaceAll(held, nil)
			}
			return locked, err
		}
	}
	note(lock(ctx, 10)())
	note(lock(ctx, 10)())
	impatient, giveUp := context.WithCancel(ctx)
	left := inLine(lock(impatient, 11))
	giveUp()
	left()
	s.awaitKeyCount(t, 1)
	second := inLine(lock(ctx, 11))
	expired := inLine(lock(ctx, 12))
	note(s.call(&pb.LeaseRevokeRequest{ID: 12}))
	note(locks.Unlock(ctx, &lockpb.UnlockRequest{Key: []byte("x/a")}))
	second()
	note(locks.Unlock(ctx, &lockpb.UnlockRequest{Key: held}))
	expired()

	elections := electionpb.NewElectionClient(s.conns[len(s.conns)-1])
	note(elections.Leader(ctx, &electionpb.LeaderRequest{Name: name}))
	won, err := elections.Campaign(ctx, &electionpb.CampaignRequest{Name: name, Lease: 10, Value: []byte("first")})
	note(won, err)
	leaders, err := elections.Observe(ctx, &electionpb.LeaderRequest{Name: name})
	must(t, err)
	note(leaders.Recv())
	note(elections.Proclaim(ctx, &electionpb.ProclaimRequest{Leader: won.GetLeader(), Value: []byte("still")}))
	note(leaders.Recv())
	rival := inLine(func() (proto.Message, error) {
		return elections.Campaign(ctx, &electionpb.CampaignRequest{Name: name, Lease: 11, Value: []byte("second")})
	})
	note(elections.Leader(ctx, &electionpb.LeaderRequest{Name: name}))
	note(elections.Resign(ctx, &electionpb.ResignRequest{Leader: won.GetLeader()}))
	rival()
	note(leaders.Recv())
	note(elections.Proclaim(ctx, &electionpb.ProclaimRequest{Leader: won.GetLeader()}))
	note(elections.Resign(ctx, &electionpb.ResignRequest{}))
	return answers
}

func (s *side) keyCount(t *testing.T) int64 {
	reply, err := s.call(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	must(t, err)
	return reply.(*pb.RangeResponse).Count
}

func (s *side) awaitKeyCount(t *testing.T, count int64) {
	for deadline := time.Now().Add(patience); s.keyCount(t) != count; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("there never were %d keys", count)
		}
	}
}
