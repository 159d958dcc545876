package etcdapi

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
)

// flipField flips a bit in one of a message's numbers, flags and texts, which it counts down.
//
//go:norace
func flipField(value reflect.Value, nth *int) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		flipField(value.Elem(), nth)
	case kind == reflect.Struct:
		for field, inner := range value.Fields() {
			if field.IsExported() {
				flipField(inner, nth)
			}
		}
	case kind == reflect.Slice:
		for i := range value.Len() {
			flipField(value.Index(i), nth)
		}
	case value.IsValid() && kind != reflect.String:
		if *nth--; *nth == -1 {
			*(*byte)(value.Addr().UnsafePointer()) ^= 1
		}
	}
}

// A ray flips a field of a call's first request, or of its first reply, between the codec and the service.
type ray struct {
	service *Service
	server  grpc.ServiceRegistrar
	inReply bool
	nth     int
	flipped atomic.Bool
}

func (r *ray) pass(isReply bool, message any) any {
	if nth := r.nth; isReply == r.inReply && !r.flipped.Load() {
		if flipField(reflect.ValueOf(message), &nth); nth < 0 {
			r.flipped.Store(true)
		}
	}
	return message
}

func (r *ray) Register(server grpc.ServiceRegistrar) {
	r.server = server
	r.service.Register(r)
}

func (r *ray) RegisterService(real *grpc.ServiceDesc, implementation any) {
	own := &grpc.ServiceDesc{ServiceName: real.ServiceName}
	for _, method := range real.Methods {
		own.Methods = append(own.Methods, grpc.MethodDesc{MethodName: method.MethodName, Handler: func(s any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			reply, err := method.Handler(s, ctx, func(request any) error {
				defer r.pass(false, request)
				return decode(request)
			}, nil)
			return r.pass(true, reply), err
		}})
	}
	for _, stream := range real.Streams {
		serve := stream.Handler
		stream.Handler = func(s any, stream grpc.ServerStream) error { return serve(s, struckStream{stream, r}) }
		own.Streams = append(own.Streams, stream)
	}
	r.server.RegisterService(own, implementation)
}

type struckStream struct {
	grpc.ServerStream
	*ray
}

func (s struckStream) SendMsg(reply any) error { return s.ServerStream.SendMsg(s.pass(true, reply)) }

func (s struckStream) RecvMsg(request any) error {
	err := s.ServerStream.RecvMsg(request)
	if err == nil {
		s.pass(false, request)
	}
	return err
}

func TestNoCallIsAnsweredAfterAFlipInAnyFieldOfItsRequestOrReply(t *testing.T) {
	key := []byte("a/6")
	put := &pb.PutRequest{Key: key, Value: key, Lease: 6, PrevKv: true}
	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txnOf(put)}}}}
	nested.Compare = []*pb.Compare{{Key: key, TargetUnion: &pb.Compare_Version{Version: 1}}}
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName:              &pb.RangeRequest{Key: key},
		pb.KV_RangeStream_FullMethodName:        &pb.RangeRequest{Key: key},
		pb.KV_Put_FullMethodName:                put,
		pb.KV_DeleteRange_FullMethodName:        &pb.DeleteRangeRequest{Key: key},
		pb.KV_Txn_FullMethodName:                nested,
		pb.KV_Compact_FullMethodName:            &pb.CompactionRequest{Revision: 2},
		pb.Watch_Watch_FullMethodName:           &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key}}},
		pb.Lease_LeaseGrant_FullMethodName:      &pb.LeaseGrantRequest{TTL: 600},
		pb.Lease_LeaseRevoke_FullMethodName:     &pb.LeaseRevokeRequest{ID: 6},
		pb.Lease_LeaseTimeToLive_FullMethodName: &pb.LeaseTimeToLiveRequest{ID: 6, Keys: true},
		pb.Lease_LeaseLeases_FullMethodName:     new(pb.LeaseLeasesRequest),
		pb.Cluster_MemberList_FullMethodName:    new(pb.MemberListRequest),
		pb.Maintenance_Status_FullMethodName:    new(pb.StatusRequest),
		pb.Maintenance_HashKV_FullMethodName:    new(pb.HashKVRequest),
		"/v3lockpb.Lock/Lock":                   &queuepb.JoinRequest{Name: key, Lease: 6},
		"/v3lockpb.Lock/Unlock":                 &queuepb.UnlockRequest{Key: key},
		"/v3electionpb.Election/Campaign":       &queuepb.JoinRequest{Name: key, Lease: 6, Value: key},
		"/v3electionpb.Election/Proclaim":       &queuepb.ProclaimRequest{Leader: &queuepb.LeaderKey{Key: key, Rev: 2}, Value: key},
		"/v3electionpb.Election/Resign":         &queuepb.ProclaimRequest{Leader: &queuepb.LeaderKey{Key: key, Rev: 2}},
		"/v3electionpb.Election/Leader":         &queuepb.LeaderRequest{Name: key[:1]},
		"/v3electionpb.Election/Observe":        &queuepb.LeaderRequest{Name: key[:1]},
	} {
		for _, inReply := range []bool{false, true} {
			t.Run(method[1:], func(t *testing.T) {
				for nth, flipped := 0, true; flipped; nth++ {
					r := &ray{inReply: inReply, nth: nth}
					conn := dial(t, serveAs(t, newBackend(t), nil, func(s *Service) listener.API {
						r.service = s
						return r
					}), insecure.NewCredentials())
					must(r.service.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 6, TTL: 600}))
					must(r.service.Put(t.Context(), put))
					stream := must(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, method))
					must(0, stream.SendMsg(request))
					err := stream.RecvMsg(new(emptypb.Empty))
					if flipped = r.flipped.Load(); flipped && status.Code(err) != codes.Unavailable || !flipped && err != nil {
						t.Errorf("field %d (of the reply: %t, flipped: %t): %v", nth, inReply, flipped, err)
					}
				}
			})
		}
	}
}
