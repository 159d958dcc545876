package nativeapi

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// heartbeat lets a client tell a quiet range from a paused replica.
const heartbeat = time.Second

func (s *Service) Watch(call *pb.Call, wire pb.Keelhaul_WatchServer) error {
	if err := wire.SetHeader(s.groupHeaders()); err != nil {
		return err
	}
	out := &watchWire{call: call, wire: wire, backend: s.backend, turn: make(chan struct{}, 1)}
	wanted, code := historyRequest(call.Wrapped)
	if code != pb.Error_ERROR_NONE {
		return out.send(out.wrap(&pb.Response{Error: code}))
	}
	out.startHeartbeat()
	defer out.stopHeartbeat()
	stream := s.broker.Open(wire.Context())
	defer stream.Close()
	stream.LeaveIfLagging()
	err := stream.Create(watch.Spec{
		Key: wanted.Key, RangeEnd: wanted.RangeEnd, StartRevision: wanted.StartRevision,
		Epoch: wanted.Epoch, PrevKV: wanted.PrevKv, EveryPrevKV: true, Progress: true,
	})
	for err == nil {
		var responses []watch.Response
		responses, err = stream.Next()
		for _, r := range responses {
			if errors.Is(r.Reason, watch.ErrTooManyWatches) {
				return status.Error(codes.ResourceExhausted, r.Reason.Error())
			}
			response := responseOf(r)
			wrapped := out.wrap(response)
			// The check comes second, so that no damage gets a fresh checksum.
			if err := r.Verify(0, len(r.Events)); err != nil {
				return s.unavailable(err)
			}
			if err := out.send(wrapped); err != nil || response.Error != pb.Error_ERROR_NONE {
				return err
			}
		}
	}
	return s.unavailable(err)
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

func responseOf(r watch.Response) *pb.Response {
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

// watchWire lets a watch's goroutine and its heartbeat take turns to send.
type watchWire struct {
	call    *pb.Call
	wire    pb.Keelhaul_WatchServer
	backend backend.Backend

	// turn guards the rest. A turn lasts as long as a slow link takes, and waiting for a mutex would stop simulated time.
	turn  chan struct{}
	timer *time.Timer // Nil unless the heartbeat is running.
	// sent counts the responses.
	sent uint64
	// manifest is that whose voters the client has been told.
	manifest int
}

func (w *watchWire) takeTurn() (end func()) {
	w.turn <- struct{}{}
	return func() { <-w.turn }
}

// wrap makes the next reply, which is to be sent before another is made.
func (w *watchWire) wrap(response *pb.Response) *pb.Reply {
	response.Number = w.sent + 1
	reply := &pb.Reply{Id: w.call.Id, Wrapped: pb.WrapResponse(response, w.call.Wrapped)}
	if events := response.GetHistory().GetEvents(); len(events) > 0 {
		reply.Seal = w.backend.Seal(response.Header.Epoch, uint64(events[len(events)-1].Kv.GetModRevision()))
	}
	return reply
}

func (w *watchWire) send(reply *pb.Reply) error {
	defer w.takeTurn()()
	w.sent++
	if w.timer != nil {
		w.timer.Reset(heartbeat)
	}
	return w.sendInTurn(reply)
}

func (w *watchWire) sendInTurn(reply *pb.Reply) error {
	reply.Voters = newVoters(w.backend, &w.manifest)
	return w.wire.Send(reply)
}

func (w *watchWire) startHeartbeat() {
	defer w.takeTurn()()
	w.timer = time.AfterFunc(heartbeat, func() {
		defer w.takeTurn()()
		if w.timer != nil && w.sendInTurn(&pb.Reply{Id: w.call.Id, Responses: w.sent}) == nil {
			w.timer.Reset(heartbeat)
		}
	})
}

func (w *watchWire) stopHeartbeat() {
	defer w.takeTurn()()
	w.timer.Stop()
	w.timer = nil
}
