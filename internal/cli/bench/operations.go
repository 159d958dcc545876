package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// lease is one controller's lease.
type lease struct {
	id atomic.Int64
	// safeUntil is the tally's time before which the lease cannot have run out.
	safeUntil atomic.Int64
	// lost is the last id that was counted as expired.
	lost atomic.Int64
}

var errLeaseExpired = errors.New("lease expired")

// perform makes one operation, judges its answers and counts it.
func (r *region) perform(ctx context.Context, op operation, due time.Duration) {
	var (
		got answer
		err error
	)
	controller := rand.IntN(len(r.leases))
	switch op {
	case opRead:
		got, err = r.read(ctx, controller, r.zipf.draw())
	case opRenew:
		// Taking turns, as controllers on timers do, lets no lease lapse by chance.
		got, err = r.renew(ctx, int(r.renewals.Add(1)%int64(len(r.leases))))
	case opSwap:
		if got, err = r.swap(ctx, controller, r.zipf.draw()); err == nil && !got.applied {
			r.tally.count(due, &r.tally.swapsLost)
		}
	case opAdd:
		got, err = r.add(ctx, controller, rand.IntN(len(r.ledger.counters)), due)
	case opPut:
		got, err = r.put(ctx, controller, r.zipf.draw())
	}
	r.count(op, due, got, err)
}

// count files the outcome of an operation.
func (r *region) count(op operation, due time.Duration, got answer, err error) {
	now := r.tally.now()
	switch {
	case errors.Is(err, errWrong):
		r.abort(err)
	case now-due >= r.GiveUpAfter && refusalKind(err) == "":
		r.tally.failed(op, due, "timed out")
	case err != nil:
		r.tally.failed(op, due, failureKind(err))
	default:
		// A renewal is no sign that writes flow: etcd does not log it.
		r.tally.answered(op, due, now, got.applied && op != opRenew)
		if got.repeated {
			r.tally.count(due, &r.tally.repeated)
		}
	}
}

// refusedKinds has the kind of failure for each reason.
var refusedKinds = func() (kinds [pb.Refusals]string) {
	for reason := range pb.Refusals {
		kinds[reason] = "refused: " + reason.Label()
	}
	return kinds
}()

// refusalKind names the last refusal of a call that has changed nothing. It is empty if the call had none, or its API does not say.
func refusalKind(err error) string {
	reason, refused := client.RefusalOf(err)
	if named, ok := errors.AsType[*rawgrpc.Refused](err); ok {
		reason, refused = named.Reason, true
	}
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown || !refused {
		return ""
	}
	return refusedKinds[reason]
}

func failureKind(err error) string {
	if kind := refusalKind(err); kind != "" {
		return kind
	}
	for _, kind := range []error{errLeaseExpired, client.ErrBusy, client.ErrUnavailable, client.ErrNoSpace} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		return "outcome unknown"
	}
	if overloaded(err) {
		return "too many requests"
	}
	return status.Code(err).String()
}

func (r *region) read(ctx context.Context, controller, number int) (answer, error) {
	return r.readKey(ctx, r.driver, controller, number, r.setpoints.key(number))
}

// readKey, like putKey and swapKey, takes any key that has a number in the ledger.
func (r *region) readKey(ctx context.Context, d driver, controller, number int, key []byte) (answer, error) {
	floor := r.ledger.floor()
	got, err := d.Get(ctx, controller, key)
	if err != nil {
		return got, err
	}
	return got, errors.Join(r.ledger.stamped(floor, got.stamp), r.ledger.read(number, key, got.stamp, got.record))
}

func (r *region) put(ctx context.Context, controller, number int) (answer, error) {
	return r.putKey(ctx, r.driver, controller, number, r.setpoints.key(number))
}

func (r *region) putKey(ctx context.Context, d driver, controller, number int, key []byte) (answer, error) {
	floor, value := r.ledger.floor(), r.newValue(key)
	got, err := d.Put(ctx, controller, key, value, 0)
	if err != nil {
		return got, err
	}
	r.tally.changed(len(key) + len(value))
	return got, errors.Join(r.ledger.stamped(floor, got.stamp), r.ledger.wrote(number, key, value, floor, got.stamp, got.index))
}

func (r *region) swap(ctx context.Context, controller, number int) (answer, error) {
	key := r.setpoints.key(number)
	return r.swapKey(ctx, controller, number, key, r.newValue(key), r.ledger.lastKnown(number))
}

func (r *region) swapKey(ctx context.Context, controller, number int, key, value []byte, since int64) (answer, error) {
	floor := r.ledger.floor()
	got, err := r.driver.Swap(ctx, controller, key, value, since)
	switch {
	case err != nil:
		return got, err
	case got.applied:
		r.tally.changed(len(key) + len(value))
		err = r.ledger.wrote(number, key, value, floor, got.stamp, since)
	case got.modified <= since:
		err = wrong("a compare-and-set of %s against %d lost, though it last changed at %d", key, since, got.modified)
	default:
		err = r.ledger.read(number, key, got.stamp, got.record)
	}
	return got, errors.Join(r.ledger.stamped(floor, got.stamp), err)
}

func (r *region) add(ctx context.Context, controller, number int, due time.Duration) (answer, error) {
	key := r.counters.key(number)
	for repeated := false; ; {
		floor, expected := r.ledger.floor(), r.ledger.total(number)
		got, err := r.driver.Add(ctx, controller, key, expected)
		if err != nil {
			r.ledger.doubt(number)
			return got, err
		}
		repeated = repeated || got.repeated
		if err = errors.Join(r.ledger.stamped(floor, got.stamp), r.ledger.added(number, key, expected, got)); err != nil || got.applied {
			r.tally.changed(len(key) + len(strconv.FormatInt(got.total, 10)))
			got.repeated = repeated
			return got, err
		}
		r.tally.count(due, &r.tally.addsRetried)
	}
}

func (r *region) renew(ctx context.Context, controller int) (answer, error) {
	lease := &r.leases[controller]
	safeUntil, floor, began := time.Duration(lease.safeUntil.Load()), r.ledger.floor(), r.tally.now()
	id := lease.id.Load()
	got, err := r.driver.Renew(ctx, controller, id)
	if err == nil && r.ledger.keelhaul {
		err = r.ledger.stamped(floor, got.stamp)
	}
	switch {
	case err != nil:
		return got, err
	case got.applied:
		raise(&lease.safeUntil, int64(began+r.leaseTTL()))
		return got, nil
	case r.tally.now() < safeUntil && r.ledger.era(got.stamp) == 0:
		return got, wrong("lease %x ended %v early", id, safeUntil-r.tally.now())
	}
	if lease.lost.Swap(id) != id {
		r.tally.count(began, &r.tally.leasesLost)
	}
	return got, errors.Join(r.grant(ctx, controller), errLeaseExpired)
}

// grant gives a controller a lease, and a key that lives as long as it does.
func (r *region) grant(ctx context.Context, controller int) error {
	id, err := r.driver.Grant(ctx, controller, int64(r.leaseTTL()/time.Second))
	if err != nil {
		return err
	}
	r.leases[controller].id.Store(id)
	key := r.ownKey(controller)
	_, err = r.driver.Put(ctx, controller, key, newValue(key, smallestValue), id)
	return err
}

func (r *region) newValue(key []byte) []byte {
	if r.ValueSpread {
		return newValue(key, spreadSize())
	}
	return newValue(key, r.ValueSize)
}
