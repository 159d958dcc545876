// Package etcdapi serves etcd's v3 API from a backend, over gRPC and as JSON.
//
// etcd's types stop here. Each request is translated to keelhaul.v1 and wrapped,
// and the state machine decides everything about it, its errors included. Every
// reply comes through the backend, even one that needs no data, so its epoch
// and index never fall for any client. docs/ETCD.md and api/DETAILS.md list what differs from etcd.
package etcdapi

import (
	"context"
	"encoding/binary"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// Service implements etcd's services. Of Auth it has only Authenticate.
type Service struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedAuthServer

	// Probe, which /health and /readyz ask, may be replaced by a stricter check before the first call.
	Probe func() error

	backend             backend.Backend
	broker              *watch.Broker
	clusterID, memberID uint64
	checksum            uint64 // of those two
}

// New returns a service. The broker stays the caller's to close.
func New(b backend.Backend, broker *watch.Broker) *Service {
	group := b.Group()
	s := &Service{Probe: b.Ready, backend: b, broker: broker, clusterID: group.ID, memberID: memberID(group.ID, group.Self)}
	s.checksum = checksum.OfNumbers(s.clusterID, s.memberID)
	return s
}

// ids returns the IDs for a header. If the copies here are damaged, it takes the slower way for good.
func (s *Service) ids() (cluster, member uint64) {
	if cluster, member = s.clusterID, s.memberID; s.checksum == checksum.OfNumbers(cluster, member) {
		return cluster, member
	}
	group := s.backend.Group()
	return group.ID, memberID(group.ID, group.Self)
}

// Register adds the services to a gRPC server.
func (s *Service) Register(server grpc.ServiceRegistrar) {
	pb.RegisterKVServer(server, s)
	pb.RegisterWatchServer(server, s)
	pb.RegisterLeaseServer(server, s)
	pb.RegisterClusterServer(server, s)
	pb.RegisterMaintenanceServer(server, s)
	pb.RegisterAuthServer(server, s)
	s.registerQueues(server)
}

// Authenticate gives the error after which a client that has a password goes on without it.
func (s *Service) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	return nil, rpctypes.ErrGRPCAuthNotEnabled
}

// memberID is never 0, which to etcd's clients means nobody.
func memberID(group uint64, seat int) uint64 {
	hash := checksum.Of(binary.BigEndian.AppendUint64([]byte{byte(seat)}, group))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

func (s *Service) header(h *v1.Header) *pb.ResponseHeader {
	return s.headerAt(h.GetEpoch(), int64(h.GetIndex()))
}

func (s *Service) headerAt(epoch uint64, index int64) *pb.ResponseHeader {
	cluster, member := s.ids()
	return &pb.ResponseHeader{ClusterId: cluster, MemberId: member, Revision: index, RaftTerm: epoch}
}

// ask returns a response, which may hold an error of the state machine's, and is in the call's custody.
// The request is translated twice: see [access.Custody].
func (s *Service) ask(ctx context.Context, translate func() *v1.Request) (*v1.Response, error) {
	q, custody := new(question), access.CustodyOf(ctx)
	switch err := q.prepare(translate()); {
	case err == nil && !q.Wraps(translate()), (err != nil || q.isTxn) && !custody.Intact():
		return nil, errNotExecuted
	case err != nil:
		return nil, err
	case q.isTxn:
		custody.Keep(access.Request, nil) // it is too large to keep, and has no part in the reply
	}
	if q.sheddable {
		q.Request.Arrived = access.AddressOf(ctx).Begin()
	}
	if err := q.Run(ctx, s.backend); err != nil {
		return nil, s.worded(ctx, err)
	}
	return s.conclude(ctx, q)
}

// A question is one request on its way through the backend. It does not keep the decoded request,
// which can be eighty times the size of its encoding.
type question struct {
	access.Exchange
	isTxn, sheddable bool
}

// prepare wraps a request, or returns the error that it would get in any state.
func (q *question) prepare(request *v1.Request) error {
	if code, invalid := q.Prepare(request).(v1.Error); invalid {
		return etcdError(code)
	}
	q.isTxn, q.sheddable = request.GetTxn() != nil, sheddable(request)
	return nil
}

// conclude returns the response to a question that is done, or etcd's words for the lack of one.
func (s *Service) conclude(ctx context.Context, q *question) (*v1.Response, error) {
	q.HandOver(ctx)
	response, err := q.Open()
	if err != nil {
		return nil, s.noAnswer(ctx, q, err)
	}
	q.Entrust(ctx, response)
	return response, nil
}

func (s *Service) noAnswer(ctx context.Context, q *question, err error) error {
	access.From(ctx).CountRefusal(err)
	unexecuted := q.Request.ReadOnly || errors.Is(err, backend.ErrRefused)
	if unexecuted && !errors.Is(err, access.ErrRevoked) && requiresLeader(ctx) && s.backend.Ready() != nil {
		return rpctypes.ErrGRPCNoLeader
	}
	return unavailable(q.Request.ReadOnly, q.isTxn, err)
}

// relay returns a response that has a result.
func (s *Service) relay(ctx context.Context, translate func() *v1.Request) (*v1.Response, error) {
	response, err := s.ask(ctx, translate)
	if err != nil {
		return nil, err
	}
	return response, etcdError(response.Error)
}

// do is relay for a request that has nothing of the client's.
func (s *Service) do(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	return s.relay(ctx, func() *v1.Request { return request })
}
