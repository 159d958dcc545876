package server

import (
	"context"
	"errors"
	"net/http/httptest"
	"reflect"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestSlowLoadIsNoHangButAStuckMachineIs(t *testing.T) {
	var w watchdog
	config := w.observe(&replica.Config{Checkpoints: disk.NewMemory(0)})
	file, err := config.Checkpoints.Create("pieces")
	must(t, err)
	readOn := func(machine func()) (content bool) {
		for range 3 * maxIdle {
			for _, actor := range []replica.Address{replica.Consensus, replica.LogWriter, replica.Frontend, clientPort} {
				w.markAlive(actor)
			}
			_, _ = file.ReadAt(nil, 0)
			machine()
			content = w.healthy()
		}
		return content
	}
	if !readOn(config.Working) {
		t.Error("a load that kept reading was taken for a hang")
	}
	if readOn(func() {}) {
		t.Error("the scrubber's reads hid a machine that was stuck")
	}
}

func TestReadsOfTheLogDoNotHideACheckpointThatHangs(t *testing.T) {
	var w watchdog
	config := w.observe(&replica.Config{Log: disk.NewMemory(0)})
	file, err := config.Log.Create("log")
	must(t, err)
	counted := func(checkpointer func()) (grew bool) {
		for range maxIdle / 2 {
			before := config.DiskReads()
			checkpointer()
			w.healthy()
			_, _ = file.ReadAt(nil, 0)
			grew = config.DiskReads() > before
		}
		return grew
	}
	if !counted(func() { w.markAlive(replica.Checkpointer) }) || counted(func() {}) {
		t.Error("reads must count while the checkpointer works, and only then")
	}
}

func TestCorruptLimitsOfThePortAreNoticed(t *testing.T) {
	s := newServer(newGroup(t, 1)[0].Config)
	defer s.replica.Close()
	before := s.settings()
	limit := reflect.ValueOf(s.access).Elem().FieldByName("config").FieldByName("Limits").FieldByName("Standing")
	*(*int64)(unsafe.Pointer(limit.UnsafeAddr())) ^= 1 << 30
	if s.settings() == before {
		t.Error("they are not")
	}
}

// stuckCollector never finishes while it is stuck, like a histogram whose count is corrupt.
type stuckCollector struct{ entered, released chan struct{} }

func (stuckCollector) Describe(chan<- *prometheus.Desc) {}

func (c stuckCollector) Collect(chan<- prometheus.Metric) {
	select {
	case c.entered <- struct{}{}:
	case <-c.released:
	}
	<-c.released
}

func TestProbeWaitsForTheMetrics(t *testing.T) {
	m := newGroup(t, 1)[0]
	s, stuck := newServer(m.Config), stuckCollector{make(chan struct{}), make(chan struct{})}
	s.metrics.registry.MustRegister(stuck)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	defer close(stuck.released)
	running.Go(func() { s.run(ctx, func(uint64) {}) })
	select {
	case <-stuck.entered:
	case <-time.After(patience):
		t.Error("nothing gathers the metrics, so nothing would notice that they hang")
	}
}

func TestMetricsThatKeepFailingEndTheWorker(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	s := newServer(newGroup(t, 1)[0].Config)
	s.metrics.registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewDesc("spoilt", "", nil, nil), errors.New("its label is not UTF-8"))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := s.run(ctx, func(uint64) {}); !errors.Is(err, errDamaged) {
		t.Errorf("it ends with %v", err)
	}
}

func TestMetricsDoNotDependOnTheTablesOfGzip(t *testing.T) {
	t.Parallel()
	request, reply := httptest.NewRequestWithContext(t.Context(), "GET", "/metrics", nil), httptest.NewRecorder()
	request.Header.Set("Accept-Encoding", "gzip, zstd")
	newServer(newGroup(t, 1)[0].Config).pages().ServeHTTP(reply, request)
	if encoding := reply.Header().Get("Content-Encoding"); reply.Code != 200 || encoding != "" {
		t.Errorf("the page has status %d, and the encoding %q", reply.Code, encoding)
	}
}
