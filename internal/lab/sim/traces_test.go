package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestHoldersThatAreKilledJustAfterAWriteHaveProofOfItsLoss(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, map[string]int{"a holder answers": 0, "the machine that goes back answers": 1}, killHoldersAtTheAnswer)
		})
	}
}

// A watch is fed with results that have no ticket. They wait for a trace as replies do.
func TestHoldersThatAreKilledJustAfterAnEventHaveProofOfItsLoss(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"a holder has the watch": 0, "the machine that goes back has it": 1}, func(g *stage, origin int) {
		killHolders(g, origin, func(answer *protocol.Answer) bool { return answer.Ticket == 0 })
	})
}

func killHoldersAtTheAnswer(g *stage, origin int) {
	killHolders(g, origin, func(answer *protocol.Answer) bool { return answer.Ticket != 0 })
}

// killHolders has a bare majority take a write, and kills all but one as soon as a result shows it. The last goes back in time.
func killHolders(g *stage, origin int, shows func(*protocol.Answer) bool) {
	g.AllowResets()
	g.Put("feeder/7")
	g.ConvergesWithin(time.Second)
	cast := g.Cast()
	machine := cast[1]
	holders, before := without(cast[:g.majority()], machine), machine.clone()
	g.oldRunDir = machine.runDir.Clone()
	g.CutOff(cast[g.majority():]...)
	put := g.put(cast[origin], "feeder/7")
	g.onMail = func(n *node, mail any) {
		if answer, ok := mail.(protocol.Answer); ok && n == cast[origin] && shows(&answer) {
			g.onMail, put.stamp = nil, stamp{answer.State.Epoch, answer.State.Index}
			for _, n := range holders {
				g.after(0, n.kill)
			}
		}
	}
	g.Demand(g.RunUntil(time.Second, func() bool { return g.onMail == nil }), "nothing shows %v", put)
	g.CutOff(holders...)
	g.restoreWithMemory(machine, before)
	g.ConvergesWithin(bound)
	g.Put("other")

	g.Heal()
	g.Start(holders...)
	g.Run(3 * time.Second)
	g.ConvergesWithin(bound)
	g.checker.judgeFrom = g.now
	g.Lost(g.ResetOnce(), put)
}

// They have the other log's checkpoint and its later records, but one record is late.
func TestHoldersThatHaveFetchedAheadSetTheLostWriteAside(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.AllowResets()
		put, holders, _ := g.WriteOnFive(g.restoreWithMemory)
		g.ConvergesWithin(bound)
		g.Fill()
		late := g.leader().view().Tip - 1
		g.Heal()
		g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
			reply, ok := message.(*protocol.Fetched)
			if !ok || g.resets() > 0 {
				return message
			}
			isLate := func(r protocol.Record) bool { return r.Position == late }
			return &protocol.Fetched{Fetch: reply.Fetch, Records: slices.DeleteFunc(slices.Clone(reply.Records), isLate)}
		}
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		g.Lost(g.ResetOnce(), put)
		g.Exports(holders, put)
	})
}

// Both logs have ballots of one round, and the holder's ranks higher. The other's seal is then the proof that the holder stores.
func TestAHolderWhoseSealGivesWayToProofSetsTheLostWriteAside(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		machine, holder, stale := g.nodes[0], g.nodes[1], g.nodes[2]
		for _, n := range g.nodes {
			n.kill()
		}
		before := machine.clone()
		g.oldRunDir = machine.runDir.Clone()
		elect := func(nonces uint64, absent *node) protocol.Ballot {
			machine.config.Random = func() uint64 { return nonces | g.random.Uint64()>>1 }
			g.CutOff(absent)
			g.Start(without(g.nodes, absent)...)
			g.ConvergesWithin(3 * time.Second)
			return g.leader().view().Leader
		}
		first := elect(1<<63, stale)
		put := g.Put("feeder/7")
		g.Run(200 * time.Millisecond)
		machine.kill()
		holder.kill()
		machine.restore(before)
		machine.runDir.Restore(g.oldRunDir)
		second := elect(0, holder)
		g.Demand(first.Round == second.Round && first.Above(second), "the ballots are %v and %v", first, second)
		for range 5 {
			g.Put("other")
		}

		g.Heal()
		holder.start()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		g.Lost(g.ResetOnce(), put)
		g.Exports([]*node{holder}, put)
	})
}
