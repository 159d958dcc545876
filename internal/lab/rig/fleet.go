package rig

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

// allBack is when the last controller was back, from a time in the window. It is negative if that was earlier, and nil if it never was.
func allBack(f *bench.Fleet, from float64) *float64 {
	if f.LastBack == 0 {
		return new(0.0)
	}
	return finite(float64(f.LastBack)/1000 - from)
}

// allHear is when, from the end of a fault, all had the first dispatch that fell due after it began and was not heard before its end.
func allHear(f *bench.Fleet, fault *recovery) *float64 {
	for _, d := range f.Dispatches {
		if last := d.Due + float64(d.Heard.Max)/1000; d.Due >= fault.Began && last >= fault.Ended {
			return finite(last - fault.Ended)
		}
	}
	return nil
}

func finite(seconds float64) *float64 {
	if math.IsInf(seconds, 0) {
		return nil
	}
	return &seconds
}

func tenths(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("%.1f", *seconds)
}

func (r result) printFleet(line printer) {
	f, renewals := r.Load.Fleet, r.Load.Operations["renew"]
	var times []string
	for _, d := range f.Dispatches {
		times = append(times, millis(d.Heard.Max))
	}
	line("renewal", "p50 %v p99 %v p99.9 %v ms", renewals.P50, renewals.P99, renewals.P999)
	line("signal", "ms until the last controller had each dispatch: %s", strings.Join(times, " "))
	line("back", "%s", f.DescribeBack())
	line("moves", "reconnects: %s", f.DescribeReconnects())
	if late := f.Handshakes; late.Answered > 0 {
		line("", "%d handshakes, which waited for the generator p50 %s p99 %s max %s ms", late.Answered, millis(late.P50), millis(late.P99), millis(late.Max))
	}
	if f.Losses != nil {
		line("lost", "%s", f.DescribeLosses())
	}
	if fault := r.Fault; fault != nil {
		line("fleet", "all back %s s after the fault began, and %s after it ended; all had a dispatch %s s after it ended",
			tenths(allBack(f, fault.Began)), tenths(fault.AllBack), tenths(fault.AllHear))
	}
}

// printFleets has a row for each run of a fleet, even one that failed, if it has figures.
func printFleets(out io.Writer, results []result) {
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	defer table.Flush()
	heading := "\nside\tscenario\tdispatch\trenew p99\treconnects\tleases lost\tback\thear\tchecks\t\n"
	for _, r := range results {
		if r.Load == nil || r.Load.Fleet == nil {
			continue
		}
		f, back, hear, checks := r.Load.Fleet, "", "", "passed"
		if r.Fault != nil {
			back, hear = tenths(r.Fault.AllBack), tenths(r.Fault.AllHear)
		}
		if r.Error != "" {
			checks = "FAILED"
		}
		fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t\n", heading, r.Side, r.Scenario,
			millis(f.Slowest), millis(r.Load.Operations["renew"].P99), f.Reconnects, r.Load.LeasesLost, back, hear, checks)
		heading = ""
	}
}
