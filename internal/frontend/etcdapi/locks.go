package etcdapi

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// The texts and the codes are etcd's.
var (
	errLeaseEnded  = status.Error(codes.Unknown, "mutex: session is expired")
	errNotLeader   = status.Error(codes.Unknown, "election: not leader")
	errNoLeader    = status.Error(codes.Unknown, "election: no leader")
	errNoLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
)

func (s *Service) lock(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.LockResponse, error) {
	won, err := s.contend(ctx, queue.Claim{Name: r.Name, Lease: r.Lease, IsLock: true})
	return shown(ctx, err, func() *queuepb.LockResponse {
		return &queuepb.LockResponse{Header: s.queueHeader(won.Response), Key: won.Key}
	})
}

func (s *Service) unlock(ctx context.Context, r *queuepb.UnlockRequest) (*queuepb.Done, error) {
	response, err := s.queues().Release(ctx, r.Key)
	return s.done(ctx, response, s.worded(ctx, err))
}

func (s *Service) done(ctx context.Context, response *v1.Response, err error) (*queuepb.Done, error) {
	return shown(ctx, err, func() *queuepb.Done { return &queuepb.Done{Header: s.queueHeader(response)} })
}

func (s *Service) campaign(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
	won, err := s.contend(ctx, queue.Claim{Name: r.Name, Lease: r.Lease, Value: r.Value})
	return shown(ctx, err, func() *queuepb.CampaignResponse {
		leader := &queuepb.LeaderKey{Name: r.Name, Key: won.Key, Rev: won.Token, Lease: won.Lease}
		return &queuepb.CampaignResponse{Header: s.queueHeader(won.Response), Leader: leader}
	})
}

func (s *Service) queues() queue.Queues {
	return queue.Queues{Backend: s.backend, Broker: s.broker}
}

func (s *Service) contend(ctx context.Context, claim queue.Claim) (*queue.Win, error) {
	won, err := s.queues().Contend(ctx, claim)
	if err == queue.ErrLeaseEnded {
		return nil, errLeaseEnded
	}
	return won, s.worded(ctx, err)
}

func (s *Service) proclaim(ctx context.Context, r *queuepb.ProclaimRequest) (*queuepb.Done, error) {
	if r.Leader == nil {
		return nil, errNoLeaderKey
	}
	response, err := s.relay(ctx, func() *v1.Request {
		put := &v1.PutRequest{Key: r.Leader.Key, Value: r.Value, Lease: r.Leader.Lease, IgnoreLease: r.Leader.Lease == 0}
		return queue.Fenced(r.Leader.Key, r.Leader.Rev, &v1.Op{Op: &v1.Op_Put{Put: put}})
	})
	if err == nil && !response.GetTxn().GetSucceeded() {
		err = errNotLeader
	}
	return s.done(ctx, response, err)
}

func (s *Service) resign(ctx context.Context, r *queuepb.ProclaimRequest) (*queuepb.Done, error) {
	if r.Leader == nil {
		return nil, errNoLeaderKey
	}
	response, err := s.relay(ctx, func() *v1.Request { return queue.Fenced(r.Leader.Key, r.Leader.Rev, queue.Deletion(r.Leader.Key)) })
	return s.done(ctx, response, err)
}

func (s *Service) leader(ctx context.Context, r *queuepb.LeaderRequest) (*queuepb.LeaderResponse, error) {
	response, err := s.relay(ctx, func() *v1.Request { return leads.Leader(r.Name) })
	if err == nil && response.GetLeader().GetFirst() == nil {
		return nil, errNoLeader
	}
	return shown(ctx, err, func() *queuepb.LeaderResponse {
		return &queuepb.LeaderResponse{Header: s.queueHeader(response), Kv: response.GetLeader().First}
	})
}

func (s *Service) frontAt(ctx context.Context, name []byte, revision int64) (*v1.Response, error) {
	return s.relay(ctx, func() *v1.Request {
		front := queue.Front(name)
		front.Revision = revision
		return &v1.Request{Op: &v1.Request_Range{Range: front}}
	})
}

