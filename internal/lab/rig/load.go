package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

// generatorCommand is this program's own `keelhaul bench`, so that every side gets the same load.
func generatorCommand() *cobra.Command {
	var garbage uint64
	command := bench.HookedCommand(func() { reserveHeap(garbage) })
	command.Flags().Uint64Var(&garbage, "garbage", 0, "bytes to allocate before the first collection")
	command.Hidden = true
	return command
}

// generator is a command that has not been started. Of two equal flags, the later wins.
func (r *run) generator(ctx context.Context, cores []int, nicer int, flags ...string) *exec.Cmd {
	args := append(pinned(cores, urgency+nicer), fmt.Sprintf("/proc/%d/exe", os.Getpid()), "measure", "bench", "--json", "--cued", "--processes", "1",
		"--endpoints", strings.Join(r.entrances(), ","), "--seed", fmt.Sprint(r.seed), "--size", r.Size)
	if !r.Plain {
		args = append(args, "--authority", r.group.Dir(), fmt.Sprint("--all-rights=", r.AllRights))
	}
	command := exec.CommandContext(ctx, args[0], append(args[1:], flags...)...)
	command.Stderr = new(strings.Builder)
	return command
}

func (r *run) preload(ctx context.Context) error {
	loader := r.generator(ctx, r.Cores.Load, 0, slices.Concat(r.BenchFlags, []string{"--load-only", "--connections", fmt.Sprint(4 * r.Replicas)})...)
	return bench.Explain(loader, loader.Run())
}

func (r *run) shards() int {
	connections := r.Connections
	switch r.API {
	case "keelhaul":
		connections *= 2 // its client also connects to a second replica
	case "clientv3":
		connections *= max(r.Replicas, r.Gateways)
	}
	return (connections + bench.ProcessConnections - 1) / bench.ProcessConnections
}

// startLoad returns when every controller has its connection and its lease.
func (r *run) startLoad(ctx context.Context, flags []string) (*bench.Processes, error) {
	if !r.fleet() {
		flags = append(flags, "--connections", fmt.Sprint(r.Connections), "--ramp", (r.WarmUp / 2).String())
	}
	return bench.StartProcesses(ctx, r.shards(), func(ctx context.Context, i int) *exec.Cmd {
		shard := r.generator(ctx, r.Cores.shard(i, r.shards()), 0, slices.Concat([]string{
			"--shard", fmt.Sprint(i+1, "/", r.shards()), "--api", r.API, "--mix", r.Mix,
			"--garbage", fmt.Sprint(r.garbage()), "--controllers", fmt.Sprint(r.Controllers),
			"--warm-up", r.WarmUp.String(), "--duration", r.Duration.String(),
		}, flags, r.BenchFlags)...)
		if r.fleet() {
			shard.Env = append(os.Environ(), bench.Threads(len(r.Cores.Load), r.shards()))
		}
		return shard
	})
}
