package nativeapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// view runs a watch of the key "a" for a simulated minute.
func view(t *testing.T, s *Service, start int64, see func(*pb.HistoryResponse)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	call := &pb.Call{Wrapped: pb.WrapRequest(&pb.Request{Op: &pb.Request_History{History: &pb.HistoryRequest{Key: []byte("a"), StartRevision: start, PrevKv: true}}})}
	w, stream := &watching{service: s}, s.broker.Open(ctx)
	defer stream.Close()
	err := w.Serve(stream, func(request any) error {
		request.(*pb.Call).Wrapped = call.Wrapped
		return nil
	})
	for err == nil {
		var responses []watch.Response
		responses, err = stream.Next()
		for i := 0; i < len(responses) && err == nil; i++ {
			message, _, _, failure := w.Append(nil, &responses[i], 0)
			reply := new(pb.Reply)
			_ = reply.UnmarshalVT(message)
			if response, err := pb.UnwrapResponse(reply.Wrapped, call.Wrapped); err == nil {
				see(response.GetHistory())
			}
			err = failure
		}
	}
}

func inBubble(t *testing.T, plot func(*testing.T, *Service)) {
	synctest.Test(t, func(t *testing.T) {
		b := backendtest.New(kv.Limits{})
		defer b.Close()
		broker := watch.NewBroker(b)
		defer broker.Close()
		plot(t, New(b, broker))
	})
}

func putA(t *testing.T, s *Service, value []byte) {
	if _, err := backend.Ask(t.Context(), s.backend, &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("a"), Value: value}}}); err != nil {
		t.Error(err)
	}
	synctest.Wait()
}

func TestEventThatIsDamagedBehindASlowReaderGetsNoFreshChecksum(t *testing.T) {
	inBubble(t, func(t *testing.T, s *Service) {
		// Another watch shares the events, and so shows where they lie.
		other := s.broker.Open(t.Context())
		defer other.Close()
		_ = other.Create(watch.Spec{Key: []byte("a")})
		sent := 0
		view(t, s, 0, func(page *pb.HistoryResponse) {
			switch sent++; {
			case sent == 1:
				putA(t, s, make([]byte, 1<<20))
				putA(t, s, []byte("230"))
			case sent == 2:
				responses, _ := other.Next()
				responses[len(responses)-1].Events[0].Kv.Value[0] ^= 1
			case len(page.Events) > 0:
				t.Errorf("it sent %q", page.Events[0].Kv.Value)
			}
		})
		if sent < 2 {
			t.Error("no event came")
		}
	})
}

func TestEventAtTheCompactedRevisionHasItsPreviousValue(t *testing.T) {
	inBubble(t, func(t *testing.T, s *Service) {
		putA(t, s, []byte("open"))
		putA(t, s, []byte("shut"))
		_, _ = backend.Ask(t.Context(), s.backend, &pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: 3}}})
		var events []*pb.Event
		view(t, s, 3, func(page *pb.HistoryResponse) { events = append(events, page.GetEvents()...) })
		if len(events) != 1 || string(events[0].GetPrevKv().GetValue()) != "open" {
			t.Errorf("got %v", events)
		}
	})
}
