package etcdapi

import (
	"bytes"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// RangeStream reads page after page at the revision of the first, so no limit on a response applies.
// Only the order of keys can be paged: any other comes in one message.
func (s *Service) RangeStream(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	request, left := rangeRequest(r), r.Limit
	if left <= 0 {
		left = math.MaxInt64
	}
	paged := r.SortTarget == pb.RangeRequest_KEY && r.SortOrder != pb.RangeRequest_DESCEND
	if paged {
		request.Limit, request.MayEndEarly = min(left, backend.FirstPageKeys), true
	}
	var first *pb.RangeResponse
	for {
		page, err := s.readRange(stream.Context(), &v1.Request{Op: &v1.Request_Range{Range: request}})
		if err != nil {
			return err
		}
		if first == nil {
			first = &pb.RangeResponse{Header: page.Header, Count: page.Count}
		}
		if left -= int64(len(page.Kvs)); !paged || !page.More || left <= 0 || len(page.Kvs) == 0 {
			page.Header, page.Count = first.Header, first.Count
			return stream.Send(&pb.RangeStreamResponse{RangeResponse: page})
		}
		turnPage(request, page, first.Header.Revision, left)
		if err := stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: page.Kvs}}); err != nil {
			return err
		}
	}
}

// turnPage makes a request ask for what follows a page, and for at most left keys.
func turnPage(request *v1.RangeRequest, page *pb.RangeResponse, latest, left int64) {
	keys, size := len(page.Kvs), 0
	for _, pair := range page.Kvs {
		size += len(pair.Key) + len(pair.Value)
	}
	if request.Revision <= 0 {
		request.Revision = latest
	}
	request.Key, request.SkipCount = append(bytes.Clone(page.Kvs[keys-1].Key), 0), true
	request.Limit = min(backend.NextPageKeys(keys, size), left)
}
