package queue

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A Place is what a call knows of its key in a queue. The call may wait for days, and with a wrong
// name it would find nobody ahead. So the place is checked before each use, and before the answer.
type Place struct {
	Claim
	claimant v1.Claimant
	nonce    []byte
	// token is zero until the group has named the key.
	token int64
	// line and call are those of a [v1.Take].
	line uint64
	call int64
	// ownLease is set if the call has granted the lease.
	ownLease bool
	// asked is set once a step has been answered, and wrote once one may have put or moved the key.
	asked, wrote bool
	// ifNew and ifFound are a recipe's own reads, which are in the call's custody.
	ifNew, ifFound []*v1.RangeRequest
	checksum       uint64
}

func (p *Place) request(step v1.AcquireStep) *v1.Request {
	r := &v1.AcquireRequest{Name: p.Name, Lease: p.Lease, Nonce: p.nonce, Token: p.token, Step: step, Claimant: p.claimant}
	if step <= v1.AcquireStep_ACQUIRE_STEP_LOOK {
		r.IfNew, r.IfFound = p.ifNew, p.ifFound
	}
	if step == v1.AcquireStep_ACQUIRE_STEP_ASK && p.token == 0 {
		r.Value, r.Take = p.Value, &v1.Take{Line: p.line, Call: p.call}
	}
	return &v1.Request{Op: &v1.Request_Acquire{Acquire: r}}
}

func (p *Place) stem() []byte {
	return p.request(v1.AcquireStep_ACQUIRE_STEP_LEAVE).GetAcquire().Stem()
}

func (p *Place) key() []byte { return append(p.stem(), p.nonce...) }

func (p *Place) sum() uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.Name), checksum.OfBytes(p.Value), checksum.OfFlags(p.IsLock, p.ownLease, p.asked, p.wrote),
		checksum.OfBytes(p.nonce), uint64(p.Lease), uint64(p.claimant), uint64(p.token), p.line, uint64(p.call))
}

func (p *Place) sound() bool { return p.sum() == p.checksum }

func (p *Place) polls() bool { return !p.Until.IsZero() }

// amend changes a place, and leaves a damaged one damaged.
func (p *Place) amend(change func()) {
	damage := p.checksum ^ p.sum()
	change()
	p.checksum = damage ^ p.sum()
}

// whilePatient derives the context for a wait.
func (p *Place) whilePatient(ctx context.Context) (context.Context, context.CancelFunc) {
	if !p.polls() {
		return ctx, func() {}
	}
	return context.WithDeadlineCause(ctx, p.Until, ErrWaiting)
}

// pause returns why it was cut short, if it was.
func pause(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

var (
	lines = maphash.MakeSeed()
	calls atomic.Int64
)

// newTake names a call. Two connections have the same line only if one had closed before the other opened.
func newTake(ctx context.Context) (line uint64, call int64) {
	return maphash.Comparable(lines, access.From(ctx)), calls.Add(1)
}
