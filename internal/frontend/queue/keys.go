package queue

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A lease's key in a queue begins with the stem NAME/LEASE. For Campaign and clientv3's recipes that
// is all. Lock adds a nonce, since an Unlock carries only the key: if each hold had the same, an
// Unlock that the network delayed would end a later one.

var (
	stemPattern = regexp.MustCompile(`/-?[0-9a-f]{1,16}$`)
	// grantedPattern is the end of a stem whose lease's ID the group has chosen. Few other keys end so.
	grantedPattern = regexp.MustCompile(`^/[0-9a-f]{11,16}$`)
	// holdPattern is the end of a key that Lock has made, or has taken up from such a lease.
	holdPattern  = regexp.MustCompile(`^/(-?[0-9a-f]{1,16}-[0-9a-f]{16}|[0-9a-f]{11,16})$`)
	noncePattern = regexp.MustCompile(`^(-[0-9a-f]{16})?$`)
)

// Stem is what the keys of a lease in a queue begin with.
func Stem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%x", name, lease) }

func newNonce() []byte { return fmt.Appendf(nil, "-%016x", rand.Uint64()) }

// around spans a stem with any nonce or none, and no longer lease's key. It may take in keys that are
// not the lease's, such as those of a lock whose name begins with the stem.
func around(stem []byte) *v1.RangeRequest {
	return &v1.RangeRequest{Key: stem, RangeEnd: slices.Concat(stem, []byte{'-' + 1})}
}

// keysOf picks a stem's own keys from those around it.
func keysOf(stem []byte, found *v1.RangeResponse) []*v1.KeyValue {
	return slices.DeleteFunc(slices.Clone(found.GetKvs()), func(kv *v1.KeyValue) bool {
		nonce, ok := bytes.CutPrefix(kv.Key, stem)
		return !ok || !noncePattern.Match(nonce)
	})
}

// WhileHeld is [Fenced], but a lock's key must also be the first of its queue. An epoch can bring back an earlier one.
func WhileHeld(key []byte, token int64, then ...*v1.Op) *v1.Request {
	request := Fenced(key, token, then...)
	if name, end := cutName(key); holdPattern.Match(end) {
		txn, p := request.GetTxn(), Place{Claim: Claim{Name: name}, revision: token}
		txn.Compare = append(txn.Compare, p.isFirst())
	}
	return request
}

// cutName splits a key before its last slash.
func cutName(key []byte) (name, end []byte) {
	slash := max(bytes.LastIndexByte(key, '/'), 0)
	return key[:slash], key[slash:]
}

// Release deletes a key. A bare stem, which a client can work out for itself, stands for the holds that its lease has now.
func (q Queues) Release(ctx context.Context, key []byte) (*v1.Response, error) {
	if !stemPattern.Match(key) {
		return q.txn(ctx, func() *v1.TxnRequest { return &v1.TxnRequest{Success: []*v1.Op{Deletion(key)}} })
	}
	response, err := q.txn(ctx, func() *v1.TxnRequest {
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: around(key)}}}}
	})
	if err == nil {
		err = access.StillWanted(ctx)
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

// MayUnlock reports whether a deletion may be that by which clientv3's mutex ends a hold.
func MayUnlock(r *v1.DeleteRangeRequest) bool {
	_, end := cutName(r.GetKey())
	return len(end) > 0 && len(r.RangeEnd) == 0 && grantedPattern.Match(end)
}

// UnlockByRecipe runs such a deletion, and returns its response. Every hold of a mutex has the same key. So the
// deletion names the hold that a read has found, and however late it is applied, it ends no later one.
// That read ends while the client still waits, or the deletion is refused.
func (q Queues) UnlockByRecipe(ctx context.Context, r *v1.DeleteRangeRequest) (*v1.Response, error) {
	sum := checksum.OfBytes(r.Key)
	read := func() *v1.TxnRequest {
		return &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: &v1.RangeRequest{Key: r.Key}}}}}
	}
	for txn := read; checksum.OfBytes(r.Key) == sum; {
		response, err := q.txn(ctx, txn)
		if err != nil {
			return nil, err
		}
		result, created := response.GetTxn().Results[0], int64(0)
		if deleted := result.GetDeleteRange(); deleted != nil {
			return &v1.Response{Header: response.Header, Result: &v1.Response_DeleteRange{DeleteRange: deleted}}, nil
		}
		for _, found := range result.GetRange().GetKvs() {
			if created = found.CreateRevision; bytes.HasSuffix(found.Key, Stem(nil, found.Lease)) {
				if err := access.StillWanted(ctx); err != nil {
					return nil, err
				}
			}
		}
		txn = func() *v1.TxnRequest {
			fenced := Fenced(r.Key, created, &v1.Op{Op: &v1.Op_DeleteRange{DeleteRange: r}}).GetTxn()
			fenced.Failure = read().Success
			return fenced
		}
	}
	return nil, errDamaged
}
