package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

// ProcessConnections is the most that one process should make, which a common limit on open files allows.
// Processes are as few as can be, since each checks an answer only against those that it got itself.
const ProcessConnections = 10_000

// Processes are the shards of one run, which begin together. On Linux they end with this process, even if it is killed.
type Processes struct {
	// Ctx ends if one of them ends without a report.
	Ctx     context.Context
	cancel  context.CancelFunc
	shards  *errgroup.Group
	cues    []io.Writer
	reports []Report
}

// StartProcesses returns when all are ready to begin. Each command is `keelhaul bench` with the flags --json and --cued.
func StartProcesses(ctx context.Context, count int, command func(ctx context.Context, number int) *exec.Cmd) (*Processes, error) {
	p := &Processes{reports: make([]Report, count)}
	ctx, p.cancel = context.WithCancel(ctx)
	p.shards, p.Ctx = errgroup.WithContext(ctx)
	ready := make(chan struct{}, count)
	for i := range count {
		shard := command(p.Ctx, i)
		shard.Stderr, shard.SysProcAttr = new(strings.Builder), supervisor.EndsWithParent()
		cue, errIn := shard.StdinPipe()
		out, errOut := shard.StdoutPipe()
		p.cues = append(p.cues, cue)
		p.shards.Go(func() error {
			if err := cmp.Or(errIn, errOut, shard.Start()); err != nil {
				return err
			}
			lines := bufio.NewReader(out)
			if _, err := lines.ReadString('\n'); err == nil {
				ready <- struct{}{}
			}
			unread := json.NewDecoder(lines).Decode(&p.reports[i])
			// One whose checks are incomplete fails too, but its report says so, and the others' are wanted.
			if err := Explain(shard, shard.Wait()); unread != nil || p.reports[i].Unchecked == "" {
				return cmp.Or(err, unread)
			}
			return nil
		})
	}
	for range count {
		select {
		case <-ready:
		case <-p.Ctx.Done():
			return nil, cmp.Or(p.Stop(), ctx.Err())
		}
	}
	return p, nil
}

// Cue tells them when the warm-up begins.
func (p *Processes) Cue(begin time.Time) {
	for _, cue := range p.cues {
		fmt.Fprintln(cue, begin.UnixNano()) // Finish tells of one that has ended
	}
}

// Finish waits for them, and sums their reports. See [Report.Incomplete].
func (p *Processes) Finish() (Report, error) {
	if err := p.shards.Wait(); err != nil {
		return Report{}, err
	}
	return Merge(p.reports)
}

// Stop kills those that still run.
func (p *Processes) Stop() error {
	p.cancel()
	return p.shards.Wait()
}

// Explain replaces the exit status of `keelhaul bench` by its last words, if its Stderr is a [strings.Builder].
func Explain(command *exec.Cmd, err error) error {
	if err == nil {
		return nil
	}
	said := fmt.Sprint("\n", command.Stderr)
	for _, opening := range []string{"\nError: ", "\nkeelhaul: "} {
		if _, words, found := strings.Cut(said, opening); found {
			return errors.New(strings.TrimSpace(words))
		}
	}
	return fmt.Errorf("a load process: %w%s", err, said)
}

// Threads is the setting for each of several load processes that share some cores. With all the threads each, they would keep waking one another's.
func Threads(cores, processes int) string {
	return fmt.Sprint("GOMAXPROCS=", max(cores/processes, 2))
}

// awaitCue is the other end of [StartProcesses].
func awaitCue(in io.Reader, out io.Writer) (time.Time, error) {
	var nanos int64
	fmt.Fprintln(out, "ready")
	_, err := fmt.Fscanln(in, &nanos)
	return time.Unix(0, nanos), err
}

// runProcesses divides this shard among copies of this process, with the same arguments. Of two equal flags, the later wins.
func runProcesses(ctx context.Context, c config, count int, progress *progress) (Report, error) {
	self, err := os.Executable()
	if err != nil {
		return Report{}, err
	}
	starting := progress.bar(fmt.Sprint("start ", count, " processes"), 1)
	p, err := StartProcesses(ctx, count, func(ctx context.Context, i int) *exec.Cmd {
		shard := exec.CommandContext(ctx, self, slices.Concat(os.Args[1:], []string{
			"--json", "--cued", "--processes=1", fmt.Sprint("--seed=", c.Seed),
			fmt.Sprint("--shard=", (c.Shard-1)*count+i+1, "/", c.Shards*count),
		})...)
		shard.Env = append(os.Environ(), Threads(runtime.GOMAXPROCS(0), count))
		return shard
	})
	starting.step()
	if starting.close(); err != nil {
		return Report{}, err
	}
	defer func() { _ = p.Stop() }() // Finish tells what went wrong
	begin, err := c.begin()
	if err != nil {
		return Report{}, err
	}
	if c.StartAt == 0 {
		begin = begin.Add(retryPause)
	}
	p.Cue(begin)
	sleep(p.Ctx, time.Until(begin))
	progress.wait(p.Ctx, "warm up", begin.Add(c.WarmUp))
	progress.wait(p.Ctx, "measure", begin.Add(c.WarmUp+c.Duration))
	return p.Finish()
}
