package bench

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// renewals is the keep-alive stream that a connection's controllers share, as with etcd's own client.
type renewals struct {
	*rawgrpc.Stream
	mutex sync.Mutex
	// waiting holds, for each lease, who waits for its replies, oldest first.
	waiting map[int64][]chan<- *pb.LeaseKeepAliveResponse
}

func (c *connection) renew(ctx context.Context, lease int64) (*pb.LeaseKeepAliveResponse, error) {
	if c.real != nil {
		return c.renewOnce(ctx, lease)
	}
	r, reply := c.openRenewals(), make(chan *pb.LeaseKeepAliveResponse, 1)
	r.mutex.Lock()
	r.waiting[lease] = append(r.waiting[lease], reply)
	r.mutex.Unlock()
	if r.Send(ctx, &pb.LeaseKeepAliveRequest{ID: lease}) != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	select {
	case response := <-reply:
		return response, nil
	case <-r.Done():
		if err := r.Wait(ctx); overloaded(err) {
			return nil, err
		}
		return nil, status.Errorf(codes.Unavailable, "the keep-alive stream ended: %v", r.Wait(ctx))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *connection) openRenewals() *renewals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.renewals != nil {
		select {
		case <-c.renewals.Done():
		default:
			return c.renewals
		}
	}
	c.renewals = &renewals{waiting: map[int64][]chan<- *pb.LeaseKeepAliveResponse{}}
	c.renewals.Stream = c.Open(pb.Lease_LeaseKeepAlive_FullMethodName, c.renewals.deliver)
	return c.renewals
}

// deliver drops a reply that nobody can have asked for. Whoever waits for the right one times out.
func (r *renewals) deliver(message []byte) {
	response := new(pb.LeaseKeepAliveResponse)
	if proto.Unmarshal(message, response) != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	waiting := r.waiting[response.ID]
	if len(waiting) > 0 {
		waiting[0] <- response
	}
	if len(waiting) > 1 {
		r.waiting[response.ID] = waiting[1:]
	} else {
		delete(r.waiting, response.ID)
	}
}
