package rig

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
	"github.com/keelhaul/keelhaul/internal/lab/wire"
)

// seriesLength is how many figures show the course of a run.
const seriesLength = 20

func (p plan) describe() string {
	cores, clients := fmt.Sprint("with ", len(p.Cores.Replicas[0]), " cores each"), "TLS connections with their own rights"
	if p.Cores.Shared {
		cores = fmt.Sprint("sharing ", len(p.Cores.Load), " cores with the load")
	}
	if p.Cores.Pooled {
		cores = fmt.Sprint("sharing ", len(p.Cores.Replicas[0]), " cores")
	}
	if p.Gateways > 0 {
		cores += fmt.Sprintf(", and %d gateways with %d of their own, whose clients' links have no caps", p.Gateways, p.GatewayCores)
	}
	if p.Plain {
		clients = "plain connections"
	} else if p.AllRights {
		clients = "TLS connections with all rights"
	}
	caps := fmt.Sprintf("%v, %d Mbit/s, %d MiB/s, %d IOPS", p.Caps.RoundTrip, p.Caps.LinkMbit, p.Caps.DiskMiB, p.Caps.DiskIOPS)
	if !p.wired() && p.Caps.DiskMiB+p.Caps.DiskIOPS == 0 {
		caps = "no caps"
	}
	return fmt.Sprintf("%d replicas %s, %s; %s, %d %s, %s API, %s, %v",
		p.Replicas, cores, caps, p.Size, p.Connections, clients, p.API, p.Mix, p.Duration)
}

type printer func(name, format string, args ...any)

func (r result) print(out io.Writer) {
	line := printer(func(name, format string, args ...any) {
		fmt.Fprintf(out, "%-8s%s\n", name, fmt.Sprintf(format, args...))
	})
	fmt.Fprintf(out, "\n%s, %s: %s\n", r.Side, r.Scenario, r.Setup)
	if r.Load != nil && r.Seconds > 0 {
		r.printLoad(line)
		r.printRecovery(line)
		if r.Load.Fleet != nil {
			r.printFleet(line)
		}
		r.printCosts(line)
	} else if r.Error == "" {
		line("idle", "the busiest replica: %.1f%% of a core; link %.0f kB/s in, %.0f out; device %.2f GB a day, in %.1f writes/s", 100*r.most(cpu)/r.Seconds,
			r.most(bytesIn)/r.Seconds/1e3, r.most(bytesOut)/r.Seconds/1e3, r.most(diskBytes)/r.Seconds*86400/1e9, r.most(writes)/r.Seconds)
		line("", "the mean: %.1f%% of a core; link %.0f kB/s each way", 100*r.total(cpu)/r.Seconds/float64(len(r.Replicas)),
			r.total(bytesOut)/r.Seconds/1e3/float64(len(r.Replicas)))
	}
	if r.Profile != "" {
		line("profile", "go tool pprof -top %s", r.Profile)
	}
	switch {
	case r.Error != "":
		line("FAILED", "%s", r.Error)
	case r.Load != nil && r.Load.NewEpoch:
		line("checks", "no wrong answer, but a NEW EPOCH announced possible loss")
	case r.Load != nil:
		line("checks", "no wrong answer")
	}
}

func millis(m bench.Millis) string {
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%.0f", float64(m)), "+"))
}

func failedPercent(w bench.Waits) float64 {
	return 100 * float64(w.Failed) / float64(max(w.Answered+w.Failed, 1))
}

func (r result) printLoad(line printer) {
	l := r.Load
	var failures, kinds, course []string
	for _, kind := range slices.Sorted(maps.Keys(l.Failures)) {
		failures = append(failures, fmt.Sprintf("; %d %s", l.Failures[kind], kind))
	}
	line("load", "served %.0f ops/s of %.0f offered; %.2f%% failed%s", l.Throughput, l.Offered, failedPercent(l.All), strings.Join(failures, ""))
	line("waits", "p50 %v p99 %v p99.9 %v max %v ms; longest with no write %s ms; %d tried a second replica; %d leases lost",
		l.All.P50, l.All.P99, l.All.P999, l.All.Max, millis(l.LongestStall), l.Repeated, l.LeasesLost)
	for _, name := range slices.Sorted(maps.Keys(l.Operations)) {
		kinds = append(kinds, fmt.Sprintf("%s %s/%s", name, millis(l.Operations[name].P50), millis(l.Operations[name].P99)))
	}
	line("p50/p99", "%s", strings.Join(kinds, ", "))
	step := (len(l.Series) + seriesLength - 1) / seriesLength
	for seconds := range slices.Chunk(l.Series, step) {
		var worst bench.Millis
		for _, second := range seconds {
			worst = max(worst, second.Waits.P99)
		}
		course = append(course, millis(worst))
	}
	line("course", "the worst second's p99 in each %d s: %s", step, strings.Join(course, " "))
	if l.WatchEvents > 0 {
		line("watches", "%d events, %d restarts, %d behind at the end", l.WatchEvents, l.WatchesRestarted, l.WatchesBehind)
	}
}

