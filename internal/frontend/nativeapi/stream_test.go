package nativeapi

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/url"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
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

func TestFloodOfCallsIsThrottled(t *testing.T) {
	const length = 50_000
	damaged := &pb.Call{Wrapped: []byte{1}}
	sound := &pb.Call{Wrapped: pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: &pb.StatusRequest{}}})}
	for name, c := range map[string]struct {
		calls   []*pb.Call
		limited bool
		most    int
	}{
		"empty messages":           {nil, false, 2010},
		"rejected calls":           {[]*pb.Call{damaged}, false, 2010},
		"a limited client's calls": {[]*pb.Call{sound}, true, 10_010},
	} {
		synctest.Test(t, func(t *testing.T) {
			wire := &flood{message: &pb.Calls{Calls: c.calls}, left: length}
			s := &stream{
				service: &Service{backend: refusing{}}, wire: wire, waiting: time.NewTimer(time.Hour),
				caller: access.New(access.Config{}).Enter(io.NopCloser(nil), &net.TCPAddr{}, 0),
			}
			defer s.close()
			if c.limited {
				s.caller.Identify(&x509.Certificate{URIs: []*url.URL{(&rights.Identity{Generation: 1, Read: []string{""}}).URI()}})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			// Once the stream has ended, what gRPC has buffered is not read either.
			if err := s.read(ctx); err != nil || length-wire.left > c.most {
				t.Errorf("%d of %s were read: %v", length-wire.left, name, err)
			}
		})
	}
}
