package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

func upCommand() *cobra.Command {
	var plan config.Plan
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole group on this machine",
		Long: `Make a group if the directory holds none, and run each replica as its own process
until Ctrl-C. A replica that you kill stays down, so that you can watch the rest.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			group, err := findOrMakeGroup(plan, command.Flags().Changed)
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			return runGroup(ctx, command.OutOrStdout(), plan.Dir, group)
		},
	}
	addPlanFlags(command, &plan, defaultDir)
	return command
}

// findOrMakeGroup returns the first replica's configuration.
func findOrMakeGroup(plan config.Plan, given func(flag string) bool) (*config.Config, error) {
	group, err := config.LoadPublic(config.Path(plan.Dir, 0))
	if errors.Is(err, fs.ErrNotExist) {
		configs, err := config.Init(plan, server.Format)
		if err != nil {
			return nil, err
		}
		return configs[0], nil
	}
	if err != nil {
		return nil, err
	}
	first := group.Replicas[0].Client
	if given("replicas") && plan.Replicas != len(group.Replicas) || given("base-port") && !strings.HasSuffix(first, fmt.Sprint(":", plan.BasePort)) {
		return nil, fmt.Errorf("%s holds a group of %d that starts at %s; drop the flag, or choose another --dir", plan.Dir, len(group.Replicas), first)
	}
	return group, nil
}

type replicaExit struct {
	seat int
	err  error
}

func runGroup(ctx context.Context, out io.Writer, dir string, group *config.Config) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	defer emptyRunDirectory(dir, len(group.Replicas))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	exits := make(chan replicaExit, len(group.Replicas))
	for seat := range group.Replicas {
		running.Go(func() { exits <- replicaExit{seat, runReplica(ctx, program, config.Path(dir, seat))} })
	}

	poll := time.NewTicker(100 * time.Millisecond)
	defer poll.Stop()
	for left, ready := len(group.Replicas), false; left > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-poll.C:
			if ready = countServing(survey(ctx, group.Replicas)) >= left; ready {
				poll.Stop()
				announce(out, dir, group)
			}
		case exit := <-exits:
			name := group.Replicas[exit.seat].Name
			if ctx.Err() != nil {
				return nil
			}
			if !ready && exit.err != nil {
				return fmt.Errorf("%s did not start: %w", name, exit.err)
			}
			left--
			fmt.Fprintf(out, "%s has ended. To start it again: keelhaul serve --config %s\n", name, config.Path(dir, exit.seat))
		}
	}
	return errors.New("every replica has ended")
}

// emptyRunDirectory leaves nothing of the group in memory, so its next start is like a boot of all its machines.
func emptyRunDirectory(dir string, replicas int) {
	for seat := range replicas {
		if c, err := config.LoadPublic(config.Path(dir, seat)); err == nil {
			_ = os.Remove(server.RunFile(c)) // a file that stays is of no use to another group
		}
	}
}

func runReplica(ctx context.Context, program, configuration string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	serve := exec.CommandContext(ctx, program, "serve", "--config", configuration)
	serve.Stdout, serve.Stderr, serve.SysProcAttr = os.Stdout, os.Stderr, supervisor.EndsWithParent()
	serve.Cancel = func() error { return serve.Process.Signal(syscall.SIGTERM) }
	serve.WaitDelay = 10 * time.Second
	return serve.Run()
}

func announce(out io.Writer, dir string, group *config.Config) {
	var endpoints []string
	for _, r := range group.Replicas {
		endpoints = append(endpoints, r.Client)
	}
	fmt.Fprintf(out, `
The group is serving. Ctrl-C stops it.

  endpoints  %s
  try        etcdctl --endpoints %s put feeder/7 open
  look       keelhaul status --dir %s

`, strings.Join(endpoints, ","), group.ClientURL(0), dir)
}
