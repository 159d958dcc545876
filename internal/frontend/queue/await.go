package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// After its transaction, clientv3's election reads the last key that is older than its own, and has won once there is none.
// So does a mutex that has to wait. Only that read shows that an election's key is a place in a queue, so the group notes it
// on the key. After a loss it also shows that a key still waits.

// beforeAnyLoss is the note that says no more than that a key is a place.
const beforeAnyLoss = 1

// ErrStaleToken is the error of such a read if its key is stale, and was not known to be a place.
var ErrStaleToken = errors.New("an epoch may have lost writes since this key joined its queue: ask again, to get a new token")

// MayAwait reports whether a read has the form of that one.
func MayAwait(r *v1.RangeRequest) bool {
	if r.GetMaxCreateRevision() <= 0 {
		return false
	}
	name, ok := bytes.CutSuffix(r.Key, []byte{'/'})
	form := ahead(name, r.MaxCreateRevision+1)
	form.MayEndEarly = r.MayEndEarly
	return ok && proto.Equal(r, form)
}

// AwaitByRecipe runs such a read, and returns its response. If that makes a new holder, it waits out a loss first.
func (q Queues) AwaitByRecipe(ctx context.Context, r *v1.RangeRequest) (*v1.Response, error) {
	access.MayLast(ctx)
	p := &Place{Claim: Claim{Name: r.Key[:len(r.Key)-1]}, revision: r.MaxCreateRevision + 1}
	for p.checksum = p.sum(); ; {
		switch response, err := q.tryAwait(ctx, p); {
		case !p.sound():
			return nil, errDamaged
		case errors.Is(err, backend.ErrUnknown): // a note changes nothing that a client sees
			return nil, fmt.Errorf("%w: %s", backend.ErrRefused, err.Error())
		case err != nil || response != nil:
			return response, err
		}
	}
}

func (q Queues) tryAwait(ctx context.Context, p *Place) (*v1.Response, error) {
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		own := Front(p.Name)
		own.MinCreateRevision, own.MaxCreateRevision, own.QueuedAt = p.revision, p.revision, true
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: ahead(p.Name, p.revision)}}, {Op: &v1.Op_Range{Range: own}}}}
	})
	if err != nil {
		return nil, err
	}
	before, found := response.GetTxn().Results[0].GetRange(), response.GetTxn().Results[1].GetRange().GetKvs()
	response = &v1.Response{Header: response.Header, Result: &v1.Response_Range{Range: before}}
	if len(found) == 0 || found[0].Lease == 0 || !bytes.Equal(found[0].Key, Stem(p.Name, found[0].Lease)) {
		if p.Lease != 0 { // it has gone while this read waited, and an election would not look
			return nil, v1.Error_ERROR_KEY_NOT_FOUND
		}
		return response, nil
	}
	p.amend(func() { p.Lease = found[0].Lease })
	loss, err := q.lastLoss(ctx, response.Header.Epoch)
	noted, stale, waits := found[0].QueuedAt, p.revision <= loss, len(before.GetKvs()) > 0
	switch {
	case err != nil:
	case noted == 0 && stale:
		err = cmp.Or(q.note(ctx, p, beforeAnyLoss), ErrStaleToken)
	case noted == 0:
		err = q.note(ctx, p, beforeAnyLoss)
	case stale && waits && noted < loss: // It has waited throughout, since a transaction would have renewed it.
		err = q.note(ctx, p, loss)
	}
	switch {
	case err == v1.Error_ERROR_DENIED: // so the key is not the caller's
	case err != nil:
		return nil, err
	case loss != 0 && !stale && !waits && p.settled != response.Header.Epoch:
		return nil, q.awaitGrace(ctx, p)
	case waits && !p.waited && before.Kvs[0].AsksForWay(p.revision) && before.Kvs[0].ModRevision == int64(response.Header.Index):
		// The client would watch from this very revision, find that deletion again, and be back at once.
		p.amend(func() { p.waited = true })
		ctx, cancel := context.WithTimeout(ctx, longestGracePause)
		defer cancel()
		_ = q.awaitDeletion(ctx, before.Kvs[0].Key, int64(response.Header.Index))
		return nil, nil
	}
	return response, nil
}

func (q Queues) note(ctx context.Context, p *Place, index int64) error {
	_, err := q.do(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_Put{Put: &v1.PutRequest{Key: p.key(), IgnoreValue: true, IgnoreLease: true, QueuedAt: index}}}
	})
	return err
}
