package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

const (
	fleetMix = "fleet"

	fleetTTL      = 30 * time.Second
	renewEvery    = 10 * time.Second
	choreEvery    = time.Minute
	dispatchEvery = 5 * time.Second
	// dispatchOffset puts a dispatch just after a fault that begins on a round second, and not just before.
	dispatchOffset = 100 * time.Millisecond

	// joinWidth is how many controllers of one process join at once, before the run.
	joinWidth = 64
	// joinPatience outlasts a round of nine endpoints, with its back-off.
	joinPatience = 2 * time.Minute
)

// signalNumber is the signal's number in a fleet's ledger, which also has each controller's setpoint and report.
const signalNumber = 0

// fleet is this process's share of the mix of that name. Its region's driver is the operator,
// who loads the data, dispatches, and audits. Each [controller] has a connection of its own.
type fleet struct {
	*region
	endpoints []string
	keys      credentials

	signal          []byte
	online, reports keyspace
	// first is the number, in the whole fleet, of the first member.
	first   int
	members []*controller
	// dismiss ends the members, who are counted in the region's watching.
	dismiss context.CancelFunc

	// census is nil until the window is known. The members run from before then, to keep their leases.
	census atomic.Pointer[census]
	// dispatching ends when every dispatch is written, or the members are dismissed.
	dispatching sync.WaitGroup
	life        context.Context
}

func newFleet(r *region, endpoints []string, keys credentials) *fleet {
	root := r.root(r.prefix)
	return &fleet{
		region: r, endpoints: endpoints, keys: keys,
		signal: []byte(root + "signal"), online: keyspace(root + "online/"), reports: keyspace(root + "report/"),
		first:   r.Controllers/r.Shards*(r.Shard-1) + min(r.Shard-1, r.Controllers%r.Shards),
		members: make([]*controller, r.share(r.Controllers)),
	}
}

// secure lets a controller write that it is online and its report, and read its setpoint and the signal.
func (f *fleet) secure(c *controller) (*tls.Config, error) {
	return f.keys.of(c.number, rights.Identity{
		Read:  []string{string(c.watches[ownWatch].key), string(f.signal)},
		Write: []string{string(f.online.key(c.number)), string(f.reports.key(c.number))},
	})
}

// prepare returns when every member has been back once.
func (f *fleet) prepare(ctx context.Context) error {
	if err := f.openLedger(ctx, 1+2*len(f.members), 0); err != nil {
		return err
	}
	err := f.persist(ctx, func(ctx context.Context) error {
		_, err := f.driver.Swap(ctx, 0, f.signal, signalValue(f.signal, time.Unix(0, 0)), 0) // unless it exists
		return err
	})
	if err != nil {
		return err
	}
	f.life, f.dismiss = context.WithCancel(ctx)
	err = f.eachOnce(ctx, "controllers", len(f.members), joinWidth, func(ctx context.Context, i int) (err error) {
		c := newController(f, i)
		if c.secure, err = f.secure(c); err != nil {
			return err
		}
		f.members[i] = c
		f.watching.Go(func() { c.run(f.life) })
		patience := time.NewTimer(joinPatience)
		defer patience.Stop()
		select {
		case <-c.joined:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-patience.C:
			return fmt.Errorf("number %d has not joined in %v: %w", c.number, joinPatience, c.lastFailure())
		}
	})
	runtime.GC() // or the handshakes' garbage would bring a collection into the window
	return err
}

func (f *fleet) schedule(start, _ time.Time) {
	f.tally.start = start
	f.census.Store(newCensus(f.tally))
	for _, c := range f.members { // another process may have had its cue first, and dispatched
		c.mutex.Lock()
		c.countSignal(true)
		c.mutex.Unlock()
	}
}

// shookHands notes how long the load itself held a handshake up.
func (f *fleet) shookHands(queued time.Duration) {
	if census := f.census.Load(); census != nil && census.covers(census.now()) {
		census.handshakes.add(queued)
	}
}

// offer adds the dispatches, the reads and the reports to the renewals, which the members time themselves.
func (f *fleet) offer(ctx context.Context) {
	if f.Shard == 1 {
		f.dispatching.Go(func() { f.dispatch(f.life) })
	}
	var chores sync.WaitGroup
	defer chores.Wait()
	arrivals := arrivals{rate: 2 * float64(len(f.members)) / choreEvery.Seconds(), burst: 1, seconds: -f.WarmUp.Seconds()}
	for due := arrivals.next(); due < f.Duration && sleep(ctx, due-f.tally.now()); due = arrivals.next() {
		at := due
		chores.Go(func() { f.chore(ctx, f.members[rand.IntN(len(f.members))], at) })
	}
}

var errAway = errors.New("not connected")

// chore is one read or one report. It waits for a controller that is away, and is sent once.
func (f *fleet) chore(ctx context.Context, c *controller, due time.Duration) {
	f.tally.began(due, f.tally.now())
	ctx, cancel := context.WithDeadline(ctx, f.tally.start.Add(due+f.GiveUpAfter))
	defer cancel()
	op, do := opRead, c.read
	if rand.IntN(2) == 0 {
		op, do = opPut, c.report
	}
	link := c.link.Load()
	for ; link == nil; link = c.link.Load() {
		if !sleep(ctx, retryPause) {
			f.tally.failed(op, due, errAway.Error())
			return
		}
	}
	got, err := do(ctx, link)
	f.count(op, due, got, err)
}

// settle lets the fleet catch up, audits it, and reports.
func (f *fleet) settle(ctx context.Context) (Report, error) {
	unchecked := f.audit(ctx)
	if errors.Is(unchecked, errWrong) {
		return Report{}, unchecked
	}
	f.dismiss()
	f.dispatching.Wait()
	f.watching.Wait()

	report, err := f.report()
	report.Offered = float64(len(f.members)) * (1/renewEvery.Seconds() + 2/choreEvery.Seconds())
	report.Connections, report.Fleet = len(f.members), f.census.Load().report(f.first, len(f.members), f.Controllers)
	for _, c := range f.members {
		for _, g := range c.lost {
			report.LeasesLost++
			report.Fleet.noteLosses(Loss{g.renewed.Sub(f.tally.start).Seconds(), g.told.Sub(f.tally.start).Seconds()})
		}
	}
	if unchecked != nil {
		report.Unchecked = unchecked.Error()
	} else if err == nil {
		f.revoke(ctx)
	}
	return report, err
}
