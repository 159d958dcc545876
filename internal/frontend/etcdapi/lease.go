package etcdapi

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

func (s *Service) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	response, err := s.relay(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_LeaseGrant{LeaseGrant: &v1.LeaseGrantRequest{Id: r.ID, Ttl: r.TTL}}}
	})
	return shown(ctx, err, func() *pb.LeaseGrantResponse {
		lease := response.GetLeaseGrant()
		return &pb.LeaseGrantResponse{Header: s.header(response.Header), ID: lease.GetId(), TTL: lease.GetTtl()}
	})
}

func (s *Service) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	response, err := access.EndLease(ctx, s.backend, r.ID)
	return shown(ctx, s.worded(ctx, err), func() *pb.LeaseRevokeResponse { return &pb.LeaseRevokeResponse{Header: s.header(response.Header)} })
}

func (s *Service) LeaseTimeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	response, err := s.ask(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_LeaseTimeToLive{LeaseTimeToLive: &v1.LeaseTimeToLiveRequest{Id: r.ID, Keys: r.Keys}}}
	})
	if err == nil && response.Error != v1.Error_ERROR_LEASE_NOT_FOUND {
		err = etcdError(response.Error)
	}
	return shown(ctx, err, func() *pb.LeaseTimeToLiveResponse {
		out := &pb.LeaseTimeToLiveResponse{Header: s.header(response.Header), ID: r.ID, TTL: -1}
		if lease := response.GetLeaseTimeToLive(); response.Error == v1.Error_ERROR_NONE {
			out.TTL, out.GrantedTTL, out.Keys = lease.GetTtl(), lease.GetGrantedTtl(), lease.GetKeys()
		}
		return out
	})
}

func (s *Service) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_LeaseList{LeaseList: &v1.LeaseListRequest{}}})
	return shown(ctx, err, func() *pb.LeaseLeasesResponse {
		leases := each(response.GetLeaseList().GetIds(), func(id int64) *pb.LeaseStatus { return &pb.LeaseStatus{ID: id} })
		return &pb.LeaseLeasesResponse{Header: s.header(response.Header), Leases: leases}
	})
}

// A duplex is a stream of either transport: gRPC or JSON.
type duplex[Request, Response any] interface {
	Context() context.Context
	Recv() (*Request, error)
	Send(*Response) error
}

// A highWater is the highest header that a stream has sent. Renewals in flight together are applied
// in any order, and the stream's index must not fall.
//
// Invariant: it matches its checksum. A false index would be repeated for as long as the stream lasts.
// Restored: the stream ends, and the client opens another.
type highWater struct {
	header   *v1.Header
	checksum uint64
}

func (h *highWater) sum() uint64 { return checksum.OfNumbers(h.header.GetEpoch(), h.header.GetIndex()) }

func (h *highWater) sound() bool { return h.header == nil || h.checksum == h.sum() }

func (h *highWater) raise(header *v1.Header) error {
	switch {
	case !h.sound():
		return errStreamDamaged
	case header.GetEpoch() < h.header.GetEpoch():
		return errors.New("a new epoch overtook the renewal")
	case header.GetIndex() >= h.header.GetIndex():
		h.header = header
		h.checksum = h.sum()
	}
	return nil
}

var errStreamDamaged = errors.New("the stream's memory was damaged")
