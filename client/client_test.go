package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi/nativetest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func keysOf(result Result) string {
	return strings.Join(convert(result.Entries, func(entry *Entry) string { return entry.Key }), " ")
}

func TestReads(t *testing.T) {
	c := connect(t, startGroup(t, 3))
	for _, key := range []string{"a", "b/1", "b/2", "b/3", "c", "\xff\xff"} {
		do(t, c, Put(key, []byte("old")))
	}
	before := c.Stamp()
	do(t, c, Delete("b/2"))
	for _, test := range []struct {
		op   Op
		want string
	}{
		{Get("b/2"), ""},
		{Get("b/2").At(before.Index), "b/2"},
		{List(Prefix("b/")), "b/1 b/3"},
		{List(Prefix("b/")).Descending().Limit(1), "b/3"},
		{List(Prefix("b/").After("b/1")), "b/3"},
		{List(Prefix("\xff")), "\xff\xff"},
		{List(Prefix("")), "a b/1 b/3 c \xff\xff"},
		{List(Range("", "b/3")), "a b/1"},
		{List(Range("c", "")), "c \xff\xff"},
		{List(Key("a").After("a")), ""},
	} {
		if got := keysOf(do(t, c, test.op)); got != test.want {
			t.Errorf("%v has %q, want %q", test.op.span, got, test.want)
		}
	}
	if !do(t, c, List(Prefix("b/")).Limit(1)).More || do(t, c, Count(Prefix("b/"))).Count != 2 {
		t.Error("wrong More or Count")
	}
}

func TestTransactions(t *testing.T) {
	c := connect(t, startGroup(t, 1))
	first := do(t, c, CompareAndSwap("k", 0, []byte("1")))
	second := do(t, c, CompareAndSwap("k", 0, []byte("2")))
	if !first.Succeeded || second.Succeeded || second.Results[0].Entry().Modified != first.Stamp.Index {
		t.Fatalf("%+v, then %+v", first, second)
	}
	result := do(t, c, If(Exists("k"), Missing("n"), Value(Key("k"), Less, []byte("2")), Version(Key("k"), Equal, 1)).
		Then(Put("k", []byte("3")).WithPrevious(), If(Exists("n")).Else(Add("n", 5))))
	if !result.Succeeded || string(result.Results[0].Value()) != "1" || result.Results[1].Results[0].Counter != 5 {
		t.Fatalf("%+v", result)
	}
}

func TestBadRequestsChangeNothingAndSpareTheStream(t *testing.T) {
	g := startGroup(t, 1)
	c := connect(t, g)
	before := do(t, c, Txn(Put("text", []byte("x")), Add("full", 1<<63-1))).Stamp
	for _, test := range []struct {
		op   Op
		want error
	}{
		{Op{}, pb.Error_ERROR_MALFORMED},
		{Txn(Put("k", nil), RevokeLease(1)), pb.Error_ERROR_MALFORMED},
		{Get(""), pb.Error_ERROR_EMPTY_KEY},
		{Put("k", make([]byte, 1540<<10)), ErrTooLarge},
		{Put("k", make([]byte, 8<<20)), ErrTooLarge},
		{Put("k", nil).WithLease(7), ErrLeaseNotFound},
		{Add("text", 1), ErrNotANumber},
		{Add("full", 1), ErrOverflow},
		{Get("k").At(1 << 40), ErrFutureRevision},
	} {
		if _, err := c.Do(t.Context(), test.op); !errors.Is(err, test.want) || isUnknown(err) {
			t.Errorf("got %v, want %v", err, test.want)
		}
	}
	if after := do(t, c, Get("k")).Stamp; after != before || g.Replicas[0].Accepted.Load() != 1 {
		t.Errorf("went from %v to %v over %d connections", before, after, g.Replicas[0].Accepted.Load())
	}
}

func TestManyLargeValuesAtOnce(t *testing.T) {
	c := connect(t, startGroup(t, 1))
	succeed(t, start(t.Context(), c, Put("k", make([]byte, 1<<20)), 20))
	succeed(t, start(t.Context(), c, Get("k"), 20))
}

func TestGoCopiesTheValue(t *testing.T) {
	c := connect(t, startGroup(t, 1))
	value := []byte("open")
	errs := start(t.Context(), c, Put("k", value), 1)
	copy(value, "shut")
	succeed(t, errs)
	wantValue(t, c, "k", "open")
}

