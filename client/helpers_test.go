package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

type faults = nativetest.Faults

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startGroup(t testing.TB, replicas int) *nativetest.Group {
	g := nativetest.Start(replicas, kv.Limits{})
	t.Cleanup(g.Close)
	return g
}

// simulate runs a test against a group in simulated time, which stands still while anything
// computes. It is for tests that a stall of the machine would fail.
func simulate(t *testing.T, replicas int, test func(*testing.T, *nativetest.Group)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // a slow replica may still have a closing client's last request
		g := nativetest.StartInMemory(replicas)
		t.Cleanup(g.Close)
		test(t, g)
	})
}

func connect(t testing.TB, g *nativetest.Group, changes ...func(*Config)) *Client {
	config := Config{Endpoints: g.Endpoints()}
	if strings.HasPrefix(config.Endpoints[0], "memory:") {
		config.Dial = g.Dial
	}
	for _, change := range changes {
		change(&config)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// neverHedge is for tests that count what is sent, on a machine that may stall.
func neverHedge(config *Config) { config.HedgeAfter = time.Hour }

func do(t testing.TB, c *Client, op Op) Result {
	t.Helper()
	result, err := c.Do(t.Context(), op)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// ranked returns the group's replicas in the client's order, home first.
func ranked(c *Client, g *nativetest.Group) (replicas []*nativetest.Replica) {
	c.mutex.Lock()
	defer c.unlock()
	for _, one := range c.replicas.order {
		replicas = append(replicas, g.Replicas[slices.Index(g.Endpoints(), one.address)])
	}
	return replicas
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func await[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(30 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func start(ctx context.Context, c *Client, op Op, times int) <-chan error {
	errs := make(chan error, times)
	for range times {
		c.Go(ctx, op, func(_ Result, err error) { errs <- err })
	}
	return errs
}

func succeed(t *testing.T, errs <-chan error) {
	t.Helper()
	for range cap(errs) {
		if err := await(t, errs); err != nil {
			t.Fatal(err)
		}
	}
}

func isUnknown(err error) bool {
	_, unknown := errors.AsType[*UnknownOutcomeError](err)
	return unknown
}

func wantValue(t *testing.T, c *Client, key, want string) {
	t.Helper()
	if got := string(do(t, c, Get(key)).Value()); got != want {
		t.Fatalf("%s is %q, want %q", key, got, want)
	}
}

// readDirectly bypasses the replicas and their faults.
func readDirectly(g *nativetest.Group, key string) []byte {
	wrapped := pb.WrapRequest(new(Get(key)).request())
	value := make(chan []byte)
	g.Backend.Submit(backend.Request{Wrapped: wrapped, ReadOnly: true}, func(reply backend.Reply, _ error) {
		result, _ := resultOf(pb.UnwrapResponse(reply.Wrapped, wrapped))
		value <- result.Value()
	})
	return <-value
}
