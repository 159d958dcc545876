package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// Campaign is a range of seeds.
type Campaign struct {
	From, Seeds uint64
	// Replicas is zero for 3, 5 and 9 in turn.
	Replicas int
	// Failures is how many end the campaign early, or zero if none do.
	Failures int
	// Progress, if set, is told of each failure, and each minute how far it has got.
	Progress io.Writer
}

func (c Campaign) size(seed uint64) int { return cmp.Or(c.Replicas, SizeOf(seed)) }

// SizeOf returns the size of a seed's group, when none is asked for.
func SizeOf(seed uint64) int { return [...]int{3, 5, 9}[seed%3] }

// Summary adds up a campaign's results.
type Summary struct {
	Campaign
	Ran, Operations, Judged int
	Simulated, Took         time.Duration
	Classes                 map[Class]int
	Faults                  map[string]int
	Notes                   map[core.NoteKind]int
	Slowest                 map[Class]Result
	Failed                  []Result
}

// Run runs the seeds on all cores.
func (c Campaign) Run(ctx context.Context) *Summary {
	s := &Summary{
		Campaign: c, Classes: map[Class]int{}, Faults: map[string]int{}, Notes: map[core.NoteKind]int{}, Slowest: map[Class]Result{},
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results, progress := c.start(ctx), cmp.Or(c.Progress, io.Discard)
	began, told := time.Now(), time.Duration(0)
	for result := range results {
		if s.add(result); result.Err != nil {
			fmt.Fprint(progress, result.complaint())
			if len(s.Failed) == c.Failures {
				stop()
			}
		}
		if s.Took = time.Since(began); s.Took-told >= time.Minute {
			told = s.Took
			left := time.Duration(float64(s.Took) * (float64(c.Seeds)/float64(s.Ran) - 1))
			fmt.Fprintf(progress, "%d of %d seeds, %d failed, %v to go\n", s.Ran, c.Seeds, len(s.Failed), left.Round(time.Second))
		}
	}
	slices.SortFunc(s.Failed, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

// start begins the seeds in order and lets each finish, so those that ran have no gaps.
func (c Campaign) start(ctx context.Context) <-chan Result {
	results := make(chan Result)
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for ctx.Err() == nil {
				i := next.Add(1) - 1
				if i >= c.Seeds {
					return
				}
				results <- RunSeed(c.From+i, c.size(c.From+i), nil)
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}

func (s *Summary) add(r Result) {
	s.Ran++
	s.Classes[r.Class]++
	s.Operations += r.Operations
	s.Judged += r.Judged
	s.Simulated += r.Simulated
	for name, count := range r.Faults {
		s.Faults[name] += count
	}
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

// Print writes the tables, the story of the first failure, all failures, and the totals.
func (s *Summary) Print(out io.Writer) {
	table, faults, slowest := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), 0, time.Duration(0)
	fmt.Fprintln(table, "fault\ttimes")
	for _, name := range slices.Sorted(maps.Keys(s.Faults)) {
		fmt.Fprintf(table, "%s\t%d\n", name, s.Faults[name])
		faults += s.Faults[name]
	}
	fmt.Fprintln(table, "\nreached\ttimes")
	for _, kind := range append(slices.Clip(core.NoteKinds), noteCrashed) {
		fmt.Fprintf(table, "%s\t%d\n", kind, s.Notes[kind])
	}
	fmt.Fprintln(table, "\nclass\tseeds\tslowest recovery")
	for _, class := range slices.Sorted(maps.Keys(s.Classes)) {
		r := s.Slowest[class]
		fmt.Fprintf(table, "%s\t%d\t%.1f s (seed %d)\n", class, s.Classes[class], r.Recovery.Seconds(), r.Seed)
		slowest = max(slowest, r.Recovery)
	}
	_ = table.Flush()

	if len(s.Failed) > 0 {
		fmt.Fprintf(out, "\nWhat happened in seed %d, leaving out requests:\n%s\n", s.Failed[0].Seed, story(s.Failed[0]))
	}
	for _, r := range s.Failed {
		fmt.Fprint(out, r.complaint())
	}
	fmt.Fprintf(out, "\n%d seeds from %d in %v, of which %d failed: %.1f simulated hours, %d faults, %d operations, %d answers checked, slowest recovery %.1f s\n",
		s.Ran, s.From, s.Took.Round(time.Second), len(s.Failed), s.Simulated.Hours(), faults, s.Operations, s.Judged, slowest.Seconds())
}

func (r Result) complaint() string {
	reason, _, _ := strings.Cut(r.Err.Error(), "\n")
	return fmt.Sprintf("FAILED seed %d (%s): %s\n  go run ./cmd/keelhaul-lab sim --from %d --replicas %d --trace\n",
		r.Seed, r.Class, reason, r.Seed, r.Replicas)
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