func TestCallsAreBoundedAndEndWithTheirContextOrTheClient(t *testing.T) {
	g := startGroup(t, 1)
	g.Set(faults{Paused: true})
	c := connect(t, g, func(config *Config) { config.MaxInFlight = 2 })
	ctx, cancel := context.WithCancel(t.Context())
	cancelled, closed := start(ctx, c, Put("k", nil), 1), start(t.Context(), c, Get("k"), 1)
	if _, err := c.Get(t.Context(), "k"); err != ErrBusy {
		t.Fatal(err)
	}
	cancel()
	if err := await(t, cancelled); !errors.Is(err, context.Canceled) || !errors.Is(err, ErrUnavailable) {
		t.Fatal(err)
	}
	c.Close()
	if _, late := c.Get(t.Context(), "k"); await(t, closed) != ErrClosed || late != ErrClosed {
		t.Fatal(late)
	}
}

func TestAClientThatClosesEndsItsSession(t *testing.T) {
	simulate(t, 1, func(t *testing.T, g *nativetest.Group) {
		c, unheard := connect(t, g), connect(t, g)
		do(t, c, Put("k", nil))
		do(t, unheard, Put("k", nil))
		c.Close()
		if status, err := unheard.Ask(t.Context(), &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}}); status.GetStatus().GetSessions() != 1 {
			t.Error(status, err)
		}
		g.Set(faults{Paused: true})
		began := time.Now()
		if unheard.Close(); time.Since(began) > farewellTime {
			t.Errorf("it waited %v for a silent group", time.Since(began))
		}
	})
}

func TestAnUnreachableGroupIsExplained(t *testing.T) {
	c, _ := New(Config{Endpoints: []string{"http://127.0.0.1:1/"}, Timeout: 500 * time.Millisecond})
	defer c.Close()
	_, err := c.Put(t.Context(), "k", nil)
	if !errors.Is(err, ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "refused") {
		t.Fatal(err)
	}
	for _, endpoints := range [][]string{nil, {"host"}, {"ftp://host:1"}} {
		if _, err := New(Config{Endpoints: endpoints}); err == nil {
			t.Errorf("accepted %q", endpoints)
		}
	}
}

func TestTwoGroupsAreNeverMixed(t *testing.T) {
	ours, theirs := startGroup(t, 1), startGroup(t, 1)
	theirs.Set(faults{Paused: true})
	c := connect(t, ours, func(config *Config) { config.Endpoints = append(config.Endpoints, theirs.Endpoints()...) })
	do(t, c, Get("k"))
	theirs.Set(faults{})
	ours.Set(faults{NotReady: errCutOff})
	if _, err := c.Get(briefly(t), "k"); !errors.Is(err, ErrUnavailable) || theirs.Submitted() > 0 {
		t.Fatal(err, theirs.Submitted())
	}
}

func TestIdleClientsCostNothing(t *testing.T) {
	g := startGroup(t, 3)
	before := runtime.NumGoroutine()
	var clients []*Client
	for range 3000 {
		clients = append(clients, connect(t, g, neverHedge))
	}
	if more := runtime.NumGoroutine() - before; more > 20 {
		t.Errorf("unused clients took %d goroutines", more)
	}
	for _, c := range clients[:30] {
		do(t, c, Add("n", 1))
		c.mutex.Lock()
		if !c.alarm.at.IsZero() || len(c.calls.attempts) > 0 || len(c.session.ended) > 0 {
			t.Error("an idle client has work left")
		}
		c.unlock()
	}
	for _, r := range g.Replicas {
		if n := r.Accepted.Load(); n != 10 {
			t.Errorf("a replica has %d of 30 connections", n)
		}
	}
}

func TestTLS(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // Its certificate names 127.0.0.1.
	donor.Close()
	g := nativetest.Start(1, kv.Limits{}, &tls.Config{Certificates: donor.TLS.Certificates})
	defer g.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	trusting, err := LoadTLS(authority, "", "")
	if err != nil {
		t.Fatal(err)
	}
	do(t, connect(t, g, func(config *Config) { config.TLS = trusting }), Put("k", nil))

	stranger := connect(t, g, func(config *Config) { config.Endpoints[0] = "https://" + config.Endpoints[0] })
	eventually(t, "a complaint about the certificate", func() bool {
		_, err := stranger.Get(briefly(t), "k")
		return strings.Contains(err.Error(), "certificate")
	})
	if _, err := LoadTLS(authority, authority, "missing"); err == nil {
		t.Error("accepted a missing key")
	}
}

