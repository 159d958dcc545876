package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/base/heap"
)

const help = `Play a region's field controllers against a group, and check every answer.

It loads fresh random setpoints, gives each controller a lease, and offers a mix:

            read  renew  compare-and-set  add  put
  grid       40%    25%              20%  15%
  writes     10%     5%              15%  20%  50%
  reads      70%    25%               5%             and 5,000 watches

One operation is one thing that a controller wants done, whatever it takes:

  read             A linearizable read of one setpoint, chosen by Zipf 0.99.
  renew            One renewal of the controller's lease.
  compare-and-set  One transaction against the version last known, which returns
                   the current record if it loses. Losing is an answer too.
  add              One is added to a counter, chosen uniformly. etcd's API has no
                   add, so there it is a compare-and-set against the total last
                   known, repeated until it wins, and still one operation.
  put              One setpoint is overwritten.

Watches follow the hottest setpoints, one each. Their events, and requests sent
again to another replica, are not operations.

Requests fall due at random at --rate, and a wait runs from then, however late the
request was sent. A failed request is infinitely slow. With --peak, --concurrency
requests are kept outstanding instead, and only the throughput means much.

A wrong answer ends the run with an error and no figures: a value that nobody wrote
to that key, a stale read, a compare-and-set that should have gone the other way,
a counter that does not add up, a stamp that falls, a lease that ends early, or a
watch that skips or repeats a change.

The mix fleet is many quiet controllers, 200,000 unless you say otherwise. Each has
a connection of its own, renews a lease of 30 s every 10 s, puts a report and reads
about once a minute, and watches its setpoint and one common signal. A dispatch
changes that signal every 5 s. If its connection or a stream ends, or a renewal has
no answer in 5 s, a controller goes to another endpoint, with gRPC's back-off, and
resumes its watches. It is back when its lease is renewed and both are open.
After the run every setpoint is changed once. The run fails, but keeps its figures,
if a controller has not had that and every dispatch within a minute.

With --authority, each controller has a certificate with only its own rights.

The data stays in the group, under --prefix. Give its --seed to use it again.`

const examples = `  keelhaul bench --size 100MB --rate 5000 --duration 10s
  keelhaul bench --endpoints a:2379,b:2379,c:2379 --api keelhaul --mix writes --peak
  keelhaul bench --mix fleet --controllers 15000 --size 100MB --authority north --endpoints a:2379,b:2379,c:2379

  # One run from two machines, whose clocks agree, with a connection for each controller.
  keelhaul bench --seed 7 --load-only
  at=$(( $(date +%s) + 30 ))
  for i in 1 2; do
    keelhaul bench --seed 7 --connections 20000 --shard $i/2 --start-at $at --json > $i.json &
  done; wait
  keelhaul bench merge 1.json 2.json`

// options are the flags that are not yet in the form that a run needs.
type options struct {
	endpoints, regions    []string
	prefix, size, shard   string
	caCert, cert, key     string
	authority             string
	json, allRights, cued bool
	processes             int
	// ready is called before a process says that it is.
	ready func()
}

// ballast is never touched, so never resident: it only makes the collector run less often.
var ballast []byte

// Command is `keelhaul bench`. Running it tunes the whole process's heap.
func Command() *cobra.Command { return HookedCommand(func() {}) }

// HookedCommand is [Command] for [StartProcesses]. It calls ready when the leases and watches are in place.
func HookedCommand(ready func()) *cobra.Command {
	command := newCommand(config{}, ready)
	command.PreRun = func(command *cobra.Command, _ []string) {
		// A fleet's heap is large enough as it is, and its processes are many.
		if command.Flag("mix").Value.String() != fleetMix {
			ballast = make([]byte, 512<<20)
			heap.UseHugePages(2 * len(ballast))
		}
	}
	return command
}

func newCommand(c config, ready func()) *cobra.Command {
	o := options{ready: ready}
	command := &cobra.Command{
		Use: "bench", Short: "Measure a group, or etcd, under load, checking every answer",
		Long: help, Example: examples, Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if o.cued {
				c.cue = func() (time.Time, error) {
					o.ready()
					return awaitCue(command.InOrStdin(), command.OutOrStdout())
				}
			}
			if err := o.complete(&c, command.Flags()); err != nil {
				return err
			}
			return o.run(command, c)
		},
	}
	o.bind(&c, command.Flags())
	command.PersistentFlags().BoolVar(&o.json, "json", false, "print the report as JSON, with a series by the second")
	command.MarkFlagsMutuallyExclusive("peak", "rate")
	command.MarkFlagsMutuallyExclusive("peak", "burst")
	command.MarkFlagsMutuallyExclusive("value-spread", "value-size")
	command.MarkFlagsMutuallyExclusive("region", "endpoints")
	command.MarkFlagsMutuallyExclusive("region", "prefix")
	command.MarkFlagsMutuallyExclusive("authority", "cacert")
	command.MarkFlagsMutuallyExclusive("authority", "cert")
	command.MarkFlagsRequiredTogether("cert", "key")
	command.AddCommand(&cobra.Command{
		Use: "merge REPORT.json...", Short: "Join the reports of a run's shards", Args: cobra.MinimumNArgs(1), SilenceUsage: true,
		RunE: func(command *cobra.Command, paths []string) error { return o.merge(command.OutOrStdout(), paths) },
	})
	return command
}

