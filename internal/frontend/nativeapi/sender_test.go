package nativeapi

import (
	"context"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// endlessLink is a gateway's backend, whose writes cross until their clients have gone.
type endlessLink struct {
	backend.Backend
	senders chan backend.Sender
}

func (endlessLink) Crossing() bool { return true }

func (l endlessLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		l.Backend.Submit(request, done)
		return
	}
	l.senders <- request.Sender
	go func() {
		for request.Sender != nil && request.Sender.Presence() != backend.Gone {
			time.Sleep(time.Millisecond)
		}
		done(backend.Reply{}, backend.ErrRefused)
	}()
}

func TestAGatewayLearnsThatANativeCallWasCancelled(t *testing.T) {
	for _, streams := range []bool{false, true} {
		link := endlessLink{newBackend(t), make(chan backend.Sender, 1)}
		_, api := serve(t, link)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		if call := (&pb.Call{Wrapped: add}); streams {
			must(0, must(api.Stream(ctx)).Send(&pb.Calls{Calls: []*pb.Call{call}}))
		} else {
			go api.Do(ctx, call)
		}
		sender := <-link.senders
		if sender == nil || sender.Presence() != backend.Waiting {
			t.Fatalf("with a stream being %v, its client does not count as waiting", streams)
		}
		cancel()
		for began := time.Now(); sender.Presence() != backend.Gone; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("with a stream being %v, its client still counts as waiting", streams)
			}
		}
	}
}
