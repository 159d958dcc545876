// Package rig is `keelhaul-lab measure`, which [Command] returns. It measures builds of the server, or
// etcd, on one machine that is divided up to look like a group of cheap ones.
//
// The command builds each side, and starts this program again for every run, in namespaces of its own.
// There a [run] starts the wire, the group and the load generators, plays a scenario, and reads its meters.
package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

const help = `Measure a fresh group of pinned replicas with slow links and disks, under the load of
"keelhaul bench", with every answer checked. It needs Linux and root, and leaves only its
logs and reports behind. bench/README.md explains the figures.

Flags after -- go to "keelhaul bench". It uses the cores that taskset gives it.

Scenarios, in which --hold replaces a fault's length:
`

const examples = `  keelhaul-lab measure --side main --side . --runs 3
  keelhaul-lab measure --mix writes --rate 100000 --api keelhaul
  keelhaul-lab measure --then '--mix reads' --then 'power-cut --duration 45s'
  keelhaul-lab measure peak --side etcd --side . -- --concurrency 1024
  keelhaul-lab measure --mix fleet --controllers 90000 die power-cut
  keelhaul-lab measure --mix fleet --gateways 12 --replica-cores 1 die --then gateway-dies
  keelhaul-lab measure --times-peak 3 --then 'stall --times-peak 0.9'
  taskset -c 4-7 keelhaul-lab measure --small --profile follower calm kill power-cut`

// small holds the defaults that --small changes.
var small = map[string]string{
	"replicas": "3", "size": "50MB", "controllers": "2000", "rate": "5000", "warm-up": "2s", "duration": "10s",
}

type options struct {
	plan
	sides, then []string
	runs        int
	small       bool
	json, logs  string
}

// Command returns `keelhaul-lab measure`.
func Command() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "measure [SCENARIO...] [-- BENCH_FLAGS]", Short: "Measure builds, or etcd, on cheap hardware, healthy and through faults",
		Long: help + describeScenarios(), Example: examples,
		RunE: func(command *cobra.Command, names []string) error {
			if dash := command.ArgsLenAtDash(); dash >= 0 {
				names, o.BenchFlags = names[:dash], names[dash:]
			}
			if len(names) == 0 {
				names = []string{"calm"}
			}
			if err := o.complete(command.Flags(), names); err != nil {
				return err
			}
			return o.measure(command, names)
		},
	}
	o.bind(command.Flags())
	command.AddCommand(insideCommand(), generatorCommand())
	return command
}

func (o *options) bind(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringArrayVar(&o.sides, "side", []string{"."}, "what to measure: . for this checkout, a commit, the path of a keelhaul program, or etcd; several take turns")
	f.IntVar(&o.runs, "runs", 1, "runs of each side in each scenario")
	f.BoolVar(&o.small, "small", false, "default to what fits four cores: 3 replicas, 50MB, 2,000 controllers, 5,000 ops/s, 10 s")

	o.window = window{Mix: "grid", Rate: 50_000, WarmUp: 10 * time.Second, Duration: time.Minute}
	o.window.bind(f)
	f.StringArrayVar(&o.then, "then", nil, "measure the same group again; `WORDS` may change the scenario and the six flags above, and add some after --")
	f.StringVar(&o.API, "api", "etcd", "etcd, clientv3 for etcd's real client, or keelhaul for Keelhaul's own")
	f.StringVar(&o.Size, "size", "2GB", "keys and values to load")
	f.IntVar(&o.Controllers, "controllers", 0, "controllers, each with a lease (default 20000, or 200000 in a fleet)")
	f.IntVar(&o.Connections, "connections", 0, "clients' connections (default one for each controller)")
	f.BoolVar(&o.Plain, "plain", false, "let clients use plain text, not TLS")
	f.BoolVar(&o.AllRights, "all-rights", false, "give each controller all rights, not only its own")

	f.IntVar(&o.Replicas, "replicas", 9, "the size of the group")
	f.IntVar(&o.ReplicaCores, "replica-cores", 0, "cores that each replica has to itself (default 2, or if there are too few, all share them all)")
	f.IntVar(&o.GroupCores, "group-cores", 0, "cores that all the replicas share, and nothing else; few make a group that a small machine can overload")
	f.IntVar(&o.Gateways, "gateways", 0, "gateways, which take all the clients; their links to those have no cap or delay")
	f.IntVar(&o.GatewayCores, "gateway-cores", 1, "cores that each gateway has to itself; with 0 it has one thread on the load's")
	f.IntVar(&o.Caps.LinkMbit, "link-mbit", 100, "Mbit that each replica may send, and receive, in a second; 0 is no cap")
	f.DurationVar(&o.Caps.RoundTrip, "round-trip", 10*time.Millisecond, "between replicas, and between a client and a replica")
	f.IntVar(&o.Caps.DiskMiB, "disk-mib", 40, "MiB that each replica may read, and write, in a second; 0 is no cap")
	f.IntVar(&o.Caps.DiskIOPS, "disk-iops", 3000, "reads, and writes, that each replica may make in a second; 0 is no cap")
	f.StringArrayVar(&o.Settings, "set", nil, "a `LINE` for every replica's configuration, such as 'quota = \"32GiB\"'")
	f.IntVar(&o.Victims, "victims", 0, "replicas that a fault hits (default the largest minority; for wipe-majority, the smallest majority)")
	f.BoolVar(&o.SpareLeader, "spare-leader", false, "hit only followers; otherwise the leader is among the victims")

	f.StringVar(&o.Profile, "profile", "", "profile the CPU (NAME.pprof) and the garbage (NAME.allocs) of the leader, a follower, a replica such as r2, or the last gateway")
	f.StringVar(&o.Disks, "disks", os.TempDir(), "where the disks' images go; in /dev/shm a sync takes no time")
	f.StringVar(&o.logs, "logs", "", "where logs, profiles and full reports go (default a new directory in bin/measure)")
	f.StringVar(&o.json, "json", "", "also write every run's figures to this `FILE`")
}

