package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

const (
	// defaultTTL is for those who join without a lease.
	defaultTTL = 60
	// retryInterval is the pause after a step of a waiting call was refused.
	retryInterval = 50 * time.Millisecond
	// leaveFor outlasts an election or a burst of load.
	leaveFor = 10 * time.Second
)

// A place is what a call knows of its key in a queue. The call may wait for days, and with a wrong
// name it would find nobody ahead. So the place is checked after each use, and before the answer.
type place struct {
	name, value []byte
	lease       int64
	// keepValue is for Lock, which has no value of its own to put.
	keepValue bool

	// The key was created at revision. If this call created it, that was in epoch, which is
	// otherwise zero.
	revision int64
	epoch    uint64
	checksum uint64
}

func (p *place) key() []byte { return fmt.Appendf(nil, "%s/%x", p.name, p.lease) }

func (p *place) sum() uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.name), checksum.OfBytes(p.value), checksum.OfFlags(p.keepValue),
		uint64(p.lease), uint64(p.revision), p.epoch)
}

func (p *place) sound() bool { return p.sum() == p.checksum }

// amend changes a place, and leaves a damaged one damaged.
func (p *place) amend(change func()) {
	damage := p.checksum ^ p.sum()
	change()
	p.checksum = damage ^ p.sum()
}

var (
	errPlaceLost = errors.New("the place is gone, but its lease is not")
	errRejoin    = errors.New("the place was stale, and has been given up")
)

// contend joins a queue, and waits until nobody is ahead.
func (s *Service) contend(ctx context.Context, p *place) (*queuepb.CampaignResponse, error) {
	access.MayLast(ctx)
	if p.checksum = p.sum(); p.lease == 0 {
		granted, err := s.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: defaultTTL})
		if err != nil {
			return nil, err
		}
		p.amend(func() { p.lease = granted.ID })
	}
	if err := s.join(ctx, p); err != nil {
		return nil, err
	}
	won, err := s.awaitTurn(ctx, p)
	if err == nil || err == errLeaseEnded {
		return won, err
	}
	s.leave(ctx, p)
	if err = streamError(ctx, err); ctx.Err() != nil || err == errRevoked {
		return nil, err
	}
	// The call has written, and its key may stay. Any other error would deny that.
	return nil, rpctypes.ErrGRPCTimeout
}

// join keeps the place that the lease already has, if any.
func (s *Service) join(ctx context.Context, p *place) error {
	key := p.key()
	put := &v1.Op{Op: &v1.Op_Put{Put: &v1.PutRequest{Key: key, Value: p.value, Lease: p.lease}}}
	present := &v1.Compare{Key: key, Target: v1.CompareTarget_COMPARE_TARGET_VALUE, Value: p.value}
	if p.keepValue {
		present = &v1.Compare{Key: key, Target: v1.CompareTarget_COMPARE_TARGET_VERSION, Relation: v1.Relation_RELATION_GREATER}
	}
	if !p.sound() {
		return errNotExecuted
	}
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_Txn{Txn: &v1.TxnRequest{Success: []*v1.Op{
		{Op: &v1.Op_Txn{Txn: &v1.TxnRequest{Compare: []*v1.Compare{present}, Failure: []*v1.Op{put}}}},
		{Op: &v1.Op_Range{Range: &v1.RangeRequest{Key: key}}},
	}}}})
	if err != nil {
		return err
	}
	results := response.GetTxn().Results
	p.amend(func() {
		found := results[1].GetRange().Kvs[0]
		if p.revision, p.epoch = found.CreateRevision, 0; !results[0].GetTxn().GetSucceeded() && found.Version == 1 {
			p.epoch = response.Header.Epoch
		}
	})
	return nil
}

// awaitTurn repeats the steps that are refused, for as long as the replica serves. To give up at
// the head of the queue would leave the lock with a client that does not know.
func (s *Service) awaitTurn(ctx context.Context, p *place) (*queuepb.CampaignResponse, error) {
	ctx, cancel := s.broker.WhileServing(ctx)
	defer cancel(nil)
	for {
		won, err := s.advance(ctx, p)
		if err == errRejoin {
			if err = s.join(ctx, p); err == rpctypes.ErrGRPCLeaseNotFound {
				err = errLeaseEnded
			}
		}
		switch {
		case !p.sound():
			return nil, watch.ErrDamaged
		case won != nil:
			return won, nil
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case status.Code(err) == codes.Unavailable || errors.Is(err, watch.ErrDamaged) || errors.Is(err, watch.ErrStalled):
			time.Sleep(retryInterval)
		case err != nil:
			return nil, err
		}
	}
}

