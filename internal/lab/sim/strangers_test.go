package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of sound replicas that have missed a lossy epoch.

// LeaveBehind switches a replica off, and has the others change their leader and trim their logs.
func (g *stage) LeaveBehind(n *node) {
	g.Run(time.Second)
	n.cutPower()
	g.checker.away = seatsOf(n)
	g.Run(time.Second)
	restartProcesses(g.leader())
	g.Run(time.Second)
	g.ConvergesWithin(bound)
	g.Churn()
}

func TestReplicaThatMissedOrdersHelpsToKeepTheHistory(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"one order": 1, "three orders": 3}, func(g *stage, missed int) {
		put, cast := g.Put("breaker/7"), g.Cast()
		g.LeaveBehind(cast[2])
		for range missed {
			g.Blackout(cast[2])
			g.GoOn(1, cast[2])
			g.Fill()
		}
		g.Blackout(cast[0])
		g.GoOn(1, cast[0])
		g.Revive()
		g.Reads(put)
		g.KeptItsHistory(missed + 1)
	})
}

func TestReplicaThatMissedAResetFromItsOwnHistoryHelpsInARollCall(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		put, cast := g.Put("breaker/7"), g.Cast()
		g.LeaveBehind(cast[4])
		g.AllowResets()
		g.Wipe(cast[:3]...)
		g.ConvergesWithin(bound)
		g.Blackout()
		g.Wipe(cast[:2]...)
		g.Start(cast...)
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Demand(g.resets() == 1, "a second reset, though only a minority was wiped")
	})
}

// Of a write's three holders two are wiped, and the third is late. Of the other two, one has missed a lossy epoch.
func TestReplicaThatMissedALossyEpochDoesNotCountAsCorrupt(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"it gave its history up": true, "it kept its history": false}, func(g *stage, gaveUp bool) {
		g.Put("breaker/7")
		cast := g.Cast()
		wiped, late, behind, missed := cast[:2], cast[2], cast[3], cast[4]
		g.LeaveBehind(missed)
		if g.AllowResets(); gaveUp {
			g.WipeAndGoOn(cast[:4]...)
		} else {
			g.Blackout(missed)
			g.GoOn(2, missed)
		}
		g.Put("breaker/7")
		g.Run(time.Second)
		g.CutOff(behind, missed)
		g.Run(time.Second)
		put := g.Put("breaker/7")

		g.Blackout(late)
		g.Wipe(wiped...)
		g.AnswersNothing(bound/2, g.Doubts(late)...)
		g.Demand(g.checker.notices[protocol.NoticeEvicted] > 0 == gaveUp, "%v is wrong about its history", missed)
		reboot(missed)
		g.AnswersNothing(bound/2, g.Doubts(late)...)
		g.Heal()
		g.Start(late)
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}
