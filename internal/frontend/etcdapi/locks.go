package etcdapi

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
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
	return &queuepb.LockResponse{Header: won.GetHeader(), Key: won.GetLeader().GetKey()}, err
}

func (s *Service) unlock(ctx context.Context, r *queuepb.UnlockRequest) (*queuepb.Done, error) {
	response, err := s.queues().Release(ctx, r.Key)
	return &queuepb.Done{Header: s.queueHeader(response)}, s.worded(ctx, err)
}

func (s *Service) campaign(ctx context.Context, r *queuepb.JoinRequest) (*queuepb.CampaignResponse, error) {
	return s.contend(ctx, queue.Claim{Name: r.Name, Lease: r.Lease, Value: r.Value})
}

func (s *Service) queues() queue.Queues {
	return queue.Queues{Backend: s.backend, Broker: s.broker, Warnings: &s.warnings}
}

func (s *Service) contend(ctx context.Context, claim queue.Claim) (*queuepb.CampaignResponse, error) {
	won, err := s.queues().Contend(ctx, claim)
	if err == queue.ErrLeaseEnded {
		return nil, errLeaseEnded
	} else if err != nil {
		return nil, s.worded(ctx, err)
	}
	leader := &queuepb.LeaderKey{Name: claim.Name, Key: won.Key, Rev: won.Token, Lease: won.Lease}
	return &queuepb.CampaignResponse{Header: s.queueHeader(won.Response), Leader: leader}, nil
}

func (s *Service) proclaim(ctx context.Context, r *queuepb.ProclaimRequest) (*queuepb.Done, error) {
	if r.Leader == nil {
		return nil, errNoLeaderKey
	}
	put := &v1.PutRequest{Key: r.Leader.Key, Value: r.Value, Lease: r.Leader.Lease, IgnoreLease: r.Leader.Lease == 0}
	response, err := s.do(ctx, queue.Fenced(r.Leader.Key, r.Leader.Rev, &v1.Op{Op: &v1.Op_Put{Put: put}}))
	if err == nil && !response.GetTxn().GetSucceeded() {
		err = errNotLeader
	}
	return &queuepb.Done{Header: s.queueHeader(response)}, err
}

func (s *Service) resign(ctx context.Context, r *queuepb.ProclaimRequest) (*queuepb.Done, error) {
	if r.Leader == nil {
		return nil, errNoLeaderKey
	}
	response, err := s.do(ctx, queue.Fenced(r.Leader.Key, r.Leader.Rev, queue.Deletion(r.Leader.Key)))
	return &queuepb.Done{Header: s.queueHeader(response)}, err
}

func (s *Service) leader(ctx context.Context, r *queuepb.LeaderRequest) (*queuepb.LeaderResponse, error) {
	leader, err := s.leaderAt(ctx, r.Name, 0)
	if err == nil && leader.Kv == nil {
		err = errNoLeader
	}
	return leader, err
}

func (s *Service) leaderAt(ctx context.Context, name []byte, revision int64) (*queuepb.LeaderResponse, error) {
	front := queue.Front(name)
	front.Revision = revision
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_Range{Range: front}})
	leader := &queuepb.LeaderResponse{Header: s.queueHeader(response)}
	if keys := response.GetRange().GetKvs(); len(keys) > 0 {
		leader.Kv = keys[0]
	}
	return leader, err
}

// observe sends the leader, and then every new leader and every proclamation.
func (s *Service) observe(stream duplex[queuepb.LeaderRequest, queuepb.LeaderResponse]) error {
	ctx := stream.Context()
	request, err := stream.Recv()
	if err != nil {
		return streamError(ctx, err)
	}
	ignoreRest(stream)
	var sent int64
	// While there is a leader, only an event on its key can change the front. If this copy of that
	// key is damaged, the next event has it read again.
	var leaderKey []byte
	var leaderSum checksum.Hash
	nameSum := checksum.Of(request.Name)
	look := func(revision int64) error {
		leader, err := s.leaderAt(ctx, request.Name, revision)
		if checksum.Of(request.Name) != nameSum {
			return watch.ErrDamaged
		}
		before := leaderSum // one transaction can give two keys the same revision
		leaderKey, leaderSum = bytes.Clone(leader.Kv.GetKey()), checksum.Of(leader.Kv.GetKey())
		if err != nil || leader.Kv == nil || leader.Kv.ModRevision == sent && leaderSum == before {
			return err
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
			if err := look(event.Kv.ModRevision); err != nil {
				return false, err
			}
		}
		return true, nil
	}))
}

func (s *Service) queueHeader(response *v1.Response) *queuepb.Header {
	h := s.header(response.GetHeader())
	return &queuepb.Header{ClusterId: h.ClusterId, MemberId: h.MemberId, Revision: h.Revision, RaftTerm: h.RaftTerm}
}
