package differential

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/lab/calm"
)

const patience = 30 * time.Second

// A side is a client of one of the two systems. Calls take turns over its
// replicas; the streams stay on the last.
type side struct {
	ctx   context.Context
	conns []*grpc.ClientConn
	turn  int
	// group is nil where no call may go unanswered.
	group     *calm.Group
	endWatch  context.CancelFunc
	keepAlive pb.Lease_LeaseKeepAliveClient
	watch     pb.Watch_WatchClient
	watched   chan *pb.WatchResponse
	// watchEnd is why watched was closed.
	watchEnd *error
	// events holds, for each watch, what has arrived and not been compared yet.
	events map[int64][]*mvccpb.Event
}

func dial(t *testing.T, addresses []string, options ...grpc.DialOption) *side {
	s := &side{ctx: t.Context(), endWatch: func() {}}
	options = append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)))
	for _, address := range addresses {
		conn, err := grpc.NewClient(address, options...)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		s.conns = append(s.conns, conn)
	}
	must(t, errors.Join(s.openKeepAlive(), s.openWatch()))
	return s
}

func (s *side) openKeepAlive() (err error) {
	s.keepAlive, err = pb.NewLeaseClient(s.conns[len(s.conns)-1]).LeaseKeepAlive(s.ctx)
	return err
}

// openWatch replaces the watch stream by one that has no watches.
func (s *side) openWatch() error {
	s.endWatch()
	ctx, cancel := context.WithCancel(s.ctx)
	stream, err := pb.NewWatchClient(s.conns[len(s.conns)-1]).Watch(ctx)
	watched := make(chan *pb.WatchResponse, 1<<16)
	s.watch, s.endWatch, s.watched, s.watchEnd, s.events = stream, cancel, watched, new(error), map[int64][]*mvccpb.Event{}
	if err != nil {
		return err
	}
	go func(end *error) {
		defer close(watched)
		for {
			response, err := stream.Recv()
			if *end = err; err != nil {
				return
			}
			watched <- response
		}
	}(s.watchEnd)
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// What a disturbed group may leave a call with, besides an answer.
var (
	errUnknown    = errors.New("the write may or may not take effect")
	errWatchEnded = errors.New("the replica stopped serving, and ended the watch stream")
)

// call repeats a request that a disturbed group has not answered, unless it may have written.
func (s *side) call(request proto.Message) (proto.Message, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		reply, err := s.try(request)
		if status.Code(err) != codes.Unavailable || !s.group.Excuses(err.Error()) {
			return reply, err
		} else if time.Since(began) > patience {
			return nil, errSilent
		}
		if _, renewal := request.(*pb.LeaseKeepAliveRequest); !renewal && errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return nil, errUnknown
		}
	}
}

// insist also repeats a write that may have taken effect, and reports whether it did that.
func (s *side) insist(request proto.Message) (a answer, repeated bool) {
	a = s.answer(request)
	for began := time.Now(); a.err == errUnknown && time.Since(began) < patience; repeated = true {
		a = s.answer(request)
	}
	return a, repeated
}

// flush sends a write that changes nothing through each replica, behind any that is still on its way.
func (s *side) flush() error {
	for _, conn := range s.conns {
		one := side{ctx: s.ctx, conns: []*grpc.ClientConn{conn}, group: s.group}
		if a, _ := one.insist(&pb.DeleteRangeRequest{Key: []byte("no request puts this key")}); a.err != nil {
			return a.err
		}
	}
	return nil
}

func (s *side) try(request proto.Message) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.turn++
	conn := s.conns[s.turn%len(s.conns)]
	kv, lease := pb.NewKVClient(conn), pb.NewLeaseClient(conn)
	switch r := request.(type) {
	case *pb.RangeRequest:
		return kv.Range(ctx, r)
	case *pb.PutRequest:
		return kv.Put(ctx, r)
	case *pb.DeleteRangeRequest:
		return kv.DeleteRange(ctx, r)
	case *pb.TxnRequest:
		return kv.Txn(ctx, r)
	case *pb.CompactionRequest:
		return kv.Compact(ctx, r)
	case *pb.LeaseGrantRequest:
		return lease.LeaseGrant(ctx, r)
	case *pb.LeaseRevokeRequest:
		return lease.LeaseRevoke(ctx, r)
	case *pb.LeaseTimeToLiveRequest:
		return lease.LeaseTimeToLive(ctx, r)
	case *pb.LeaseLeasesRequest:
		return lease.LeaseLeases(ctx, r)
	case *pb.LeaseKeepAliveRequest:
		s.keepAlive.Send(r) // Recv says why a stream has ended.
		reply, err := s.keepAlive.Recv()
		if err != nil {
			err = cmp.Or(s.openKeepAlive(), err)
		}
		return reply, err
	case *pb.AlarmRequest:
		return pb.NewMaintenanceClient(conn).Alarm(ctx, r)
	case *pb.WatchRequest:
		s.watch.Send(r) // Recv says why a stream has ended.
		return s.notice()
	case nil:
		return s.notice()
	}
	panic(fmt.Sprintf("no call for %T", request))
}

var errSilent = errors.New("the watch stream is silent")

// notice waits for a watch to be created or cancelled.
func (s *side) notice() (*pb.WatchResponse, error) {
	return s.await(patience, func(r *pb.WatchResponse) bool { return r.Created || r.Canceled })
}

// settle waits until the server says that every event up to revision was sent.
// etcd ignores the question while it is catching up, so it is repeated.
func (s *side) settle(revision int64) error {
	ask := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	const pause = 10 * time.Millisecond
	for range patience / pause {
		s.watch.Send(ask) // Recv says why a stream has ended.
		_, err := s.await(pause, func(r *pb.WatchResponse) bool {
			return r.WatchId == -1 && !r.Created && r.Header.Revision == revision
		})
		if !errors.Is(err, errSilent) {
			return err
		}
	}
	return errSilent
}

// await collects events until the wanted response comes.
func (s *side) await(limit time.Duration, wanted func(*pb.WatchResponse) bool) (*pb.WatchResponse, error) {
	timeout := time.After(limit)
	for {
		select {
		case <-timeout:
			return nil, errSilent
		case r, open := <-s.watched:
			switch {
			case !open && s.group.Excuses((*s.watchEnd).Error()):
				return nil, errWatchEnded
			case !open:
				return nil, fmt.Errorf("the watch stream ended: %w", *s.watchEnd)
			case wanted(r):
				return r, nil
			case r.Created || r.Canceled:
				return nil, fmt.Errorf("unexpected %v", r)
			case len(r.Events) > 0:
				s.events[r.WatchId] = append(s.events[r.WatchId], r.Events...)
			}
		}
	}
}
