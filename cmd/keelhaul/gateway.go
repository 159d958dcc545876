package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

func gatewayCommand() *cobra.Command {
	var given gatewayFlags
	var file string
	work := func(ctx context.Context, progress func(uint64)) error {
		c := given
		if err := c.load(file); err != nil {
			return supervisor.Refuse(err)
		}
		if file != "" {
			c.Reread = func() (*gateway.Config, error) {
				again := given
				err := again.load(file)
				return &again.Config, err
			}
		}
		if err := supervisor.AwaitPorts(ctx, c.Listen, c.HTTP); err != nil {
			return supervisor.Refuse(err)
		}
		return gateway.Run(ctx, &c.Config, func(needs uint64) { progress(memoryFactor * needs) })
	}
	command := &cobra.Command{
		Use:   "gateway --listen ADDRESS --endpoints A,B,C",
		Short: "Hold clients' connections for a group",
		Long: `Serve clients as a replica's client port does, and pass their requests to the group in
batches. A gateway has no vote, no copy of the data and no secret, and writes no file. It
uses one replica at a time, and its clients keep their connections when it changes that.

Like "keelhaul serve" it is a supervisor and a worker, which SIGTERM or Ctrl-C stops.
If the group needs TLS, "keelhaul cert issue --gateway-for" makes its keys.`,
		Example: "  keelhaul gateway --keys keys/gw-12 --listen :2379 --endpoints n1:2379,n2:2389,n3:2399",
		Args:    cobra.NoArgs,
		Run: func(*cobra.Command, []string) {
			supervise("gateway", cmp.Or(given.Listen, filepath.Base(given.Keys)), work)
		},
	}
	given.add(command.Flags())
	command.Flags().StringVar(&given.Keys, "keys", "", "the directory of its keys (default: plain text)")
	command.Flags().StringVar(&file, "options", "", "a file with the flags but for --keys, as in a bundle")
	// Off by default: config.Config says what it gains, and when to use it.
	command.Flags().BoolVar(&given.InsecureClients, "insecure-clients", false, "without --keys, let clients use plain text, with all rights, on any address")
	command.MarkFlagsMutuallyExclusive("keys", "insecure-clients")
	for _, flag := range []string{"listen", "endpoints", "http", "advertise", "connection-memory"} {
		command.MarkFlagsMutuallyExclusive(flag, "options")
	}
	command.MarkFlagsOneRequired("listen", "options")
	command.MarkFlagsOneRequired("endpoints", "options")
	return command
}

// gatewayFlags may come from a file.
type gatewayFlags struct {
	gateway.Config
	memory string
}

func (c *gatewayFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&c.Listen, "listen", "", "the address for clients, as host:port or :port")
	flags.StringSliceVar(&c.Endpoints, "endpoints", nil, "some replicas' client addresses; it learns the others from them")
	flags.StringVar(&c.HTTP, "http", "", "the address for /readyz, /metrics and /status (default: two ports above --listen)")
	flags.StringSliceVar(&c.Advertise, "advertise", nil, "the gateways that clients are told of in place of the members, with this one (default: this one alone)")
	flags.StringVar(&c.memory, "connection-memory", "2GiB", "what open connections and calls may hold")
}

func (c *gatewayFlags) complete() error {
	bytes, err := humanize.ParseBytes(c.memory)
	if c.ConnectionMemory = int64(min(bytes, math.MaxInt64)); err != nil || bytes < 1<<20 {
		return fmt.Errorf("--connection-memory: %q is not a size of at least 1 MiB, such as 2GiB", c.memory)
	}
	return c.Complete()
}

// load completes the flags, which it first reads from a file if there is one.
func (c *gatewayFlags) load(file string) error {
	if file == "" {
		return c.complete()
	}
	damage, err := config.LoadGatewayOptions(file, c.Keys, func(words []string) error {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.SetOutput(io.Discard)
		c.add(flags)
		if err := flags.Parse(words); err != nil {
			return err
		} else if flags.NArg() > 0 {
			return fmt.Errorf("%q is no flag", flags.Arg(0))
		}
		return c.complete()
	})
	c.Damage = damage
	return err
}
