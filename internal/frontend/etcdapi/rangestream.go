package etcdapi

import (
	"bytes"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// RangeStream reads page after page at the revision of the first, so no limit on a response applies.
// Only the order of keys can be paged: any other comes in one message.
func (s *Service) RangeStream(r *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	ctx, scan, twin := stream.Context(), scanOf(r), scanOf(r) // see [access.Custody]
	for more := true; more; {
		response, err := s.relay(ctx, func() *v1.Request {
			scan, twin = twin, scan
			return &v1.Request{Op: &v1.Request_Range{Range: scan.next}}
		})
		if s.noteNamed(ctx, response, scan.next.Revision); err != nil {
			return err
		}
		more = scan.turnPage(response)
		twinMore := twin.turnPage(response)
		reply := scan.show(s, response, more)
		access.CustodyOf(ctx).Keep(access.Reply, func() bool {
			return vetted.Same(reply, twin.show(s, response, twinMore)) && access.CustodyOf(ctx).Intact()
		})
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
	return nil
}

// A scan is how far a RangeStream has come.
type scan struct {
	next  *v1.RangeRequest
	paged bool
	left  int64
	// These are the first page's.
	header *v1.Header
	count  int64
}

func scanOf(r *pb.RangeRequest) *scan {
	s := &scan{next: rangeRequest(r), left: r.Limit}
	if s.left <= 0 {
		s.left = math.MaxInt64
	}
	if s.paged = r.SortTarget == pb.RangeRequest_KEY && r.SortOrder != pb.RangeRequest_DESCEND; s.paged {
		s.next.Limit, s.next.MayEndEarly = min(s.left, backend.FirstPageKeys), true
	}
	return s
}

// turnPage makes the next request ask for what follows a page, and reports whether anything does.
func (s *scan) turnPage(response *v1.Response) (more bool) {
	page, size := response.GetRange().GetKvs(), 0
	if s.header == nil {
		s.header, s.count = &v1.Header{Epoch: response.Header.GetEpoch(), Index: response.Header.GetIndex()}, response.GetRange().GetCount()
	}
	if s.left -= int64(len(page)); !s.paged || !response.GetRange().GetMore() || s.left <= 0 || len(page) == 0 {
		return false
	}
	for _, pair := range page {
		size += len(pair.Key) + len(pair.Value)
	}
	if s.next.Revision <= 0 {
		s.next.Revision = int64(s.header.Index)
	}
	s.next.Key, s.next.SkipCount = append(bytes.Clone(page[len(page)-1].Key), 0), true
	s.next.Limit = min(backend.NextPageKeys(len(page), size), s.left)
	return true
}

func (s *scan) show(service *Service, response *v1.Response, more bool) *pb.RangeStreamResponse {
	page := &pb.RangeResponse{Kvs: each(response.GetRange().GetKvs(), keyValue)}
	if !more {
		page.Header, page.Count, page.More = service.header(s.header), s.count, response.GetRange().GetMore()
	}
	return &pb.RangeStreamResponse{RangeResponse: page}
}
