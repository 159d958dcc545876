package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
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
	err = r.putEach(ctx, "load", r.records(), 32, r.setpoints.key)
	if err != nil {
		return err
	}
	return r.persist(ctx, func(ctx context.Context) error {
		return r.driver.PutAll(ctx, 0, []record{{key: r.manifest, value: records}})
	})
}

// putEach gives some keys new values, in batches, width at a time.
func (r *region) putEach(ctx context.Context, name string, count, width int, keyOf func(int) []byte) error {
	perBatch := min(batchRecords, batchBytes/(keyBytes+r.ValueSize))
	return r.each(ctx, name, (count+perBatch-1)/perBatch, width, func(ctx context.Context, batch int) error {
		var records []record
		for number := batch * perBatch; number < min((batch+1)*perBatch, count); number++ {
			key := keyOf(number)
			records = append(records, record{key: key, value: r.newValue(key)})
		}
		return r.driver.PutAll(ctx, batch%len(r.leases), records)
	})
}

func (r *region) readManifest(ctx context.Context) (manifest answer, err error) {
	err = r.persist(ctx, func(ctx context.Context) (err error) {
		manifest, err = r.driver.Get(ctx, 0, r.manifest)
		return err
	})
	return manifest, err
}

func (r *region) openLedger(ctx context.Context, keys, counters int) error {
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
	r.ledger = newLedger(keelhaul, manifest.stamp, keys, counters)
	r.ledger.eras.records = func() ([]*keelhaulv1.Epoch, error) { return r.epochRecords(ctx) }
	return nil
}

// prepare opens the ledger, grants the leases and starts the watches, which last until ctx ends.
func (r *region) prepare(ctx context.Context) error {
	if err := r.openLedger(ctx, r.records(), r.share(r.Counters)); err != nil {
		return err
	}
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

// each does count unmeasured steps, width at a time, and persists in each.
func (r *region) each(ctx context.Context, name string, count, width int, step func(context.Context, int) error) error {
	return r.eachOnce(ctx, name, count, width, func(ctx context.Context, i int) error {
		return r.persist(ctx, func(ctx context.Context) error { return step(ctx, i) })
	})
}

func (r *region) eachOnce(ctx context.Context, name string, count, width int, step func(context.Context, int) error) error {
	bar := r.progress.bar(r.prefix+" "+name, count)
	defer bar.close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(width)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			defer bar.step()
			return step(ctx, i)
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