func (r result) printRecovery(line printer) {
	if f := r.Fault; f != nil {
		line("fault", "from %.1f to %.1f s %s", f.Began, f.Ended, f.Hit)
		line("after", "first write %s s; four fifths of the load %s s; 99%% %s s, and within 300 ms %s s; all serve %s s",
			r.after(f.FirstWrite), r.after(f.FourFifths), r.after(f.Served), r.after(f.Prompt), r.after(f.AllServe))
	}
	if r.Peak > 0 {
		renewals := r.Load.Operations["renew"]
		line("excess", "offered %.2g times the peak of %.0f ops/s; within 300 ms: %.0f%% of the peak, and %.0f%% of renewals; failures took p50 %s p99 %s ms",
			r.Load.Offered/r.Peak, r.Peak, 100*r.Prompt/r.Peak, 100*renewals.Within(bench.PromptMillis)/float64(max(renewals.Answered+renewals.Failed, 1)),
			millis(r.Load.Failing.P50), millis(r.Load.Failing.P99))
	}
}

func (r result) after(seconds float64) string {
	if seconds == never {
		return fmt.Sprintf(">%.0f", r.Seconds-r.Fault.Ended)
	}
	return fmt.Sprintf("%.1f", seconds)
}

func (r result) printCosts(line printer) {
	cores := ""
	if r.total(busy) > 0 {
		cores = fmt.Sprintf("; with all else on their cores, %.0f and %.2f", r.microsEach(busy), r.most(busy)/r.Seconds)
	}
	line("cpu", "%.1f us/op, and %.2f cores on the busiest replica%s", r.microsEach(cpu), r.most(cpu)/r.Seconds, cores)
	if g := (result{Replicas: r.Gateways}); len(r.Gateways) > 0 {
		line("gateway", "%.1f us/op, %.2f cores and %.2f GB on the busiest gateway; with all else on their cores, %.0f and %.2f", 1e6*g.total(cpu)/r.operations(),
			g.most(cpu)/r.Seconds, g.most(memory)/1e9, 1e6*g.total(busy)/r.operations(), g.most(busy)/r.Seconds)
	}
	if r.total(bytesIn) > 0 {
		each := func(flow func(wire.Traffic) wire.Flow) string {
			return fmt.Sprintf("%.2f packets %.0f B", r.total(func(u use) float64 { return float64(flow(u.Traffic).Packets) })/r.operations(),
				r.total(func(u use) float64 { return float64(flow(u.Traffic).Bytes) })/r.operations())
		}
		line("per op", "from clients %s; to clients %s; between peers %s", each(func(t wire.Traffic) wire.Flow { return t.FromClients }),
			each(func(t wire.Traffic) wire.Flow { return t.ToClients }), each(func(t wire.Traffic) wire.Flow { return t.ToPeers }))
		var links []string
		for _, u := range r.Replicas {
			links = append(links, fmt.Sprintf("%.1f/%.1f", r.mbit(bytesIn(u)), r.mbit(bytesOut(u))))
		}
		line("links", "Mbit/s in/out: %s; %.0f packets dropped", strings.Join(links, " "), r.total(func(u use) float64 { return float64(u.Traffic.Dropped) }))
	}
	line("disk", "%.1f B for a changed byte; at most %.1f MiB/s, %.0f writes/s, %.2f GB of files and %.2f GB of memory", r.amplification(),
		r.most(diskBytes)/r.Seconds/(1<<20), r.most(writes)/r.Seconds,
		r.most(fileBytes)/1e9, r.most(memory)/1e9)
	g := r.Load.Generator
	line("rig", "generator late p99 %v max %v ms, %.0f us/op, its cores %.0f%% busy; wire late p99 %.1f max %.1f ms, %.2f cores; %.1f%% stolen",
		g.Lateness.P99, g.Lateness.Max, g.PerOperation, 100*r.Rig.LoadBusy, r.Rig.WireLateP99, r.Rig.WireLateMax, r.Rig.WireCores, 100*r.Rig.Stolen)
}

// printTable has a row for each run, with those of one side together.
func printTable(out io.Writer, results []result) {
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nside\tscenario\tops/s\tin 300\tfail%\tp50\tp99\tp99.9\tstall\tus/op\tMbit\tdisk\tlate\tstolen%\twrite\t4/5\t99%\tprompt\tall\t")
	sides := func(r result) int {
		return slices.IndexFunc(results, func(first result) bool { return first.Side == r.Side && first.Scenario == r.Scenario })
	}
	sorted := slices.SortedStableFunc(slices.Values(results), func(a, b result) int { return sides(a) - sides(b) })
	for _, r := range sorted {
		fmt.Fprintf(table, "%s\t%s\t", r.Side, r.Scenario)
		switch l := r.Load; {
		case r.Error != "":
			fmt.Fprint(table, "FAILED", strings.Repeat("\t", 17))
		case l == nil:
			fmt.Fprintf(table, "\t\t\t\t\t\t\t\t%.2f%s", r.mbit(r.most(bytesOut)), strings.Repeat("\t", 9))
		default:
			fmt.Fprintf(table, "%.0f\t%.0f\t%.2f\t%s\t%s\t%s\t%s\t%.0f\t%.1f\t%.1f\t%s\t%.1f\t", l.Throughput, r.Prompt, failedPercent(l.All), millis(l.All.P50), millis(l.All.P99),
				millis(l.All.P999), millis(l.LongestStall), r.microsEach(cpu), r.mbit(max(r.most(bytesIn), r.most(bytesOut))), r.amplification(), millis(l.Generator.Lateness.P99), 100*r.Rig.Stolen)
			if f := r.Fault; f != nil {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t", r.after(f.FirstWrite), r.after(f.FourFifths), r.after(f.Served), r.after(f.Prompt), r.after(f.AllServe))
			} else {
				fmt.Fprint(table, "\t\t\t\t\t")
			}
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	printFleets(out, sorted)
}
