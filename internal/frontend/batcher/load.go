package batcher

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// load totals some requests that are queued or in a pending batch.
type load struct {
	admission.Load
	bytes int
}

func (l load) requests() int { return l.Renewals + l.Others }

func (l load) with(sign int, c *call) load {
	if l.bytes += sign * len(c.wrapped); c.renewal {
		l.Renewals += sign
	} else {
		l.Others += sign
	}
	return l
}

func nameOf(client *backend.Client) string {
	if client == nil {
		return ""
	}
	return cmp.Or(client.Share, client.Name)
}

// add adds calls to the totals, or subtracts them if sign is -1.
func (b *Batcher) add(sign int, calls ...call) {
	for i := range calls {
		c, name := &calls[i], nameOf(calls[i].client)
		b.load = b.with(sign, c)
		if own := b.loads[name].with(sign, c); own.requests() > 0 {
			b.loads[name] = own
		} else {
			delete(b.loads, name)
		}
	}
}

// judge applies the rule for overload to a request that begins a call, and the limits on memory to all.
func (b *Batcher) judge(request *backend.Request, own load, standing admission.Standing, now time.Time) error {
	if !request.Arrived.IsZero() {
		call := admission.Call{Age: now.Sub(request.Arrived), Renewal: request.Renewal, Own: own.Load, Clients: len(b.loads) + request.Held}
		switch b.admission.Judge(call, admission.Load{Renewals: b.Renewals, Others: b.Others + request.Held}, standing) {
		case admission.Retry:
			return backend.ErrQueueFull
		case admission.Refuse:
			return backend.ErrOverloaded
		case admission.Admit:
		}
	}
	// One client can reach a limit. Those who hold less may pass it by an eighth.
	full := func(all, own, limit int) bool { return all+own/8 >= limit+limit/8 }
	if request.Renewal && full(b.Renewals, own.Renewals, maxRequests) ||
		!request.Renewal && (full(b.requests(), own.requests(), maxRequests) || full(b.bytes, own.bytes, maxBytes)) {
		return backend.ErrNoRoom
	}
	return nil
}

// Precheck implements [backend.Backend].
func (b *Batcher) Precheck(request backend.Request) error {
	standing := b.destination.Condition().Standing
	b.mu.Lock()
	err := b.judge(&request, b.loads[nameOf(request.Client)], standing, time.Now())
	if b.mu.Unlock(); err == nil || b.destination.Refusal() != nil { // Submit will give the better reason
		return nil
	}
	b.Metrics.Refused.Inc()
	return err
}

// Wait is what the latest batches took. Unlike Latency, it follows a long wait at once.
func (b *Batcher) Wait() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.admission.Wait()
}

// Overloaded reports whether refusals have lasted.
func (b *Batcher) Overloaded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.admission.Overloaded()
}
