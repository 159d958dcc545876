package remote

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/keelhaul/keelhaul/internal/base/memnet"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// seat makes the replicas members under their own addresses.
func (r *rig) seat() {
	var members []backend.Member
	for i, p := range r.replicas {
		members = append(members, backend.Member{Seat: i, ClientURL: "http://" + p.address})
	}
	for i, p := range r.replicas {
		p.group.Store(&backend.Group{ID: 1, Members: members, Self: i})
	}
}

// addOthers adds gateways that say whether they serve. Each letter is one: y does, n does not, and ? is silent.
func (r *rig) addOthers(letters string) {
	for _, letter := range letters {
		port, server, status := memnet.Listen(1<<16), grpc.NewServer(), health.NewServer()
		if status.SetServingStatus(backend.InTouchService, grpc_health_v1.HealthCheckResponse_SERVING); letter == 'n' {
			status.Shutdown()
		} else if letter == '?' {
			port.Close()
		}
		grpc_health_v1.RegisterHealthServer(server, status)
		r.others = append(r.others, port)
		r.running.Go(func() { server.Serve(port) })
		r.running.Go(func() {
			<-r.ctx.Done()
			server.Stop()
		})
	}
}

// strike does to each replica what its letter says: k kills it, s silences it, t has it confess, and any other mends it.
func (r *rig) strike(letters string) {
	for i, letter := range letters {
		p := r.replicas[i]
		p.dead.Store(false)
		p.trouble.Store(nil)
		switch p.pause(letter == 's'); letter {
		case 'k':
			p.kill()
		case 't':
			p.trouble.Store(new(errors.New("there is no leader")))
		}
	}
}

func (w *watcher) ended() bool {
	_, err := w.seen()
	return errors.Is(err, watch.ErrNotServing)
}

func TestAWatchIsKeptOnlyOnEvidenceOfABlackout(t *testing.T) {
	for _, c := range []struct {
		replicas, others string
		tunnels, kept    bool
	}{
		{replicas: "sss"},
		{replicas: "kss"},
		{replicas: "tss"},
		{replicas: "kkk", tunnels: true},
		{replicas: "sss", others: "nny"},
		{replicas: "sss", others: "n??"},
		{replicas: "sss", others: "?"},
		{replicas: "sss", others: "n?"},
		{replicas: "sss", others: "nnn?"},
		{replicas: "kkk", others: "y"},
		{replicas: "kkk", others: "?"},
		{replicas: "kkk", kept: true},
		{replicas: "kts", kept: true},
		{replicas: "tts", kept: true},
		{replicas: "tts", others: "?", kept: true},
		{replicas: "sss", others: "nn", kept: true},
		{replicas: "kkk", others: "n", kept: true},
	} {
		story(t, 3, func(r *rig) {
			if r.addOthers(c.others); !c.tunnels {
				r.seat()
			}
			g := r.gateway()
			r.must(do(g, put("earlier", "")).err)
			plain, demanding := g.watch("n", ""), g.watch("n", "", (*watch.Stream).LeaveInAnyOutage)
			r.strike(c.replicas)
			time.Sleep(1800 * ms)
			if !demanding.ended() || plain.ended() == c.kept {
				t.Errorf("with %+v, a demanding watch has ended: %v; and a plain one: %v", c, demanding.ended(), plain.ended())
			}
			if !c.kept {
				return
			}
			time.Sleep(20 * time.Second)
			opened := make(chan *watcher)
			go func() { opened <- g.watch("m", "") }()
			time.Sleep(3 * time.Second)
			r.RollCall(0)
			r.strike("...")
			r.must(do(r.Backend, add("n")).err)
			r.sees(2*time.Second, plain, "1")
			newcomer := <-opened
			r.must(do(r.Backend, add("m")).err)
			r.sees(time.Second, newcomer, "1")
		})
	}
}

func TestEvidenceOfABlackoutDoesNotLast(t *testing.T) {
	for name, c := range map[string]struct {
		between, then string
		limit         time.Duration
	}{
		"for ever":          {"kkk", "kkk", 27 * time.Second},
		"into a silence":    {"kkk", "sss", 11 * time.Second},
		"past the recovery": {"...", "sss", 1800 * ms},
	} {
		story(t, 3, func(r *rig) {
			r.seat()
			w := r.gateway().watch("n", "")
			r.strike("kkk")
			time.Sleep(2 * time.Second)
			r.strike(c.between)
			time.Sleep(2500 * ms)
			if r.strike(c.then); w.ended() {
				t.Error("it ended in the blackout")
			}
			r.within(c.limit, "it is not believed "+name, w.ended)
		})
	}
}

func TestAFarGatewayKeepsItsWatchesWhileItMoves(t *testing.T) {
	for _, fault := range []func(*rig, *gateway){
		func(_ *rig, g *gateway) { g.inUse().kill() },
		func(r *rig, g *gateway) { // the warm link too
			g.inUse().kill()
			for _, p := range r.replicas {
				p.hangUp(&p.near)
			}
		},
		func(r *rig, _ *gateway) {
			for _, p := range r.replicas {
				p.hangUp(&p.near)
			}
		},
	} {
		story(t, 2, func(r *rig) {
			r.roundTrip = 900 * ms
			g := r.gateway()
			w := g.watch("n", "", (*watch.Stream).LeaveInAnyOutage)
			time.Sleep(20 * time.Second)
			fault(r, g)
			r.must(do(r.Backend, add("n")).err)
			r.sees(6*time.Second, w, "1")
		})
	}
}

func TestLinksThatFailAtOnceAreAnOutage(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.roundTrip = 100 * ms
		g, p := r.gateway(), r.replicas[0]
		w := g.watch("n", "")
		r.must(do(g, put("breaker", "open")).err)
		p.kinship.Store(int32(backend.WentBack))
		p.hangUp(&p.near)
		r.within(1600*ms, "the watch is ended", w.ended)
	})
}
