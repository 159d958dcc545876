package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of replicas that are never silent for long, and always late.

// Starve lets replicas run for 10 ms in every 100, for a time.
func (g *stage) Starve(d time.Duration, nodes []*node) {
	for end := g.now + d; g.now < end; {
		for _, n := range nodes {
			n.paused = true
		}
		g.Run(90 * time.Millisecond)
		for _, n := range nodes {
			n.resume()
		}
		g.Run(10 * time.Millisecond)
	}
}

// Queue makes all that some replicas send and receive later and later, by half of the time that passes, up to 100 ms.
func (g *stage) Queue(d time.Duration, nodes []*node) {
	for began := g.now; g.now < began+d; g.Run(5 * time.Millisecond) {
		for _, n := range nodes {
			g.lagBothWays(n, min((g.now-began)/2, 100*time.Millisecond))
		}
	}
	g.heal()
}

func (g *stage) lagBothWays(n *node, lag time.Duration) {
	for _, other := range g.nodes {
		g.network.lag[n.seat][other.seat], g.network.lag[other.seat][n.seat] = lag, lag
	}
}

// The leader and the seats that would stand first are hit.
func TestLeaderThatStragglesGivesWayToAPromptReplica(t *testing.T) {
	slow.Test(t)
	faults := map[string]func(*stage, time.Duration, []*node){"on a starved machine": (*stage).Starve, "on a thin link": (*stage).Queue}
	variants(t, nine, faults, func(g *stage, fault func(*stage, time.Duration, []*node)) {
		g.Run(6 * time.Second)
		victims := append([]*node{g.leader()}, without(g.nodes, g.leader())[:3]...)
		g.KeepWriting()
		g.Run(time.Second)
		g.after(time.Second, func() {
			g.Demand(g.checker.notices[protocol.NoticeElected] > g.elections, "it still leads")
		})
		fault(g, 12*time.Second, victims)
		g.Demand(!slices.Contains(victims, g.leader()), "%v leads", g.leader())
		g.ChangedLeader(1)
		g.StalledAtMost(300 * time.Millisecond)
	})
}

func TestSlownessThatAllShareOrOnlyFollowersHaveChangesNoLeader(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Run(6 * time.Second)
		g.KeepWriting()
		g.Starve(2*time.Second, g.Cast()[5:])
		g.Queue(2*time.Second, g.Cast()[5:])
		g.Queue(2*time.Second, g.nodes)
		for range 5 { // nor do a leader's rare hiccups
			g.Run(time.Second)
			g.Starve(time.Millisecond, g.Cast()[:1])
		}
		g.ChangedLeader(0)
	})
}

// Its requests are sent to those, long before it is many entries behind.
func TestReplicaThatAppliesSlowlyNamesThePeersInFront(t *testing.T) {
	tell(t, nine, func(g *stage) {
		behind, named := g.Cast()[8], 0
		g.KeepWriting()
		behind.toil.apply = 40 * time.Millisecond
		for range 100 {
			g.Run(5 * time.Millisecond)
			view := behind.view()
			if view.Front != 0 && view.Ahead == 0 {
				named++
			}
			for seat := range view.Front.Each() {
				g.Demand(view.Front.Count() >= 5 && g.nodes[seat].view().Signed > view.Confirmed.Position, "%v names %v", behind, view.Front)
			}
		}
		g.Demand(named > 0, "it named nobody")
		behind.toil.apply = 0
	})
}

// A batch is forwarded only once, so it would wait for as long as the replica that takes it is behind.
func TestReplicaThatLagsDoesNotNameOneThatLagsLess(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast, named := g.Cast(), 0
		less, more := cast[7], cast[8]
		g.KeepWriting()
		less.toil.apply, more.toil.apply = 40*time.Millisecond, 400*time.Millisecond
		for range 100 {
			g.Run(10 * time.Millisecond)
			view := more.view()
			if lags := less.view().Signed+4 < view.Reached; lags && view.Ahead != 0 {
				named++
				g.Demand(!view.Ahead.Has(less.seat), "%v names %v", more, view.Ahead)
			}
		}
		g.Demand(named > 0, "it named nobody")
		less.toil.apply, more.toil.apply = 0, 0
	})
}

// The dead were near, but that makes no stragglers of the living.
func TestMajorityThatIsFarApartHasNoStragglers(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		cast := g.Cast()
		g.CutOff(cast[3:]...)
		for _, n := range cast {
			g.lagBothWays(n, 50*time.Millisecond)
		}
		g.Run(3 * time.Second)
		for _, n := range cast[:3] {
			g.Demand(n.view().Straggling == seatsOf(cast[3:]...), "for %v, %v straggle", n, n.view().Straggling)
		}
		g.Heal()
	})
}

func TestLeadersThatAllStraggleChangeSeldom(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.KeepWriting()
		for range 200 {
			if leader := g.leader(); leader != nil {
				clear(g.network.lag[:])
				g.lagBothWays(leader, 50*time.Millisecond)
			}
			g.Run(100 * time.Millisecond)
		}
		changes := g.checker.notices[protocol.NoticeElected] - g.elections
		g.Demand(changes <= 4, "the leader changed %d times", changes)
		g.Heal()
	})
}

// Four are late to the leader, and later still to the rest, every one of which must store each entry.
func TestStragglersBatchesDelayNobodyElse(t *testing.T) {
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		prompt, late := cast[:5], cast[5:]
		for _, n := range late {
			g.lagBothWays(n, 200*time.Millisecond)
			g.network.lag[n.seat][cast[0].seat] = 60 * time.Millisecond
		}
		g.Run(500 * time.Millisecond)
		var puts []*operation
		for i := range 40 {
			puts = append(puts, g.put(late[i%len(late)], keyName(0)))
			g.Run(30 * time.Millisecond)
			put := g.await(g.put(prompt[i%len(prompt)], keyName(1)))
			g.Demand(put.ended-put.began < 45*time.Millisecond, "it was slow: %v", put)
		}
		for _, put := range puts {
			g.await(put)
		}
		g.Heal()
	})
}

func TestSuccessorThatStragglesTooGivesWayAsSoon(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Run(11 * time.Second)
		g.KeepWriting()
		for range 2 {
			victim := g.leader()
			g.lagBothWays(victim, 50*time.Millisecond)
			g.Run(1500 * time.Millisecond)
			g.Demand(g.leader() != nil && g.leader() != victim, "%v has not given way", victim)
		}
		g.Heal()
	})
}

// The seats that would stand first are late by fits, as if their links lost packets. They are prompt while the leader gives way.
func TestLeaderDoesNotGiveWayToAReplicaThatIsLateByFits(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Run(6 * time.Second)
		victims := append([]*node{g.leader()}, without(g.nodes, g.leader())[:3]...)
		g.KeepWriting()
		for range 3 {
			g.Queue(200*time.Millisecond, victims[1:])
			g.Run(400 * time.Millisecond)
		}
		g.Run(500 * time.Millisecond)
		g.Queue(1500*time.Millisecond, victims[:1])
		g.Demand(!slices.Contains(victims, g.leader()), "%v leads", g.leader())
		g.ChangedLeader(1)
	})
}
