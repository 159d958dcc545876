package batcher

import (
	"crypto/ecdsa"
	"crypto/x509"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

type failingGroup struct {
	backend.Backend
	down atomic.Bool
}

func (g *failingGroup) Submit(request backend.Request, done func(backend.Reply, error)) {
	if g.down.Load() {
		done(backend.Reply{}, backend.ErrRefused)
	} else {
		g.Backend.Submit(request, done)
	}
}

// heldCaller returns a caller whose requests are held until the group is up.
func heldCaller(t *testing.T) (*access.Caller, *failingGroup) {
	sound := backendtest.New(kv.Limits{})
	t.Cleanup(sound.Close)
	group := &failingGroup{Backend: sound}
	controller := access.New(access.Config{Authority: new(ecdsa.PublicKey)})
	go controller.Run(t.Context(), group)
	time.Sleep(time.Second)
	group.down.Store(true)
	time.Sleep(time.Second)
	synctest.Wait() // A look is due at this very instant, and its refusal would end the requests that are held.
	caller := controller.Enter(io.NopCloser(nil), new(net.TCPAddr), 0)
	caller.Identify(rights.OwnCredential(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)}))
	return caller, group
}

func TestTheWaitForALookAtTheRevocationsIsNoQueueInTheSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newBatcher()
		caller, group := heldCaller(t)
		read := pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
		const age = 10 * time.Millisecond
		caller.Submit(submitsTo{batcher: f}, backend.Request{Wrapped: read, Arrived: time.Now().Add(-age)}, ignore)
		group.down.Store(false)
		time.Sleep(time.Second)
		f.mu.Lock()
		defer f.mu.Unlock()
		if calls := f.queues[writes].calls; len(calls) != 1 || calls[0].arrived.Sub(calls[0].began) != age {
			t.Errorf("these were let go: %+v", calls)
		}
	})
}

type checkedBy struct {
	submitsTo
}

func (c checkedBy) Precheck(request backend.Request) error { return c.batcher.Precheck(request) }

func TestRequestsThatWaitForALookAreAheadOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newBatcher()
		caller, _ := heldCaller(t)
		const calls = 1000
		var refused atomic.Int32
		to, stale := checkedBy{submitsTo{batcher: f}}, time.Now().Add(-5*time.Second)
		read := pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
		for range calls {
			caller.Submit(to, backend.Request{Wrapped: read, Arrived: stale}, func(backend.Reply, error) { refused.Add(1) })
		}
		if refused.Load() < calls*7/8 || caller.Precheck(to, false, stale) == nil {
			t.Errorf("%d of %d stale calls are refused at once, or the next is not at its headers", refused.Load(), calls)
		}
	})
}
