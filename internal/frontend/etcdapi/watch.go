package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// fragmentBytes leaves room for framing below the size at which etcd fragments.
const fragmentBytes = 1536 << 10

type watchStream = duplex[pb.WatchRequest, pb.WatchResponse]

func (s *Service) Watch(stream pb.Watch_WatchServer) error { return s.watch(stream) }

func (s *Service) watch(stream watchStream) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	watches := s.broker.Open(ctx)
	defer watches.Close()
	if _, isGRPC := stream.(grpc.ServerStream); isGRPC { // some clients of JSON never resume a watch
		watches.LeaveIfLagging()
	}
	if requiresLeader(ctx) {
		watches.LeaveInAnyOutage()
	}
	go func() {
		// A client that has no more to ask still wants its events.
		if err := receiveWatchRequests(stream, watches); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	var last watchHeader
	for {
		responses, err := watches.Next()
		sortEvents(responses)
		for i := 0; i < len(responses) && err == nil; i++ {
			last = last.next(&responses[i])
			err = s.sendWatchResponse(stream, &responses[i], last)
		}
		if err != nil {
			return streamError(stream.Context(), err)
		}
	}
}

// A watchHeader is the epoch and revision of a response. Some clients resume a watch after the revision
// of its last header, and not after its last event. So with events that revision is no higher than what
// the watch has been sent, unless it would then fall on the stream.
type watchHeader struct {
	epoch    uint64
	revision int64
	checksum uint64
}

func (h watchHeader) sound() bool {
	return h == watchHeader{} || h.checksum == checksum.OfNumbers(h.epoch, uint64(h.revision))
}

// next leaves a damaged header as it is.
func (h watchHeader) next(r *watch.Response) watchHeader {
	revision := r.Index
	if !h.sound() {
		return h
	} else if r.Kind == watch.Events {
		revision = min(max(h.revision, r.NextRevision-1), r.Index)
	}
	return watchHeader{r.Epoch, revision, checksum.OfNumbers(r.Epoch, uint64(revision))}
}

// sortEvents keeps one watch's responses from taking the header past another's. Each watch's stay in order.
func sortEvents(responses []watch.Response) {
	for len(responses) > 0 {
		run := slices.IndexFunc(responses, func(r watch.Response) bool { return r.Kind != watch.Events })
		if run < 0 {
			run = len(responses)
		}
		slices.SortStableFunc(responses[:run], func(a, b watch.Response) int { return cmp.Compare(a.NextRevision, b.NextRevision) })
		responses = responses[min(run+1, len(responses)):]
	}
}

func receiveWatchRequests(stream watchStream, watches *watch.Stream) error {
	for {
		request, err := stream.Recv()
		if err == nil {
			err = serveWatchRequest(request, watches)
		}
		if err != nil {
			return err
		}
	}
}

func serveWatchRequest(request *pb.WatchRequest, watches *watch.Stream) error {
	switch r := request.GetRequestUnion().(type) {
	case *pb.WatchRequest_CreateRequest:
		return watches.CreateFrom(func() watch.Spec { return watchSpec(r.CreateRequest) })
	case *pb.WatchRequest_CancelRequest:
		return watches.Cancel(r.CancelRequest.WatchId)
	case *pb.WatchRequest_ProgressRequest:
		return watches.RequestProgress()
	}
	return watches.Pass()
}

func watchSpec(r *pb.WatchCreateRequest) watch.Spec {
	spec := watch.Spec{
		ID:            r.WatchId,
		Key:           r.Key,
		RangeEnd:      r.RangeEnd,
		StartRevision: r.StartRevision,
		PrevKV:        r.PrevKv,
		NoPut:         slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT),
		NoDelete:      slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
		Progress:      r.ProgressNotify,
		Fragment:      r.Fragment,
	}
	if len(spec.Key) == 0 {
		spec.Key = []byte{0}
	}
	return spec
}

func (s *Service) sendWatchResponse(stream watchStream, r *watch.Response, header watchHeader) error {
	for first := 0; ; {
		end, err := fragmentOf(r, first)
		if err != nil {
			return err
		}
		around := func(events []*mvccpb.Event) *pb.WatchResponse { return s.watchResponse(r, header, events, end) }
		// As in shown, but with no second copy of the events, since a revision may have very many.
		response := around(each(r.Events[first:end], event))
		access.CustodyOf(stream.Context()).Keep(access.Reply, func() bool {
			return vetted.Same(response, around(response.Events)) && slices.EqualFunc(response.Events, r.Events[first:end], showsEvent) &&
				r.Verify(first, end) == nil && header.sound()
		})
		if err := stream.Send(response); err != nil || end == len(r.Events) {
			return err
		}
		first = end
	}
}

// watchResponse has a response's events up to end.
func (s *Service) watchResponse(r *watch.Response, header watchHeader, events []*mvccpb.Event, end int) *pb.WatchResponse {
	return &pb.WatchResponse{
		Header:          s.headerAt(header.epoch, header.revision),
		WatchId:         r.ID,
		Created:         saysCreated(r),
		Canceled:        saysCanceled(r),
		CompactRevision: r.CompactRevision,
		CancelReason:    cancelReason(r.Reason),
		Fragment:        end < len(r.Events),
		Events:          events,
	}
}

func saysCreated(r *watch.Response) bool { return r.Kind == watch.Created || r.Kind == watch.Rejected }

func saysCanceled(r *watch.Response) bool {
	return r.Kind == watch.Cancelled || r.Kind == watch.Rejected || r.Kind == watch.Compacted
}

// fragmentOf returns where the message ends that begins with an event, and checks what goes into it.
func fragmentOf(r *watch.Response, first int) (end int, _ error) {
	if end = len(r.Events); r.Fragment {
		end = first + fitting(r.Events[first:])
	}
	return end, r.Verify(first, end)
}

// fitting returns how many events go into one fragment.
func fitting(events []*v1.Event) (fit int) {
	for size := 0; fit < len(events); fit++ {
		if size += events[fit].SizeVT() + 4; size > fragmentBytes && fit > 0 {
			break
		}
	}
	return fit
}

func cancelReason(err error) string {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, v1.Error_ERROR_DENIED):
		return rpctypes.ErrGRPCPermissionDenied.Error()
	case errors.Is(err, watch.ErrEmptyRange):
		return "mvcc: watcher range is empty"
	case errors.Is(err, watch.ErrDuplicateID):
		return "mvcc: duplicate watch ID provided on the WatchStream"
	case errors.Is(err, watch.ErrNegativeStart):
		return rpctypes.ErrCompacted.Error()
	}
	return "keelhaul: " + err.Error()
}

func showsEvent(made *mvccpb.Event, source *v1.Event) bool {
	return made != nil && int32(made.Type) == int32(source.Type) && showsKeyValue(made.Kv, source.Kv) && showsKeyValue(made.PrevKv, source.PrevKv)
}

func showsKeyValue(made *mvccpb.KeyValue, source *v1.KeyValue) bool {
	if made == nil || source == nil {
		return made == nil && source == nil
	}
	return bytes.Equal(made.Key, source.Key) && bytes.Equal(made.Value, source.Value) && made.Lease == source.Lease &&
		made.CreateRevision == source.CreateRevision && made.ModRevision == source.ModRevision && made.Version == source.Version
}
