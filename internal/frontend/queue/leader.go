package queue

import (
	"bytes"
	"context"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A key can be at the head of its queue while its client waits out a loss. It is then no leader, since a forgotten one may be at work.
// Nor is a key whose client has been refused, however long it stays.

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
		if err := p.pause(ctx, left); err != nil {
			return nil, err
		}
	}
}

// UntilLeads takes the response to a read of a queue's front. It returns zero unless that key is
// waiting out a loss, and otherwise how long to pause before asking again. If the keys may be plain, only one with a note counts.
func (q Queues) UntilLeads(ctx context.Context, name []byte, front *v1.Response, mayBePlain bool) (time.Duration, error) {
	found := front.GetRange().GetKvs()
	if len(found) == 0 || isFirst(front.Header) || !bytes.HasPrefix(found[0].Key, Stem(name, found[0].Lease)) {
		return 0, nil
	}
	// The response is still to be shown, so these steps must not take its place in the call's custody.
	custody := access.CustodyOf(ctx)
	intact := custody.Keep(access.Response, nil)
	defer func() { custody.Keep(access.Response, intact) }()
	epochs, err := q.epochs(ctx, name)
	loss := int64(epochs.GetEpochs().LastLoss())
	if err != nil || loss == 0 {
		return 0, err
	}
	noted, err := q.read(ctx, func() *v1.RangeRequest { return withNote(found[0].Key) })
	switch {
	case err != nil:
		return 0, err
	case noted.GetQueuedAt() == refusalNote(loss):
		return firstGracePause, nil
	case found[0].CreateRevision <= loss && noted.GetCreateRevision() != found[0].CreateRevision: // it has gone, and any refusal with it
		return retryInterval, nil
	}
	left := epochs.GetEpochs().GraceLeft(time.Duration(noted.GetLeaseTtl()) * time.Second)
	if left == 0 || mayBePlain && noted.GetQueuedAt() == 0 {
		return 0, nil
	}
	if found[0].CreateRevision <= loss { // the leader with which the epoch opened stays
		then, err := q.read(ctx, func() *v1.RangeRequest {
			front := Front(name)
			front.Revision = loss
			return front
		})
		if bytes.Equal(then.GetKey(), found[0].Key) || err != nil && err != v1.Error_ERROR_COMPACTED {
			return 0, err
		}
	}
	return min(max(left, retryInterval), firstGracePause), nil
}
