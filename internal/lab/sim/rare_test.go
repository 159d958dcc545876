package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Each of these stories is the gist of a seed that once failed, and that only one in many thousands is like.

// The best log follows a checkpoint that only a forged mark names, so nobody else can take it.
func TestRollCallThatCannotSucceedEndsInAReset(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		forged := g.Cast()[1]
		g.AllowUntracedLoss()
		g.checker.judgeFrom = never
		g.Blackout()
		g.forgeRootlessLog(forged)
		g.Start(g.nodes...)
		g.ConvergesWithin(bound)
		g.Demand(g.checker.notices[protocol.NoticeResetHopeless] == 1, "it came back by %v", g.checker.notices)
	})
}

func TestPrecautionWaitsItsWholeTimeFromTheDeathOfAReplicaThatHadStalled(t *testing.T) {
	slow.Test(t)
	tell(t, withPrecautions, func(g *stage) {
		put, dying := g.Put("feeder/7"), g.Cast()[1]
		g.AllowResets()
		g.Blackout()
		dying.toil.stalled = never
		g.Start(g.nodes...)
		g.Run(8 * time.Second)
		dying.kill()
		g.checker.away = seatsOf(dying)
		g.AnswersNothing(14*time.Second, without(g.nodes, dying)...)
		g.ConvergesWithin(4 * time.Second)
		g.Reads(put)
		g.ResetOnce()
	})
}

// That replica admits itself before it sends its entry, and the checker must count its boot all the same.
func TestCheckerAllowsAPrecautionThatTheOnlyReturnedReplicaOpens(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.reconfigure(func(n *node) { n.config.OldDisks = 0 })
		g.ConvergesWithin(3 * time.Second)
		g.checker.enabled = true
		put, booting, dead := g.Put("feeder/7"), g.nodes[0], g.nodes[2]
		g.Run(time.Second)
		dead.kill()
		g.checker.away = seatsOf(dead)
		g.PowerCycle(booting)
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Demand(g.leader() == booting, "%v has opened the epoch", g.leader())
		g.Reads(put)
		g.ResetOnce()
	})
}

// Scrambled memory says that a reply took years, and the reply to the next fetch is lost.
func TestFetcherThatIsScrambledIntoPatienceSoonAsksAgain(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		behind := g.Cast()[1]
		g.CutOff(behind)
		for range 3 {
			g.await(g.put(g.leader(), "feeder/7"))
		}
		field(behind.replica, "node", "fetcher", "took").SetUint(1<<32 - 1000)
		field(behind.replica, "node", "fetcher", "tookCheck").SetUint(999)
		g.Heal()
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			switch message.(type) {
			case *protocol.Fetched, *protocol.FetchedPart:
				return nil
			}
			return message
		}
		g.Run(2 * time.Second)
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
	})
}

// A long log is reviewed only every few ticks. A replica that said that it was checking in between would put off the reset.
func TestReplicaThatLacksPartOfALongLogDoesNotGoBackToChecking(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log, l.SaveBytes, l.FewUnlinked, l.ManyUnlinked = 4<<10, 1<<20, 2, 2 })
		lost := g.Put("breaker/7")
		for range 60 {
			g.Put("filler")
		}
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[1]) // so that it will know of a better log than its own
		g.Put("later")
		g.CutOff(cast[2]) // so that the reset has to wait
		g.CorruptPuts(cast[0], lost)
		g.CorruptPuts(cast[1], lost)
		g.Run(5 * time.Second)
		g.onMail = func(n *node, mail any) {
			send, _ := mail.(protocol.Send)
			if h, ok := send.Message.(*protocol.Heartbeat); ok && h.Status != nil && n != cast[2] {
				g.Demand(h.Status.Condition == protocol.Lacking, "%v does not say that it is lacking", n)
			}
		}
		g.Run(4 * time.Second)
		g.onMail = nil
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

func TestLoneReplicaKeepsNoConfirmationsForPeers(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		g.PutMany(20)
		g.Run(time.Second)
		kept := field(g.nodes[0].replica, "node", "confirmer", "fresh").Len()
		g.Demand(kept == 0, "it keeps %d", kept)
	})
}
