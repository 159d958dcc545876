package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Summary adds up a campaign's results.
type Summary struct {
	Campaign
	Took    time.Duration
	All     Totals
	Sizes   map[int]Totals
	Classes map[Class]Totals
	Faults  map[string]int
	Notices map[protocol.NoticeKind]int
	Failed  []Result
	// All seeds below next have run, and those in ahead.
	next  uint64
	ahead map[uint64]bool
}

// Totals are those of some of the seeds.
type Totals struct {
	Seeds, Faults, Operations, Judged int
	Simulated                         time.Duration
	// Slowest has the longest recovery of those that held, and is the first such.
	Slowest Result
}

func (t Totals) with(r Result) Totals {
	t.Seeds, t.Operations, t.Judged, t.Simulated = t.Seeds+1, t.Operations+r.Operations, t.Judged+r.Judged, t.Simulated+r.Simulated
	for _, count := range r.Faults {
		t.Faults += count
	}
	if r.Err == nil && (t.Slowest.Replicas == 0 || cmp.Or(cmp.Compare(r.Recovery, t.Slowest.Recovery), cmp.Compare(t.Slowest.Seed, r.Seed)) > 0) {
		t.Slowest = r
	}
	return t
}

func (t Totals) slowest() string {
	return fmt.Sprintf("%.1f s (seed %d)", t.Slowest.Recovery.Seconds(), t.Slowest.Seed)
}

func newSummary(c Campaign) *Summary {
	return &Summary{
		Campaign: c, Sizes: map[int]Totals{}, Classes: map[Class]Totals{}, Faults: map[string]int{}, Notices: map[protocol.NoticeKind]int{},
		next: c.From, ahead: map[uint64]bool{},
	}
}

func (s *Summary) add(r Result) {
	s.All, s.Sizes[r.Replicas], s.Classes[r.Class] = s.All.with(r), s.Sizes[r.Replicas].with(r), s.Classes[r.Class].with(r)
	for name, count := range r.Faults {
		s.Faults[name] += count
	}
	for kind, count := range r.Notices {
		s.Notices[kind] += count
	}
	if r.Err != nil {
		s.Failed = append(s.Failed, r)
	}
	for s.ahead[r.Seed] = true; s.ahead[s.next]; s.next++ {
		delete(s.ahead, s.next)
	}
}

// String gives the totals in a line, and where another campaign would go on.
func (s *Summary) String() string {
	all := s.All
	return fmt.Sprintf("%d seeds in %v (all from %d and below %d), of which %d failed: %.1f simulated hours, %d faults, %d operations, %d answers checked, slowest recovery %s",
		all.Seeds, s.Took.Round(time.Second), s.From, s.next, len(s.Failed), all.Simulated.Hours(), all.Faults, all.Operations, all.Judged, all.slowest())
}

// enoughToReachAll is the number of seeds that must between them produce every kind of notice.
const enoughToReachAll = 3000

// Err is nil if every seed held, and the seeds tested what they were meant to.
func (s *Summary) Err() error {
	switch {
	case len(s.Failed) > 0:
		return fmt.Errorf("%d of %d seeds failed", len(s.Failed), s.All.Seeds)
	case uint64(s.All.Seeds) < s.Seeds:
		return fmt.Errorf("stopped after %d of %d seeds", s.All.Seeds, s.Seeds)
	}
	for _, kind := range append(slices.Clip(protocol.NoticeKinds), noticeResumed) {
		if s.All.Seeds >= enoughToReachAll && s.Replicas != 1 && s.Notices[kind] == 0 {
			return fmt.Errorf("no seed reached %q", kind)
		}
	}
	return nil
}

// Print writes the tables, the trace of the first failure, all failures, and the totals.
func (s *Summary) Print(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\ttimes")
	for _, name := range slices.Sorted(maps.Keys(s.Faults)) {
		fmt.Fprintf(table, "%s\t%d\n", name, s.Faults[name])
	}
	fmt.Fprintln(table, "\nreached\ttimes")
	for _, kind := range append(slices.Clip(protocol.NoticeKinds), noticeCrashed, noticeResumed) {
		fmt.Fprintf(table, "%s\t%d\n", kind, s.Notices[kind])
	}
	printTotals(table, "class", s.Classes)
	printTotals(table, "replicas", s.Sizes)
	_ = table.Flush()

	// A seed that crashed its worker would crash this process too, so it is not run again.
	if len(s.Failed) > 0 && !errors.Is(s.Failed[0].Err, errWorkerEnded) {
		fmt.Fprintf(out, "\nWhat happened in seed %d, leaving out requests:\n%s\n", s.Failed[0].Seed, traceOf(s.Failed[0]))
	}
	for _, r := range s.Failed {
		fmt.Fprint(out, r.complaint())
	}
	fmt.Fprintf(out, "\n%v\n", s)
}

func printTotals[K cmp.Ordered](table io.Writer, by string, totals map[K]Totals) {
	fmt.Fprintf(table, "\n%s\tseeds\tfaults\toperations\tanswers checked\tslowest recovery\n", by)
	for _, key := range slices.Sorted(maps.Keys(totals)) {
		t := totals[key]
		fmt.Fprintf(table, "%v\t%d\t%d\t%d\t%d\t%s\n", key, t.Seeds, t.Faults, t.Operations, t.Judged, t.slowest())
	}
}

// Reason is the first line of a failure.
func (r Result) Reason() string {
	reason, _, _ := strings.Cut(r.Err.Error(), "\n")
	return reason
}

func (r Result) complaint() string {
	return fmt.Sprintf("FAILED seed %d (%s): %s\n  go run ./cmd/keelhaul-lab sim --from %d --replicas %d --trace\n",
		r.Seed, r.Class, r.Reason(), r.Seed, r.Replicas)
}

// traceOf runs a seed again, and returns the end of its trace.
func traceOf(r Result) string {
	var lines []string
	RunSeed(r.Seed, r.Replicas, func(line string) {
		if notable(line) {
			lines = append(lines, line)
		}
	})
	return strings.Join(lines[max(0, len(lines)-80):], "\n")
}

// notable leaves requests, entries and the dump out of a trace.
func notable(line string) bool {
	return strings.Contains(line, "FAILED") ||
		!strings.Contains(line, " client ") && !strings.Contains(line, " proposes ") && !strings.HasPrefix(line, "state")
}
