package nativeapi

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/frontend/watchcall"
)

// A watching is the [watchcall.Talker] of one watch.
type watching struct {
	service *Service
	// call is nil until the request has come. It has only the request's checksum, which is all that responses depend on.
	call atomic.Pointer[pb.Call]
	// sent counts the responses.
	sent uint64
	// manifest is that whose voters the client has been told.
	manifest int
	// spoke is the time of the last reply, and responded that of the last response, which was of an epoch.
	spoke, responded time.Time
	epoch            uint64
}

// isHushed reports whether the client has asked for a longer silence than there has been since a time.
func (w *watching) isHushed(since time.Time) bool {
	asked := min(time.Duration(w.call.Load().GetHeartbeatMs())*time.Millisecond, time.Minute)
	return time.Since(since).Abs() < asked-time.Second
}

func (s *Service) openWatch(call *rpc.Call) rpc.Handler {
	return watchcall.Open(call, s.broker, &watching{service: s})
}

// A refusal ends a watch with a response.
type refusal struct{ code pb.Error }

func (r refusal) Error() string { return r.code.Error() }

// errSpent ends a watch whose last response has said why.
var errSpent = errors.New("the watch has ended")

func (w *watching) Serve(stream *watch.Stream, decode func(any) error) error {
	if w.call.Load() != nil {
		return nil // as grpc-go does, it ignores a second request
	}
	call := new(pb.Call)
	if err := decode(call); err != nil {
		return err
	}
	wanted, code := historyRequest(call.Wrapped)
	w.call.Store(&pb.Call{Id: call.Id, HeartbeatMs: call.HeartbeatMs, Wrapped: bytes.Clone(call.Wrapped[max(len(call.Wrapped)-pb.ChecksumSize, 0):])})
	if code != pb.Error_ERROR_NONE {
		return refusal{code}
	}
	stream.LeaveInAnyOutage()
	return stream.Create(watch.Spec{
		Key: wanted.Key, RangeEnd: wanted.RangeEnd, StartRevision: wanted.StartRevision,
		Epoch: wanted.Epoch, PrevKV: wanted.PrevKv, EveryPrevKV: true, Progress: true,
	})
}

func (*watching) Arrange([]watch.Response) {}

func (w *watching) Append(buffer []byte, r *watch.Response, _ int) (message []byte, end int, intact func() bool, err error) {
	if errors.Is(r.Reason, watch.ErrTooManyWatches) {
		return nil, 0, nil, status.Error(codes.ResourceExhausted, r.Reason.Error())
	}
	if r.Kind == watch.Progress && r.Epoch == w.epoch && w.isHushed(w.responded) {
		return nil, 0, nil, nil
	}
	w.responded, w.epoch = time.Now(), r.Epoch
	response := responseOf(r)
	reply := w.wrap(response)
	// The check comes second, so that no damage gets a fresh checksum.
	if err := r.Verify(0, len(r.Events)); err != nil {
		return nil, 0, nil, err
	}
	if message, err = w.appendReply(buffer, reply); err == nil && response.Error != pb.Error_ERROR_NONE {
		err = errSpent
	}
	return message, len(r.Events), nil, err
}

func (w *watching) Header() metadata.MD { return w.service.siteHeaders(w.service.Succession()) }

// SignOfLife lets a client tell a quiet range from a paused replica.
func (w *watching) SignOfLife(buffer []byte) (message []byte) {
	if call := w.call.Load(); call != nil && !w.isHushed(w.spoke) {
		message, _ = w.appendReply(buffer, &pb.Reply{Id: call.Id, Responses: w.sent})
	}
	return message
}

func (w *watching) LastWords(buffer []byte, cause error) (message []byte) {
	if r, refused := cause.(refusal); refused {
		message, _ = w.appendReply(buffer, w.wrap(&pb.Response{Error: r.code}))
	}
	return message
}

func (w *watching) Status(_ context.Context, cause error) error {
	if _, refused := cause.(refusal); refused || cause == errSpent {
		return nil
	} else if _, worded := status.FromError(cause); worded {
		return cause
	}
	return w.service.unavailable(cause)
}

// wrap makes the next reply.
func (w *watching) wrap(response *pb.Response) *pb.Reply {
	w.sent++
	response.Number = w.sent
	call := w.call.Load()
	reply := &pb.Reply{Id: call.Id, Wrapped: pb.WrapResponse(response, call.Wrapped)}
	if events := response.GetHistory().GetEvents(); len(events) > 0 {
		reply.Seal = w.service.backend.Seal(response.Header.Epoch, uint64(events[len(events)-1].Kv.GetModRevision()))
	}
	return reply
}

func (w *watching) appendReply(buffer []byte, reply *pb.Reply) ([]byte, error) {
	w.spoke = time.Now()
	reply.Voters = newVoters(w.service.backend, &w.manifest)
	return grpccodec.Append(buffer, reply)
}

func historyRequest(wrapped []byte) (*pb.HistoryRequest, pb.Error) {
	if inspected, code := Inspect(wrapped); code != pb.Error_ERROR_NONE {
		return nil, code
	} else if !inspected.ReadOnly {
		return nil, pb.Error_ERROR_MALFORMED // unread, since it may decode to far more than its size
	}
	request, err := pb.UnwrapRequest(wrapped)
	if err != nil || request.GetHistory() == nil {
		return nil, pb.Error_ERROR_MALFORMED
	}
	return request.GetHistory(), pb.Error_ERROR_NONE
}

func responseOf(r *watch.Response) *pb.Response {
	header := &pb.Header{Epoch: r.Epoch, Index: uint64(r.Index)}
	switch r.Kind {
	case watch.Rejected:
		if errors.Is(r.Reason, pb.Error_ERROR_DENIED) {
			return &pb.Response{Error: pb.Error_ERROR_DENIED}
		}
		return &pb.Response{Error: pb.Error_ERROR_MALFORMED}
	case watch.Compacted:
		return &pb.Response{Header: header, Error: pb.Error_ERROR_COMPACTED, CompactRevision: r.CompactRevision}
	}
	history := &pb.HistoryResponse{Events: r.Events, NextRevision: r.NextRevision}
	return &pb.Response{Header: header, Result: &pb.Response_History{History: history}}
}
