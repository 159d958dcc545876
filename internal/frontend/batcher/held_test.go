package batcher

import (
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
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

func TestRequestsThatWaitForALookAtTheRevocationsGrowOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound := backendtest.New(kv.Limits{})
		t.Cleanup(sound.Close)
		group := &failingGroup{Backend: sound}
		f, _ := newBatcher()
		controller := access.New(access.Config{Authority: new(ecdsa.PublicKey)})
		go controller.Run(t.Context(), group)
		time.Sleep(time.Second)
		group.down.Store(true)
		time.Sleep(time.Second)
		synctest.Wait() // A look is due at this very instant, and its refusal would end the requests that are held.
		caller := controller.Enter(io.NopCloser(nil), new(net.TCPAddr), 0)
		caller.Identify(rights.OwnCredential(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)}))
		overload(f)
		const held = 128
		var refused atomic.Int32
		read := pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
		request := backend.Request{Wrapped: read, Arrived: time.Now().Add(-100 * time.Millisecond)}
		if err := f.Precheck(request); err != nil {
			t.Fatal("they are too old already:", err)
		}
		for range held {
			caller.Submit(submitsTo{batcher: f}, request, func(_ backend.Reply, err error) {
				if errors.Is(err, backend.ErrFinal) || err == errNoRoom {
					refused.Add(1)
				}
			})
		}
		group.down.Store(false)
		time.Sleep(time.Second)
		if refused.Load() < held*7/8 {
			t.Errorf("%d of %d are refused as they are let go", refused.Load(), held)
		}
	})
}
