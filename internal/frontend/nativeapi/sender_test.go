package nativeapi

import (
	"context"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// endlessLink is a gateway's backend, whose adds cross until their clients have gone.
type endlessLink struct {
	backend.Backend
	senders chan backend.Sender
}

func (endlessLink) Crossing() bool { return true }

func (l endlessLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetAdd() == nil {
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

func TestAGatewayLearnsWhichOfAStreamsWritesWasGivenUp(t *testing.T) {
	link := endlessLink{newBackend(t), make(chan backend.Sender, 2)}
	_, api := serve(t, link)
	stream := must(api.Stream(t.Context()))
	must(0, stream.Send(&pb.Calls{Calls: []*pb.Call{{Id: 1, Wrapped: add}, {Id: 2, Wrapped: add}}}))
	awaited, _ := <-link.senders, <-link.senders
	must(0, stream.Send(&pb.Calls{GivenUp: []uint64{2, 3}}))
	replies := must(stream.Recv()).Replies
	if len(replies) != 1 || replies[0].Id != 2 || replies[0].Failure != pb.Failure_FAILURE_REFUSED || awaited.Presence() != backend.Waiting {
		t.Errorf("the replies are %v, and the other write's client counts as %v", replies, awaited.Presence())
	}
}

func TestTheGoClientWithdrawsAWriteThatItGivesUp(t *testing.T) {
	link := endlessLink{newBackend(t), make(chan backend.Sender, 1)}
	gateway, _ := serve(t, link)
	c := must(client.New(client.Config{Endpoints: []string{gateway.address}, OnlyEndpoints: true, HedgeAfter: time.Hour, Timeout: time.Hour}))
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go c.Do(ctx, client.Add("n", 1))
	sender := <-link.senders
	cancel()
	eventually(t, "the write's client has gone", func() bool { return sender.Presence() == backend.Gone })
}