// advance returns the answer if nobody is ahead. Otherwise it waits for the nearest to leave.
func (s *Service) advance(ctx context.Context, p *place) (*queuepb.CampaignResponse, error) {
	ahead := queueFront(p.name)
	ahead.SortOrder, ahead.MaxCreateRevision = v1.SortOrder_SORT_ORDER_DESCEND, p.revision-1
	response, err := s.when(ctx, createdAt(p.key(), p.revision), &v1.Op{Op: &v1.Op_Range{Range: ahead}})
	if err != nil {
		return nil, err
	}
	if !response.GetTxn().GetSucceeded() {
		// Another call with this lease may have left. Or the client has unlocked, and stopped
		// listening, so the key must not come back. A client that listens calls again.
		lease, err := s.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: p.lease})
		if lease.GetTTL() < 0 {
			return nil, errLeaseEnded
		}
		return nil, cmp.Or(err, errPlaceLost)
	}
	if before := response.GetTxn().Results[0].GetRange().GetKvs(); len(before) > 0 {
		return nil, s.awaitDeletion(ctx, before[0].Key, int64(response.Header.Index))
	}
	if p.epoch != response.Header.Epoch { // an earlier call made the place, or there has been a reset
		if err := s.dropIfStale(ctx, p); err != nil {
			return nil, err
		}
	}
	won := &queuepb.CampaignResponse{Header: s.queueHeader(response)}
	won.Leader = &queuepb.LeaderKey{Name: p.name, Key: p.key(), Rev: p.revision, Lease: p.lease}
	return won, nil
}

// dropIfStale deletes a key from before an epoch that lost writes, and then returns errRejoin. The
// lost writes may have given the lock to others, whose tokens are above the key's revision.
func (s *Service) dropIfStale(ctx context.Context, p *place) error {
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_Epochs{Epochs: &v1.EpochsRequest{}}})
	stale, previous := false, uint64(1)
	for _, e := range response.GetEpochs().GetEpochs() {
		// Where records are missing, assume loss.
		stale = stale || int64(e.Index) >= p.revision && (e.Lossy || e.PreviousEpoch != previous)
		previous = e.Epoch
	}
	if err != nil || !stale || !p.sound() {
		return err
	}
	if response, err = s.when(ctx, createdAt(p.key(), p.revision), deletion(p.key())); !response.GetTxn().GetSucceeded() {
		return cmp.Or(err, errPlaceLost)
	}
	return errRejoin
}

// awaitDeletion also returns when the watch is compacted; the caller looks again.
func (s *Service) awaitDeletion(ctx context.Context, key []byte, after int64) error {
	spec := watch.Spec{Key: key, StartRevision: after + 1, NoPut: true}
	return s.follow(ctx, spec, func(r *watch.Response) (bool, error) { return r.Kind == watch.Created, nil })
}

// leave deletes the key only from behind someone: at the front, a retry of this call may already
// have been told that it holds the lock. If this fails, the key goes with its lease.
func (s *Service) leave(ctx context.Context, p *place) {
	for began := time.Now(); time.Since(began) < leaveFor; time.Sleep(retryInterval) {
		queue := queueFront(p.name)
		noneOlder := createdAt(queue.Key, p.revision-1)
		noneOlder.RangeEnd, noneOlder.Relation = queue.RangeEnd, v1.Relation_RELATION_GREATER
		unlessFirst := &v1.TxnRequest{Compare: []*v1.Compare{noneOlder}, Failure: []*v1.Op{deletion(p.key())}}
		if !p.sound() {
			return
		}
		_, err := s.when(context.WithoutCancel(ctx), createdAt(p.key(), p.revision), &v1.Op{Op: &v1.Op_Txn{Txn: unlessFirst}})
		// A client that still waits had better hear soon that this replica is of no use.
		if status.Code(err) != codes.Unavailable || ctx.Err() == nil && s.backend.Ready() != nil {
			return
		}
	}
}
