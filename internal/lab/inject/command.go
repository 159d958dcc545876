package inject

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// Command returns `keelhaul-lab inject`.
func Command() *cobra.Command {
	var order Order
	var config, data, mark, runDir, gateway string
	about := "Corrupt the memory or the files of a replica on this machine, and print what was done.\n\nFaults:\n"
	for _, f := range faults {
		about += fmt.Sprintf("  %-13s %s\n", f.name, f.about)
	}
	command := &cobra.Command{
		Use:   "inject FAULT --config DIR/rN.toml",
		Short: "Corrupt a replica's memory or files from outside",
		Long:  about,
		Example: `  keelhaul-lab inject memory --config group/r3.toml --in small --count 100 --bytes 8
  keelhaul-lab inject scribble --config group/r3.toml --in mark
  keelhaul-lab inject save --config group/r3.toml --copy /tmp/r3
  keelhaul-lab inject restore --config group/r4.toml --copy /tmp/r3`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			replica, err := cluster.FindAt(config, data, mark)
			if gateway != "" {
				if replica, err = cluster.FindGateway(gateway), nil; args[0] != "memory" && args[0] != "counters" {
					err = errors.New("a gateway has only memory, so the fault must be memory or counters")
				}
			}
			if err != nil {
				return err
			}
			replica.RunDir = runDir
			order.Fault, order.Seed = args[0], cmp.Or(order.Seed, rand.Uint64N(1e9))
			fmt.Fprintln(command.OutOrStdout(), "seed", order.Seed)
			return Apply(replica, order, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&config, "config", "", "the replica's configuration file")
	flags.StringVar(&data, "data-dir", "", "its data directory, if serve was given one")
	flags.StringVar(&mark, "mark", "", "its mark, if serve was given one")
	flags.StringVar(&runDir, "run-dir", "", "its run directory, if serve was given one")
	flags.StringVar(&order.In, "in", "", "for memory: heap, runtime, small (both) or chunks; for files: mark, data, run, config, keys, spares, or part of a data file's path, such as pieces- or map- (default mark and data)")
	flags.IntVar(&order.Count, "count", 1, "how many places, files or counters to hit")
	flags.IntVar(&order.Bytes, "bytes", 0, "random bytes at each place (default one flipped bit)")
	flags.BoolVar(&order.Supervisor, "supervisor", false, "hit the supervisor's memory, not the worker's")
	flags.StringVar(&order.Copy, "copy", "", "the directory that save fills and restore reads")
	flags.Int64Var(&order.At, "at", 0, "for overflow-seal on many replicas at once: forge now, and show it at this Unix time")
	flags.Uint64Var(&order.Seed, "seed", 0, "fixes every choice (default random)")
	flags.StringVar(&gateway, "gateway", "", "hit the gateway that has this --listen, and not a replica")
	command.MarkFlagsOneRequired("config", "gateway")
	command.MarkFlagsMutuallyExclusive("config", "gateway")
	return command
}
