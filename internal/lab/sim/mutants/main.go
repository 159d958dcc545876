// Mutants shows that the simulator can fail. Each file in patches puts one
// plausible but wrong rule into the code, through a build overlay, and the
// simulator's ordinary seeds, or a test that the file names, must catch it for
// the reason that makes it wrong.
//
//	go run ./internal/lab/sim/mutants                  all of them
//	go run ./internal/lab/sim/mutants -all 04 11       how often these are caught
//	go run ./internal/lab/sim/mutants -trace 57 04a    what happens in one seed
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/lab/sim"
)

func main() {
	h := &hunter{cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
	flag.Uint64Var(&h.from, "from", 1, "the first seed")
	flag.Uint64Var(&h.budget, "seeds", 4000, "how many seeds a mutant may survive")
	flag.BoolVar(&h.all, "all", false, "run all the seeds, and count the catches")
	trace := flag.Uint64("trace", 0, "tell all that happens to one mutant in this seed")
	seed := flag.Uint64("seed", 0, "run this seed on the code as it was built; the runner's own")
	flag.Parse()
	debug.SetGCPercent(400) // the live heap is tiny

	switch {
	case *seed != 0 && *trace != 0:
		sim.RunSeed(*seed, sim.SizeOf(*seed), func(line string) { fmt.Println(line) })
	case *seed != 0:
		fmt.Print(runSeed(*seed))
	default:
		if err := run(h, flag.Args(), *trace); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
}

// run hunts the mutants whose names begin with one of the prefixes, or all.
func run(h *hunter, prefixes []string, trace uint64) error {
	mutants, err := loadMutants()
	if err != nil {
		return err
	}
	mutants = slices.DeleteFunc(mutants, func(m *mutant) bool {
		return len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(m.name, p) })
	})
	if len(mutants) == 0 {
		return fmt.Errorf("no mutant's name begins with any of %q", prefixes)
	}
	if h.root, err = moduleRoot(); err != nil {
		return err
	}
	if h.scratch, err = os.MkdirTemp("", "mutants"); err != nil {
		return err
	}
	defer os.RemoveAll(h.scratch)
	if trace != 0 {
		return h.trace(mutants[0], trace)
	}

	catches := make([]catch, len(mutants))
	var hunts sync.WaitGroup
	for i, m := range mutants {
		hunts.Go(func() { catches[i] = h.hunt(m) })
	}
	hunts.Wait()
	return h.report(mutants, catches)
}

func moduleRoot() (string, error) {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(out))), err
}

func (h *hunter) trace(m *mutant, seed uint64) error {
	overlay, err := h.overlay(m)
	if err != nil {
		return err
	}
	out, err := h.goTool("run", "-overlay", overlay, "./internal/lab/sim/mutants", "-seed", fmt.Sprint(seed), "-trace", "1")
	fmt.Print(out)
	return err
}

func (h *hunter) report(mutants []*mutant, catches []catch) (err error) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "mutant\tseeds to catch\thow it failed")
	for i, c := range catches {
		m, seeds := mutants[i], "NOT CAUGHT"
		switch {
		case c.err != nil:
			err = errors.Join(err, fmt.Errorf("%s (%s): %w", m.name, m.title, c.err))
			for _, other := range c.otherFailures[:min(len(c.otherFailures), 3)] {
				err = errors.Join(err, errors.New("\tanother failure, in "+other))
			}
		case m.test != "":
			seeds = "a test"
		case h.all:
			seeds = fmt.Sprintf("%d (%d hits and %d strays in %d)", c.seed-m.firstSeed-h.from+1, c.hits, len(c.otherFailures), c.ran)
		default:
			seeds = fmt.Sprint(c.seed - m.firstSeed - h.from + 1)
		}
		fmt.Fprintf(table, "%s\t%s\t%.120s\n", m.name, seeds, c.failure)
	}
	return errors.Join(table.Flush(), err)
}
