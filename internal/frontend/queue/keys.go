package queue

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A lease's key in a queue begins with the stem NAME/LEASE. For Campaign and clientv3's recipes that
// is all. Lock adds a nonce, since an Unlock carries only the key: if each hold had the same, an
// Unlock that the network delayed would end a later one.

func isLease(text []byte) bool {
	return kvapi.IsHex(text, 1) || len(text) > 0 && text[0] == '-' && kvapi.IsHex(text[1:], 1)
}

// isGranted is isLease for an ID that the group has chosen. Few other keys end so.
func isGranted(text []byte) bool { return kvapi.IsHex(text, 11) }

func isNonce(text []byte) bool { return kvapi.IsNonce(text) }

// isHold is for the end of a key that Lock has made, or has taken up from such a lease.
func isHold(text []byte) bool {
	nonce := max(len(text)-1-16, 0)
	return isGranted(text) || isLease(text[:nonce]) && isNonce(text[nonce:])
}

// Stem is what the keys of a lease in a queue begin with.
func Stem(name []byte, lease int64) []byte { return v1.QueueStem(name, lease) }

// decimalStem is the key of a candidate of Node's etcd3. Such a key bears no note, and each campaign takes a new lease.
func decimalStem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%d", name, lease) }

func newNonce() []byte { return fmt.Appendf(nil, "-%016x", rand.Uint64()) }

// keysOf picks a stem's own keys from those around it.
func keysOf(stem []byte, found *v1.RangeResponse) []*v1.KeyValue {
	return slices.DeleteFunc(slices.Clone(found.GetKvs()), func(kv *v1.KeyValue) bool { return !kvapi.HasStem(kv.Key, stem) })
}

// WhileHeld is [Fenced], but a lock's key must also be the first of its queue. An epoch can bring back an earlier one.
func WhileHeld(key []byte, token int64, then ...*v1.Op) *v1.Request {
	request := Fenced(key, token, then...)
	if name, end := cutName(key); isHold(end) {
		txn, queue := request.GetTxn(), Front(name)
		first := createdAt(queue.Key, token-1)
		first.RangeEnd, first.Relation = queue.RangeEnd, v1.Relation_RELATION_GREATER
		txn.Compare[0].Fence, txn.Compare = true, append(txn.Compare, first)
	}
	return request
}

// cutName splits a key at its last slash. Without one, both parts are empty.
func cutName(key []byte) (name, end []byte) {
	if slash := bytes.LastIndexByte(key, '/'); slash >= 0 {
		return key[:slash], key[slash+1:]
	}
	return nil, nil
}

// Release deletes a key. A bare stem, which a client can work out for itself, stands for the holds that its lease has now.
func (q Queues) Release(ctx context.Context, key []byte) (*v1.Response, error) {
	if _, end := cutName(key); !isLease(end) {
		return q.txn(ctx, func() *v1.TxnRequest { return &v1.TxnRequest{Success: []*v1.Op{Deletion(key)}} })
	}
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: &v1.RangeRequest{Key: key, RangeEnd: kvapi.AfterNonces(key)}}}}}
	})
	if err == nil {
		err = stillWanted(ctx)
	}
	if err == nil && !timeline.IsFirst(response.Header.Epoch, response.Header.Index) && len(keysOf(key, response.GetTxn().Results[0].GetRange())) == 0 {
		err = q.dropTicket(ctx, key)
	}
	if err != nil {
		return nil, err
	}
	return q.txn(ctx, func() *v1.TxnRequest {
		deletions := []*v1.Op{choice(createdAt(key, 0), Deletion(key), nil)} // which deletes nothing, and needs the right to
		for _, hold := range keysOf(key, response.GetTxn().Results[0].GetRange()) {
			deletions = append(deletions, choice(createdAt(hold.Key, hold.CreateRevision), Deletion(hold.Key), nil))
		}
		return &v1.TxnRequest{Success: deletions}
	})
}

// dropTicket is for a lease that has no key in a queue. Its stem stands for its ticket too.
func (q Queues) dropTicket(ctx context.Context, stem []byte) error {
	name, end := cutName(stem)
	lease, _ := strconv.ParseInt(string(end), 16, 64) // no lease has the ID 0
	p := &Place{Claim: Claim{Name: name, Lease: lease}}
	_, err := q.do(ctx, func() *v1.Request { return p.request(v1.AcquireStep_ACQUIRE_STEP_LEAVE) })
	if err == v1.Error_ERROR_LEASE_NOT_FOUND || err == v1.Error_ERROR_DENIED {
		return nil
	}
	return err
}

// stillWanted is [access.StillWanted], but asks again for as long as the call may be waiting for it. A ping
// can be behind a long reply, or its client be paused.
func stillWanted(ctx context.Context) (err error) {
	for began := time.Now(); ; {
		if err = access.StillWanted(ctx); err == nil || time.Since(began) > longestPing || pause(ctx, retryInterval) != nil {
			return err
		}
		access.MayLast(ctx)
	}
}

const longestPing = time.Minute

// MayUnlock reports whether a deletion may be that by which clientv3's mutex ends a hold.
func MayUnlock(r *v1.DeleteRangeRequest) bool {
	_, end := cutName(r.GetKey())
	return len(end) > 0 && len(r.RangeEnd) == 0 && isLease(end)
}

// UnlockByRecipe runs such a deletion, and returns its response. However late it is applied, it ends no later hold: see
// [v1.ReleaseRequest]. A hold that was taken on another connection is named only if the client still waited after it was found.
func (q Queues) UnlockByRecipe(ctx context.Context, r *v1.DeleteRangeRequest) (*v1.Response, error) {
	sum := checksum.OfBytes(r.Key)
	for line, call := newTake(ctx); checksum.OfBytes(r.Key) == sum; {
		response, err := q.do(ctx, func() *v1.Request {
			return &v1.Request{Op: &v1.Request_Release{Release: &v1.ReleaseRequest{Key: r.Key, PrevKv: r.PrevKv, Take: &v1.Take{Line: line, Call: call}}}}
		})
		if err != nil {
			return nil, err
		}
		spared := response.GetRelease().GetSpared()
		if spared == nil {
			return &v1.Response{Header: response.Header, Result: &v1.Response_DeleteRange{DeleteRange: response.GetRelease().GetDeletion()}}, nil
		} else if err := stillWanted(ctx); err != nil {
			return nil, err
		}
		line, call = spared.Line, spared.Call+1
	}
	return nil, errDamaged
}
