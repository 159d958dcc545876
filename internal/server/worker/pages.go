package worker

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// Pages returns what every HTTP port serves. A status has a field "state".
func Pages(registry *prometheus.Registry, ready func() error, status func(*http.Request) any) *http.ServeMux {
	mux := http.NewServeMux()
	// gzip has tables in writable memory, which no probe would check.
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/plain") // or net/http guesses it, from a table that no probe would check
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(status(r)) // fails only if the client has gone
	})
	addProfiler(mux)
	return mux
}

// addProfiler serves Go's profiles if KEELHAUL_PROFILE is set. They show where a replica's time and
// memory go; neither that gain nor their cost was measured. It is off because they take time, and the
// port is open to all. Set it while looking into a slow or large replica, as
// journal/speed/cut-cache-misses-and-packets.md did. The switch has no entry of its own.
func addProfiler(mux *http.ServeMux) {
	if os.Getenv("KEELHAUL_PROFILE") != "" {
		mux.HandleFunc("GET /debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
			// With debug=2 a dump of the goroutines has their arguments, and so parts of values.
			if debug := r.FormValue("debug"); debug != "" && debug != "0" && debug != "1" {
				http.Error(w, "debug must be 0 or 1: more could show keys and values", http.StatusForbidden)
				return
			}
			pprof.Index(w, r)
		})
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
}

// httpConnections is enough for a few scrapers and browsers, and the other replicas.
const httpConnections = 128

// ServePages serves the HTTP port until ctx ends. The port has its own access control, so that a host
// that floods it loses its own connections, and the watchdog's probe can still connect.
func ServePages(ctx context.Context, listener net.Listener, pages http.Handler) error {
	return serveWithin(ctx, access.New(access.Config{Limits: access.Limits{Connections: httpConnections}}), listener, pages)
}

func serveWithin(ctx context.Context, g *access.Controller, listener net.Listener, pages http.Handler) error {
	var reviewing sync.WaitGroup
	defer reviewing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	reviewing.Go(func() { g.Run(ctx, nil) }) // which forgets the hosts that have gone
	var callers sync.Map
	web := &http.Server{
		Handler: pages, MaxHeaderBytes: 8 << 10,
		ReadTimeout: 5 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateNew {
				callers.Store(conn, g.Enter(conn, conn.RemoteAddr(), 0))
			} else if state == http.StateClosed {
				if caller, found := callers.LoadAndDelete(conn); found {
					caller.(*access.Caller).Close()
				}
			}
		},
	}
	defer context.AfterFunc(ctx, func() { web.Close() })()
	defer web.Close()
	return web.Serve(listener)
}

// ReadMetric returns a metric's present value.
func ReadMetric(metric prometheus.Metric) *dto.Metric {
	value := new(dto.Metric)
	_ = metric.Write(value) // counters and histograms have no way to fail
	return value
}

// CountOf returns a counter's.
func CountOf(counter prometheus.Counter) float64 { return ReadMetric(counter).GetCounter().GetValue() }
