package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func (s *Service) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	request := rangeRequest(r)
	request.MayEndEarly = true // etcd has no limit on a response, so its clients do not try a smaller page
	response, err := s.relay(ctx, &v1.Request{Op: &v1.Request_Range{Range: request}})
	if err != nil {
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
	response, err := s.transact(ctx, wholeTxn(r))
	if err != nil {
		return nil, err
	}
	return txnResponse(s.header(response.Header), response.GetTxn()), nil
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
