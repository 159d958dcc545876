package nativeapi

import (
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// flood repeats a message. With the first, it starts a bystander that needs only the processor.
type flood struct {
	pb.Keelhaul_StreamServer
	message      *pb.Calls
	left         int
	begun        bool
	bystanderRan atomic.Bool
}

func (f *flood) Recv() (*pb.Calls, error) {
	if !f.begun {
		f.begun = true
		go f.bystanderRan.Store(true)
	}
	if f.left--; f.left < 0 {
		return nil, io.EOF
	}
	return f.message, nil
}

type refusing struct{ backend.Backend }

func (refusing) Submit(_ backend.Request, done func(backend.Reply, error)) {
	done(backend.Reply{}, backend.ErrRefused)
}

// With one processor and no clock, the outcome does not depend on the machine's speed.
func TestFloodThatAsksNothingOfTheGroupGivesWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const length = 200
	damaged := &pb.Call{Wrapped: []byte{1}}
	sound := &pb.Call{Wrapped: pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: &pb.StatusRequest{}}})}
	batch := new(pb.Calls)
	for range length {
		batch.Calls = append(batch.Calls, damaged)
	}
	for name, wire := range map[string]*flood{
		"empty messages":   {message: &pb.Calls{}, left: length},
		"rejected calls":   {message: &pb.Calls{Calls: []*pb.Call{damaged}}, left: length},
		"refused calls":    {message: &pb.Calls{Calls: []*pb.Call{sound}}, left: length},
		"one long message": {message: batch, left: 1},
	} {
		s := &stream{
			service: &Service{backend: refusing{}}, wire: wire, waiting: time.NewTimer(time.Hour),
			caller: access.New(access.Config{}).Enter(io.NopCloser(nil), &net.TCPAddr{}, 0),
		}
		if err := s.read(t.Context()); err != nil || !wire.bystanderRan.Load() {
			t.Errorf("%s kept the processor: %v", name, err)
		}
		s.close()
	}
}
