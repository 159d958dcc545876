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
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

func upCommand() *cobra.Command {
	var plan config.Plan
	var count int
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole group on this machine",
		Long: `Make a group if the directory holds none, and run each replica as its own process
until Ctrl-C. A replica that you kill stays down, so that you can watch the rest.
Members that "keelhaul member" adds or removes meanwhile are started or stopped.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			group, err := findOrMakeGroup(plan, command.Flags().Changed)
			if err != nil {
				return err
			}
			gateways, err := planGateways(plan.Dir, group, count)
			if err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			return runGroup(ctx, command.OutOrStdout(), plan.Dir, group, gateways)
		},
	}
	addPlanFlags(command, &plan, defaultDir)
	command.Flags().IntVar(&count, "gateways", 0, "run so many gateways too, on the ports from base-port + 200, ten apart")
	return command
}

// findOrMakeGroup returns one replica's configuration.
func findOrMakeGroup(plan config.Plan, given func(flag string) bool) (*config.Config, error) {
	group, err := config.LoadGroup(plan.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		configs, err := makeGroup(plan, server.Found)
		if err != nil {
			return nil, err
		}
		return configs[0], nil
	}
	if err != nil {
		return nil, err
	}
	first, size := group.Members()[0], len(group.Members())
	otherSize := plan.Replicas != size && plan.Replicas != group.Manifest().Founders
	if given("replicas") && otherSize || given("base-port") && !strings.HasSuffix(first.Client, fmt.Sprint(":", plan.BasePort+10*int(first.Seat))) {
		return nil, fmt.Errorf("%s holds a group of %d that starts at %s; drop the flag, or choose another --dir", plan.Dir, size, first.Client)
	}
	return group, nil
}

type replicaExit struct {
	member manifest.Member
	err    error
}

func runGroup(ctx context.Context, out io.Writer, dir string, group *config.Config, gateways []localGateway) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := awaitIdle(ctx, dir, group); err != nil {
		return err
	}
	defer emptyRunDirectory(dir)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	exits, left := make(chan replicaExit), 0
	// stops has each member that has been started, by its seat and tenure.
	stops := map[manifest.Member]context.CancelFunc{}
	var occupied [protocol.MaxSeats]sync.Mutex
	follow := func() {
		for member, stop := range stops {
			if !group.Manifest().Lists(member.Seat, member.Tenure) {
				stop()
			}
		}
		for _, listed := range group.Members() {
			if member := (manifest.Member{Seat: listed.Seat, Tenure: listed.Tenure}); stops[member] == nil {
				life, stop := context.WithCancel(ctx)
				stops[member], left = stop, left+1
				running.Go(func() {
					occupied[member.Seat].Lock()
					err := runChild(life, program, "serve", "--config", config.Path(dir, int(member.Seat)))
					occupied[member.Seat].Unlock()
					select {
					case exits <- replicaExit{member, err}:
					case <-ctx.Done():
					}
				})
			}
		}
	}
	follow()
	ended := make(chan localGateway, len(gateways))
	for _, g := range gateways {
		running.Go(func() {
			_ = runChild(ctx, program, g.arguments...) // it has said why
			ended <- g
		})
	}
	for ready, poll := false, time.After(0); left > 0; {
		select {
		case <-ctx.Done():
			return nil
		case <-poll:
			if now, err := config.LoadGroup(dir); err == nil && now.Manifest().Number() > group.Manifest().Number() {
				group = now
				follow()
			}
			if poll = time.After(time.Second); ready {
				continue
			}
			up := slices.DeleteFunc(surveyGroup(ctx, group), func(v view) bool { return v.State != "serving" && v.State != "standby" })
			if poll, ready = time.After(100*time.Millisecond), len(up) >= left && gatewaysServe(ctx, gateways); ready {
				announce(out, dir, group, gateways)
			}
		case g := <-ended:
			if ctx.Err() != nil {
				return nil
			} else if !ready {
				return fmt.Errorf("%s did not start", g.name)
			}
			fmt.Fprintf(out, "%s has ended. To start it again: keelhaul %s\n", g.name, strings.Join(g.arguments, " "))
		case exit := <-exits:
			seat := exit.member.Seat
			switch left--; {
			case ctx.Err() != nil:
				return nil
			case !group.Manifest().Lists(seat, exit.member.Tenure):
				fmt.Fprintf(out, "%v has been removed.\n", seat)
			case !ready && exit.err != nil:
				return fmt.Errorf("%v did not start: %w", seat, exit.err)
			default:
				fmt.Fprintf(out, "%v has ended. To start it again: keelhaul serve --config %s\n", seat, config.Path(dir, int(seat)))
			}
		}
	}
	return errors.New("every replica has ended")
}

// awaitIdle keeps another group, or another run of this one, from passing for the replicas of this command.
// Some of the group's own may have been started by hand.
func awaitIdle(ctx context.Context, dir string, group *config.Config) error {
	members := group.Members()
	errs := make([]error, len(members))
	var waiting sync.WaitGroup
	for i, member := range members {
		// A replica says itself why it cannot load its configuration.
		if c, err := config.LoadPublic(config.Path(dir, int(member.Seat))); err == nil {
			waiting.Go(func() { errs[i] = supervisor.AwaitIdle(ctx, c.DataDir, c.Listen.All()) })
		}
	}
	waiting.Wait()
	for i, err := range errs {
		if errors.Is(err, syscall.EADDRINUSE) || !slices.Contains(errs, nil) {
			return fmt.Errorf("%v did not start: %w", members[i].Seat, err)
		}
	}
	return nil
}

// emptyRunDirectory leaves nothing of the group in memory, so its next start is like a boot of all its machines.
// It spares the file of a replica that somebody else is running.
func emptyRunDirectory(dir string) {
	for seat := range protocol.MaxSeats {
		if c, err := config.LoadPublic(config.Path(dir, seat)); err == nil {
			// A file that stays is of no use to another group.
			_ = supervisor.WhileIdle(c.DataDir, c.Listen.All(), func() error { return server.RemoveRunFiles(c) })
		}
	}
}

func runChild(ctx context.Context, program string, arguments ...string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	serve := exec.CommandContext(ctx, program, arguments...)
	serve.Stdout, serve.Stderr, serve.SysProcAttr = os.Stdout, os.Stderr, supervisor.EndsWithParent()
	serve.Cancel = func() error { return serve.Process.Signal(syscall.SIGTERM) }
	serve.WaitDelay = 10 * time.Second
	return serve.Run()
}

func announce(out io.Writer, dir string, group *config.Config, gateways []localGateway) {
	var endpoints, through []string
	for _, r := range group.Members() {
		endpoints = append(endpoints, r.Client)
	}
	listed := strings.Join(endpoints, ",")
	for _, g := range gateways {
		through = append(through, g.client)
	}
	if len(through) > 0 {
		listed, endpoints = listed+"\n  gateways   "+strings.Join(through, ","), through
	}
	fmt.Fprintf(out, `
The group is serving. Ctrl-C stops it.

  endpoints  %s
  try        etcdctl --endpoints %s put feeder/7 open
  look       keelhaul status --dir %s

`, listed, group.URL(endpoints[0]), dir)
}
