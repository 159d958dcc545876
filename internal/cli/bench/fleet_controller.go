package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/backoff"

	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// connectPatience is how long gRPC gives a connection, with its handshake.
const connectPatience = 20 * time.Second

// controller is one member of a fleet. It has one connection at a time, which lasts for a [session].
type controller struct {
	fleet *fleet
	// place is among this process's members, and number in the whole fleet.
	place, number int
	secure        *tls.Config
	// joined is closed when it is first back.
	joined chan struct{}
	// link is nil unless it has been back in this session.
	link     atomic.Pointer[etcdDriver]
	reported atomic.Bool

	// mutex guards the rest against the audit, and is never held while waiting.
	mutex   sync.Mutex
	watches [2]position
	// heard is how many of the window's dispatches it has had.
	heard int
	// signal is the latest dispatch that it has had, and arrived is when.
	signal, arrived time.Time
	// renewalDue is that of the first renewal that has been neither answered nor failed.
	renewalDue time.Time
	// safeUntil is zero unless it has a lease with its key attached. Before then, that cannot run out.
	safeUntil time.Time
	// left is when it last ceased to be back, and zero until it has joined.
	left    time.Time
	back    bool
	failure error
	lost    []gap
}

// A gap runs from the last renewal of a lease until its controller was told that it had ended.
type gap struct{ renewed, told time.Time }

func newController(f *fleet, place int) *controller {
	c := &controller{fleet: f, place: place, number: f.first + place, joined: make(chan struct{}), renewalDue: time.Now().Add(rand.N(renewEvery))}
	c.watches[signalWatch] = position{number: signalNumber, key: f.signal}
	c.watches[ownWatch] = position{number: 1 + 2*place, key: f.setpoints.key(f.zipf.place(c.number))}
	return c
}

// run begins at an endpoint that spreads the fleet evenly, and goes round the others in an order of its own.
func (c *controller) run(ctx context.Context) {
	f := c.fleet
	order := rand.Perm(len(f.endpoints))
	turn := 0
	for order[turn] != c.number%len(order) {
		turn++
	}
	for failures := 0; ; turn++ {
		endpoint := f.endpoints[order[turn%len(order)]]
		err := c.attend(ctx, endpoint)
		switch {
		case errors.Is(err, errWrong):
			f.abort(err)
		case outOfSockets(err):
			f.abort(fmt.Errorf("the load itself has run out of files or ports; give it more --processes, endpoints or machines: %w", err))
		}
		if failures++; c.leave(ctx, endpoint, err) {
			failures = 0
		}
		if !sleep(ctx, backOff(failures)) {
			break
		}
	}
	c.missRenewals(time.Now())
	if census := f.census.Load(); census != nil && !c.back {
		census.absent(c.left, time.Time{})
	}
}

// backOff is gRPC's pause after so many attempts in a row have failed.
func backOff(failures int) time.Duration {
	if failures == 0 {
		return 0
	}
	b := backoff.DefaultConfig
	pause := min(float64(b.BaseDelay)*math.Pow(b.Multiplier, float64(failures-1)), float64(b.MaxDelay))
	return time.Duration(pause * (1 + b.Jitter*(2*rand.Float64()-1)))
}

// outOfSockets goes by the words, since a gRPC status wraps nothing.
func outOfSockets(err error) bool {
	_, dialling, _ := strings.Cut(err.Error(), "dial tcp")
	return strings.Contains(dialling, syscall.EMFILE.Error()) || strings.Contains(dialling, syscall.ENFILE.Error()) ||
		strings.Contains(dialling, syscall.EADDRNOTAVAIL.Error())
}

// A departure is why a session ended. The report counts them by their kinds.
type departure struct {
	kind string
	error
}

func (d departure) Unwrap() error { return d.error }

// attend is one session, from the dial to the error that ends it.
func (c *controller) attend(life context.Context, endpoint string) error {
	conn := &connection{Conn: rawgrpc.New(endpoint, c.secure)}
	var waited time.Duration
	if c.secure != nil {
		waited = rawgrpc.AwaitRoom()
	}
	conn.Connect, conn.Queued = c.fleet.connect, func(queued time.Duration) { c.fleet.shookHands(waited + queued) }
	defer conn.Close()
	dialling, cancel := context.WithTimeout(life, connectPatience)
	err := conn.Await(dialling)
	if cancel(); err != nil {
		return departure{"could not connect", err}
	}

	s := openSession(life, c, conn)
	defer s.close()
	// The lease comes first, since it is what an absence can cost.
	if err := c.renew(s); err != nil {
		return err
	}
	s.watchBoth()
	for renewals := conn.openRenewals(); ; {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-renewals.Done():
			return departure{"a stream ended", cmp.Or(renewals.Wait(life), errEnded)}
		case <-s.stream.Done():
			return departure{"a stream ended", cmp.Or(s.stream.Wait(life), errEnded)}
		case <-time.After(max(time.Until(c.renewalDue), 1)):
		}
		if census := c.fleet.census.Load(); census != nil {
			census.began(c.renewalDue.Sub(census.start), census.now())
		}
		if err := c.renew(s); err != nil {
			return err
		}
	}
}

var errEnded = errors.New("the server ended it")

