// Package nativeapi serves keelhaul.v1, Keelhaul's own gRPC API, from a backend.
//
// The package passes bytes through unchanged. A request reaches the backend as its client wrapped
// it with a checksum, and a response returns as a majority confirmed it, so the client notices if
// either is damaged here.
package nativeapi

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/top"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// maxSealBytes is several times what a majority's signatures take.
const maxSealBytes = 4 << 10

// Service is the keelhaul.v1 service of one replica.
type Service struct {
	pb.UnimplementedKeelhaulServer
	backend backend.Backend
	broker  *watch.Broker
	// group is its id in hexadecimal, and check a checksum that is as old.
	group, check string
	site         site
	listed       atomic.Pointer[listing]
	// refused is when a stream last had a call refused, or nil.
	refused atomic.Pointer[time.Time]
}

// New returns a service. The broker stays the caller's to close.
func New(b backend.Backend, broker *watch.Broker) *Service {
	group := groupOf(b)
	return &Service{backend: b, broker: broker, group: group, check: pb.GroupCheck(group), site: siteOf(b)}
}

func groupOf(b backend.Backend) string { return strconv.FormatUint(b.Group().ID, 16) }

// Group returns the group's id in hexadecimal. If the copy here is damaged, it takes the slower way for good.
func (s *Service) Group() string {
	if group := s.group; pb.GroupCheck(group) == s.check {
		return group
	}
	return groupOf(s.backend)
}

// Addresses lists the members' client URLs, with commas. It spares a new client asking each endpoint for its group.
func (s *Service) Addresses() string {
	var urls []string
	for _, member := range s.backend.Group().Members {
		urls = append(urls, member.ClientURL)
	}
	return strings.Join(urls, ",")
}

// groupHeaders name the group. A client believes the first name for good, so a corrupt one must not get a good checksum.
func (s *Service) groupHeaders() metadata.MD {
	group, again := s.group, groupOf(s.backend)
	if group == again {
		return metadata.Pairs("keelhaul-group", group, "keelhaul-check", pb.GroupCheck(again))
	}
	return metadata.Pairs("keelhaul-group", s.Group(), "keelhaul-check", s.check)
}

// Register adds the service to a gRPC server.
func (s *Service) Register(server grpc.ServiceRegistrar) { pb.RegisterKeelhaulServer(server, s) }

// Do does not watch its context: the backend answers within seconds, and a
// client that could walk away sooner could pile up work unseen.
func (s *Service) Do(ctx context.Context, call *pb.Call) (*pb.Replies, error) {
	reply := &pb.Reply{Id: call.Id}
	replies := &pb.Replies{Replies: []*pb.Reply{reply}}
	request, code := Inspect(call.Wrapped)
	if code != pb.Error_ERROR_NONE {
		reply.Wrapped = rejection(code, call.Wrapped)
		return replies, nil
	}
	request.Arrived, request.Sender = time.Now(), s.senderOf(ctx)
	done := make(chan struct{})
	caller := access.From(ctx)
	caller.Submit(s.backend, request, func(answer backend.Reply, err error) {
		if size := len(answer.Wrapped); size > ownBytes && caller.Reserve(2*size) {
			access.ReleaseWithCall(ctx, 2*size)
		} else if size > ownBytes {
			err = errUnread
		}
		fill(caller, reply, answer.Wrapped, err)
		replies.Seal = answer.Seal
		close(done)
	})
	<-done
	return replies, nil
}

func (s *Service) Present(ctx context.Context, request *pb.PresentRequest) (*pb.PresentResponse, error) {
	if err := access.From(ctx).Err(); err != nil {
		return nil, s.unavailable(err)
	}
	if plausible(request.Seal) {
		s.backend.Present(request.Seal)
	}
	return &pb.PresentResponse{}, nil
}

func (s *Service) Revoke(ctx context.Context, request *pb.Revocations) (*pb.Revocations, error) {
	switch newest, err := access.From(ctx).Revoke(s.backend, request.List); {
	case errors.Is(err, rights.ErrForged) || errors.Is(err, pb.Error_ERROR_DENIED):
		return nil, status.Error(codes.PermissionDenied, err.Error())
	case errors.Is(err, access.ErrUnstored) && request.Installed && access.From(ctx).Installed():
		return &pb.Revocations{Installed: true}, nil
	case err != nil:
		return nil, s.unavailable(err)
	default:
		access.From(ctx).Hold(len(newest))
		access.ReleaseWithCall(ctx, len(newest))
		answer := &pb.Revocations{List: newest, Installed: len(newest) > 0 && access.From(ctx).Installed()}
		if len(newest) > 0 {
			answer.GatewaysLag = uint32(access.From(ctx).GatewaysLag().Milliseconds())
		}
		return answer, nil
	}
}

func (s *Service) Members(ctx context.Context, _ *pb.MembersRequest) (*pb.MembersResponse, error) {
	if err := access.From(ctx).Err(); err != nil {
		return nil, s.unavailable(err)
	}
	group := s.backend.Group()
	if group.Members == nil {
		return nil, s.unavailable(backend.ErrNoMembers)
	}
	response := &pb.MembersResponse{GroupId: group.ID, SiteId: group.Site, Self: int32(group.Self), Leader: int32(group.Leader)}
	response.Members = membersOf(group)
	return response, nil
}

func (s *Service) Top(ctx context.Context, request *pb.TopRequest) (*pb.TopResponse, error) {
	access.MayLast(ctx)
	switch response, err := access.From(ctx).Top(ctx, request); {
	case errors.Is(err, pb.Error_ERROR_DENIED):
		return nil, status.Error(codes.PermissionDenied, err.Error())
	case errors.Is(err, top.ErrTooLong):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	case err != nil:
		return nil, s.unavailable(err)
	default:
		return response, nil
	}
}

func plausible(seal []byte) bool { return len(seal) > 0 && len(seal) <= maxSealBytes }

// Plausible returns as many of some seals as are worth judging.
func Plausible(seals [][]byte) [][]byte {
	seals = slices.DeleteFunc(seals, func(seal []byte) bool { return !plausible(seal) })
	return seals[:min(len(seals), maxSeals)]
}

// rejection answers a request that is wrong in itself. It has no header, since
// it says nothing about the group's state.
func rejection(code pb.Error, wrappedRequest []byte) []byte {
	return pb.WrapResponse(&pb.Response{Error: code}, wrappedRequest)
}

func fill(caller *access.Caller, reply *pb.Reply, wrapped []byte, err error) {
	switch reason, refused := backend.ReasonOf(err); {
	case err == nil:
		reply.Wrapped = wrapped
	case refused:
		caller.CountRefusal(err)
		reply.Failure, reply.Refusal, reply.Reason = pb.Failure_FAILURE_REFUSED, reason, err.Error()
	default:
		reply.Failure, reply.Reason = pb.Failure_FAILURE_UNKNOWN, err.Error()
	}
}

// unavailable ends a stream in the way that sends its client elsewhere.
func (s *Service) unavailable(err error) error {
	if errors.Is(err, access.ErrRevoked) {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if reason := s.backend.Ready(); reason != nil {
		return status.Errorf(codes.Unavailable, "%v: %v", err, reason)
	}
	return status.Error(codes.Unavailable, err.Error())
}

func membersOf(group backend.Group) (members []*pb.Member) {
	for _, member := range group.Members {
		members = append(members, &pb.Member{Name: member.Name, ClientUrl: member.ClientURL, Standby: member.Standby})
	}
	return members
}
