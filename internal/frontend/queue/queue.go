// Package queue runs locks and elections for the clients that leave them to the replica. Both are a queue:
// the keys under NAME/, in the order of their creation. clientv3's recipes have the same queue, so the two can meet.
//
// The state machine decides who holds a lock: see api/keelhaul/v1/locks.proto. This package recognizes the recipes, and waits.
package queue

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/leads"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// Queues acts for the caller in each context. Unless they say otherwise, its methods fail as [access.Do] does.
type Queues struct {
	Backend backend.Backend
	Broker  *watch.Broker
}

func (q Queues) do(ctx context.Context, compose func() *v1.Request) (*v1.Response, error) {
	return access.Do(ctx, q.Backend, compose)
}

// passing reports whether a step that has failed may succeed later.
func passing(err error) bool {
	return errors.Is(err, backend.ErrUnknown) || errors.Is(err, backend.ErrRefused) && !errors.Is(err, access.ErrRevoked) && err != access.ErrDamaged
}

// Fenced runs an operation only if a key exists, and was created at a revision.
func Fenced(key []byte, created int64, then ...*v1.Op) *v1.Request {
	return &v1.Request{Op: &v1.Request_Txn{Txn: &v1.TxnRequest{Compare: []*v1.Compare{createdAt(key, created)}, Success: then}}}
}

// Front reads the first key of a queue.
func Front(name []byte) *v1.RangeRequest { return leads.Front(name) }

// nameIn returns the name of the queue that a read spans. Those of Node's etcd3 begin at NAME/\0.
func nameIn(r *v1.RangeRequest) (name []byte, ok bool) {
	return bytes.CutSuffix(bytes.TrimSuffix(r.GetKey(), []byte{0}), []byte{'/'})
}

// hasForm reports whether a client's read of a queue is like one of this package's.
func hasForm(r, form *v1.RangeRequest) bool {
	form.Key, form.MayEndEarly = r.Key, r.MayEndEarly
	return proto.Equal(r, form)
}

// read returns the first key that a range finds, if any.
func (q Queues) read(ctx context.Context, keys func() *v1.RangeRequest) (*v1.KeyValue, error) {
	response, err := q.do(ctx, func() *v1.Request { return &v1.Request{Op: &v1.Request_Range{Range: keys()}} })
	if found := response.GetRange().GetKvs(); len(found) > 0 {
		return found[0], err
	}
	return nil, err
}

// ahead reads the last key of a queue that is from before a revision.
func ahead(name []byte, revision int64) *v1.RangeRequest {
	last := Front(name)
	last.SortOrder, last.MaxCreateRevision = v1.SortOrder_SORT_ORDER_DESCEND, revision-1
	return last
}

func (q Queues) txn(ctx context.Context, txn func() *v1.TxnRequest) (*v1.Response, error) {
	return q.do(ctx, func() *v1.Request { return &v1.Request{Op: &v1.Request_Txn{Txn: txn()}} })
}

// choice is a nested transaction. A branch that is nil does nothing.
func choice(condition *v1.Compare, then, otherwise *v1.Op) *v1.Op {
	txn := &v1.TxnRequest{Compare: []*v1.Compare{condition}}
	if then != nil {
		txn.Success = []*v1.Op{then}
	}
	if otherwise != nil {
		txn.Failure = []*v1.Op{otherwise}
	}
	return &v1.Op{Op: &v1.Op_Txn{Txn: txn}}
}

func createdAt(key []byte, revision int64) *v1.Compare {
	return &v1.Compare{Key: key, Target: v1.CompareTarget_COMPARE_TARGET_CREATE, Number: revision}
}

// Deletion deletes a key.
func Deletion(key []byte) *v1.Op {
	return &v1.Op{Op: &v1.Op_DeleteRange{DeleteRange: &v1.DeleteRangeRequest{Key: key}}}
}

// derived returns a response that is made from the group's, and keeps it in the call's custody too.
func derived(ctx context.Context, derive func() *v1.Response) *v1.Response {
	response := derive()
	access.CustodyOf(ctx).KeepStep(func() bool { return vetted.Same(response, derive()) })
	return response
}
