package bench

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// renewals shares one keep-alive stream among a connection's controllers, as etcd's own client does.
type renewals struct {
	mutex  sync.Mutex
	stream *renewalStream
}

// renewalStream has goroutines of its own because opening, sending and
// receiving can each block for as long as a replica is paused.
type renewalStream struct {
	requests chan renewal
	ctx      context.Context

	mutex sync.Mutex
	// waiting holds, for each lease, who waits for its replies, oldest first.
	waiting map[int64][]chan<- *pb.LeaseKeepAliveResponse
}

type renewal struct {
	lease int64
	reply chan<- *pb.LeaseKeepAliveResponse
}

func (r *renewals) renew(ctx context.Context, client *grpc.ClientConn, lease int64) (*pb.LeaseKeepAliveResponse, error) {
	r.mutex.Lock()
	if r.stream == nil || r.stream.ctx.Err() != nil {
		r.stream = openRenewals(client)
	}
	s := r.stream
	r.mutex.Unlock()

	reply := make(chan *pb.LeaseKeepAliveResponse, 1)
	for requests := s.requests; ; {
		select {
		case requests <- renewal{lease, reply}:
			requests = nil
		case response := <-reply:
			return response, nil
		case <-s.ctx.Done():
			return nil, status.Error(codes.Unavailable, context.Cause(s.ctx).Error())
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// openRenewals starts a stream that lasts until it fails or its connection is closed.
func openRenewals(client *grpc.ClientConn) *renewalStream {
	ctx, fail := context.WithCancelCause(context.Background())
	s := &renewalStream{requests: make(chan renewal, 64), ctx: ctx, waiting: map[int64][]chan<- *pb.LeaseKeepAliveResponse{}}
	go func() {
		stream, err := pb.NewLeaseClient(client).LeaseKeepAlive(ctx)
		if err == nil {
			go func() { fail(s.receive(stream)) }()
			err = s.send(stream)
		}
		fail(err)
	}()
	return s
}

func (s *renewalStream) send(stream pb.Lease_LeaseKeepAliveClient) error {
	for {
		select {
		case request := <-s.requests:
			s.mutex.Lock()
			s.waiting[request.lease] = append(s.waiting[request.lease], request.reply)
			s.mutex.Unlock()
			if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: request.lease}); err != nil {
				return err
			}
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

func (s *renewalStream) receive(stream pb.Lease_LeaseKeepAliveClient) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		s.mutex.Lock()
		waiting := s.waiting[response.ID]
		if len(waiting) > 1 {
			s.waiting[response.ID] = waiting[1:]
		} else {
			delete(s.waiting, response.ID)
		}
		s.mutex.Unlock()
		if len(waiting) > 0 {
			waiting[0] <- response
		}
	}
}