// renew answers for every renewal that has fallen due. It takes a new lease if there is none.
func (c *controller) renew(s *session) error {
	f, began := c.fleet, time.Now()
	ctx, cancel := context.WithTimeout(s.ctx, f.GiveUpAfter)
	defer cancel()
	held, err := c.extend(ctx, s.link)
	if err == nil && !held {
		c.missRenewals(began)
		err = c.grant(ctx, s.link)
	}
	switch {
	case errors.Is(err, errWrong):
		return err
	case s.ctx.Err() != nil:
		return context.Cause(s.ctx)
	case errors.Is(err, context.DeadlineExceeded):
		return departure{"a renewal had no answer", err}
	case err != nil:
		return departure{"a renewal failed", err}
	}
	now := time.Now()
	c.missRenewals(now.Add(-f.GiveUpAfter))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.safeUntil = began.Add(f.leaseTTL()); !c.renewalDue.After(now); c.renewalDue = c.renewalDue.Add(renewEvery) {
		if census := f.census.Load(); census != nil {
			census.answered(opRenew, c.renewalDue.Sub(census.start), now.Sub(census.start), false)
		}
	}
	return nil
}

// extend reports whether it has a lease, with its key, and has renewed it.
func (c *controller) extend(ctx context.Context, link *etcdDriver) (held bool, _ error) {
	f := c.fleet
	if c.safeUntil.IsZero() {
		return false, nil
	}
	id, floor := f.leases[c.place].id.Load(), f.ledger.floor()
	got, err := link.Renew(ctx, 0, id)
	if err == nil && f.ledger.keelhaul {
		err = f.ledger.stamped(floor, got.stamp)
	}
	if err != nil || got.applied {
		return got.applied, err
	}
	if early := time.Until(c.safeUntil); early > 0 && f.ledger.era(got.stamp) == 0 {
		return false, wrong("lease %x ended %v early", id, early)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lost = append(c.lost, gap{c.safeUntil.Add(-f.leaseTTL()), time.Now()})
	c.safeUntil = time.Time{}
	return false, nil
}

// grant attaches the key only if no other attempt has since, or a late copy would tie it to a lease that nobody renews.
func (c *controller) grant(ctx context.Context, link *etcdDriver) error {
	f := c.fleet
	floor := f.ledger.floor()
	at, id, err := link.grant(ctx, 0, int64(f.leaseTTL()/time.Second))
	if err == nil && f.ledger.keelhaul {
		err = f.ledger.stamped(floor, at)
	}
	if err != nil {
		return err
	}
	f.leases[c.place].id.Store(id)
	key, floor := f.online.key(c.number), f.ledger.floor()
	got, err := link.attach(ctx, key, newValue(key, smallestValue), id, floor.index)
	if err == nil {
		err = f.ledger.stamped(floor, got.stamp)
	}
	if err == nil && !got.applied {
		return errors.New("an earlier attempt overtook it")
	}
	return err
}

// missRenewals fails those that fell due before a time.
func (c *controller) missRenewals(before time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; c.renewalDue.Before(before); c.renewalDue = c.renewalDue.Add(renewEvery) {
		if census := c.fleet.census.Load(); census != nil {
			census.failedAfter(opRenew, c.renewalDue.Sub(census.start), c.fleet.GiveUpAfter, "not renewed in time")
		}
	}
}

// arrive is called when its lease is renewed and both watches are open.
func (c *controller) arrive(link *etcdDriver) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.back {
		return
	}
	c.back = true
	c.link.Store(link)
	if c.left.IsZero() {
		close(c.joined)
	} else if census := c.fleet.census.Load(); census != nil {
		census.absent(c.left, time.Now())
	}
}

// lapse is called when a watch must be opened anew. The controller is not back meanwhile.
func (c *controller) lapse() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.back {
		c.back, c.left = false, time.Now()
	}
}

// leave ends a session, and reports whether the controller had been back in it. A dismissal is no absence.
func (c *controller) leave(life context.Context, endpoint string, why error) (wasBack bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wasBack = c.link.Swap(nil) != nil; life.Err() != nil {
		return wasBack
	}
	if c.failure = why; c.back {
		c.back, c.left = false, time.Now()
	}
	if census := c.fleet.census.Load(); census != nil {
		census.departed(endpoint, wasBack, why)
	}
	return wasBack
}

func (c *controller) lastFailure() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.failure, errors.New("its watches do not open"))
}

// read takes its setpoint, the signal or its own last report, since only keys that change can show a stale read.
func (c *controller) read(ctx context.Context, link *etcdDriver) (answer, error) {
	f, choice := c.fleet, rand.IntN(3)
	if choice == 2 && c.reported.Load() {
		return f.readKey(ctx, link, 0, 2+2*c.place, f.reports.key(c.number))
	}
	w := &c.watches[choice%2]
	return f.readKey(ctx, link, 0, w.number, w.key)
}

func (c *controller) report(ctx context.Context, link *etcdDriver) (answer, error) {
	got, err := c.fleet.putKey(ctx, link, 0, 2+2*c.place, c.fleet.reports.key(c.number))
	if err == nil {
		c.reported.Store(true)
	}
	return got, err
}
