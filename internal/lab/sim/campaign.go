package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Campaign is a range of seeds.
type Campaign struct {
	From, Seeds uint64
	// Replicas is zero for 3, 5 and 9 in turn.
	Replicas int
	// Failures is the number of failed seeds at which the campaign stops. Zero means no limit.
	Failures int
	// Progress, if set, is told of each failure, and each minute how far it has got.
	Progress io.Writer
	// Worker, if set, returns the command of a process that runs seeds. One is started for each
	// CPU.
	Worker func() *exec.Cmd
}

func (c Campaign) size(seed uint64) int { return cmp.Or(c.Replicas, SizeOf(seed)) }

// SizeOf returns the size of a seed's group, when none is asked for.
func SizeOf(seed uint64) int { return [...]int{3, 5, 9}[seed%3] }

// Run runs the seeds on all cores.
func (c Campaign) Run(ctx context.Context) *Summary {
	s := newSummary(c)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	results, progress := c.start(ctx), cmp.Or(c.Progress, io.Discard)
	began, told := time.Now(), time.Duration(0)
	for result := range results {
		if s.add(result); result.Err != nil {
			fmt.Fprint(progress, result.complaint())
			if len(s.Failed) == c.Failures {
				stop()
			}
		}
		if s.Took = time.Since(began); s.Took-told >= time.Minute {
			told = s.Took
			left := time.Duration(float64(s.Took) * (float64(c.Seeds)/float64(s.All.Seeds) - 1))
			fmt.Fprintf(progress, "%v; %v to go\n", s, left.Round(time.Second))
		}
	}
	slices.SortFunc(s.Failed, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return s
}

// start begins the seeds in order and lets each finish, so those that ran have no gaps.
func (c Campaign) start(ctx context.Context) <-chan Result {
	results := make(chan Result)
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			run := func(seed uint64, replicas int) Result { return RunSeed(seed, replicas, nil) }
			if c.Worker != nil {
				w := &worker{command: c.Worker}
				defer w.stop() //nolint:errcheck // its results are in
				run = w.run
			}
			for ctx.Err() == nil {
				i := next.Add(1) - 1
				if i >= c.Seeds {
					return
				}
				results <- run(c.From+i, c.size(c.From+i))
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}
