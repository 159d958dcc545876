package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/core"
)

// sizes are the groups that seeds take turns at, unless one is asked for.
var sizes = []int{3, 5, 9}

// Command returns `keelhaul-lab sim`.
func Command() *cobra.Command {
	var campaign Campaign
	var trace bool
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run groups in simulated time, under faults drawn from seeds",
		Long: `Each seed is one run of a whole group, on the code that ships, with hundreds of
operations and a storm of faults. The same seed and size always give the same run.
The command fails unless every seed holds.`,
		Example: "  keelhaul-lab sim --seeds 1000\n  keelhaul-lab sim --from 42 --seeds 1 --replicas 5 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			out := command.OutOrStdout()
			if !slices.Contains([]int{0, 1, 3, 5, 7, 9}, campaign.Replicas) {
				return errors.New("--replicas must be 1, 3, 5, 7 or 9")
			}
			if trace {
				return RunSeed(campaign.From, campaign.size(campaign.From), func(line string) { fmt.Fprintln(out, line) }).Err
			}
			debug.SetGCPercent(1000) // the live heap is tiny
			summary := campaign.Run(command.Context())
			summary.Print(out)
			return summary.Err()
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&campaign.Seeds, "seeds", 300, "how many seeds to run")
	flags.Uint64Var(&campaign.From, "from", 1, "the first seed")
	flags.IntVar(&campaign.Replicas, "replicas", 0, "the size of the group (default: 3, 5 and 9 in turn)")
	flags.IntVar(&campaign.Failures, "failures", 1, "stop after this many seeds have failed")
	flags.BoolVar(&trace, "trace", false, "run only the first seed, and tell all that happens")
	return command
}

// Campaign is a range of seeds.
type Campaign struct {
	From, Seeds uint64
	// Replicas is zero for 3, 5 and 9 in turn.
	Replicas int
	// Failures is how many end the campaign early.
	Failures int
}

func (c Campaign) size(seed uint64) int {
	if c.Replicas != 0 {
		return c.Replicas
	}
	return SizeOf(seed)
}

// SizeOf returns the size of a seed's group, when none is asked for.
func SizeOf(seed uint64) int { return sizes[seed%uint64(len(sizes))] }

// Summary adds up a campaign's results.
type Summary struct {
	Campaign
	Ran, Operations, Faults int
	Classes                 map[Class]int
	Notes                   map[core.NoteKind]int
	Slowest                 map[Class]Result
	Failed                  []Result
	Took                    time.Duration
}

// Run runs the seeds on all cores.
func (c Campaign) Run(ctx context.Context) *Summary {
	s := &Summary{Campaign: c, Classes: map[Class]int{}, Notes: map[core.NoteKind]int{}, Slowest: map[Class]Result{}}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < c.Seeds && ctx.Err() == nil; i = next.Add(1) - 1 {
				result := RunSeed(c.From+i, c.size(c.From+i), nil)
				mu.Lock()
				if s.add(result); len(s.Failed) >= max(c.Failures, 1) {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(s.Failed, func(a, b Result) int { return int(a.Seed - b.Seed) })
	s.Took = time.Since(start)
	return s
}

func (s *Summary) add(r Result) {
	s.Ran, s.Operations, s.Faults = s.Ran+1, s.Operations+r.Operations, s.Faults+r.Faults
	s.Classes[r.Class]++
	for kind, count := range r.Notes {
		s.Notes[kind] += count
	}
	if r.Err != nil {
		s.Failed = append(s.Failed, r)
	} else if r.Recovery >= s.Slowest[r.Class].Recovery {
		s.Slowest[r.Class] = r
	}
}

// enoughToReachAll is how many seeds must between them reach every kind of note.
const enoughToReachAll = 3000

// Err is nil if every seed held, and the seeds tested what they were meant to.
func (s *Summary) Err() error {
	switch {
	case len(s.Failed) > 0:
		return fmt.Errorf("%d of %d seeds failed", len(s.Failed), s.Ran)
	case uint64(s.Ran) < s.Seeds:
		return fmt.Errorf("stopped after %d of %d seeds", s.Ran, s.Seeds)
	}
	for _, kind := range core.NoteKinds {
		if s.Ran >= enoughToReachAll && s.Replicas != 1 && s.Notes[kind] == 0 {
			return fmt.Errorf("no seed reached %q", kind)
		}
	}
	return nil
}

// Print writes the summary, and the story of the first failure.
func (s *Summary) Print(out io.Writer) {
	fmt.Fprintf(out, "%d seeds from %d in %v: %d operations, %d faults\n\n", s.Ran, s.From, s.Took.Round(time.Second), s.Operations, s.Faults)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "class\tseeds\tslowest recovery")
	for _, class := range slices.Sorted(maps.Keys(s.Classes)) {
		slowest := s.Slowest[class]
		fmt.Fprintf(table, "%s\t%d\t%.1f s (seed %d)\n", class, s.Classes[class], slowest.Recovery.Seconds(), slowest.Seed)
	}
	fmt.Fprintln(table, "\nreached\ttimes")
	for _, kind := range append(slices.Clip(core.NoteKinds), noteCrashed) {
		fmt.Fprintf(table, "%s\t%d\n", kind, s.Notes[kind])
	}
	_ = table.Flush()

	if len(s.Failed) > 0 {
		fmt.Fprintf(out, "\nWhat happened in seed %d, leaving out requests:\n%s\n", s.Failed[0].Seed, story(s.Failed[0]))
	}
	for _, r := range s.Failed {
		reason, _, _ := strings.Cut(r.Err.Error(), "\n")
		fmt.Fprintf(out, "FAILED seed %d (%s): %s\n  go run ./cmd/keelhaul-lab sim --from %d --replicas %d --trace\n",
			r.Seed, r.Class, reason, r.Seed, r.Replicas)
	}
}

// story runs a seed again, and returns the end of its trace.
func story(r Result) string {
	var lines []string
	RunSeed(r.Seed, r.Replicas, func(line string) {
		if !strings.Contains(line, " client ") && !strings.Contains(line, " proposes ") && !strings.HasPrefix(line, "state") || strings.Contains(line, "FAILED") {
			lines = append(lines, line)
		}
	})
	return strings.Join(lines[max(0, len(lines)-80):], "\n")
}
