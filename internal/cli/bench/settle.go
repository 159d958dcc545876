package bench

import (
	"context"
	"errors"
	"strconv"
	"time"
)

// settle makes the checks that need the load to have ended, and reports.
func (r *region) settle(ctx context.Context) (Report, error) {
	behind := r.watchesBehind(ctx)
	totals, err := r.readCounters(ctx)
	report, unjudged := r.report()
	report.Offered, report.Connections, report.WatchesBehind = r.rate(), r.connections(), behind
	switch {
	case errors.Is(err, errWrong):
		return report, err
	case unjudged != nil:
		return report, unjudged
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
	r.revoke(ctx)
	return report, nil
}

// report has what all mixes share. It fails if an epoch could not be judged.
func (r *region) report() (Report, error) {
	report := r.tally.report()
	report.API, report.Mix, report.Seed, report.Records = r.API, r.Mix, r.Seed, r.records()
	report.NewEpoch = r.ledger.era(r.ledger.floor()) != 0
	if unjudged := r.ledger.eras.unjudged.Load(); unjudged != nil {
		return report, *unjudged
	}
	return report, nil
}

// revoke ends the leases. Left to expire, they would all do so in the middle of the next run.
// That is only a courtesy, so a failure does not spoil this one, nor is it worth waiting long for.
func (r *region) revoke(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	_ = r.each(ctx, "revoke", len(r.leases), 256, func(ctx context.Context, controller int) error {
		return r.driver.Revoke(ctx, controller, r.leases[controller].id.Load())
	})
}

func (r *region) scan(ctx context.Context, start, end []byte) (at stamp, page []record, err error) {
	err = r.persist(ctx, func(ctx context.Context) (err error) {
		floor := r.ledger.floor()
		if at, page, err = r.driver.Scan(ctx, start, end); err != nil {
			return err
		}
		return r.ledger.stamped(floor, at)
	})
	return at, page, err
}

func (r *region) readCounters(ctx context.Context) ([]int64, error) {
	totals := make([]int64, len(r.ledger.counters))
	for first := 0; first < len(totals); first += scanPage {
		last := min(first+scanPage, len(totals))
		_, page, err := r.scan(ctx, r.counters.key(first), r.counters.key(last))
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
