package main

import (
	"context"
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

func gatewayCommand() *cobra.Command {
	var c gateway.Config
	var memory string
	work := func(ctx context.Context, progress func(uint64)) error {
		bytes, err := humanize.ParseBytes(memory)
		if c.ConnectionMemory = int64(min(bytes, math.MaxInt64)); err != nil || bytes < 1<<20 {
			return supervisor.Refuse(fmt.Errorf("--connection-memory: %q is not a size of at least 1 MiB, such as 2GiB", memory))
		}
		if err := c.Complete(); err != nil {
			return supervisor.Refuse(err)
		}
		if err := supervisor.AwaitPorts(ctx, c.Listen, c.HTTP); err != nil {
			return supervisor.Refuse(err)
		}
		return gateway.Run(ctx, &c, func(needs uint64) { progress(memoryFactor * needs) })
	}
	command := &cobra.Command{
		Use:   "gateway --listen ADDRESS --endpoints A,B,C",
		Short: "Hold clients' connections for a group",
		Long: `Serve clients as a replica's client port does, and pass their requests to the group in
batches. A gateway has no vote, no copy of the data and no secret, and writes no file. It
uses one replica at a time, and its clients keep their connections when it changes that.

Like "keelhaul serve" it is a supervisor and a worker, which SIGTERM or Ctrl-C stops.
If the group needs TLS, "keelhaul cert issue --gateway-for" makes its keys.`,
		Example: "  keelhaul gateway --keys keys/gw-12 --listen :2379 --endpoints n1:2379,n2:2379,n3:2379",
		Args:    cobra.NoArgs,
		Run:     func(*cobra.Command, []string) { supervise("gateway", c.Listen, work) },
	}
	flags := command.Flags()
	flags.StringVar(&c.Listen, "listen", "", "the address for clients, as host:port or :port")
	flags.StringSliceVar(&c.Endpoints, "endpoints", nil, "some replicas' client addresses; it learns the others from them")
	flags.StringVar(&c.Keys, "keys", "", "the directory of its keys (default: plain text)")
	flags.StringVar(&c.HTTP, "http", "", "the address for /readyz, /metrics and /status (default: two ports above --listen)")
	flags.StringSliceVar(&c.Advertise, "advertise", nil, "the gateways that clients are told of in place of the members, this one first (default: this one alone)")
	flags.StringVar(&memory, "connection-memory", "2GiB", "what open connections and calls may hold")
	// Off by default: config.Config says what it gains, and when to use it.
	flags.BoolVar(&c.InsecureClients, "insecure-clients", false, "without --keys, let clients use plain text, with all rights, on any address")
	command.MarkFlagsMutuallyExclusive("keys", "insecure-clients")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
	return command
}
