package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// RuinNewerState cuts four off, and has the other five write until only their checkpoints
// have those writes. It then wipes four of the five, and spoils some values on the last.
func (g *stage) RuinNewerState(keys []string, spoiled func(i int) bool) (newer []*operation, last *node) {
	g.AllowResets()
	cast := g.Cast()
	g.CutOff(cast[5:]...)
	var corrupted []*operation
	for i, key := range keys {
		if newer = append(newer, g.await(g.put(cast[0], key))); spoiled(i) {
			corrupted = append(corrupted, newer[i])
		}
	}
	for at := g.clients.seal.Position; g.Mark(cast[0]).Anchor.Position <= at; {
		g.await(g.put(cast[0], "filler"))
	}
	g.ConvergesWithin(time.Second)
	g.Wipe(cast[1:5]...)
	g.CorruptPuts(cast[0], corrupted...)
	return newer, cast[0]
}

func TestSalvagePrefersAWholeOlderStateToRuins(t *testing.T) {
	variants(t, nine, map[string]bool{"the four kept running": false, "the four restart": true}, func(g *stage, restart bool) {
		puts := g.Fill()
		var keys []string
		for i := 0; i < len(puts); i += 3 {
			keys = append(keys, puts[i].key)
		}
		newer, last := g.RuinNewerState(keys, func(int) bool { return true })
		for _, n := range g.nodes {
			if restart && g.checker.away.Has(n.seat) {
				n.kill()
				n.start()
			}
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...) // all of the older state, with nothing of the newer mixed in
		g.Lost(g.ResetOnce(), newer...)
		g.Demand(len(g.Histories(last)) == 1, "%v has not set its ruins aside", last)
	})
}

func TestSalvagePrefersANewerStateThatLacksLittle(t *testing.T) {
	tell(t, nine, func(g *stage) {
		older := g.Fill()
		var keys []string
		for i := range 60 {
			keys = append(keys, fmt.Sprintf("breaker/%02d", i))
		}
		newer, _ := g.RuinNewerState(keys, func(i int) bool { return i == 30 })
		behind := slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return !g.checker.away.Has(n.seat) })
		g.Heal()
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), newer[30])
		g.Reads(slices.Concat(older, newer[:24], newer[37:])...)
		g.Exports(behind, older...)
	})
}
