package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/server/worker"
)

// Status is a gateway's own view, as GET /status gives it.
type Status struct {
	// Name is that in its certificate or, in plain text, its address. Gateway tells this from a replica's status.
	Name    string `json:"name"`
	Gateway bool   `json:"gateway"`
	// State is "serving", or "waiting" with a Reason.
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// Group is as in a replica's status, once the gateway has joined one.
	Group string `json:"group,omitempty"`
	// Replica names the one in use, and Moves counts its changes.
	Replica         string `json:"replica,omitempty"`
	RoundTripMillis int64  `json:"round_trip_ms"`
	Moves           uint64 `json:"moves"`
	Connections     int64  `json:"connections"`
	Watches         int    `json:"watches"`
	DamagedKeys     bool   `json:"damaged_keys,omitempty"`
	Version         string `json:"version"`
}

func (g *gateway) name() string {
	if g.keys != nil {
		return g.keys.first.Name
	}
	return strings.TrimPrefix(g.config.Advertise[0], "http://")
}

func (g *gateway) watches() int {
	if broker := g.broker.Load(); broker != nil {
		return broker.Watches()
	}
	return 0
}

func (g *gateway) status() Status {
	view := g.backend.View()
	status := Status{
		Name: g.name(), Gateway: true, State: "serving", RoundTripMillis: view.RoundTrip.Milliseconds(), Moves: view.Moves,
		Connections: g.access.Held().Connections, Watches: g.watches(), DamagedKeys: g.damage() != nil, Version: version.String(),
	}
	if err := g.ready(); err != nil {
		status.State, status.Reason = "waiting", err.Error()
	}
	if view.Group != 0 {
		status.Group = fmt.Sprintf("%016x", view.Group)
	}
	if view.Replica != "" {
		status.Replica = protocol.Seat(view.Seat).String()
	}
	return status
}

func (g *gateway) pages() http.Handler {
	return worker.Pages(g.registry, g.ready, func(*http.Request) any { return g.status() })
}

// addMetrics gives a metric a replica's name for it only if an alert on that is right for a gateway too.
func (g *gateway) addMetrics() {
	g.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	g.refusals = worker.CountRefusals(g.registry, func() *access.Controller { return g.access })
	with := promauto.With(g.registry)
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "keelhaul", Name: name, Help: help}, value)
	}
	flag := func(name, help string, value func() bool) {
		gauge(name, help, func() float64 {
			if value() {
				return 1
			}
			return 0
		})
	}
	flag("gateway_ready", "1 while a request sent to this gateway would be served.", func() bool { return g.ready() == nil })
	flag("gateway_damaged_keys", "1 while this gateway's keys or flags are damaged on disk.", func() bool { return g.damage() != nil })
	gauge("client_connections", "Clients' connections.", func() float64 { return float64(g.access.Held().Connections) })
	gauge("client_bytes", "The memory that clients are charged for.", func() float64 {
		held := g.access.Held()
		return float64(held.Standing + held.Passing)
	})
	gauge("watches", "Watches that this gateway serves.", func() float64 { return float64(g.watches()) })
	started := time.Now()
	gauge("gateway_uptime_seconds", "How long this worker has run.", func() float64 { return time.Since(started).Seconds() })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "keelhaul_evicted_connections_total", Help: "Clients' connections that were closed for want of room."},
		func() float64 { return float64(g.evictions.Load()) })
	with.NewGauge(prometheus.GaugeOpts{
		Name: "keelhaul_gateway_info", Help: "Always 1. Its labels say which gateway this is, and what it runs.",
		ConstLabels: prometheus.Labels{"name": g.name(), "version": version.String()},
	}).Set(1)
}