// An http.Transport adds its protocols to the configuration that it is given.
func TestTLSConfigurationCanBeSharedWithHTTP(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	g := nativetest.Start(1, kv.Limits{}, &tls.Config{
		Certificates: donor.TLS.Certificates,
		NextProtos:   []string{"http/1.1", "h2"}, // as at a replica
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != "h2" {
				t.Errorf("the connection is for %s", state.NegotiatedProtocol)
			}
			return nil
		},
	})
	defer g.Close()
	shared := &tls.Config{RootCAs: x509.NewCertPool(), NextProtos: []string{"h2", "http/1.1"}}
	shared.RootCAs.AddCert(donor.Certificate())
	do(t, connect(t, g, func(config *Config) { config.TLS = shared }), Put("k", nil))
	if !slices.Equal(shared.NextProtos, []string{"h2", "http/1.1"}) {
		t.Errorf("HTTP is left with %q", shared.NextProtos)
	}
}

func TestRouter(t *testing.T) {
	north, south := connect(t, startGroup(t, 1)), connect(t, startGroup(t, 1))
	r, _ := NewRouter(map[string]*Client{"n/": north, "n/lent/": south, "s/": south, "s0": south})
	for _, key := range []string{"n/1", "n/lent/1", "s/1"} {
		if _, err := r.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	all := List(Prefix(""))
	if got := []string{keysOf(do(t, north, all)), keysOf(do(t, south, all))}; !slices.Equal(got, []string{"n/1", "n/lent/1 s/1"}) {
		t.Fatal(got)
	}
	for _, test := range []struct {
		op   Op
		want error
	}{
		{List(Prefix("n/lent/")), nil},
		{List(Range("n/", "n/lent/")), nil},
		{List(Range("s/", "s1")), nil},
		{Txn(Get("s/1"), Get("n/lent/1")), nil},
		{List(Prefix("n/")), ErrSpansGroups},
		{Put("n/1", nil).Fenced(Missing("s/1")), ErrSpansGroups},
		{Put("n/1", nil).Fenced(Fence("n/a", 5)), ErrSpansGroups}, // whose queue has n/lent/
		{DeleteAll(Range("n/lent/", "n/m")), ErrSpansGroups},
		{If(Exists("n/1")).Else(Txn(Put("s/1", nil))), ErrSpansGroups},
		{List(Range("s/", "")), ErrNoRoute},
		{Get("west"), ErrNoRoute},
		{RenewLease(1), ErrNoRoute},
	} {
		if _, err := r.Do(t.Context(), test.op); !errors.Is(err, test.want) {
			t.Errorf("%v: got %v, want %v", test.op.span, err, test.want)
		}
	}
}

func TestRouterKeepsOneRegionsTroubleFromAnother(t *testing.T) {
	stuck := startGroup(t, 1)
	r, _ := NewRouter(map[string]*Client{"n/": connect(t, stuck, func(c *Config) { c.MaxInFlight = 8 }), "s/": connect(t, startGroup(t, 1))})
	stuck.Set(faults{Held: true})
	errs := make(chan error, 8)
	for range cap(errs) {
		r.Go(t.Context(), Add("n/trips", 1), func(_ Result, err error) { errs <- err })
	}
	before, err := r.Put(t.Context(), "s/1", nil)
	if err != nil || len(errs) > 0 {
		t.Fatal(err, len(errs))
	}
	stuck.Set(faults{})
	succeed(t, errs)

	stuck.Backend.NewEpoch(true)
	north, _ := r.Put(t.Context(), "n/1", nil)
	south, _ := r.Put(t.Context(), "s/2", nil)
	if north.Stamp.Epoch <= before.Stamp.Epoch || south.Stamp.Epoch != before.Stamp.Epoch {
		t.Errorf("after %v, north is at %v and south at %v", before.Stamp, north.Stamp, south.Stamp)
	}
	for span, want := range map[Span]error{Prefix("s/"): nil, Range("n/", "t"): ErrSpansGroups} {
		for change, err := range r.Watch(t.Context(), span, before.Stamp) {
			if !errors.Is(err, want) || err == nil && change.Events[0].Key != "s/2" {
				t.Errorf("a watch of %v gave %v, %v", span, change, err)
			}
			break
		}
	}
}

// BenchmarkPipeline measures the client, the service and the state machine together.
func BenchmarkPipeline(b *testing.B) {
	for name, op := range map[string]Op{"get": Get("k"), "put": Put("k", make([]byte, 256))} {
		b.Run(name, func(b *testing.B) {
			c := connect(b, startGroup(b, 1))
			do(b, c, Put("k", make([]byte, 256)))
			window := make(chan struct{}, 1024)
			done := func(_ Result, err error) {
				if <-window; err != nil {
					b.Error(err)
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				window <- struct{}{}
				c.Go(context.Background(), op, done)
			}
			for range cap(window) {
				window <- struct{}{}
			}
		})
	}
}
