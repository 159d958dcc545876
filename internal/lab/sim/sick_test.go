package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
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

func TestCrashLoopDoesNotHoldUpAReset(t *testing.T) {
	variants(t, nine, map[string]time.Duration{"restarted at once": 0, "restarted after 3s": 3 * time.Second}, func(g *stage, down time.Duration) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		sick, looping := cast[8], true
		g.checker.away = seatsOf(sick)
		g.Wipe(with(cast[:5], sick)...)
		var live func()
		live = func() {
			if sick.diskReads = 0; looping {
				sick.start()
				g.after(600*time.Millisecond, sick.kill)
				g.after(601*time.Millisecond+down, live)
			}
		}
		live()
		g.ConvergesWithin(25 * time.Second)
		g.Reads(puts...)
		looping = false
		g.Run(4 * time.Second)
		g.Heal()
		g.Start(sick)
		g.ConvergesWithin(bound)
	})
}

func TestSurvivorThatGetsOutOfACrashLoopIsWaitedFor(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		slow := cast[8]
		slow.toil.stalled = g.now + bound
		g.Wipe(cast[:8]...)
		for second := range int(bound / time.Second) {
			if second < 6 {
				slow.kill()
				slow.start()
			}
			g.Run(time.Second)
			slow.diskReads++
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// The two at the ends of a dead link can never ask each other for what they lack.
func TestDeadLinkDoesNotHoldUpAReset(t *testing.T) {
	variants(t, nine, map[string][2]int{"the first two seats": {0, 1}, "the last two": {7, 8}}, func(g *stage, ends [2]int) {
		g.Fill()
		g.AllowResets()
		g.Blackout()
		for _, n := range g.nodes {
			n.restore(disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
		}
		a, b := g.nodes[ends[0]], g.nodes[ends[1]]
		g.network.cut[a.seat], g.network.cut[b.seat] = seatsOf(b), seatsOf(a)
		g.checker.away = seatsOf(a, b)
		for _, n := range g.nodes {
			n.start()
		}
		g.ConvergesWithin(bound)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// The replica fetches what it has lost again and again, and can store none of it.
func TestEmptyAndFullDiskDoesNotHoldUpAReset(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		full := cast[8]
		g.Swap(full, disks{disk.NewMemory(0), disk.NewMemory(0), full.marks.Clone()})
		full.log.SetCapacity(1)
		full.checkpoints.SetCapacity(1)
		g.checker.away = seatsOf(full)
		g.Wipe(cast[:5]...)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		full.log.SetCapacity(0)
		full.checkpoints.SetCapacity(0)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}