func (o *options) bind(c *config, f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringSliceVar(&o.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "the replicas' client addresses; list them all, to spread the load")
	f.StringVar(&c.API, "api", "etcd", "etcd, clientv3 for etcd's real client, or keelhaul for Keelhaul's own")
	f.StringVar(&o.prefix, "prefix", "bench/", "where the keys go")
	f.StringArrayVar(&o.regions, "region", nil, "`PREFIX=ENDPOINT,...` of one of several groups; each gets the whole size and rate")
	f.IntVar(&c.Connections, "connections", 0, "connections, spread over the endpoints (default 1000, or 18 with --api keelhaul)")
	f.StringVar(&o.caCert, "cacert", "", "use TLS, and trust this authority's certificate")
	f.StringVar(&o.cert, "cert", "", "the client's certificate")
	f.StringVar(&o.key, "key", "", "the client's private key")
	f.StringVar(&o.authority, "authority", "", "use TLS, with a certificate for each connection from the authority in this `DIR`, which init made")
	f.BoolVar(&o.allRights, "all-rights", false, "with --authority, give every certificate all rights")

	f.StringVar(&c.Mix, "mix", "grid", "grid, writes, reads or fleet")
	f.StringVar(&o.size, "size", "2GB", "keys and values to load")
	f.Uint32Var(&c.Seed, "seed", 0, "names the data, which is loaded only if the group lacks it (default random)")
	f.BoolVar(&c.LoadOnly, "load-only", false, "stop when the data is loaded")
	f.IntVar(&c.ValueSize, "value-size", 224, "bytes in a value; a key has 32")
	f.BoolVar(&c.ValueSpread, "value-spread", false, "draw values from 30 B to 50 KB instead, with about the same mean")
	f.IntVar(&c.Controllers, "controllers", 0, "controllers, each with a lease (default 20000, or 200000 in a fleet)")
	f.IntVar(&c.Counters, "counters", 100_000, "counters; too few make a compare-and-set loop collapse")
	f.IntVar(&c.Watches, "watches", 0, "watches (default as the mix says)")
	f.DurationVar(&c.LeaseTTL, "lease-ttl", 0, "a lease's time to live (default longer than the run, or 30s in a fleet)")

	f.Float64Var(&c.Rate, "rate", 50_000, "operations offered each second")
	f.Float64Var(&c.Burst, "burst", 1, "offer this multiple of the mean for the first 100 ms of each second")
	f.IntVar(&c.Outstanding, "outstanding", 50_000, "requests that may wait at once, in each region and shard; any more fail unsent")
	f.BoolVar(&c.Peak, "peak", false, "find the peak throughput in a closed loop")
	f.IntVar(&c.Concurrency, "concurrency", 4096, "requests kept outstanding with --peak")
	f.DurationVar(&c.WarmUp, "warm-up", 5*time.Second, "load that is checked but not measured")
	f.DurationVar(&c.Ramp, "ramp", 0, "raise the rate from nothing over this much of the warm-up")
	f.DurationVar(&c.Duration, "duration", time.Minute, "how long to measure")
	f.DurationVar(&c.RetryAfter, "retry-after", 300*time.Millisecond, "with --api etcd, try another replica as well after this long, and each time the wait doubles; 0 sends each request once, and is the default with --peak")
	f.DurationVar(&c.HedgeAfter, "hedge-after", 0, "with --api keelhaul, the clients' HedgeAfter (default the client's own)")
	f.DurationVar(&c.GiveUpAfter, "give-up-after", 5*time.Second, "when a request fails")
	f.DurationVar(&c.ReconnectAt, "reconnect-at", 0, "with --api etcd, break every connection this far into the measurement, and make it again at once")

	f.StringVar(&o.shard, "shard", "1/1", "be share `I/N` of a run, with that much of the rate, controllers, connections and watches")
	f.IntVar(&o.processes, "processes", 0, "divide this share among so many processes, and sum their reports (default 1, or one for each 10,000 of a fleet)")
	f.BoolVar(&o.cued, "cued", false, "print a line when ready, and read when to begin")
	f.Lookup("cued").Hidden = true
	f.Int64Var(&c.StartAt, "start-at", 0, "begin the warm-up at this Unix time")
	f.StringSliceVar(&c.Metrics, "metrics", nil, "the replicas' /metrics URLs, to report their CPU and memory")
}

