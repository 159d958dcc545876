package nativeapi

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// refusing tells how many goroutines there are at each request.
type refusing struct {
	backend.Backend
	goroutines chan int
}

func (r refusing) Submit(request backend.Request, done func(backend.Reply, error)) {
	if !request.ReadOnly {
		r.goroutines <- runtime.NumGoroutine()
	}
	done(backend.Reply{}, backend.ErrRefused)
}

// Such a flood never waits for the group. If its streams had goroutines, the consensus node would wait behind them all.
func TestFloodThatAsksNothingOfTheGroupTakesNoGoroutines(t *testing.T) {
	const streams = 1000
	b := refusing{newBackend(t), make(chan int, streams)}
	service, _ := serve(t, b)
	client := wiretest.Greet(must(net.Dial("tcp", service.address)), http2.Setting{ID: http2.SettingInitialWindowSize})
	defer client.Conn.Close()
	encode := func(calls ...*pb.Call) []byte { return wiretest.Message(must(proto.Marshal(&pb.Calls{Calls: calls}))) }
	for i := range uint32(streams) {
		client.Open(2*i+1, pb.Keelhaul_Stream_FullMethodName)
		client.Send(2*i+1, slices.Concat(encode(), encode(&pb.Call{Wrapped: []byte{1}}), encode(&pb.Call{Wrapped: add})), false)
	}
	for range streams {
		if count := <-b.goroutines; count > streams/4 {
			t.Fatal("there are", count, "goroutines")
		}
	}
}

// counting takes writes, and answers only the first.
type counting struct {
	backend.Backend
	submitted atomic.Int64
	// The write with the number held waits until release is closed.
	held    int64
	release chan struct{}
}

func (c *counting) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		c.Backend.Submit(request, done)
	} else if count := c.submitted.Add(1); count == 1 {
		done(backend.Reply{}, backend.ErrRefused)
	} else if count == c.held {
		<-c.release
	}
}

// A turn ends with its replies, so one that has left shows that others have had the loop.
func TestLongMessageGivesWayBeforeItsLastCall(t *testing.T) {
	const length = 8000
	b := &counting{Backend: newBackend(t), held: length, release: make(chan struct{})}
	defer close(b.release)
	service, _ := serve(t, b)
	client := wiretest.Greet(must(net.Dial("tcp", service.address)))
	defer client.Conn.Close()
	client.Open(1, pb.Keelhaul_Stream_FullMethodName)
	client.Send(1, wiretest.Message(must(proto.Marshal(&pb.Calls{Calls: slices.Repeat([]*pb.Call{{Wrapped: add}}, length)}))), false)
	if wiretest.Await(client, func(*http2.DataFrame) bool { return true }) == nil {
		t.Error("the message kept the loop")
	}
}

// thinLink is a gateway's backend, whose calls cross until it is told that they have.
type thinLink struct {
	backend.Backend
	crossed chan struct{}
}

func (thinLink) Crossing() bool { return true }

func (l thinLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	go func() {
		for !request.ReadOnly {
			select {
			case <-l.crossed:
				l.Backend.Submit(request, done)
				return
			case now := <-time.After(25 * time.Millisecond):
				request.Client.NoteProgress(now)
			}
		}
		l.Backend.Submit(request, done)
	}()
}

func TestAStreamSaysThatItsCallIsCrossing(t *testing.T) {
	link := thinLink{newBackend(t), make(chan struct{})}
	_, api := serve(t, link)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	stream := must(api.Stream(ctx))
	must(0, stream.Send(&pb.Calls{Calls: []*pb.Call{{Wrapped: add}}}))
	for range 2 {
		if sign, err := stream.Recv(); !sign.GetCrossing() {
			t.Error(sign, err)
		}
	}
	close(link.crossed)
	for len(must(stream.Recv()).Replies) == 0 {
	}
}