// leaderAt is frontAt, unless that key waits out a loss. It then waits too, and returns the front as it is afterwards.
func (s *Service) leaderAt(ctx context.Context, name []byte, revision int64) (front *v1.Response, waited bool, err error) {
	if front, err = s.frontAt(ctx, name, revision); err != nil {
		return nil, false, err
	}
	pause, err := s.queues().UntilLeads(ctx, name, front, false)
	if pause > 0 {
		front, err = s.queues().AwaitLeader(ctx, queue.Front(name), false)
	}
	return front, pause > 0, s.worded(ctx, err)
}

func (s *Service) showLeader(ctx context.Context, front *v1.Response, err error) (*queuepb.LeaderResponse, error) {
	return shown(ctx, err, func() *queuepb.LeaderResponse {
		leader := &queuepb.LeaderResponse{Header: s.queueHeader(front)}
		if keys := front.GetRange().GetKvs(); len(keys) > 0 {
			leader.Kv = keys[0]
		}
		return leader
	})
}

// observe sends the leader, and then every new leader and every proclamation.
func (s *Service) observe(stream duplex[queuepb.LeaderRequest, queuepb.LeaderResponse]) error {
	ctx := stream.Context()
	request, err := stream.Recv()
	if err != nil {
		return streamError(ctx, err)
	}
	ignoreRest(stream)
	var sent, skipped int64
	// While there is a leader, only an event on its key can change the front. If this copy of that
	// key is damaged, the next event has it read again.
	var leaderKey []byte
	var leaderSum checksum.Hash
	nameSum := checksum.Of(request.Name)
	look := func(revision int64) error {
		if revision <= skipped {
			return nil
		}
		front, waited, err := s.leaderAt(ctx, request.Name, revision)
		if waited {
			skipped = int64(front.GetHeader().GetIndex())
		}
		leader, err := s.showLeader(ctx, front, err)
		if checksum.Of(request.Name) != nameSum {
			return watch.ErrDamaged
		} else if err != nil {
			return err
		}
		before := leaderSum // one transaction can give two keys the same revision
		leaderKey, leaderSum = bytes.Clone(leader.Kv.GetKey()), checksum.Of(leader.Kv.GetKey())
		if leader.Kv == nil || leader.Kv.ModRevision == sent && leaderSum == before {
			return nil
		}
		sent = leader.Kv.ModRevision
		return stream.Send(leader)
	}
	front := queue.Front(request.Name)
	return streamError(ctx, s.broker.Visit(ctx, watch.Spec{Key: front.Key, RangeEnd: front.RangeEnd}, func(r *watch.Response) (bool, error) {
		switch r.Kind {
		case watch.Created:
			return true, look(r.Index)
		case watch.Compacted:
			return false, etcdError(v1.Error_ERROR_COMPACTED)
		}
		for i, event := range r.Events {
			behind := len(leaderKey) > 0 && !bytes.Equal(event.Kv.Key, leaderKey) && checksum.Of(leaderKey) == leaderSum
			if err := r.Verify(i, i+1); err != nil {
				return false, err
			}
			if behind {
				continue
			}
			err := look(event.Kv.ModRevision)
			if errors.Is(err, etcdError(v1.Error_ERROR_COMPACTED)) && event.Kv.Version > 1 && checksum.Of(event.Kv.Key) == leaderSum {
				err = s.sendProclamation(stream, request.Name, r, i)
			}
			if err != nil {
				return false, err
			}
		}
		return true, nil
	}))
}

// sendProclamation sends the leader's key as an event has it. A read gives the header, which must not fall.
func (s *Service) sendProclamation(stream duplex[queuepb.LeaderRequest, queuepb.LeaderResponse], name []byte, r *watch.Response, event int) error {
	ctx := stream.Context()
	now, err := s.frontAt(ctx, name, 0)
	if err != nil {
		return err
	} else if now.GetHeader().GetEpoch() != r.Epoch { // which may have lost the event
		return etcdError(v1.Error_ERROR_COMPACTED)
	}
	intact := func() bool { return r.Verify(event, event+1) == nil && access.CustodyOf(ctx).Intact() }
	return stream.Send(shownFrom(ctx, intact, func() *queuepb.LeaderResponse {
		return &queuepb.LeaderResponse{Header: s.queueHeader(now), Kv: r.Events[event].Kv}
	}))
}

func (s *Service) queueHeader(response *v1.Response) *queuepb.Header {
	h := s.header(response.GetHeader())
	return &queuepb.Header{ClusterId: h.ClusterId, MemberId: h.MemberId, Revision: h.Revision, RaftTerm: h.RaftTerm}
}
