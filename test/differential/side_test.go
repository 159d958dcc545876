package differential

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
)

const patience = 30 * time.Second

// A side is a client of one of the two systems. Calls take turns over its
// replicas; the streams stay on the last.
type side struct {
	ctx       context.Context
	conns     []*grpc.ClientConn
	turn      int
	keepAlive pb.Lease_LeaseKeepAliveClient
	watch     pb.Watch_WatchClient
	watched   chan *pb.WatchResponse
	// events holds, for each watch, what has arrived and not been compared yet.
	events map[int64][]*mvccpb.Event
}

func dial(t *testing.T, addresses []string, options ...grpc.DialOption) *side {
	s := &side{ctx: t.Context(), watched: make(chan *pb.WatchResponse, 1<<16), events: map[int64][]*mvccpb.Event{}}
	options = append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)))
	for _, address := range addresses {
		conn, err := grpc.NewClient(address, options...)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		s.conns = append(s.conns, conn)
	}
	last := s.conns[len(s.conns)-1]
	var err error
	s.keepAlive, err = pb.NewLeaseClient(last).LeaseKeepAlive(s.ctx)
	must(t, err)
	s.watch, err = pb.NewWatchClient(last).Watch(s.ctx)
	must(t, err)
	go func() {
		defer close(s.watched)
		for {
			response, err := s.watch.Recv()
			if err != nil {
				return
			}
			s.watched <- response
		}
	}()
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *side) call(request proto.Message) (proto.Message, error) {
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
		if err := s.keepAlive.Send(r); err != nil {
			return nil, err
		}
		return s.keepAlive.Recv()
	case *pb.AlarmRequest:
		return pb.NewMaintenanceClient(conn).Alarm(ctx, r)
	case *pb.WatchRequest:
		if err := s.watch.Send(r); err != nil {
			return nil, err
		}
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
		if err := s.watch.Send(ask); err != nil {
			return err
		}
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
			case !open:
				return nil, errors.New("the watch stream ended")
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
