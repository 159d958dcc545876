package httpapi

import (
	"bytes"
	"math"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func putMany(c *call) (members, error) {
	return c.write((*fields).many, func(o object, result outcome) object { return o.flag("succeeded", result.GetTxn().GetSucceeded()) })
}

// many is the Go client's PutMany. It sorts each list, so that a repeat in another order is the same write.
func (f *fields) many() *pb.Op {
	txn, lease := &pb.TxnRequest{Terse: true}, f.optional("lease", math.MaxInt64)
	for _, item := range f.byKey("put", pb.MaxLongTxnOps) {
		put := &pb.PutRequest{Key: item.key, Value: item.bytes("value", 0, kvapi.MaxRequestBytes), Lease: lease}
		txn.Success = append(txn.Success, &pb.Op{Op: &pb.Op_Put{Put: put}})
	}
	for _, item := range f.byKey("delete", pb.MaxLongTxnOps-len(txn.Success)) {
		txn.Success = append(txn.Success, queue.Deletion(item.key))
	}
	for _, item := range f.byKey("if", pb.MaxLongTxnOps) {
		txn.Compare = append(txn.Compare, &pb.Compare{Key: item.key, Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: item.number("modified", 0, math.MaxInt64)})
	}
	if len(txn.Success) == 0 {
		f.complain("put", "or delete must name a key")
	}
	return &pb.Op{Op: &pb.Op_Txn{Txn: txn}}
}

// keyed is an object of a list, and its key.
type keyed struct {
	*fields
	key []byte
}

func (f *fields) byKey(name string, most int) (items []keyed) {
	for _, item := range f.objects(name, most) {
		items = append(items, keyed{item, item.key()})
	}
	slices.SortStableFunc(items, func(a, b keyed) int { return bytes.Compare(a.key, b.key) })
	return items
}
