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
	report := r.tally.report()
	report.API, report.Mix, report.Seed, report.Records = r.API, r.Mix, r.Seed, r.records()
	report.Offered, report.Connections, report.WatchesBehind = r.rate(), r.connections(), behind
	report.NewEpoch = r.ledger.era(r.ledger.floor()) != 0
	switch unjudged := r.ledger.eras.unjudged.Load(); {
	case errors.Is(err, errWrong):
		return report, err
	case unjudged != nil:
		return report, *unjudged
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
