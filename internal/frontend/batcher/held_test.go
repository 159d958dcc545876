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

type submitsTo struct {
	backend.Backend
	batcher *Batcher
}

func (s submitsTo) Submit(request backend.Request, done func(backend.Reply, error)) {
	s.batcher.Submit(request, done)
}

func TestRequestsThatWaitForALookAtTheRevocationsCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound := backendtest.New(kv.Limits{})
		t.Cleanup(sound.Close)
		group := &failingGroup{Backend: sound}
		f, h := newBatcher()
		f.controller, f.admission.refusals = access.New(access.Config{Authority: new(ecdsa.PublicKey)}), 2*minRetries
		go f.controller.Run(t.Context(), group)
		time.Sleep(time.Second)
		group.down.Store(true)
		time.Sleep(time.Second)
		synctest.Wait() // A look is due at this very instant, and its refusal would end the requests that are held.
		caller := f.controller.Enter(io.NopCloser(nil), new(net.TCPAddr), 0)
		caller.Identify(rights.OwnCredential(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)}))
		for range minInOverload {
			caller.Submit(submitsTo{batcher: f}, backend.Request{}, func(backend.Reply, error) {})
		}
		if full, _ := f.Shed(false); !full || f.requests > 0 {
			t.Errorf("full is %v, and %d requests were not held", full, f.requests)
		}
		h.condition.Serving = false
		if full, _ := f.Shed(false); full {
			t.Error("they keep a replica overloaded that is cut off")
		}
	})
}
