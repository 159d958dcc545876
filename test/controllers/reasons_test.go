//go:build controllers

package controllers

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/listener"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

// refusers are real client ports before one state. Whichever gets the next call refuses it.
type refusers struct {
	endpoints []string

	mutex sync.Mutex
	next  error
	// refusedAt and servedAt are the endpoints that last did so.
	refusedAt, servedAt int
	refused, served     time.Time
}

func startRefusers(t *testing.T) *refusers {
	r, state := new(refusers), backendtest.New(kv.Limits{})
	t.Cleanup(state.Close)
	broker := watch.NewBroker(state)
	t.Cleanup(broker.Close)
	for endpoint := range 3 {
		b := backendtest.Overloaded{Backend: state, Rule: func(backend.Request) error { return r.judge(endpoint) }}
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		port := listener.New(listener.Config{Backend: b, HTTP: httpapi.New(b, broker).Before(nil)})
		go port.Serve(socket)
		t.Cleanup(port.Close)
		r.endpoints = append(r.endpoints, socket.Addr().String())
	}
	return r
}

func (r *refusers) judge(endpoint int) (refusal error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if refusal, r.next = r.next, nil; refusal != nil {
		r.refusedAt, r.refused = endpoint, time.Now()
	} else {
		r.servedAt, r.served = endpoint, time.Now()
	}
	return refusal
}

// Go's client has the same test in its own package, in simulated time.
func TestEveryRefusalIsRepeatedAsItsAdviceSays(t *testing.T) {
	t.Parallel()
	for _, language := range languages[1:] {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			r := startRefusers(t)
			s := &scene{T: t, group: new(group), language: language, network: &network{endpoints: r.endpoints}}
			c := s.connect("client", patience)
			c.want("get n", "missing")
			for reason := range pb.Refusals {
				r.mutex.Lock()
				r.next = reason
				r.mutex.Unlock()
				began := time.Now()
				c.want("add n 1", fmt.Sprint(int(reason)+1))

				r.mutex.Lock()
				moved, pause, prompt := r.servedAt != r.refusedAt, r.served.Sub(r.refused), r.served.Sub(began) < 700*time.Millisecond
				r.mutex.Unlock()
				// On a machine that stalls, a client leaves a replica whatever it says.
				if retry := reason.Retry(); retry == pb.RetryElsewhere && !moved || retry != pb.RetryElsewhere && moved && prompt ||
					retry == pb.RetryLater && !moved && pause < 100*time.Millisecond {
					t.Errorf("%s is to be repeated %v; the client moved: %v, after %v", reason.Label(), retry, moved, pause)
				}
			}
		})
	}
}
