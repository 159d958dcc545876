package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func (s *Service) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	request := rangeRequest(r)
	request.MayEndEarly = true // etcd has no limit on a response, so its clients do not try a smaller page
	return s.readRange(ctx, request)
}

func (s *Service) readRange(ctx context.Context, request *v1.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.relay(ctx, &v1.Request{Op: &v1.Request_Range{Range: request}})
	if err != nil {
		if response.GetError() == v1.Error_ERROR_COMPACTED {
			s.broker.Named(ctx, response.Header.GetEpoch(), request.Revision)
		}
		return nil, err
	}
	return rangeResponse(s.header(response.Header), response.GetRange()), nil
}

func (s *Service) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.relay(ctx, wholePut(r))
	if err != nil {
		return nil, err
	}
	return putResponse(s.header(response.Header), response.GetPut()), nil
}

func (s *Service) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.relay(ctx, &v1.Request{Op: &v1.Request_DeleteRange{DeleteRange: deleteRequest(r)}})
	if err != nil {
		return nil, err
	}
	return deleteResponse(s.header(response.Header), response.GetDeleteRange()), nil
}

func (s *Service) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	guarded := guardedRevision(r)
	response, err := s.transact(ctx, wholeTxn(r))
	if err != nil {
		return nil, err
	}
	if !response.GetTxn().GetSucceeded() {
		s.broker.Named(ctx, response.Header.GetEpoch(), guarded)
	}
	return txnResponse(s.header(response.Header), response.GetTxn()), nil
}

// guardedRevision returns the latest revision that a transaction expects a key to have, or zero.
func guardedRevision(r *pb.TxnRequest) (revision int64) {
	for _, c := range r.Compare {
		if c.GetResult() == pb.Compare_EQUAL {
			revision = max(revision, c.GetModRevision(), c.GetCreateRevision())
		}
	}
	return revision
}

func (s *Service) transact(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	if p := placeOf(request.GetTxn()); p != nil {
		return s.joinByRecipe(ctx, request, p)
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
