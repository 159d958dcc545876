package sim

import (
	"testing"
	"time"
)

// Tests of one replica that stays sick. It must not be worse for the others than if it were dead.

func TestVoterThatCannotWriteIsNotCountedOn(t *testing.T) {
	variants(t, Options{Replicas: 9, GiveUpAfter: 15 * time.Second}, map[string]bool{"four are wiped": true, "four boot": false}, func(g *stage, wiped bool) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		full := cast[8]
		full.toil.stalled, g.checker.away = never, seatsOf(full)
		puts = append(puts, g.Put("breaker/7"))
		if g.Run(3 * time.Second); wiped {
			g.Wipe(cast[:4]...)
		} else {
			reboot(cast[:4]...)
		}
		g.ConvergesWithin(20 * time.Second)
		g.Reads(puts...)
		g.ResetOnce()
		full.toil.stalled = 0
		g.Heal()
		g.ConvergesWithin(bound)
	})
}
