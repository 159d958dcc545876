package nativeapi

import (
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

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
