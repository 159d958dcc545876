package server

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/base/version"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/server/worker"
	"github.com/keelhaul/keelhaul/internal/transport"
)

type metrics struct {
	registry                                      *prometheus.Registry
	troubles                                      prometheus.Counter
	refused                                       worker.Refusals
	events                                        *prometheus.CounterVec
	sent                                          [transport.Forward + 1]prometheus.Counter
	leaderChanges, resets, repairBytes, evictions atomic.Uint64
	syncs                                         prometheus.Histogram
	state                                         stateGauges
	lostRevisions                                 atomic.Uint64
}

func newMetrics(s *server) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	with := promauto.With(m.registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "keelhaul", Name: name, Help: help}
	}
	m.events = with.NewCounterVec(counter("events_total", "Elections, repairs and resets, by kind."), []string{"kind"})
	// A series that first appears at 1 shows no increase, and no alert would fire on it.
	for kind := range lines {
		if kind, ok := kind.(protocol.NoticeKind); ok {
			m.events.WithLabelValues(string(kind))
		}
	}
	m.events.WithLabelValues(kindHung)
	m.events.WithLabelValues(kindFull)
	m.events.WithLabelValues(kindBehind)
	m.events.WithLabelValues(kindFileDamaged)
	m.events.WithLabelValues(kindSkew)
	with.NewGaugeFunc(prometheus.GaugeOpts(counter("clock_skew_seconds", "This replica's clock minus the median of those that it hears.")),
		func() float64 { return s.View().ClockSkew.Seconds() })
	m.refused = worker.CountRefusals(m.registry, func() *access.Controller { return s.access })
	m.troubles = with.NewCounter(counter("disk_troubles_total", "Errors of the disk."))
	with.NewGaugeFunc(prometheus.GaugeOpts(counter("client_connections", "Clients' connections.")), func() float64 { return float64(s.access.Held().Connections) })
	with.NewGaugeFunc(prometheus.GaugeOpts(counter("client_bytes", "The memory that clients are charged for.")), func() float64 {
		held := s.access.Held()
		return float64(held.Standing + held.Passing)
	})
	sent := with.NewCounterVec(counter("peer_sent_bytes_total", "Bytes sent to other replicas."), []string{"lane"})
	for lane := range m.sent {
		m.sent[lane] = sent.WithLabelValues(transport.Lane(lane).String())
	}
	total := func(name, help string, value *atomic.Uint64) {
		with.NewCounterFunc(counter(name, help), func() float64 { return float64(value.Load()) })
	}
	total("leader_changes_total", "Changes of leader seen.", &m.leaderChanges)
	total("evicted_connections_total", "Clients' connections that were closed for want of room.", &m.evictions)
	total("resets_total", "New epochs seen.", &m.resets)
	total("lost_revisions_total", "Requests that named a revision which only a write that a roll call lost can have had.", &m.lostRevisions)
	m.registry.MustRegister(epochGauges{s})
	m.state.register(with)
	m.syncs = with.NewHistogram(prometheus.HistogramOpts{
		Namespace: "keelhaul", Name: "log_sync_seconds", Help: "How long a write to the log took to become durable.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
	})
	total("repair_bytes_total", "Bytes received from other replicas for repair.", &m.repairBytes)

	gauge := func(name, help string, value func(*consensus.View) uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts(counter(name, help)), func() float64 { return float64(value(s.View())) })
	}
	state := func(state consensus.State) func(*consensus.View) uint64 {
		return func(v *consensus.View) uint64 { return oneIf(v.State == state) }
	}
	gauge("serving", "1 while this replica is a voter, and its copy is whole and was current within the last second.", state(consensus.StateServing))
	gauge("in_doubt", "1 while the group waits for an absent replica.", state(consensus.StateDoubt))
	for seat := range protocol.Seat(protocol.MaxSeats) {
		awaited := prometheus.GaugeOpts(counter("awaited", "1 while the group is in doubt, and waits for this replica."))
		awaited.ConstLabels = prometheus.Labels{"replica": seat.String()}
		with.NewGaugeFunc(awaited, func() float64 {
			view := s.View()
			return float64(oneIf(view.State == consensus.StateDoubt && view.Absent.Has(seat)))
		})
	}
	gauge("gateways", "Gateways that use this replica.", func(*consensus.View) uint64 { return uint64(len(s.gateways())) })
	gauge("epoch", "The epoch applied.", func(v *consensus.View) uint64 { return v.Applied.Epoch })
	gauge("index", "The index applied.", func(v *consensus.View) uint64 { return v.Applied.Index })
	gauge("position", "The position of the log applied.", func(v *consensus.View) uint64 { return v.Applied.Position })
	gauge("absent_replicas", "Replicas that this one does not hear.", func(v *consensus.View) uint64 { return uint64(v.Absent.Count()) })
	gauge("log_entries", "Entries of the log that are kept.", func(v *consensus.View) uint64 { return uint64(v.Log) })
	gauge("state_bytes", "The size of the replicated state, with its history.", func(v *consensus.View) uint64 { return v.Size })
	gauge("damaged_files", "Files of the configuration and the keys that are damaged or wrong, and are not used.", func(*consensus.View) uint64 { return uint64(len(*s.damaged.Load())) })
	gauge("superseded_histories", "Histories that lossy epochs superseded, which this replica keeps for export.", func(*consensus.View) uint64 { return uint64(len(s.superseded())) })
	gauge("disk_free_bytes", "The space available where the data directory is.", func(*consensus.View) uint64 { return diskFreeBytes(s.config.DataDir) })
	started := time.Now()
	gauge("uptime_seconds", "How long this worker has run, whatever is done to the clock.", func(*consensus.View) uint64 { return uint64(time.Since(started).Seconds()) })
	gauge("is_leader", "1 while this replica leads.", func(v *consensus.View) uint64 { return oneIf(v.Leads) })
	info := prometheus.GaugeOpts(counter("info", "Always 1. Its labels say which replica this is, and what it runs."))
	info.ConstLabels = prometheus.Labels{"name": s.config.Name, "region": s.config.Region, "group": s.config.SiteName(), "version": version.String()}
	with.NewGauge(info).Set(1)
	gauge("quota_bytes", "The quota that this replica votes for.", func(*consensus.View) uint64 { return uint64(s.config.Quota) })
	return m
}

func oneIf(so bool) uint64 {
	if so {
		return 1
	}
	return 0
}

func (m *metrics) addWatches(count func() int) {
	options := prometheus.GaugeOpts{Namespace: "keelhaul", Name: "watches", Help: "Watches that this replica serves."}
	promauto.With(m.registry).NewGaugeFunc(options, func() float64 { return float64(count()) })
}
