package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
)

func (s *Service) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.readKeys(ctx, func() *v1.Request { return wholeRange(r) })
	s.noteNamed(ctx, response, r.Revision)
	return shown(ctx, err, func() *pb.RangeResponse { return rangeResponse(s.header(response.Header), response.GetRange()) })
}

func (s *Service) readKeys(ctx context.Context, translate func() *v1.Request) (*v1.Response, error) {
	if request := translate(); queue.MayAwait(request.GetRange()) {
		response, err := s.queues().AwaitByRecipe(ctx, keep(ctx, request, translate).GetRange())
		return response, s.worded(ctx, err)
	} else if queue.MayAskLeader(request.GetRange()) {
		response, err := s.queues().AwaitLeader(ctx, keep(ctx, request, translate).GetRange(), true)
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, translate)
}

func (s *Service) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.relay(ctx, func() *v1.Request { return wholePut(r) })
	return shown(ctx, err, func() *pb.PutResponse { return putResponse(s.header(response.Header), response.GetPut()) })
}

func (s *Service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.deleteKeys(ctx, func() *v1.Request { return wholeDelete(r) })
	return shown(ctx, err, func() *pb.DeleteRangeResponse {
		return deleteResponse(s.header(response.Header), response.GetDeleteRange())
	})
}

func (s *Service) deleteKeys(ctx context.Context, translate func() *v1.Request) (*v1.Response, error) {
	if request := translate(); queue.MayUnlock(request.GetDeleteRange()) {
		response, err := s.queues().UnlockByRecipe(ctx, keep(ctx, request, translate).GetDeleteRange())
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, translate)
}

func (s *Service) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	request := wholeTxn(r)
	named, producer := namedRevision(request), request.Producer
	response, err := s.transact(ctx, request, func() *v1.Request { return wholeTxn(r) })
	if err == nil {
		s.noteNamed(ctx, response, named)
	}
	return shown(ctx, err, func() *pb.TxnResponse {
		reply := txnResponse(s.header(response.Header), response.GetTxn())
		if response.Duplicate {
			reply.Responses = append(reply.Responses, duplicateMark(producer, response.FirstHeader))
		}
		return reply
	})
}

// namedRevision returns the revision that a read asks for, the latest that a transaction expects a key to have, or zero.
func namedRevision(request *v1.Request) int64 {
	revision := request.GetRange().GetRevision()
	for _, c := range request.GetTxn().GetCompare() {
		if c.Relation == v1.Relation_RELATION_EQUAL && (c.Target == v1.CompareTarget_COMPARE_TARGET_MOD || c.Target == v1.CompareTarget_COMPARE_TARGET_CREATE) {
			revision = max(revision, c.Number)
		}
	}
	return revision
}

// mayShowLoss reports whether a response would follow from naming the revision of a lost write.
func mayShowLoss(response *v1.Response) bool {
	return response.GetError() == v1.Error_ERROR_COMPACTED || response.GetTxn() != nil && !response.GetTxn().Succeeded
}

func (s *Service) noteNamed(ctx context.Context, response *v1.Response, named int64) {
	if mayShowLoss(response) {
		s.broker.Named(ctx, response.Header.GetEpoch(), named)
	}
}

func (s *Service) transact(ctx context.Context, request *v1.Request, translate func() *v1.Request) (*v1.Response, error) {
	if p := queue.PlaceOf(request.GetTxn()); p != nil {
		if request.Producer != nil {
			return nil, errProducerInRecipe
		}
		keep(ctx, request, translate)
		response, err := s.queues().JoinByRecipe(ctx, p)
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, translate)
}

func (s *Service) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.relay(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_Compact{Compact: &v1.CompactRequest{Revision: r.Revision}}}
	})
	return shown(ctx, err, func() *pb.CompactionResponse { return &pb.CompactionResponse{Header: s.header(response.Header)} })
}
