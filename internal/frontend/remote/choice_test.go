package remote

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func TestADispatchArrivesWithinASecondWhileFourOfNineFail(t *testing.T) {
	faults := map[string]func(*replica){
		"die":        (*replica).kill,
		"stop":       func(p *replica) { p.pause(true) },
		"go deaf":    func(p *replica) { p.up.shut.Store(true) },
		"are cut":    func(p *replica) { p.skips.Store(true); p.trouble.Store(new(errors.New("isolated"))) },
		"lag behind": func(p *replica) { p.skips.Store(true); p.queue.shut.Store(true); p.weary.Store(true) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			story(t, 9, func(r *rig) {
				var watchers []*watcher
				var gateways []*gateway
				for range 12 {
					g := r.gateway()
					gateways, watchers = append(gateways, g), append(watchers, g.watch("signal", ""))
				}
				failed := r.replicas[:4]
				for _, p := range failed {
					fault(p)
				}
				r.must(do(r.Backend, put("signal", "shed")).err)
				time.Sleep(time.Second)
				for _, w := range watchers {
					r.sees(0, w, "shed")
				}
				r.within(time.Second, "all have left them", func() bool {
					return !slices.ContainsFunc(gateways, func(g *gateway) bool { return g.Ready() != nil || slices.Contains(failed, g.inUse()) })
				})
			})
		})
	}
}

func TestGatewaysSpreadEvenlyAndThenStay(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.replicas[1].kill()
		r.replicas[2].kill()
		var gateways []*gateway
		for range 6 {
			gateways = append(gateways, r.gateway())
		}
		w := gateways[0].watch("n", "")
		r.replicas[1].dead.Store(false)
		r.replicas[2].dead.Store(false)
		even := func() bool {
			return !slices.ContainsFunc(r.replicas, func(p *replica) bool { return len(p.dock.Gateways()) != 2 })
		}
		var want []string
		for began, since := time.Now(), time.Now(); time.Since(since) < time.Second; time.Sleep(200 * ms) {
			if r.must(do(gateways[0], add("n")).err); !even() {
				since = time.Now()
			}
			if want = append(want, r.value("n")); time.Since(began) > 10*time.Minute {
				t.Fatal("they are not spread evenly")
			}
		}
		moves := func() (all uint64) {
			for _, g := range gateways {
				all += g.View().Moves
			}
			return all
		}
		before := moves()
		time.Sleep(30 * time.Second)
		if r.sees(0, w, want...); moves() != before {
			t.Errorf("they moved %d times more", moves()-before)
		}
	})
}

func TestGatewaysLeaveASlowReplicaAndStayAway(t *testing.T) {
	story(t, 3, func(r *rig) {
		slow := r.replicas[0]
		gateways := []*gateway{r.gateway(), r.gateway(), r.gateway(), r.gateway(), r.gateway()}
		r.within(10*time.Minute, "one uses it", func() bool { return len(slow.dock.Gateways()) > 0 })
		for _, p := range r.replicas {
			p.wait.Store(int64(230 * ms))
		}
		slow.wait.Store(int64(800 * ms))
		left := func() bool {
			return !slices.ContainsFunc(gateways, func(g *gateway) bool { return g.inUse() == slow })
		}
		r.within(time.Second, "they have left", left)
		for range 60 {
			if time.Sleep(time.Second); !left() {
				t.Fatal("one has gone back")
			}
		}
	})
}

func TestAnOrderlyStopOfItsReplicaCostsAGatewayNoWrite(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * ms, 100 * ms, 600 * ms} {
		story(t, 2, func(r *rig) {
			r.roundTrip = roundTrip
			g := r.gateway()
			time.Sleep(5 * time.Second)
			p := g.inUse()
			time.AfterFunc(time.Second, func() {
				p.refusal.Store(new(error(backend.ErrStopping)))
				p.stopping.Store(true)
			})
			time.AfterFunc(time.Second+750*ms, func() { // What it has sent still arrives.
				p.dead.Store(true)
				p.hangUp(&p.far)
			})
			var outcomes []<-chan result
			for ; len(outcomes) < 300; time.Sleep(10 * ms) {
				outcomes = append(outcomes, start(g, add("n"), new(client)))
			}
			for _, outcome := range outcomes {
				r.must((<-outcome).err)
			}
			if r.count("n") != len(outcomes) {
				t.Errorf("over %v, %d have applied", roundTrip, r.count("n"))
			}
		})
	}
}

// After a power cut a replica is slow for as long as it has requests, which must read its disk.
func TestAGatewayStopsMovingIfItsOwnLoadMakesEachReplicaSlow(t *testing.T) {
	story(t, 3, func(r *rig) {
		g := r.gateway()
		slowOnlyInUse := func() {
			for _, p := range r.replicas {
				if p.wait.Store(0); p == g.inUse() {
					p.wait.Store(int64(time.Second))
				}
			}
		}
		for range 300 {
			slowOnlyInUse()
			time.Sleep(100 * ms)
		}
		moves := g.View().Moves
		if moves > 4 {
			t.Errorf("it has moved %d times in 30 s", moves)
		}
		g.inUse().wait.Store(0)
		time.Sleep(20 * time.Second)
		slowOnlyInUse()
		r.within(time.Second, "it leaves a slow one at once again", func() bool { return g.View().Moves > moves })
	})
}

