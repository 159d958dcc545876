package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A player plays a mix against one group, in these phases.
type player interface {
	prepare(ctx context.Context) error
	schedule(start, granted time.Time)
	offer(ctx context.Context)
	settle(ctx context.Context) (Report, error)
}

// run makes one run against the groups, which are named by their key prefixes.
// With LoadOnly its report is empty.
func run(ctx context.Context, c config, drivers map[string]driver, playerOf func(*region) player, p *progress) (_ Report, err error) {
	ctx, abort := context.WithCancelCause(ctx)
	var regions []*region
	players := map[*region]player{}
	for prefix, d := range drivers {
		r := newRegion(c, prefix, d, p, abort)
		regions, players[r] = append(regions, r), playerOf(r)
	}
	defer func() {
		// A wrong answer explains whatever went wrong after it.
		if cause := context.Cause(ctx); cause != nil {
			err = cause
		}
		abort(nil)
		for _, r := range regions {
			r.watching.Wait()
		}
	}()
	inEach := func(phase func(*region) error) error {
		var group errgroup.Group
		for _, r := range regions {
			group.Go(func() error { return phase(r) })
		}
		return group.Wait()
	}

	if err := inEach(func(r *region) error { return r.load(ctx) }); err != nil || c.LoadOnly {
		return Report{}, err
	}
	granted := time.Now()
	if err := inEach(func(r *region) error { return players[r].prepare(ctx) }); err != nil {
		return Report{}, err
	}
	begin, err := c.begin()
	if err != nil {
		return Report{}, err
	}
	start := begin.Add(c.WarmUp)
	for _, r := range regions {
		players[r].schedule(start, granted)
		if d, ok := r.driver.(etcdDriver); ok && c.ReconnectAt != 0 {
			defer time.AfterFunc(time.Until(start)+c.ReconnectAt, d.reconnect).Stop()
		}
	}
	sleep(ctx, time.Until(begin))

	var offering sync.WaitGroup
	for _, r := range regions {
		offering.Go(func() { players[r].offer(ctx) })
	}
	cpuSeconds, servers := observe(ctx, c, start, p)
	offering.Wait()
	if ctx.Err() != nil {
		return Report{}, ctx.Err()
	}

	var mutex sync.Mutex
	var parts []Report
	err = inEach(func(r *region) error {
		part, err := players[r].settle(ctx)
		if len(regions) > 1 {
			part.Regions = map[string]Report{r.prefix: part}
		}
		mutex.Lock()
		defer mutex.Unlock()
		parts = append(parts, part)
		return err
	})
	if err != nil {
		return Report{}, err
	}
	parts[0].Generator.CPUSeconds, parts[0].Servers = cpuSeconds, servers
	return Merge(parts)
}

// begin returns when the warm-up begins, by the monotonic clock.
func (c config) begin() (_ time.Time, err error) {
	at := time.Unix(c.StartAt, 0)
	if c.cue != nil {
		at, err = c.cue()
	} else if c.StartAt == 0 {
		return time.Now(), nil
	}
	now := time.Now()
	wait := at.Sub(now)
	if err == nil && wait < 0 && c.cue == nil {
		err = fmt.Errorf("ready %v after --start-at: allow more time", -wait.Round(time.Millisecond))
	}
	return now.Add(wait), err
}

// observe lets the warm-up and the window pass, and returns what was used in the window.
func observe(ctx context.Context, c config, start time.Time, p *progress) (cpuSeconds float64, servers *Servers) {
	p.wait(ctx, "warm up", start)
	cpuBefore, before := ownCPUSeconds(), make(chan []process, 1)
	go func() { before <- scrapeAll(ctx, c.Metrics) }()
	p.wait(ctx, "measure", start.Add(c.Duration))
	return ownCPUSeconds() - cpuBefore, serversBetween(<-before, scrapeAll(ctx, c.Metrics))
}