func (o *options) complete(c *config, f *pflag.FlagSet) (err error) {
	if c.Size, err = humanize.ParseBytes(o.size); err != nil {
		return fmt.Errorf("--size is like 2GB or 200MiB, not %q", o.size)
	}
	if _, err := fmt.Sscanf(o.shard, "%d/%d", &c.Shard, &c.Shards); err != nil {
		return fmt.Errorf("--shard is like 1/4, not %q", o.shard)
	}
	for name, value := range map[string]int64{
		"lease-ttl": int64(c.LeaseTTL), "hedge-after": int64(c.HedgeAfter), "reconnect-at": int64(c.ReconnectAt), "start-at": c.StartAt,
	} {
		if f.Changed(name) && value == 0 {
			return fmt.Errorf("--%s is zero; leave the flag out if you mean its default", name)
		}
	}
	if c.Watches < 0 {
		return errors.New("--watches is negative")
	}
	if !f.Changed("seed") {
		c.Seed = rand.Uint32()
	}
	if !f.Changed("watches") {
		c.Watches = -1
	}
	if !f.Changed("controllers") {
		c.Controllers = DefaultControllers(c.Mix)
	}
	if err := o.divide(c, f); err != nil {
		return err
	}
	if !f.Changed("connections") {
		c.Connections = 1000
		if c.API == "keelhaul" {
			c.Connections = max(18, c.Shards*o.processes)
		}
	}
	// In a closed loop a long wait is the queue that was asked for. Repeating
	// requests then would only lower the peak of the slower system.
	if c.Peak && !f.Changed("retry-after") {
		c.RetryAfter = 0
	}
	return c.validate()
}

// DefaultControllers is how many a mix has.
func DefaultControllers(mix string) int {
	if mix == fleetMix {
		return 200_000
	}
	return 20_000
}

// divide chooses the number of processes, and refuses the flags that a fleet would ignore.
func (o *options) divide(c *config, f *pflag.FlagSet) error {
	if !f.Changed("processes") {
		o.processes = 1
	}
	if o.processes < 1 || o.processes > 1000 {
		return errors.New("--processes is from 1 to 1,000")
	}
	if o.allRights && o.authority == "" {
		return errors.New("--all-rights needs --authority")
	}
	if c.Mix != fleetMix {
		return nil
	}
	for _, name := range []string{"region", "connections", "counters", "watches", "rate", "burst", "outstanding", "peak", "concurrency", "ramp", "reconnect-at", "retry-after", "hedge-after"} {
		if f.Changed(name) {
			return fmt.Errorf("--%s has no meaning in a fleet, whose load follows from --controllers", name)
		}
	}
	if !f.Changed("processes") && c.Shards > 0 {
		o.processes = max((c.Controllers-1)/c.Shards/ProcessConnections+1, 1)
	}
	return nil
}

func (o *options) run(command *cobra.Command, c config) error {
	groups, err := o.groups()
	if err != nil {
		return err
	}
	keys, err := o.credentials()
	if err != nil {
		return err
	}
	p := newProgress(command.ErrOrStderr())
	report, err := o.play(command.Context(), c, groups, keys, p)
	p.close()
	if err != nil {
		return err
	}
	if c.LoadOnly {
		fmt.Fprintf(command.ErrOrStderr(), "%s records are loaded; use them with --seed %d\n", humanize.Comma(int64(c.records())), c.Seed)
		return nil
	}
	report.Rights = keys.rights()
	return o.print(command.OutOrStdout(), report)
}

// groups returns each group's endpoints by its key prefix.
func (o *options) groups() (map[string][]string, error) {
	groups := map[string][]string{}
	if len(o.regions) == 0 {
		groups[o.prefix] = o.endpoints
	}
	for _, region := range o.regions {
		prefix, endpoints, _ := strings.Cut(region, "=")
		if endpoints == "" || groups[prefix] != nil {
			return nil, fmt.Errorf("--region is like north/=a:2379,b:2379, with a prefix of its own, not %q", region)
		}
		groups[prefix] = strings.Split(endpoints, ",")
	}
	for _, endpoints := range groups {
		if len(endpoints) == 0 {
			return nil, errors.New("--endpoints is empty")
		}
		for i, endpoint := range endpoints {
			endpoints[i] = strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://")
		}
	}
	return groups, nil
}

func (o *options) merge(out io.Writer, paths []string) error {
	parts := make([]Report, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &parts[i]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	report, err := Merge(parts)
	if err != nil {
		return err
	}
	return o.print(out, report)
}

func (o *options) print(out io.Writer, report Report) error {
	if !o.json {
		report.print(out)
	} else if err := json.NewEncoder(out).Encode(report); err != nil {
		return err
	}
	return report.Incomplete()
}
