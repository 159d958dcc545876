package queue

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A lease's key in a queue begins with the stem NAME/LEASE. For Campaign and clientv3's recipes that
// is all. Lock adds a nonce, since an Unlock carries only the key: if each hold had the same, an
// Unlock that the network delayed would end a later one.

var (
	stemPattern  = regexp.MustCompile(`/-?[0-9a-f]{1,16}$`)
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
	return slices.DeleteFunc(found.GetKvs(), func(kv *v1.KeyValue) bool {
		nonce, ok := bytes.CutPrefix(kv.Key, stem)
		return !ok || !noncePattern.Match(nonce)
	})
}

// Release deletes a key. A bare stem, which a client can work out for itself, stands for any hold of that lease.
func (q Queues) Release(ctx context.Context, key []byte) (*v1.Response, error) {
	deletions := []*v1.Op{Deletion(key)}
	if stemPattern.Match(key) {
		response, err := q.txn(ctx, &v1.TxnRequest{Success: []*v1.Op{{Op: &v1.Op_Range{Range: around(key)}}}})
		if err != nil {
			return nil, err
		}
		for _, hold := range keysOf(key, response.GetTxn().Results[0].GetRange()) {
			deletions = append(deletions, Deletion(hold.Key))
		}
	}
	return q.txn(ctx, &v1.TxnRequest{Success: deletions})
}
