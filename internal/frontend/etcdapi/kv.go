package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
)

func (s *Service) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	return s.readRange(ctx, wholeRange(r))
}

func (s *Service) readRange(ctx context.Context, request *v1.Request) (*pb.RangeResponse, error) {
	named := namedRevision(request)
	response, err := s.readKeys(ctx, request)
	if s.noteNamed(ctx, response, named); err != nil {
		return nil, err
	}
	return rangeResponse(s.header(response.Header), response.GetRange()), nil
}

func (s *Service) readKeys(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	if r := request.GetRange(); queue.MayAwait(r) {
		response, err := s.queues().AwaitByRecipe(ctx, r)
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, request)
}

func (s *Service) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.relay(ctx, wholePut(r))
	if err != nil {
		return nil, err
	}
	return putResponse(s.header(response.Header), response.GetPut()), nil
}

func (s *Service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.deleteKeys(ctx, wholeDelete(r))
	if err != nil {
		return nil, err
	}
	return deleteResponse(s.header(response.Header), response.GetDeleteRange()), nil
}

func (s *Service) deleteKeys(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	if r := request.GetDeleteRange(); queue.MayUnlock(r) {
		response, err := s.queues().UnlockByRecipe(ctx, r)
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, request)
}

func (s *Service) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	request := wholeTxn(r)
	named, producer := namedRevision(request), request.Producer
	response, err := s.transact(ctx, request)
	if err != nil {
		return nil, err
	}
	s.noteNamed(ctx, response, named)
	reply := txnResponse(s.header(response.Header), response.GetTxn())
	if response.Duplicate {
		reply.Responses = append(reply.Responses, duplicateMark(producer, response.FirstHeader))
	}
	return reply, nil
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

func (s *Service) transact(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	if p := queue.PlaceOf(request.GetTxn()); p != nil {
		if request.Producer != nil {
			return nil, errProducerInRecipe
		}
		response, err := s.queues().JoinByRecipe(ctx, request, p)
		return response, s.worded(ctx, err)
	}
	return s.relay(ctx, request)
}

func (s *Service) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.do(ctx, &v1.Request{Op: &v1.Request_Compact{Compact: &v1.CompactRequest{Revision: r.Revision}}})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.header(response.Header)}, nil
}
