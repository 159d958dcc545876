package queue

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A lease's key in a queue begins with the stem NAME/LEASE. For Campaign and clientv3's recipes that
// is all. Lock adds a nonce, since an Unlock carries only the key: if each hold had the same, an
// Unlock that the network delayed would end a later one.

// These use no table or compiled pattern, in which a flipped bit would stay for good.

func isHex(text []byte, fewest int) bool {
	return fewest <= len(text) && len(text) <= 16 && !slices.ContainsFunc(text, func(b byte) bool { return (b < '0' || b > '9') && (b < 'a' || b > 'f') })
}

func isLease(text []byte) bool {
	return isHex(text, 1) || len(text) > 0 && text[0] == '-' && isHex(text[1:], 1)
}

// isGranted is isLease for an ID that the group has chosen. Few other keys end so.
func isGranted(text []byte) bool { return isHex(text, 11) }

func isNonce(text []byte) bool { return len(text) > 0 && text[0] == '-' && isHex(text[1:], 16) }

// isHold is for the end of a key that Lock has made, or has taken up from such a lease.
func isHold(text []byte) bool {
	nonce := max(len(text)-1-16, 0)
	return isGranted(text) || isLease(text[:nonce]) && isNonce(text[nonce:])
}

// Stem is what the keys of a lease in a queue begin with.
func Stem(name []byte, lease int64) []byte { return leads.Stem(name, lease) }

// decimalStem is the key of a candidate of Node's etcd3. Such a key bears no note, and each campaign takes a new lease.
func decimalStem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%d", name, lease) }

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
		return !ok || len(nonce) > 0 && !isNonce(nonce)
	})
}

// WhileHeld is [Fenced], but a lock's key must also be the first of its queue. An epoch can bring back an earlier one.
func WhileHeld(key []byte, token int64, then ...*v1.Op) *v1.Request {
	request := Fenced(key, token, then...)
	if name, end := cutName(key); isHold(end) {
		txn, p := request.GetTxn(), Place{Claim: Claim{Name: name}, revision: token}
		txn.Compare = append(txn.Compare, p.isFirst())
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
	return len(end) > 0 && len(r.RangeEnd) == 0 && isGranted(end)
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
