// Package etcdapi is a replica's client port. It speaks etcd's v3 API, over gRPC
// and as JSON, and lends its gRPC server to Keelhaul's own API.
//
// etcd's types stop here. Each request is translated to keelhaul.v1 and sealed,
// and the state machine decides everything about it, its errors included. Every
// reply comes through the backend, even one that needs no data, so its epoch
// and index never fall for any client. docs/ETCD.md lists what differs from etcd.
package etcdapi

import (
	"context"
	"encoding/binary"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/gate"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/watch"
)

// maxMessageBytes is above the limit on a write, so that a client near that
// limit gets etcd's error and not gRPC's.
const maxMessageBytes = kv.MaxRequestBytes + 512<<10

// service implements all of etcd's services but Auth.
type service struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer

	backend             backend.Backend
	hub                 *watch.Hub
	clusterID, memberID uint64
}

func newService(b backend.Backend, hub *watch.Hub) *service {
	group := b.Group()
	return &service{backend: b, hub: hub, clusterID: group.ID, memberID: memberID(group.ID, group.Self)}
}

// memberID is never 0, which to etcd's clients means nobody.
func memberID(group uint64, seat int) uint64 {
	hash := sum.Of(binary.BigEndian.AppendUint64([]byte{byte(seat)}, group))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

func (s *service) header(h *v1.Header) *pb.ResponseHeader {
	return s.headerAt(h.GetEpoch(), int64(h.GetIndex()))
}

func (s *service) headerAt(epoch uint64, index int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: s.clusterID, MemberId: s.memberID, Revision: index, RaftTerm: epoch}
}

// A call is one request in the backend's hands.
type call struct {
	caller *gate.Caller
	// held is what the caller is charged for the reply.
	held    int
	request backend.Request
	reply   []byte
	err     error
	done    chan struct{}
	finish  func(backend.Reply, error)
}

var calls = sync.Pool{New: func() any {
	c := &call{done: make(chan struct{}, 1)}
	c.finish = func(reply backend.Reply, err error) {
		if c.reply, c.err = reply.Sealed, err; len(c.reply) > smallReply {
			c.hold()
		}
		c.done <- struct{}{}
	}
	return c
}}

// A reply up to smallReply is part of what any call costs. A larger one is in memory
// twice: sealed, and encoded again.
const smallReply, replyCopies = 1 << 10, 2

// hold charges for a large reply. If there is no room, a read is better refused.
func (c *call) hold() {
	switch c.held = replyCopies * len(c.reply); {
	case !c.request.ReadOnly:
		c.caller.Hold(c.held)
	case !c.caller.Reserve(c.held):
		c.held, c.reply, c.err = 0, nil, errBusy
	}
}

func (s *service) start(caller *gate.Caller, request backend.Request) *call {
	c := calls.Get().(*call)
	c.caller, c.request = caller, request
	caller.Submit(s.backend, request, c.finish)
	return c
}

// failed reports whether a call has ended already, without a reply.
func (c *call) failed() bool {
	select {
	case <-c.done:
		c.done <- struct{}{}
		return c.err != nil
	default:
		return false
	}
}

// open ends a call that is done. The reply's checksum is checked here, on the
// goroutine that sends it, so it lies unguarded for only microseconds.
func (c *call) open() (*v1.Response, error) {
	request, reply, err := c.request, c.reply, c.err
	c.caller, c.held, c.request, c.reply, c.err = nil, 0, backend.Request{}, nil, nil
	calls.Put(c)
	if err != nil {
		return nil, err
	}
	response, err := v1.OpenResponse(reply, request.Sealed)
	if response.GetError() == v1.Error_ERROR_BUSY {
		return nil, errBusy
	}
	return response, err
}

// ask returns a response, which may hold an error of the state machine's. Every
// call but a watch or a renewal comes through here, whatever its transport; not
// all pass gRPC's interceptors.
func (s *service) ask(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if code, invalid := kv.Validate(request).(v1.Error); invalid {
		return nil, etcdError(code)
	}
	// The wait ignores ctx. The backend answers within seconds, and a client that
	// could walk away sooner could pile up work beyond its connection's limit.
	// Nor does it keep the request, which decoded can be eighty times its size.
	readOnly, isTxn := kv.ReadOnly(request), request.GetTxn() != nil
	admitted := grpc.ServerTransportStreamFromContext(ctx) != nil // by the tap
	c := s.start(gate.From(ctx), backend.Request{Sealed: v1.SealRequest(request), ReadOnly: readOnly, Admitted: admitted})
	if <-c.done; c.held > 0 {
		gate.ReleaseWithCall(ctx, c.held)
	}
	response, err := c.open()
	if err != nil {
		return nil, unavailable(readOnly, isTxn, err)
	}
	return response, nil
}

// do returns a response that has a result.
func (s *service) do(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	response, err := s.ask(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, etcdError(response.Error)
}