func TestAGatewayStaysAndLooksSeldomIfAllAreSlow(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		dials := func() int64 { return r.replicas[0].dials.Load() + r.replicas[1].dials.Load() }
		for _, p := range r.replicas {
			p.wait.Store(int64(600 * ms))
		}
		g.inUse().wait.Store(int64(time.Second))
		time.Sleep(time.Minute)
		before := dials()
		if time.Sleep(time.Minute); g.View().Moves != 0 || dials()-before > 12 {
			t.Errorf("it has moved %d times, and looked %d times in the second minute", g.View().Moves, dials()-before)
		}
	})
}

func TestAGatewayLearnsNewMembers(t *testing.T) {
	story(t, 2, func(r *rig) {
		old, added := r.replicas[0], r.replicas[1]
		g := r.gateway(old)
		r.ChangeMembers(backend.Member{Seat: 1, ClientURL: "http://" + added.address})
		time.Sleep(200 * ms)
		old.kill()
		if r.must(do(g, get("n")).err); g.inUse() != added {
			t.Error("it uses", g.View().Replica)
		}
		if group := g.Group(); len(group.Members) != 1 || group.Members[0].ClientURL != "http://gateway:2379" || g.Manifest() != 0 {
			t.Errorf("its clients are told of %+v", group)
		}
	})
}

func TestAGatewayBypassesNoProxy(t *testing.T) {
	story(t, 2, func(r *rig) {
		proxy, member := r.replicas[0], r.replicas[1]
		r.SetGroup(backend.Group{ID: 1, Members: []backend.Member{{ClientURL: "http://" + member.address}}})
		g := r.gateway(proxy)
		proxy.kill()
		if do(g, get("n")).err == nil {
			t.Error("it went round")
		}
	})
}

func TestAGatewayServesOneGroup(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.SetGroup(backend.Group{ID: 0xbad})
		stranger := r.addReplica()
		stranger.group.Store(new(r.Group()))
		r.SetGroup(backend.Group{ID: 1})

		torn := r.launch(r.replicas[0], stranger)
		time.Sleep(3 * time.Second)
		if err := torn.Ready(); err == nil || !strings.Contains(err.Error(), "r4:2379: it is of the group bad") {
			t.Error("with one endpoint of each:", err)
		}
		g := r.gateway()
		for _, p := range r.replicas[:3] {
			p.kill()
		}
		time.Sleep(time.Second)
		if err := g.Ready(); g.Group().ID != 1 || err == nil || !strings.Contains(err.Error(), "r4:2379: it is of the group bad, and this gateway serves 1") {
			t.Errorf("it serves %x: %v", g.Group().ID, err)
		}
	})
}

func TestAFarGatewayMovesWithinFourRoundTrips(t *testing.T) {
	story(t, 2, func(r *rig) {
		r.roundTrip = 600 * ms
		g := r.gateway()
		time.Sleep(20 * time.Second) // in which it measures the round trip
		old := g.inUse()
		old.pause(true)
		r.within(2400*ms, "it moves", func() bool { return g.inUse() != old })
	})
}

func TestAFarGatewayKeepsACheapLinkWarm(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.roundTrip = 600 * ms
		g := r.gateway()
		for range 3 {
			time.Sleep(20 * time.Second)
			old := g.inUse()
			spare := func() (packets int64) {
				for _, p := range r.replicas {
					if p != old {
						packets += p.packets.Load()
					}
				}
				return packets
			}
			before := spare()
			if time.Sleep(20 * time.Second); spare()-before > 40 {
				t.Errorf("the warm link took %d packets in 20 s", spare()-before)
			}
			old.pause(true)
			began := time.Now()
			if r.must(do(g, get("n")).err); time.Since(began) > 2500*ms {
				t.Errorf("a read took %v", time.Since(began))
			}
			old.pause(false)
		}
	})
}

func TestACensusNamesTheGatewaysThatDoNotAnswer(t *testing.T) {
	story(t, 1, func(r *rig) {
		p := r.gateway().inUse()
		if _, silent := p.dock.Certificates(r.ctx); silent != nil {
			t.Error("it misses", silent)
		}
		p.pause(true)
		if _, silent := p.dock.Certificates(r.ctx); len(silent) != 1 {
			t.Error("it misses", silent)
		}
	})
}

func TestAGatewayTriesEachHostOfAName(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.replicas[0].trouble.Store(new(errors.New("it is cut off")))
		r.replicas[1].pause(true)
		var turn atomic.Int32
		g := r.launchWith(func(config *Config) {
			config.Endpoints, config.hosts = []string{"north:2379"}, func(string) int { return 3 }
			config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
				return r.dial(ctx, r.replicas[(turn.Add(1)-1)%3].address)
			}
		})
		r.within(3*time.Second, "the gateway is ready", func() bool { return g.Ready() == nil })
		r.must(do(g, get("n")).err)
	})
}
