package etcdapi

import (
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// maxRenewals is how many renewals one stream may have in flight.
const maxRenewals = 256

// A keeper submits a stream's renewals as they come, and answers them in that order. It never blocks.
type keeper struct {
	service *Service
	caller  *access.Caller
	waker   access.Waker
	// first and last are the ends of the queue of renewals that have not been answered.
	first, last *renewal
	waiting     int
	latest      highWater
}

// A renewal waits for its reply, and for those before it.
type renewal struct {
	access.Exchange
	id       int64
	checksum uint64 // of id
	next     *renewal
}

// hasRoom is false after a refusal, too: the stream will end there, so later ones would be work for nothing.
func (k *keeper) hasRoom() bool {
	return k.first == nil || k.waiting < maxRenewals && !(k.last.Done() && k.last.Failed())
}

func (k *keeper) renew(id int64) {
	r := &renewal{id: id, checksum: checksum.OfNumbers(uint64(id))}
	if k.first == nil {
		k.first, k.waiting = r, 0
	} else {
		k.last.next = r
	}
	k.last, k.waiting = r, k.waiting+1
	wrapped := v1.WrapRequest(&v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: id}}})
	r.Request = backend.Request{Wrapped: wrapped, Renewal: true}
	r.Start(k.caller, k.service.backend, k.waker)
}

// answer returns the next answer, or nil if that has not come. An error ends the stream.
func (k *keeper) answer() (*pb.LeaseKeepAliveResponse, error) {
	r := k.first
	if r == nil || !r.Done() {
		return nil, nil
	}
	if k.first, k.waiting = r.next, k.waiting-1; k.first == nil {
		k.last = nil
	}
	response, err := r.Open()
	switch {
	case r.checksum != checksum.OfNumbers(uint64(r.id)):
		return nil, errStreamDamaged
	case err != nil:
		return nil, err
	case response.Err() != nil && response.Error != v1.Error_ERROR_LEASE_NOT_FOUND:
		return nil, etcdError(response.Error)
	}
	if err := k.latest.raise(response.Header); err != nil {
		return nil, err
	}
	// A TTL of 0 says that there is no such lease.
	return &pb.LeaseKeepAliveResponse{Header: k.service.header(k.latest.header), ID: r.id, TTL: response.GetLeaseRenew().GetTtl()}, nil
}

type keepAliveStream = duplex[pb.LeaseKeepAliveRequest, pb.LeaseKeepAliveResponse]

// keepAlive runs a keeper for a stream in JSON.
func (s *Service) keepAlive(stream keepAliveStream) error {
	ctx, cancel := s.broker.WhileServing(stream.Context())
	defer cancel(nil)
	ids, bell := make(chan int64), access.NewBell()
	go func() {
		if err := receiveRenewals(ctx, stream, ids); errors.Is(err, io.EOF) {
			close(ids)
		} else {
			cancel(err)
		}
	}()
	k := &keeper{service: s, caller: access.From(ctx), waker: bell}
	for open := true; open || k.first != nil; {
		answer, err := k.answer()
		if answer != nil {
			err = stream.Send(answer)
		} else if err == nil {
			arrivals := ids
			if !open || !k.hasRoom() {
				arrivals = nil
			}
			select {
			case id, more := <-arrivals:
				if open = more; more {
					k.renew(id)
				}
			case <-bell:
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if err != nil {
			return streamError(stream.Context(), err)
		}
	}
	return nil
}

func receiveRenewals(ctx context.Context, stream keepAliveStream, ids chan<- int64) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case ids <- request.ID:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
