package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// A majority of ten is six, and a minority is still four. So one seat may stay dead after a blackout.
var ten = Options{Replicas: 10}

// StoodInForARollCall demands that one precaution has opened the only epoch, which is marked as a roll call's.
func (g *stage) StoodInForARollCall() {
	g.t.Helper()
	epochs := g.Epochs()
	g.Demand(g.resets() == 1 && len(epochs) == 1 && epochs[0].RollCall, "%d resets, with the records %v", g.resets(), epochs)
	g.Lifted(epochs[0])
}

func TestTenOutliveABlackoutThatKillsOne(t *testing.T) {
	slow.Test(t)
	variants(t, ten, map[string]int{"no old disk": 0, "four old disks": 4}, func(g *stage, old int) {
		puts, cast := g.Fill(), g.Cast()
		put, before := g.WriteOnlyOn(6, cast)
		g.Blackout(cast[0])
		for i := 1; i <= old; i++ {
			cast[i].restore(before[i])
		}
		g.Start(cast...)
		g.AnswersNothing(14*time.Second, cast[1:]...)
		g.ConvergesWithin(4 * time.Second)
		g.Reads(append(puts, put)...)
		g.StoodInForARollCall()
	})
}

func TestTenWaitAfterABlackoutThatKillsTwo(t *testing.T) {
	slow.Test(t)
	tell(t, ten, func(g *stage) {
		cast := g.Cast()
		put, before := g.WriteOnlyOn(6, cast)
		g.Blackout(cast[:2]...)
		for i := 2; i < 6; i++ {
			cast[i].restore(before[i])
		}
		g.Start(cast...)
		g.WaitsFor(cast[:2]...)
		g.Heal()
		g.Start(cast...)
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

func TestTenWaitIfOneIsDeadAndOneIsWiped(t *testing.T) {
	slow.Test(t)
	tell(t, ten, func(g *stage) {
		cast := g.Cast()
		g.Put("feeder/7")
		g.Blackout(cast[0])
		cast[1].restore(emptyDisks())
		g.Start(cast...)
		g.WaitsFor(cast[0])
		g.Heal()
		g.Start(cast...)
		g.ConvergesWithin(3 * time.Second)
		g.CalledTheRoll(1)
	})
}

func TestHalfOfAnEvenGroupAnswersNothing(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{2, 4, 12} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			tell(t, Options{Replicas: size}, func(g *stage) {
				puts := g.Fill()
				g.partition(seatsOf(g.nodes[size/2:]...))
				g.AnswersNothing(5*time.Second, g.nodes...)
				g.Heal()
				g.ConvergesWithin(bound)
				g.Reads(puts...)
				g.KeptItsEpoch()
			})
		})
	}
}
