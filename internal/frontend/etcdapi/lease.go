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
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_LeaseGrant{LeaseGrant: &v1.LeaseGrantRequest{Id: r.ID, Ttl: r.TTL}}})
	if err != nil {
		return nil, err
	}
	lease := response.GetLeaseGrant()
	return &pb.LeaseGrantResponse{Header: s.header(response.Header), ID: lease.GetId(), TTL: lease.GetTtl()}, nil
}

func (s *Service) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	response, err := access.EndLease(ctx, s.backend, r.ID)
	if err != nil {
		return nil, s.worded(ctx, err)
	}
	return &pb.LeaseRevokeResponse{Header: s.header(response.Header)}, nil
}

func (s *Service) LeaseTimeToLive(ctx context.Context, r *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	request := &v1.LeaseTimeToLiveRequest{Id: r.ID, Keys: r.Keys}
	response, err := s.ask(ctx, &v1.Request{Op: &v1.Request_LeaseTimeToLive{LeaseTimeToLive: request}}, nil)
	if err != nil {
		return nil, err
	}
	out := &pb.LeaseTimeToLiveResponse{Header: s.header(response.Header), ID: r.ID, TTL: -1}
	if response.Error == v1.Error_ERROR_LEASE_NOT_FOUND {
		return out, nil
	}
	lease := response.GetLeaseTimeToLive()
	out.TTL, out.GrantedTTL, out.Keys = lease.GetTtl(), lease.GetGrantedTtl(), lease.GetKeys()
	return out, etcdError(response.Error)
}

func (s *Service) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_LeaseList{LeaseList: &v1.LeaseListRequest{}}})
	if err != nil {
		return nil, err
	}
	leases := each(response.GetLeaseList().GetIds(), func(id int64) *pb.LeaseStatus { return &pb.LeaseStatus{ID: id} })
	return &pb.LeaseLeasesResponse{Header: s.header(response.Header), Leases: leases}, nil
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
