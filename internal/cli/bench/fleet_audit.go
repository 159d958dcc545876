package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// auditPatience is how long after the window the fleet may take to come back and catch up.
const auditPatience = time.Minute

// audit proves that no watch has gone silent and no renewal was an empty promise. Silence cannot be
// told from slowness, so it fails the run but is no wrong answer, and the figures are kept.
func (f *fleet) audit(ctx context.Context) error {
	census, end := f.census.Load(), f.tally.start.Add(f.Duration)
	away, behind := f.await(ctx, func(c *controller) bool {
		return c.heard == len(census.dispatches) && !c.renewalDue.Before(end)
	})
	switch unheard := census.unheard(); {
	case unheard >= 0:
		return fmt.Errorf("nobody heard the dispatch at %v", dispatchDue(unheard))
	case behind > 0:
		return fmt.Errorf("%d controllers had their watches open, but had MISSED a dispatch %v after the run", behind, auditPatience)
	case away > 0:
		return fmt.Errorf("%d controllers were not back %v after the run", away, auditPatience)
	}

	before := f.ledger.floor().index
	if err := f.changeSetpoints(ctx); err != nil {
		return err
	}
	away, behind = f.await(ctx, func(c *controller) bool { return c.watches[ownWatch].modified > before })
	switch {
	case behind > 0:
		return fmt.Errorf("%d controllers had their watches open, but MISSED a change of their setpoints for %v", behind, auditPatience)
	case away > 0:
		return fmt.Errorf("%d controllers left after the run, and were not back in %v", away, auditPatience)
	}
	return cmp.Or(ctx.Err(), f.checkOnline(ctx), f.checkReports(ctx))
}

// checkReports reads back every report, since the run reads only about one in three.
func (f *fleet) checkReports(ctx context.Context) error {
	return f.each(ctx, "reports", len(f.members), joinWidth, func(ctx context.Context, i int) (err error) {
		if c := f.members[i]; c.reported.Load() {
			_, err = f.readKey(ctx, f.driver, 0, 2+2*c.place, f.reports.key(c.number))
		}
		return err
	})
}

// await waits until each member has been back, and done, at one moment. It counts those who never were.
func (f *fleet) await(ctx context.Context, done func(*controller) bool) (away, behind int) {
	deadline := time.Now().Add(auditPatience)
	for _, c := range f.members {
		for {
			c.mutex.Lock()
			back, finished := c.back, done(c)
			c.mutex.Unlock()
			if back && finished {
				break
			}
			if time.Now().Before(deadline) && sleep(ctx, retryPause) {
				continue
			}
			if back {
				behind++
			} else {
				away++
			}
			break
		}
	}
	return away, behind
}

// changeSetpoints is gentle, and lets other shards' last requests end first, so that it spoils no figure.
func (f *fleet) changeSetpoints(ctx context.Context) error {
	if f.Shards > 1 {
		sleep(ctx, f.Duration+dispatchEvery-f.tally.now())
	}
	return f.putEach(ctx, "setpoints", len(f.members), 1, func(i int) []byte { return f.members[i].watches[ownWatch].key })
}

// checkOnline wants the key of each lease that cannot have run out.
func (f *fleet) checkOnline(ctx context.Context) error {
	for first := 0; first < len(f.members); first += scanPage {
		page := f.members[first:min(first+scanPage, len(f.members))]
		safeUntil := make([]time.Time, len(page))
		for i, c := range page {
			c.mutex.Lock()
			safeUntil[i] = c.safeUntil
			c.mutex.Unlock()
		}
		at, records, err := f.scan(ctx, f.online.key(f.first+first), f.online.key(f.first+first+len(page)))
		if err != nil || f.ledger.era(at) != 0 {
			return err
		}
		now, online := time.Now(), map[string]bool{}
		for _, got := range records {
			_, online[string(got.key)] = checksum(got.key, got.value)
		}
		for i, c := range page {
			if key := f.online.key(c.number); now.Before(safeUntil[i]) && !online[string(key)] {
				return wrong("%s is gone or damaged at index %d, though its lease was renewed", key, at.index)
			}
		}
	}
	return nil
}