func (o *options) complete(f *pflag.FlagSet, names []string) (err error) {
	for name, value := range small {
		if o.small && !f.Changed(name) {
			err = errors.Join(err, f.Set(name, value))
		}
	}
	setsHistory := slices.ContainsFunc(o.Settings, func(line string) bool { return strings.HasPrefix(line, "history") })
	if o.small && !setsHistory { // so that the history is soon full, as it is in a long run
		o.Settings = append([]string{`history = "32MiB"`}, o.Settings...)
	}
	if !f.Changed("controllers") {
		o.Controllers = bench.DefaultControllers(o.Mix)
	}
	if o.Connections == 0 {
		o.Connections = o.Controllers
	}
	if o.logs == "" {
		o.logs = filepath.Join("bin", "measure", fmt.Sprint(time.Now().Format("0102-150405-"), os.Getpid()))
	}
	for _, name := range names {
		if _, err := o.planOf(name); err != nil {
			return err
		}
	}
	if err := errors.Join(err, o.validate()); err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return errors.New("measuring needs root, for namespaces, loop devices and control groups")
	}
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	o.Cores, err = o.divide(cores)
	return err
}

func (o *options) planOf(scenario string) (plan, error) {
	p := o.plan
	p.Name, p.Scenario = scenario, scenario
	if _, known := findScenario(scenario); !known {
		return p, fmt.Errorf("there is no scenario called %q", scenario)
	}
	if err := p.window.validate(); err != nil {
		return p, fmt.Errorf("%s: %w", scenario, err)
	}
	for _, words := range o.then {
		next, err := p.changed(words)
		if err != nil {
			return p, fmt.Errorf("--then %q: %w", words, err)
		}
		p.Then = append(p.Then, next)
	}
	for _, w := range append([]window{p.window}, p.Then...) {
		if s, _ := findScenario(w.Scenario); p.Gateways < s.gateways {
			return p, fmt.Errorf("%s needs --gateways, at least %d", s.name, s.gateways)
		}
	}
	return p, nil
}

// measure goes on after a run that fails, and ends with the summary.
func (o *options) measure(command *cobra.Command, names []string) (failures error) {
	ctx, out := command.Context(), command.OutOrStdout()
	programs, err := os.MkdirTemp("", "keelhaul-sides-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	sides, err := buildSides(ctx, o.sides, programs)
	if err != nil {
		return err
	}
	var results []result
	for _, name := range names {
		for turn := 0; turn < o.runs*len(sides) && ctx.Err() == nil; turn++ {
			p, _ := o.planOf(name) // complete has tried it
			p.Side = sides[turn%len(sides)]
			p.Logs = filepath.Join(o.logs, fmt.Sprintf("%d-%s", len(results)+1, name))
			fmt.Fprintf(command.ErrOrStderr(), "== %s, %s, run %d of %d; logs in %s\n", p.Side.Name, name, turn/len(sides)+1, o.runs, p.Logs)
			windows, err := isolate(ctx, p, command.ErrOrStderr())
			if err != nil {
				windows = []result{{Scenario: name, Error: err.Error()}}
			}
			for _, r := range windows {
				if r.Side = p.Side.Name; r.Error != "" {
					failures = errors.New("a run failed")
				}
				results = append(results, r)
				r.print(out)
			}
		}
	}
	if len(results) > 1 {
		printTable(out, results)
	}
	if o.json != "" {
		failures = errors.Join(failures, writeJSON(o.json, results))
	}
	return errors.Join(failures, ctx.Err())
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
