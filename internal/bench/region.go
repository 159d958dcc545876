package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// One transaction of the preload stays within etcd's default limits.
	batchRecords = 128
	batchBytes   = 1 << 20
	scanPage     = 5000

	// contactPatience is short, since a group that never answered is likely a wrong address.
	contactPatience = 10 * time.Second
	// setupPatience outlasts the 30 s in which a group must serve again.
	setupPatience = 45 * time.Second
	retryPause    = 100 * time.Millisecond
)

// region is this process's part of the run against one group.
type region struct {
	config
	prefix   string
	driver   driver
	progress *progress
	// abort ends the whole run with a wrong answer.
	abort context.CancelCauseFunc

	// Shards share the setpoints. Each has counters of its own, so that it can add them up.
	setpoints, counters, controllers keyspace
	manifest                         []byte

	mix      mix
	zipf     zipf
	ledger   *ledger
	tally    *tally
	leases   []lease
	renewals atomic.Int64
	watchers []watcher
	watching sync.WaitGroup
}

func newRegion(c config, prefix string, d driver, p *progress, abort context.CancelCauseFunc) *region {
	root := fmt.Sprintf("%s%08x/", prefix, c.Seed)
	return &region{
		config: c, prefix: prefix, driver: d, progress: p, abort: abort,
		setpoints:   keyspace(root + "setpoint/"),
		counters:    keyspace(fmt.Sprintf("%scounter/%d/", root, c.Shard)),
		controllers: keyspace(fmt.Sprintf("%scontroller/%d/", root, c.Shard)),
		manifest:    []byte(root + "records"),
		mix:         mixes[c.Mix], zipf: newZipf(c.records()), tally: newTally(c.Duration),
		leases: make([]lease, c.share(c.Controllers)),
	}
}

// load writes the setpoints, unless the group holds this seed's already.
func (r *region) load(ctx context.Context) error {
	contact, cancel := context.WithTimeout(ctx, contactPatience)
	defer cancel()
	manifest, err := r.readManifest(contact)
	records := []byte(strconv.Itoa(r.records()))
	switch {
	case err != nil:
		return fmt.Errorf("no answer from the group for %s: %w", r.prefix, err)
	case string(manifest.value) == string(records):
		return nil
	case manifest.modified != 0:
		return fmt.Errorf("seed %d was loaded with %s records, not %s: give the same --size and --value-size", r.Seed, manifest.value, records)
	case r.Shards > 1:
		return fmt.Errorf("seed %d is not loaded: run once with --load-only and no --shard", r.Seed)
	}
	perBatch := min(batchRecords, batchBytes/(keyBytes+r.ValueSize))
	err = r.each(ctx, "load", (r.records()+perBatch-1)/perBatch, 32, func(ctx context.Context, batch int) error {
		var records []record
		for number := batch * perBatch; number < min((batch+1)*perBatch, r.records()); number++ {
			key := r.setpoints.key(number)
			records = append(records, record{key: key, value: r.newValue(key)})
		}
		return r.driver.PutAll(ctx, batch%len(r.leases), records)
	})
	if err != nil {
		return err
	}
	return r.persist(ctx, func(ctx context.Context) error {
		return r.driver.PutAll(ctx, 0, []record{{key: r.manifest, value: records}})
	})
}

func (r *region) readManifest(ctx context.Context) (manifest answer, err error) {
	err = r.persist(ctx, func(ctx context.Context) (err error) {
		manifest, err = r.driver.Get(ctx, 0, r.manifest)
		return err
	})
	return manifest, err
}

// prepare opens the ledger, grants the leases and starts the watches, which last until ctx ends.
func (r *region) prepare(ctx context.Context) error {
	var keelhaul bool
	err := r.persist(ctx, func(ctx context.Context) (err error) {
		keelhaul, err = r.driver.IsKeelhaul(ctx)
		return err
	})
	if err != nil {
		return err
	}
	manifest, err := r.readManifest(ctx)
	if err != nil {
		return err
	}
	r.ledger = newLedger(keelhaul, manifest.stamp, r.records(), r.share(r.Counters))
	totals, err := r.readCounters(ctx)
	if err != nil {
		return err
	}
	for number, total := range totals {
		r.ledger.counters[number] = counter{highest: total, certain: total}
	}
	if err := r.each(ctx, "leases", len(r.leases), 256, r.grant); err != nil {
		return err
	}

	r.watchers = make([]watcher, r.share(r.watches()))
	return r.each(ctx, "watches", len(r.watchers), 256, func(attempt context.Context, i int) error {
		w := &r.watchers[i]
		w.controller, w.number = i%len(r.leases), r.zipf.place(i*r.Shards+r.Shard-1)
		err := r.rebase(attempt, w)
		if err == nil {
			r.watching.Go(func() { r.watch(ctx, w) })
		}
		return err
	})
}

