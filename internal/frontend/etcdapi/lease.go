package etcdapi

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// maxRenewals is how many renewals one stream may have in flight.
const maxRenewals = 256

// revokeFor is how long a revocation waits for the last keys of a large lease.
const revokeFor = 2 * time.Second

func (s *Service) LeaseGrant(ctx context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_LeaseGrant{LeaseGrant: &v1.LeaseGrantRequest{Id: r.ID, Ttl: r.TTL}}})
	if err != nil {
		return nil, err
	}
	lease := response.GetLeaseGrant()
	return &pb.LeaseGrantResponse{Header: s.header(response.Header), ID: lease.GetId(), TTL: lease.GetTtl()}, nil
}

func (s *Service) LeaseRevoke(ctx context.Context, r *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	revoke := func(again bool) (*v1.Response, error) {
		return s.do(ctx, &v1.Request{Op: &v1.Request_LeaseRevoke{LeaseRevoke: &v1.LeaseRevokeRequest{Id: r.ID, Again: again}}})
	}
	began := time.Now()
	response, err := revoke(false)
	epoch := response.GetHeader().GetEpoch()
	for response.GetError() == v1.Error_ERROR_LEASE_ENDING && time.Since(began) < revokeFor {
		// A new epoch may have brought the lease back, and a repeat would take that for a later one.
		if response, err = revoke(true); response.GetHeader().GetEpoch() != epoch {
			return nil, rpctypes.ErrGRPCTimeout
		}
		if err != nil {
			err = rpctypes.ErrGRPCTimeout
		}
	}
	if err != nil {
		return nil, err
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

type keepAliveStream = duplex[pb.LeaseKeepAliveRequest, pb.LeaseKeepAliveResponse]

// A renewal waits for its reply, and for those before it.
type renewal struct {
	id       int64
	checksum uint64 // of id
	call     *call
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

func (s *Service) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return s.keepAlive(stream)
}

// keepAlive submits renewals as they come, and answers them in that order.
func (s *Service) keepAlive(stream keepAliveStream) error {
	ctx, cancel := s.broker.WhileServing(stream.Context())
	defer cancel(nil)
	renewals := make(chan renewal, maxRenewals)
	go func() {
		if err := s.submitRenewals(ctx, stream, renewals); errors.Is(err, io.EOF) {
			close(renewals)
		} else {
			cancel(err)
		}
	}()
	return streamError(stream.Context(), s.answerRenewals(ctx, stream, renewals))
}

func (s *Service) submitRenewals(ctx context.Context, stream keepAliveStream, renewals chan<- renewal) error {
	caller := access.From(ctx)
	for {
		r, err := stream.Recv()
		if err != nil {
			return err
		}
		wrapped := v1.WrapRequest(&v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: r.ID}}})
		call := s.start(caller, backend.Request{Wrapped: wrapped, Renewal: true})
		refused := call.failed()
		select {
		case renewals <- renewal{r.ID, checksum.OfNumbers(uint64(r.ID)), call}:
		case <-ctx.Done():
			return ctx.Err()
		}
		if refused {
			return io.EOF // The stream will end there, so later ones would be work for nothing.
		}
	}
}

func (s *Service) answerRenewals(ctx context.Context, stream keepAliveStream, renewals <-chan renewal) error {
	var latest highWater
	for {
		id, response, err := nextRenewal(ctx, renewals)
		switch {
		case err == io.EOF: // and not a backend's error that wraps it
			return nil
		case err != nil:
			return err
		case response.Err() != nil && response.Error != v1.Error_ERROR_LEASE_NOT_FOUND:
			return etcdError(response.Error)
		}
		if err := latest.raise(response.Header); err != nil {
			return err
		}
		// A TTL of 0 says that there is no such lease.
		answer := &pb.LeaseKeepAliveResponse{Header: s.header(latest.header), ID: id, TTL: response.GetLeaseRenew().GetTtl()}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func nextRenewal(ctx context.Context, renewals <-chan renewal) (id int64, response *v1.Response, err error) {
	select {
	case r, open := <-renewals:
		if !open {
			return 0, nil, io.EOF
		}
		select {
		case <-r.call.done:
			if response, err = r.call.open(); r.checksum != checksum.OfNumbers(uint64(r.id)) {
				err = errStreamDamaged
			}
			return r.id, response, err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return 0, nil, context.Cause(ctx)
}
