package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// maxRenewals is how many renewals one stream may have in flight.
const maxRenewals = 256

// A keeper submits a stream's renewals as they come, and answers them in that order. It never blocks.
type keeper struct {
	service *Service
	caller  *access.Caller
	waker   access.Waker
	// serving ends with an outage or a revocation.
	serving context.Context
	// held is set while a renewal that has failed waits to be tried again, and released when that time has come.
	held     bool
	released atomic.Bool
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
	came     watch.Moment
	next     *renewal
}

// hasRoom is false after a refusal, too: the stream will end there, so later ones would be work for nothing.
func (k *keeper) hasRoom() bool {
	return k.first == nil || k.waiting < maxRenewals && !(k.last.Done() && k.last.Failed())
}

// newRenewal reads the lease's ID twice, and returns nil if that or its source is damaged: see [access.Custody].
func newRenewal(lease func() int64, intact func() bool) *renewal {
	request := func(id int64) *v1.Request {
		return &v1.Request{Op: &v1.Request_LeaseRenew{LeaseRenew: &v1.LeaseRenewRequest{Id: id}}}
	}
	r := &renewal{id: lease()}
	r.checksum = checksum.OfNumbers(uint64(r.id))
	if r.Request = (backend.Request{Wrapped: v1.WrapRequest(request(r.id)), Renewal: true}); !r.Wraps(request(lease())) || !intact() {
		return nil
	}
	return r
}

func (k *keeper) renew(r *renewal, arrived time.Time) {
	if k.first == nil {
		k.first, k.waiting = r, 0
	} else {
		k.last.next = r
	}
	k.last, k.waiting, r.Request.Arrived, r.came = r, k.waiting+1, arrived, k.service.broker.Now()
	r.Start(k.caller, k.service.backend, k.waker)
}

// holds reports whether the first renewal, which has failed, is tried again: see [watch.Broker.Retry].
func (k *keeper) holds() bool {
	switch {
	case k.released.Swap(false):
		k.held = false
		k.repeat()
		return true
	case !k.held && k.caller.Ended() == nil:
		k.held = k.service.broker.Retry(k.serving, k.first.came, func() {
			k.released.Store(true)
			k.waker.Wake()
		})
	}
	return k.held
}

// repeat submits the same bytes again for each renewal that has failed.
func (k *keeper) repeat() {
	for place := &k.first; *place != nil; place = &k.last.next {
		if r := *place; r.Done() && r.Failed() {
			again := &renewal{id: r.id, checksum: r.checksum, came: r.came, next: r.next}
			*place, again.Request = again, r.Request
			again.Request.Arrived = time.Now()
			again.Start(k.caller, k.service.backend, k.waker)
		}
		k.last = *place
	}
}

// An answer is that to a renewal. A TTL of 0 says that there is no such lease.
type answer struct {
	*renewal
	response *v1.Response
}

// answer returns the next answer, which is empty if it has not come. An error ends the stream.
func (k *keeper) answer() (answer, error) {
	r := k.first
	if r == nil || !r.Done() || r.Failed() && k.holds() {
		return answer{}, nil
	}
	if k.first, k.waiting = r.next, k.waiting-1; k.first == nil {
		k.last = nil
	}
	response, err := r.Open()
	switch {
	case r.checksum != checksum.OfNumbers(uint64(r.id)):
		return answer{}, errStreamDamaged
	case err != nil:
		return answer{}, err
	case response.Err() != nil && response.Error != v1.Error_ERROR_LEASE_NOT_FOUND:
		return answer{}, etcdError(response.Error)
	}
	if err := k.latest.raise(response.Header); err != nil {
		return answer{}, err
	}
	return answer{r, response}, nil
}

func (k *keeper) show(a answer) *pb.LeaseKeepAliveResponse {
	return &pb.LeaseKeepAliveResponse{Header: k.service.header(k.latest.header), ID: a.id, TTL: a.response.GetLeaseRenew().GetTtl()}
}

// intact checks what show goes by.
func (k *keeper) intact(a answer) bool {
	return k.latest.sound() && a.checksum == checksum.OfNumbers(uint64(a.id)) && a.Says(a.response)
}

type keepAliveStream = duplex[pb.LeaseKeepAliveRequest, pb.LeaseKeepAliveResponse]

// keepAlive runs a keeper for a stream in JSON.
func (s *Service) keepAlive(stream keepAliveStream) error {
	ctx, cancel := s.broker.WhileServing(stream.Context())
	defer cancel(nil)
	renewals, bell := make(chan *renewal), access.NewBell()
	go func() {
		if err := receiveRenewals(ctx, stream, renewals); errors.Is(err, io.EOF) {
			close(renewals)
		} else {
			cancel(err)
		}
	}()
	k := &keeper{service: s, caller: access.From(ctx), waker: bell, serving: ctx}
	for open := true; open || k.first != nil; {
		answer, err := k.answer()
		if answer.renewal != nil {
			err = stream.Send(shownFrom(ctx, func() bool { return k.intact(answer) }, func() *pb.LeaseKeepAliveResponse { return k.show(answer) }))
		} else if err == nil {
			arrivals := renewals
			if !open || !k.hasRoom() {
				arrivals = nil
			}
			select {
			case r, more := <-arrivals:
				if open = more; more {
					k.renew(r, time.Now())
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

func receiveRenewals(ctx context.Context, stream keepAliveStream, renewals chan<- *renewal) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		r := newRenewal(request.GetID, access.CustodyOf(ctx).Intact)
		if r == nil {
			return errStreamDamaged
		}
		select {
		case renewals <- r:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
