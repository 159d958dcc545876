package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

func (r Report) print(out io.Writer) {
	offered := "closed loop"
	if r.Offered > 0 {
		offered = humanize.Comma(int64(r.Offered+0.5)) + " ops/s offered"
	}
	fmt.Fprintf(out, "%s mix, %s API, %s, %g s, %s records, %s connections, %s, seed %d\n\n",
		r.Mix, r.API, offered, r.Seconds, humanize.Comma(int64(r.Records)), humanize.Comma(int64(r.Connections)), r.Rights, r.Seed)
	r.printWaits(out)
	fmt.Fprintln(out)
	if r.Fleet != nil {
		r.Fleet.printDispatches(out)
		fmt.Fprintln(out)
	}
	r.printFigures(out)
}

func (r Report) printWaits(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	defer table.Flush()
	row := func(name string, w Waits) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%v\t%v\t%v\t%v\t\n", name, humanize.Comma(w.Answered), humanize.Comma(w.Failed), w.P50, w.P99, w.P999, w.Max)
	}
	fmt.Fprintln(table, "\tanswered\tfailed\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\t")
	for _, name := range operationNames {
		if waits, ok := r.Operations[name]; ok {
			row(name, waits)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Regions)) {
		row(name, r.Regions[name].All)
	}
	row("all", r.All)
}

func (r Report) printFigures(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	defer table.Flush()
	line := func(name, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, arguments...))
	}
	line("throughput", "%s ops/s", humanize.Comma(int64(r.Throughput+0.5)))
	r.printPrompt(line)
	line("longest write stall", "%.0f ms", float64(r.LongestStall))
	for _, name := range slices.Sorted(maps.Keys(r.Regions)) {
		line("  in "+name, "%.0f ms", float64(r.Regions[name].LongestStall))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Failures)) {
		line("failed", "%s %s", humanize.Comma(r.Failures[kind]), kind)
	}
	if r.Failing.Answered > 0 {
		line("failed after", "p50 %v ms, p99 %v ms", r.Failing.P50, r.Failing.P99)
	}
	if r.Fleet != nil {
		r.Fleet.printFigures(line)
	} else {
		line("contention", "%s compare-and-sets lost, %s adds retried", humanize.Comma(r.SwapsLost), humanize.Comma(r.AddsRetried))
	}
	if r.LeasesLost > 0 || r.Fleet != nil {
		line("leases lost", "%s", humanize.Comma(r.LeasesLost))
	}
	if r.Repeated > 0 {
		line("second replica tried", "%s times", humanize.Comma(r.Repeated))
	}
	if r.WatchEvents+r.WatchesRestarted+r.WatchesBehind > 0 {
		line("watches", "%s events, %d restarts, %d behind at the end", humanize.Comma(r.WatchEvents), r.WatchesRestarted, r.WatchesBehind)
	}
	if s := r.Servers; s != nil {
		line("servers", "%.0f µs of CPU an operation, %.1f cores, largest RSS %s (%d of %d measured)",
			s.PerOperation, s.CPUSeconds/r.Seconds, humanize.Bytes(uint64(s.LargestRSS)), s.Measured, s.Listed)
	}
	line("generator", "%.0f µs of CPU an operation, %.1f cores", r.Generator.PerOperation, r.Generator.CPUSeconds/r.Seconds)
	if late := r.Generator.Lateness; late.Answered > 0 {
		line("generator ran late", "p50 %v ms, p99 %v ms, max %v ms", late.P50, late.P99, late.Max)
	}
	switch {
	case r.Unchecked != "":
		line("checks", "INCOMPLETE: %s", r.Unchecked)
	case r.NewEpoch:
		line("checks", "no wrong answer, but a NEW EPOCH announced possible loss, so the counters were not added up")
	default:
		line("checks", "no wrong answer")
	}
}
