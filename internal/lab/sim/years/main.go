// Years compares the values of old_disks over thousands of simulated years of faults.
//
// The simulator proper runs every tick, and would need days for one year. This model jumps
// from one fault to the next, and asks the real [consensus.Decide] what the group does then.
// The rates are assumptions, and not measurements. journal/protocol/the-default-for-old-disks-stays-at-two.md
// discusses the results.
//
//	go run ./internal/lab/sim/years
package main

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
)

func main() {
	years := flag.Int("years", 10_000, "how many years to simulate for each set of rates")
	seed := flag.Uint64("seed", 1, "the seed of all random choices")
	flag.Parse()
	for i := range climates {
		report(os.Stdout, &climates[i], *years, *seed)
	}
}

// simulate gives every setting the same faults, since those depend only on the seed and the year.
func simulate(c *climate, s settings, years int, seed uint64) (total tally) {
	for year := range uint64(years) {
		random := rand.New(rand.NewPCG(seed, year))
		newGroup(s, &total, random).run(c.drawYear(random))
	}
	return total
}

func report(out io.Writer, c *climate, years int, seed uint64) {
	fmt.Fprintf(out, "\n%s, %d years. Minutes are for one year, and counts for 1,000 years.\n\n", c.name, years)
	fmt.Fprintln(out, "| `old_disks` | `give_up_after` | minutes with no majority | minutes waiting | waits over an hour "+
		"| epochs | announced losses | silent losses | writes lost |")
	fmt.Fprintln(out, "| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |")
	perYear := func(total seconds) float64 { return total / minute / float64(years) }
	perMillennium := func(total int) float64 { return 1000 * float64(total) / float64(years) }
	for _, giveUpAfter := range []seconds{0, 15} {
		var tallies [majority]tally
		var running sync.WaitGroup
		for oldDisks := range tallies {
			running.Go(func() { tallies[oldDisks] = simulate(c, settings{oldDisks, giveUpAfter}, years, seed) })
		}
		running.Wait()
		for oldDisks, t := range tallies {
			label := "never"
			if giveUpAfter > 0 {
				label = fmt.Sprintf("%g s", giveUpAfter)
			}
			fmt.Fprintf(out, "| %d | %s | %.0f | %.1f | %.1f | %.0f | %.1f | %.1f | %.1f |\n", oldDisks, label,
				perYear(t.noMajority), perYear(t.waiting), perMillennium(t.longWaits), perMillennium(t.epochs),
				perMillennium(t.announcedLosses), perMillennium(t.silentLosses), perMillennium(t.writesLost))
		}
	}
}
