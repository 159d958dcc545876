package differential

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/lab/calm"
)

// This file lets a run go on through an election, with both sides in step.

// resolve has Keelhaul execute a write of unknown outcome once, as etcd has. If it has done so already
// the reply is lost. All keys and leases are then compared in its place, and the run is a request longer.
func (r *run) resolve(request proto.Message, want answer) answer {
	got := answer{err: errUnknown}
	for began := time.Now(); got.err == errUnknown && time.Since(began) < patience; got = r.keelhaul.answer(request) {
		if err := r.keelhaul.flush(); err != nil {
			return answer{err: err}
		}
		probes := []proto.Message{&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}, &pb.LeaseLeasesRequest{}}
		if compaction, ok := request.(*pb.CompactionRequest); ok && want.err == nil {
			probes = []proto.Message{compaction} // No key shows it, but it fails the second time.
			if got, _ = r.keelhaul.insist(compaction); !errors.Is(got.err, rpctypes.ErrGRPCCompacted) {
				return got
			}
		}
		if !slices.ContainsFunc(probes, func(probe proto.Message) bool {
			ours, _ := r.keelhaul.insist(probe)
			return !r.etcd.answer(probe).equal(ours)
		}) {
			r.sent--
			r.seen["a reply that was lost"]++
			return want
		}
	}
	return got
}

// revokeStrays revokes the leases that only Keelhaul has, since it was asked twice to choose one.
func (r *run) revokeStrays() {
	if err := r.keelhaul.flush(); err != nil {
		r.differ("keelhaul: %v", err)
	}
	theirs, _ := r.etcd.answer(&pb.LeaseLeasesRequest{}).reply.(*pb.LeaseLeasesResponse)
	ours, _ := r.keelhaul.answer(&pb.LeaseLeasesRequest{}).reply.(*pb.LeaseLeasesResponse)
	for _, lease := range ours.GetLeases() {
		if !slices.ContainsFunc(theirs.GetLeases(), func(l *pb.LeaseStatus) bool { return l.ID == lease.ID }) {
			r.keelhaul.insist(&pb.LeaseRevokeRequest{ID: lease.ID})
		}
	}
}

// resume reports whether Keelhaul's watch stream had ended. If so it gives both sides new streams, on
// which each watch goes on from its last event that was compared. The watch with ID 0 comes first, and so gets that ID again.
func (r *run) resume() (ended bool) {
	for began := time.Now(); r.difference == errWatchEnded && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		ended, r.difference = true, errors.Join(r.etcd.openWatch(), r.keelhaul.openWatch())
		r.seen["a watch stream that ended"]++
		for _, id := range slices.Sorted(maps.Keys(r.unsettled)) {
			r.watches[id] = r.unsettled[id].StartRevision
			if r.both(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r.unsettled[id]}}) != nil {
				r.sent--
			}
		}
	}
	return ended && r.difference == nil
}

func TestComparisonBearsElectionsOnlyInADisturbedGroup(t *testing.T) {
	play := func(t *testing.T, disturbed bool, lies ...grpc.DialOption) (*run, error) {
		ours := dial(t, startInProcess(t), append(elections(), lies...)...)
		if disturbed {
			ours.group = calm.Staged()
		}
		r := newRun(1, dial(t, startEtcd(t)), ours)
		return r, r.play(5000)
	}
	if r, err := play(t, true); err != nil || r.seen["a reply that was lost"] == 0 || r.seen["a watch stream that ended"] == 0 {
		t.Error(r.seen, err)
	}
	if _, err := play(t, false); err == nil {
		t.Error("a calm group may leave calls unanswered")
	}
	for name, lie := range lies() {
		if _, err := play(t, true, lie); err == nil {
			t.Error("this went unnoticed: ", name)
		}
	}
}

// elections refuses some calls, times others out before or after they take effect, and ends streams.
func elections() []grpc.DialOption {
	calls, messages := rand.New(rand.NewPCG(1, 0)), new(atomic.Int64)
	unary := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		fate := calls.IntN(60)
		if strings.HasSuffix(method, "Compact") || strings.HasSuffix(method, "LeaseGrant") {
			fate /= 6
		}
		switch fate {
		case 0:
			return status.Error(codes.Unavailable, "there is no connection available")
		case 1:
			invoke(ctx, method, request, reply, conn, options...)
			fallthrough
		case 2:
			if slices.Contains([]string{"Put", "DeleteRange", "Txn", "Compact", "LeaseGrant", "LeaseRevoke"}, path.Base(method)) {
				return rpctypes.ErrGRPCTimeout
			}
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	stream := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		opened, err := open(ctx, description, conn, method, options...)
		return endingStream{opened, messages}, err
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(unary), grpc.WithChainStreamInterceptor(stream)}
}

type endingStream struct {
	grpc.ClientStream
	messages *atomic.Int64
}

func (s endingStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil || s.messages.Add(1)%200 != 0 {
		return err
	}
	return status.Error(codes.Unavailable, "keelhaul: this replica is not serving")
}
