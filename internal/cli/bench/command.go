package bench

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/client"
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

The data stays in the group, under --prefix. Give its --seed to use it again.`

const examples = `  keelhaul bench --size 100MB --rate 5000 --duration 10s
  keelhaul bench --endpoints a:2379,b:2379,c:2379 --api keelhaul --mix writes --peak

  # One run from two load processes, with a connection for each controller.
  keelhaul bench --seed 7 --load-only
  at=$(( $(date +%s) + 30 ))
  for i in 1 2; do
    keelhaul bench --seed 7 --connections 20000 --shard $i/2 --start-at $at --json > $i.json &
  done; wait
  keelhaul bench merge 1.json 2.json`

// options are the flags that are not yet in the form that a run needs.
type options struct {
	endpoints, regions  []string
	prefix, size, shard string
	caCert, cert, key   string
	json                bool
}

// ballast is never touched, so never resident: it only makes the collector run less often.
var ballast []byte

// Command is `keelhaul bench`. Running it tunes the whole process's heap.
func Command() *cobra.Command { return HookedCommand(Hooks{}) }

// HookedCommand is [Command] with hooks.
func HookedCommand(hooks Hooks) *cobra.Command {
	command := newCommand(config{Hooks: hooks})
	command.PreRun = func(*cobra.Command, []string) {
		ballast = make([]byte, 512<<20)
		heap.UseHugePages(2 * len(ballast))
	}
	return command
}

func newCommand(c config) *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "bench", Short: "Measure a group, or etcd, under load, checking every answer",
		Long: help, Example: examples, Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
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
	f.StringVar(&c.API, "api", "etcd", "etcd, or keelhaul for Keelhaul's own client")
	f.StringVar(&o.prefix, "prefix", "bench/", "where the keys go")
	f.StringArrayVar(&o.regions, "region", nil, "`PREFIX=ENDPOINT,...` of one of several groups; each gets the whole size and rate")
	f.IntVar(&c.Connections, "connections", 0, "connections, spread over the endpoints (default 1000, or 18 with --api keelhaul)")
	f.StringVar(&o.caCert, "cacert", "", "use TLS, and trust this authority's certificate")
	f.StringVar(&o.cert, "cert", "", "the client's certificate")
	f.StringVar(&o.key, "key", "", "the client's private key")

	f.StringVar(&c.Mix, "mix", "grid", "grid, writes or reads")
	f.StringVar(&o.size, "size", "2GB", "keys and values to load")
	f.Uint32Var(&c.Seed, "seed", 0, "names the data, which is loaded only if the group lacks it (default random)")
	f.BoolVar(&c.LoadOnly, "load-only", false, "stop when the data is loaded")
	f.IntVar(&c.ValueSize, "value-size", 224, "bytes in a value; a key has 32")
	f.BoolVar(&c.ValueSpread, "value-spread", false, "draw values from 30 B to 50 KB instead, with about the same mean")
	f.IntVar(&c.Controllers, "controllers", 20_000, "controllers, each with a lease")
	f.IntVar(&c.Counters, "counters", 100_000, "counters; too few make a compare-and-set loop collapse")
	f.IntVar(&c.Watches, "watches", 0, "watches (default as the mix says)")
	f.DurationVar(&c.LeaseTTL, "lease-ttl", 0, "a lease's time to live (default longer than the run)")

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

	f.StringVar(&o.shard, "shard", "1/1", "be load process `I/N`, with that share of the rate, controllers, connections and watches")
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
	if !f.Changed("connections") {
		c.Connections = 1000
		if c.API == "keelhaul" {
			c.Connections = max(18, c.Shards)
		}
	}
	// In a closed loop a long wait is the queue that was asked for. Repeating
	// requests then would only lower the peak of the slower system.
	if c.Peak && !f.Changed("retry-after") {
		c.RetryAfter = 0
	}
	return c.validate()
}

func (o *options) run(command *cobra.Command, c config) error {
	groups, err := o.groups()
	if err != nil {
		return err
	}
	secure, err := o.tls(c)
	if err != nil {
		return err
	}
	dial := dialEtcd
	if c.API == "keelhaul" {
		dial = dialKeelhaul
	}
	drivers, hangUp, err := dial(c, groups, secure)
	if err != nil {
		return err
	}
	defer hangUp()

	p := newProgress(command.ErrOrStderr())
	report, err := run(command.Context(), c, drivers, p)
	p.close()
	if err != nil {
		return err
	}
	if c.LoadOnly {
		fmt.Fprintf(command.ErrOrStderr(), "%s records are loaded; use them with --seed %d\n", humanize.Comma(int64(c.records())), c.Seed)
		return nil
	}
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

// tls returns each connection's configuration, which is nil for plain text.
func (o *options) tls(c config) (_ []*tls.Config, err error) {
	var shared *tls.Config
	if o.caCert != "" || o.cert != "" {
		shared, err = client.LoadTLS(o.caCert, o.cert, o.key)
	}
	each := slices.Repeat([]*tls.Config{shared}, c.connections())
	for i := 0; i < len(each) && c.Secure != nil && err == nil; i++ {
		each[i], err = c.Secure(i)
	}
	return each, err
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
	if report.Unchecked != "" {
		return errors.New("the run is not fully checked: " + report.Unchecked)
	}
	return nil
}