// schedule fixes the measured window. The leases were granted after the time given.
func (r *region) schedule(start, granted time.Time) {
	r.tally.start = start
	for i := range r.leases {
		r.leases[i].safeUntil.Store(int64(granted.Add(r.leaseTTL()).Sub(start)))
	}
}

// settle makes the checks that need the load to have ended, and reports.
func (r *region) settle(ctx context.Context) (Report, error) {
	behind := r.watchesBehind(ctx)
	totals, err := r.readCounters(ctx)
	report := r.tally.report()
	report.API, report.Mix, report.Seed, report.Records = r.API, r.Mix, r.Seed, r.records()
	report.Offered, report.Connections, report.WatchesBehind = r.rate(), r.connections(), behind
	report.NewEpoch = r.ledger.era(r.ledger.floor()) != 0
	switch {
	case errors.Is(err, errWrong):
		return report, err
	case err != nil:
		report.Unchecked = "the counters could not be read: " + err.Error()
		return report, nil
	case !report.NewEpoch:
		for number, total := range totals {
			if err := r.ledger.settled(number, r.counters.key(number), total); err != nil {
				return report, err
			}
		}
	}
	// Left to expire, the leases would all do so in the middle of the next run.
	// That is only a courtesy, so a failure does not spoil this one, nor is it worth waiting long for.
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	_ = r.each(ctx, "revoke", len(r.leases), 256, func(ctx context.Context, controller int) error {
		return r.driver.Revoke(ctx, controller, r.leases[controller].id.Load())
	})
	return report, nil
}

func (r *region) readCounters(ctx context.Context) ([]int64, error) {
	totals := make([]int64, len(r.ledger.counters))
	for first := 0; first < len(totals); first += scanPage {
		last := min(first+scanPage, len(totals))
		var page []record
		err := r.persist(ctx, func(ctx context.Context) error {
			floor := r.ledger.floor()
			at, records, err := r.driver.Scan(ctx, r.counters.key(first), r.counters.key(last))
			if page = records; err != nil {
				return err
			}
			return r.ledger.stamped(floor, at)
		})
		if err != nil {
			return nil, err
		}
		for _, got := range page {
			number, ok := r.counters.number(got.key)
			if !ok || number < first || number >= last {
				return nil, wrong("a scan of the counters returned %q", got.key)
			}
			if totals[number], err = parseTotal(got); err != nil {
				return nil, err
			}
		}
	}
	return totals, nil
}

// parseTotal reads a counter, which both APIs keep in decimal.
func parseTotal(counter record) (int64, error) {
	if counter.modified == 0 {
		return 0, nil
	}
	total, err := strconv.ParseInt(string(counter.value), 10, 64)
	if err != nil {
		return 0, wrong("counter %s holds %q", counter.key, counter.value)
	}
	return total, nil
}

// each does count unmeasured steps, width at a time.
func (r *region) each(ctx context.Context, name string, count, width int, step func(context.Context, int) error) error {
	bar := r.progress.bar(r.prefix+" "+name, count)
	defer bar.close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(width)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			defer bar.step()
			return r.persist(ctx, func(ctx context.Context) error { return step(ctx, i) })
		})
	}
	stopped := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return stopped
}

// persist repeats an unmeasured step until it succeeds, proves the group wrong or runs out of patience.
func (r *region) persist(ctx context.Context, step func(context.Context) error) error {
	for deadline := time.Now().Add(setupPatience); ; {
		attempt, cancel := context.WithTimeout(ctx, max(r.GiveUpAfter, 5*time.Second))
		err := step(attempt)
		cancel()
		if err == nil || errors.Is(err, errWrong) || time.Now().After(deadline) || !sleep(ctx, retryPause) {
			return err
		}
	}
}

// sleep reports whether it slept for the whole length.
func sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
