package queue

import (
	"context"
	"errors"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// ErrStale refuses a call by a key from before a loss. Once its client has heard that, its next call sends the key to the back.
var ErrStale = errors.New("an epoch may have lost writes since this key joined its queue, so another client may hold this lock: " +
	"stop using it, and ask again to join the back of its queue")

// A receipter is a transport that can tell whether a call's end has reached its client.
type receipter interface {
	// OnReceipt calls a function, on a goroutine of its own, once the client has had the end of a call that it had not given up.
	OnReceipt(func())
}

// receiptWait is how long a call allows for the receipt of an earlier refusal, which the call may have overtaken.
const receiptWait = 2 * time.Second

// refuse returns ErrStale, and tells the group once the client has heard. Without receipts that must be taken on trust,
// and so must the last refusal, if its client is there just before.
func (q Queues) refuse(ctx context.Context, p *Place, refusal *v1.AcquireResponse) error {
	heard := func(ctx context.Context) {
		if p.sound() { // If this fails, the client is only refused again.
			_, _ = q.do(ctx, func() *v1.Request {
				request := p.request(v1.AcquireStep_ACQUIRE_STEP_HEARD)
				request.GetAcquire().Loss = refusal.Loss
				return request
			})
		}
	}
	address := access.AddressOf(ctx)
	if transport, ok := address.Transport.(receipter); ok && !refusal.Last {
		transport.OnReceipt(func() {
			heard((&access.Address{Addr: address.Addr, Caller: address.Caller}).Context(context.Background()))
		})
	} else if access.StillWanted(ctx) == nil {
		heard(ctx)
	}
	return ErrStale
}

// allowForReceipt asks again if an earlier refusal comes to count as heard. It leaves the call time to hear its own.
func (q Queues) allowForReceipt(ctx context.Context, p *Place, response *v1.Response) (*v1.Response, error) {
	if _, hasReceipts := access.AddressOf(ctx).Transport.(receipter); !hasReceipts || p.token != 0 || !response.GetAcquire().GetAgain() {
		return response, nil
	}
	wait := receiptWait
	if deadline, ok := ctx.Deadline(); ok {
		wait = min(wait, time.Until(deadline)/3)
	}
	for began := time.Now(); time.Since(began) < wait && pause(ctx, retryInterval) == nil; {
		if seen, err := q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_LOOK); err == nil && seen.GetAcquire().GetVerdict() != v1.Verdict_VERDICT_REFUSED {
			response, err = q.step(ctx, p, v1.AcquireStep_ACQUIRE_STEP_ASK)
			p.amend(func() { p.wrote = p.wrote || errors.Is(err, backend.ErrUnknown) })
			return response, err
		}
	}
	return response, nil
}
