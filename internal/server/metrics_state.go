package server

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/kv"
)

// stateGauges carries the state machine's figures from its goroutine to a scrape.
type stateGauges struct {
	keys, leases, dataBytes  atomic.Int64
	leasesStandStill, filled atomic.Bool
	audited                  atomic.Bool
	backedUp                 atomic.Pointer[time.Time]
}

func (g *stateGauges) note(figures kv.Figures) {
	g.keys.Store(figures.Keys)
	g.leases.Store(figures.Leases)
	g.dataBytes.Store(figures.DataBytes)
	g.leasesStandStill.Store(figures.LeasesStandStill)
	g.filled.Store(figures.Filled)
	g.audited.Store(figures.Audited)
	if figures.BackedUp {
		g.backedUp.Store(new(time.Now()))
	}
}

func (g *stateGauges) register(with promauto.Factory) {
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "keelhaul", Name: name, Help: help}, value)
	}
	gauge("keys", "Keys in the state.", func() float64 { return float64(g.keys.Load()) })
	gauge("leases", "Leases in the state.", func() float64 { return float64(g.leases.Load()) })
	flag := func(name, help string, set *atomic.Bool) {
		gauge(name, help, func() float64 {
			if set.Load() {
				return 1
			}
			return 0
		})
	}
	flag("leases_stand_still", "1 while no time counts against leases, because many holders are out of touch.", &g.leasesStandStill)
	flag("audited", "1 while the state has an audit trail.", &g.audited)
	gauge("data_bytes", "What counts against the quota.", func() float64 { return float64(g.dataBytes.Load()) })
	gauge("backup_age_seconds", "The time since a client told this worker that it had saved a backup, or +Inf.", func() float64 {
		if at := g.backedUp.Load(); at != nil {
			return time.Since(*at).Seconds()
		}
		return math.Inf(1)
	})
}
