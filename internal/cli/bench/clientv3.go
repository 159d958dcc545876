package bench

import (
	"context"
	"crypto/tls"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// With --api clientv3, each connection is etcd's real client. That connects to every endpoint, and repeats calls by its own rules.
// Only watches and the loading of data go through package rawgrpc.

func (p *pool) addRealClients(endpoints []string, secure []*tls.Config) (err error) {
	for i, c := range p.connections {
		if c.real, err = clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: secure[i], Logger: zap.NewNop()}); err != nil {
			p.close()
			return err
		}
	}
	return nil
}

// ask makes a unary call.
func (c *connection) ask(ctx context.Context, method string, request, reply proto.Message) error {
	if c.real == nil {
		return c.Invoke(ctx, method, request, reply)
	}
	read, isRead := request.(*pb.RangeRequest)
	if !isRead {
		return c.real.ActiveConnection().Invoke(ctx, method, request, reply, grpc.WaitForReady(true))
	}
	got, err := clientv3.RetryKVClient(c.real).Range(ctx, read, grpc.WaitForReady(true)) // which it repeats after more errors
	if err == nil {
		proto.Merge(reply, got)
	}
	return err
}

// renewOnce takes a stream for each renewal: only so does the client tell whether one was answered.
func (c *connection) renewOnce(ctx context.Context, lease int64) (*pb.LeaseKeepAliveResponse, error) {
	got, err := c.real.KeepAliveOnce(ctx, clientv3.LeaseID(lease))
	if got == nil || err != nil && !errors.Is(err, rpctypes.ErrLeaseNotFound) {
		return nil, err
	}
	return &pb.LeaseKeepAliveResponse{Header: got.ResponseHeader, ID: lease, TTL: got.TTL}, nil
}
