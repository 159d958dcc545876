package queue

import (
	"context"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// MayAskLeader reports whether a read has the form of that by which clientv3's election finds its leader.
func MayAskLeader(r *v1.RangeRequest) bool {
	name, ok := nameIn(r)
	return ok && r.SortTarget == v1.SortTarget_SORT_TARGET_CREATE && hasForm(r, Front(name))
}

// AwaitLeader runs such a read, once the key that it finds is not waiting out a loss.
func (q Queues) AwaitLeader(ctx context.Context, r *v1.RangeRequest, mayBePlain bool) (*v1.Response, error) {
	name, _ := nameIn(r)
	p := &Place{Claim: Claim{Name: name}}
	for p.checksum = p.sum(); ; {
		response, err := q.do(ctx, func() *v1.Request { return &v1.Request{Op: &v1.Request_Range{Range: r}} })
		if err != nil {
			return nil, err
		}
		left, err := q.UntilLeads(ctx, p.Name, response, mayBePlain)
		if !p.sound() {
			return nil, errDamaged
		} else if err != nil || left == 0 {
			return response, err
		}
		access.MayLast(ctx)
		if err := pause(ctx, left); err != nil {
			return nil, err
		}
	}
}

// UntilLeads is [leads.Ask.Until] for a call.
func (q Queues) UntilLeads(ctx context.Context, name []byte, front *v1.Response, mayBePlain bool) (time.Duration, error) {
	// The response is still to be shown, so these steps must not take its place in the call's custody.
	custody := access.CustodyOf(ctx)
	intact := custody.Keep(access.Response, nil)
	defer func() { custody.Keep(access.Response, intact) }()
	return leads.Ask(func(compose func() *v1.Request) (*v1.Response, error) { return q.do(ctx, compose) }).Until(name, front, mayBePlain)
}
