package rig

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
	"github.com/keelhaul/keelhaul/internal/config"
)

// shardConnections is the most that one generator makes, which a common limit on descriptors allows.
// Shards are as few as can be, since each checks an answer only against those that it got itself.
const shardConnections = 10_000

// generatorCommand is this program's own `keelhaul bench`, so that every side gets the same load.
// It prints a line when it is ready, and reads when to begin.
func generatorCommand() *cobra.Command {
	var (
		garbage uint64
		group   string
	)
	authority := sync.OnceValues(func() (*config.Authority, error) { return config.OpenAuthority(group) })
	command := bench.HookedCommand(bench.Hooks{
		Cue: func() (time.Time, error) {
			var nanos int64
			reserveHeap(garbage)
			fmt.Println("ready")
			_, err := fmt.Scanln(&nanos)
			return time.Unix(0, nanos), err
		},
		Secure: func(connection int) (*tls.Config, error) {
			if group == "" {
				return nil, nil
			}
			issuer, err := authority()
			if err != nil {
				return nil, err
			}
			return issuer.TLSAs(fmt.Sprint("controller ", os.Getpid(), "-", connection))
		},
	})
	command.Flags().StringVar(&group, "authority", "", "use TLS, with a certificate for each connection from the authority in this `DIR`")
	command.Flags().Uint64Var(&garbage, "garbage", 0, "bytes to allocate before the first collection")
	command.Hidden = true
	return command
}

// generator is a command that has not been started. Of two equal flags, the later wins.
func (r *run) generator(ctx context.Context, cores []int, nicer int, flags ...string) *exec.Cmd {
	args := append(pinned(cores, urgency+nicer), fmt.Sprintf("/proc/%d/exe", os.Getpid()), "measure", "bench", "--json",
		"--endpoints", strings.Join(r.group.Endpoints(), ","), "--seed", fmt.Sprint(r.seed), "--size", r.Size)
	if !r.Plain {
		args = append(args, "--authority", r.group.Dir())
	}
	command := exec.CommandContext(ctx, args[0], append(args[1:], flags...)...)
	command.Stderr = new(strings.Builder)
	return command
}

// explain replaces a generator's exit status by its last words.
func explain(generator *exec.Cmd, err error) error {
	if err == nil {
		return nil
	}
	if _, words, found := strings.Cut(fmt.Sprint(generator.Stderr), "Error: "); found {
		return errors.New(strings.TrimSpace(words))
	}
	return fmt.Errorf("the generator: %w\n%s", err, generator.Stderr)
}

func (r *run) preload(ctx context.Context) error {
	loader := r.generator(ctx, r.Cores.Load, 0, slices.Concat(r.BenchFlags, []string{"--load-only", "--connections", fmt.Sprint(4 * r.Replicas)})...)
	return explain(loader, loader.Run())
}

// load is the generators of one window.
type load struct {
	// ctx ends if one of them fails.
	ctx     context.Context
	cancel  context.CancelFunc
	shards  *errgroup.Group
	cues    []io.Writer
	reports []bench.Report
}

func (r *run) shards() int {
	connections := r.Connections
	if r.API == "keelhaul" {
		connections *= 2 // its client also connects to a second replica
	}
	return (connections + shardConnections - 1) / shardConnections
}

// startLoad returns when every controller has its connection and its lease.
func (r *run) startLoad(ctx context.Context, flags []string) (*load, error) {
	l := &load{reports: make([]bench.Report, r.shards())}
	ctx, l.cancel = context.WithCancel(ctx)
	l.shards, l.ctx = errgroup.WithContext(ctx)
	ready := make(chan struct{}, len(l.reports))
	for i := range l.reports {
		shard := r.generator(l.ctx, r.Cores.shard(i, len(l.reports)), 0, slices.Concat([]string{
			"--shard", fmt.Sprint(i+1, "/", len(l.reports)), "--api", r.API, "--mix", r.Mix,
			"--garbage", fmt.Sprint(r.garbage()), "--controllers", fmt.Sprint(r.Controllers), "--connections", fmt.Sprint(r.Connections),
			"--warm-up", r.WarmUp.String(), "--ramp", (r.WarmUp / 2).String(), "--duration", r.Duration.String(),
		}, flags, r.BenchFlags)...)
		cue, errIn := shard.StdinPipe()
		out, errOut := shard.StdoutPipe()
		l.cues = append(l.cues, cue)
		l.shards.Go(func() error {
			if err := cmp.Or(errIn, errOut, shard.Start()); err != nil {
				return err
			}
			lines := bufio.NewReader(out)
			if _, err := lines.ReadString('\n'); err == nil {
				ready <- struct{}{}
			}
			unread := json.NewDecoder(lines).Decode(&l.reports[i])
			return cmp.Or(explain(shard, shard.Wait()), unread)
		})
	}
	for range l.reports {
		select {
		case <-ready:
		case <-l.ctx.Done():
			return nil, l.stop()
		}
	}
	return l, nil
}

func (l *load) cue(begin time.Time) {
	for _, cue := range l.cues {
		fmt.Fprintln(cue, begin.UnixNano()) // finish tells of a shard that has ended
	}
}

// finish returns an error and a report too if the checks after the window could not be made.
func (l *load) finish() (bench.Report, error) {
	err := l.shards.Wait()
	report, unmerged := bench.Merge(l.reports)
	return report, cmp.Or(err, unmerged)
}

func (l *load) stop() error {
	l.cancel()
	return l.shards.Wait()
}
