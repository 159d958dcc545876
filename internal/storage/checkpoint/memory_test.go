package checkpoint

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

var seeds = flag.Uint64("seeds", 100, "runs of the test that scrambles memory")

// A store is scrambled while it saves one checkpoint, fetches another and keeps a third.
func TestScrambledMemoryHeals(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 2, seed)
			g.save(0)
			g.write(testKeys)
			kept := g.save(0, 1)
			g.write(testKeys / 10)
			g.stores[1].Save(g.state.Snapshot())
			fetched := g.state.Root()
			g.untilHeld(fetched, 1, 1)
			g.write(testKeys / 10)
			saved := g.state.Root()

			spare := newGroup(t, 1, 0)
			spare.state = g.state
			spare.save(0)

			s := g.stores[0]
			s.Want(roots(fetched))
			g.run(g.IntN(3))
			s.Save(g.state.Snapshot())
			for range g.IntN(2) * g.IntN(100) {
				s.Step()
			}
			var hits []string
			for range 1 + g.IntN(2)*g.IntN(20) {
				hits = append(hits, storetest.Scramble(g.Rand, s))
			}
			g.record = fmt.Sprint("seed ", seed, hits)

			// This is all that an owner has to do.
			tend := func() bool {
				if s.Err() != nil {
					s = g.reopen(0)
				}
				if g.stuck(0) {
					t.Fatalf("seed %d: stuck after %v", seed, hits)
				}
				s.Keep(roots(kept, saved))
				s.Want(roots(fetched, kept))
				if s.Report().Saving != saved && !g.holds(0, saved) {
					// Through the snapshot the damage can reach the store's own chunks.
					if g.state.Scrub(1 << 30); g.state.Err() != nil {
						if !strings.Contains(g.record, ".snapshot.") {
							t.Fatalf("the shelf damaged a store that was not hit: %s", g.record)
						}
						g.state = spare.whole(0, saved)
					}
					s.Save(g.state.Snapshot())
				}
				return g.holds(0, kept) && g.holds(0, fetched) && g.holds(0, saved)
			}
			for range restTicks + 1 {
				tend()
				g.stores[0].Tick(g.reachable)
				if g.now++; g.now%50 == 0 {
					g.tick()
				}
			}
			g.until("healed", 200, tend)
			for _, root := range roots(kept, fetched, saved) {
				g.whole(0, root)
			}
		})
	}
}
