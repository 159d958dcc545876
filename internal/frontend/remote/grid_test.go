package remote

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A path is a link's width in bytes a second, and its length.
type path struct {
	rate      int
	roundTrip time.Duration
}

// directly is the least time in which TCP carries a call of some size over the path, on a connection that is open and has it to itself.
func (p path) directly(size int) time.Duration {
	took := p.roundTrip
	for window := 10 * packetBytes; size > window && float64(window) < float64(p.rate)*p.roundTrip.Seconds(); window *= 2 {
		took, size = took+p.roundTrip, size-window
	}
	return took + time.Duration(size)*(packetBytes+headerBytes)/packetBytes*time.Second/time.Duration(p.rate)
}

// The jobs each make ready, and return what is timed.
var jobs = map[string]func(r *rig, g *gateway, value string) func(){
	"write": func(r *rig, g *gateway, value string) func() {
		return func() {
			if r.must(do(g, put("k", value)).err); r.value("k") != value {
				r.t.Error("the value is wrong")
			}
		}
	},
	"read": func(r *rig, g *gateway, value string) func() {
		r.must(do(r.Backend, put("k", value)).err)
		return func() { r.reads(g, "k", value) }
	},
	"watch": func(r *rig, g *gateway, value string) func() {
		w := g.watch("k", "")
		return func() {
			r.must(do(r.Backend, put("k", value)).err)
			r.sees(time.Hour, w, value)
		}
	},
	"read and write": func(r *rig, g *gateway, value string) func() {
		r.must(do(r.Backend, put("k", value)).err)
		return func() {
			written := start(g, put("other", value), new(client))
			r.reads(g, "k", value)
			r.must((<-written).err)
		}
	},
}

func (r *rig) reads(g *gateway, key, value string) {
	read := do(g, get(key))
	if r.must(read.err); string(read.GetRange().GetKvs()[0].Value) != value {
		r.t.Error("the value is wrong")
	}
}

// What succeeds directly over a link succeeds through a gateway in at most twice the time, and no neighbour is harmed.
func TestNoLinkIsTooThin(t *testing.T) {
	slow.Test(t)
	const largest, gathering = kvapi.MaxRequestBytes - 100, 20 * ms
	random := rand.New(rand.NewPCG(64, 0))
	between := func(least, most float64) float64 { return least * math.Pow(most/least, random.Float64()) }
	type point struct {
		path
		size int
	}
	var grid []point
	for _, rate := range []int{16_000, 12_500_000} {
		for _, roundTrip := range []time.Duration{2 * ms, 600 * ms} {
			grid = append(grid, point{path{rate, roundTrip}, 2000}, point{path{rate, roundTrip}, largest})
		}
	}
	for range 24 {
		grid = append(grid, point{path{int(between(16_000, 12_500_000)), time.Duration(between(2, 600)) * ms}, int(between(2000, largest))})
	}
	for name, job := range jobs {
		for _, c := range grid {
			t.Run(fmt.Sprintf("%s %d bytes at %d kbit/s over %v", name, c.size, c.rate/125, c.roundTrip), func(t *testing.T) {
				story(t, 2, func(r *rig) {
					r.roundTrip = c.roundTrip
					g := r.gatewayOver(c.rate)
					timed, stop := job(r, g, strings.Repeat("v", c.size)), r.neighbour(g)
					time.Sleep(2 * time.Second)
					began := time.Now()
					timed()
					took, directly := time.Since(began), c.directly(c.size)
					if stop(); took > 2*directly+gathering {
						t.Errorf("it took %v, and takes %v directly", took, directly)
					}
				})
			})
		}
	}
}

// gatewayOver returns a gateway whose links carry so many bytes a second, to replicas with real batchers.
func (r *rig) gatewayOver(rate int) *gateway {
	for _, p := range r.replicas {
		p.framed.Store(true)
		p.perByte.Store(int64(time.Second) / int64(rate))
		p.useBatcher()
	}
	g := r.gateway()
	time.Sleep(5 * time.Second)
	return g
}

func (r *rig) grant(g *gateway, ttl int64) int64 {
	granted := do(g, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: ttl}}})
	r.must(granted.err)
	return granted.GetLeaseGrant().GetId()
}

func renew(lease int64) *pb.Request {
	return &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: lease}}}
}

// neighbour renews a lease and writes, every second. Beside two round trips, the same replica must answer a renewal within 0.7 s, and a write within 2 s.
func (r *rig) neighbour(g *gateway) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	var failures [2]error
	for i, request := range []*pb.Request{renew(r.grant(g, 5)), add("neighbour")} {
		running.Go(func() {
			for ; !stopped.Load() && r.ctx.Err() == nil && failures[i] == nil; time.Sleep(time.Second) {
				began := time.Now()
				if err := (<-start(g, request, &client{name: "neighbour"})).err; err != nil || time.Since(began) > []time.Duration{700 * ms, 2 * time.Second}[i]+2*r.roundTrip {
					failures[i] = errors.Join(fmt.Errorf("a neighbour's %v took %v", request, time.Since(began)), err)
				}
			}
		})
	}
	r.running.Go(running.Wait)
	return func() {
		r.t.Helper()
		stopped.Store(true)
		running.Wait()
		if r.must(errors.Join(failures[:]...)); g.View().Moves > 0 {
			r.t.Errorf("the gateway has moved %d times", g.View().Moves)
		}
	}
}

// machine is the destination of a replica's batcher.
type machine struct {
	access.Bell
	replica *replica
	tickets batcher.Ticket
	// unstarted has what Send has been given.
	unstarted []func()
}

func (p *replica) useBatcher() {
	m := &machine{Bell: access.NewBell(), replica: p}
	b := batcher.New(m, prometheus.NewRegistry())
	p.batcher.Store(b)
	p.rig.running.Go(func() {
		defer b.Close()
		for expiry := time.Tick(100 * ms); p.rig.ctx.Err() == nil; {
			select {
			case now := <-expiry:
				b.Expire(now)
			case <-m.Bell:
			}
			if b.Cut(m, time.Now()) {
				time.AfterFunc(ms, m.Wake)
			}
			for _, submit := range m.unstarted {
				submit()
			}
			m.unstarted = slices.Delete(m.unstarted, 0, len(m.unstarted))
		}
	})
}

func (*machine) Refusal() error               { return nil }
func (*machine) Condition() batcher.Condition { return batcher.Condition{} }
func (*machine) Takes(bool) bool              { return true }
func (*machine) TakesLarge() bool             { return true }

func (m *machine) Send(batch batcher.Batch) (batcher.Ticket, int) {
	m.tickets++
	for i := range batch.Len() {
		request, _ := batch.Envelope(i, time.Now())
		ticket, p := m.tickets, m.replica
		m.unstarted = append(m.unstarted, func() {
			p.Backend.Submit(request, func(reply backend.Reply, err error) { p.batcher.Load().Settle(ticket, i, reply, err) })
		})
	}
	return m.tickets, batch.MaxBytes
}
