package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of a leader that commits, but does not hear all who need it.

// CutLinks cuts those between one replica and some others.
func (g *stage) CutLinks(n *node, others ...*node) {
	g.network.cut[n.seat] |= seatsOf(others...)
	for _, other := range others {
		g.network.cut[other.seat] |= seatsOf(n)
	}
}

// Until the lead has moved they count too few voters. But the server refuses requests in doubt,
// and otherwise passes them to the seats that are ahead.
func TestReplicaThatBootsBehindADeadLinkToTheLeaderIsNotInDoubt(t *testing.T) {
	orders := map[string]bool{"together": true, "one at a time": false}
	story := func(g *stage, together bool) {
		g.Put("feeder/7")
		cast := g.Cast()
		booted := cast[g.majority():]
		g.CutLinks(cast[0], booted...)
		g.checker.away = seatsOf(booted...)
		refuses := func(n *node) bool {
			view := n.view()
			return view.State == consensus.StateDoubt || view.Leader == protocol.Ballot{} && view.Ahead&view.Willing == 0
		}
		someRefuse := func() bool { return slices.ContainsFunc(booted, refuses) }
		if together {
			g.PowerCycle(booted...)
		} else {
			reboot(booted[0])
			for _, n := range booted[1:] {
				g.after(5*time.Second, func() { reboot(n) })
			}
		}
		g.Run(2 * time.Second)
		early := func() bool { return refuses(booted[0]) || together && someRefuse() }
		g.Demand(!g.RunUntil(4*time.Second, early), "they refuse requests that %v would serve", cast[0])
		g.Run(time.Second) // the election
		g.Demand(!g.RunUntil(20*time.Second, someRefuse), "they refuse requests")
		g.Heal()
		g.ConvergesWithin(bound)
		g.KeptItsEpoch()
	}
	t.Parallel()
	t.Run("of three", func(t *testing.T) { variants(t, Options{Replicas: 3}, orders, story) })
	t.Run("of five", func(t *testing.T) { variants(t, Options{Replicas: 5}, orders, story) })
}

func TestReplicaThatBootsBehindADeadLinkToTheLeaderGetsItsVote(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, size := range []int{3, 4, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, map[string]func(*stage, ...*node){"booted": (*stage).PowerCycle, "wiped": (*stage).Wipe}, func(g *stage, boot func(*stage, ...*node)) {
				put, cast := g.Put("feeder/7"), g.Cast()
				booted := cast[g.majority():]
				g.CutLinks(cast[0], booted...)
				g.checker.away = seatsOf(booted...)
				boot(g, booted...)
				for _, n := range booted {
					g.Demand(g.RunUntil(8*time.Second, func() bool { return g.Mark(n).Voter }), "%v has no vote, so the group would not outlive its leader", n)
				}
				g.Run(12 * time.Second)
				g.ChangedLeader(1)
				g.CutOff(cast[0])
				g.ConvergesWithin(3 * time.Second)
				g.Reads(put)
				g.KeptItsEpoch()
				g.Heal()
			})
		})
	}
}

func TestNewcomerThatHearsNoMajorityDeposesNoLeader(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		cast := g.Cast()
		g.CutLinks(cast[4], cast[:3]...)
		g.checker.away = seatsOf(cast[4])
		g.PowerCycle(cast[4])
		g.Run(10 * time.Second)
		g.Demand(cast[4].view().Ahead == seatsOf(cast[3]), "it has nobody to pass its requests to")
		g.ChangedLeader(0)
		g.Heal()
	})
}

func TestLeaderOnAThinLinkGivesWayIfOnlyAMinorityWrites(t *testing.T) {
	slow.Test(t)
	type plot struct {
		// thin and writers go by places in the cast.
		thin    func(from, to int) bool
		writers []int
		cured   bool
	}
	plots := map[string]plot{
		"into the leader":                 {func(_, to int) bool { return to == 0 }, []int{1}, true},
		"between the leader and a writer": {func(from, to int) bool { return from+to == 1 }, []int{0, 1}, true},
		"out of the writer":               {func(from, _ int) bool { return from == 1 }, []int{1}, false},
	}
	story := func(g *stage, p plot) {
		g.Run(500 * time.Millisecond)
		cast, busy := g.Cast(), map[[2]*node]time.Duration{}
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			if !is[*protocol.Batch](message) || !p.thin(slices.Index(cast, from), slices.Index(cast, to)) {
				return message
			}
			link := [2]*node{from, to}
			busy[link] = max(busy[link], g.now) + 500*time.Millisecond
			sent := packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)}
			g.after(busy[link]-g.now, func() { g.enclose(sent).happen(g.Group) })
			return nil
		}
		for end := g.now + bound; g.now < end && g.failure == nil; g.Run(100 * time.Millisecond) {
			for _, writer := range p.writers {
				g.put(cast[writer], "load")
			}
		}
		elections := g.checker.notices[protocol.NoticeElected] - g.elections
		g.Demand(elections <= 1, "%d changes of leader", elections)
		if p.cured {
			for _, writer := range p.writers {
				g.await(g.put(cast[writer], "later"))
			}
		}
		g.Heal()
	}
	t.Parallel()
	t.Run("of three", func(t *testing.T) { variants(t, Options{Replicas: 3}, plots, story) })
	t.Run("of five", func(t *testing.T) { variants(t, Options{Replicas: 5}, plots, story) })
}

func TestWriterWhoseBurstsAreLateAtEveryLeaderDeposesOnlyOne(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		writer := g.Cast()[1]
		g.network.tamper = func(_, to *node, message protocol.Message) protocol.Message {
			if is[*protocol.Batch](message) && to == g.leader() {
				return nil
			}
			return message
		}
		for range 3 {
			for range 100 {
				g.put(writer, "load")
				g.Run(100 * time.Millisecond)
			}
			g.Run(20 * time.Second)
		}
		g.ChangedLeader(1)
		g.Heal()
	})
}
