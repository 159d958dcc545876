package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// conditional runs a TxnRequest. It takes etcd's three passes, so that it gives etcd's errors: choose every
// branch, check the chosen operations against the state before any of them,
// and run them. Running can still fail, and is then rolled back.
func (o *operations) conditional(r *pb.TxnRequest) *pb.TxnResponse {
	response := o.choose(r)
	o.check(r, response)
	if _, writes := countParts(r); writes > 2 {
		// Deletions that overlap are counted twice, but no transaction changes more than rewriting every key would.
		everything := 2*(o.meta.dataBytes+MaxRequestBytes) + changeOverhead*o.meta.keys
		var size int64
		o.aside(writes, func() { size = max(min(o.sizeOfChanges(r, response), everything, o.roomForChanges()), 0) })
		if o.spend(int(size / copiedBytesPerWork / 2)) {
			o.expectChanges(size)
		}
	}
	o.run(r, response)
	return response
}

// sizeOfChanges estimates what the chosen operations will change, from the state before them.
func (o *operations) sizeOfChanges(r *pb.TxnRequest, chosen *pb.TxnResponse) (size int64) {
	for i, op := range branch(r, chosen) {
		switch op := op.Op.(type) {
		case *pb.Op_Put:
			size += changeSize(op.Put.Key, nil, op.Put.Value)
			o.keys.eachCurrent(op.Put.Key, nil, func(_ []byte, found Record) bool {
				if size += int64(len(found.Encoded)); op.Put.IgnoreValue {
					size += int64(len(found.Value))
				}
				return true
			})
		case *pb.Op_DeleteRange:
			o.keys.eachCurrent(op.DeleteRange.Key, op.DeleteRange.RangeEnd, func(key []byte, found Record) bool {
				size += changeSize(key, found.Encoded, nil)
				return size < o.roomForChanges()
			})
		case *pb.Op_Txn:
			size += o.sizeOfChanges(op.Txn, chosen.Results[i].GetTxn())
		}
	}
	return size
}

// choose returns a response with the outcome of every comparison filled in.
func (o *operations) choose(r *pb.TxnRequest) *pb.TxnResponse {
	response := o.spares.txn.take()
	response.Succeeded = true
	for _, c := range r.Compare {
		response.Succeeded = response.Succeeded && !o.request.disowns(c) && o.holds(c)
	}
	ops := branch(r, response)
	response.Results = slices.Grow(o.spares.results.take()[:0], len(ops))[:len(ops)]
	for i, op := range ops {
		response.Results[i] = o.spares.result.take()
		if nested := op.GetTxn(); nested != nil {
			response.Results[i].Result = &pb.Result_Txn{Txn: o.choose(nested)}
		}
	}
	return response
}

func branch(r *pb.TxnRequest, chosen *pb.TxnResponse) []*pb.Op {
	if chosen.Succeeded {
		return r.Success
	}
	return r.Failure
}

func (o *operations) check(r *pb.TxnRequest, chosen *pb.TxnResponse) {
	for i, op := range branch(r, chosen) {
		if !o.spend(itemWork) {
			return
		}
		switch op := op.Op.(type) {
		case *pb.Op_Range:
			if op.Range.Revision != 0 {
				o.history.requireRevision(op.Range.Revision)
			}
		case *pb.Op_Put:
			o.leases.requireOwn(op.Put.Lease)
			if (op.Put.IgnoreValue || op.Put.IgnoreLease) && !o.isLive(op.Put.Key) {
				o.fail(pb.Error_ERROR_KEY_NOT_FOUND)
			}
		case *pb.Op_Txn:
			o.check(op.Txn, chosen.Results[i].GetTxn())
		}
	}
}

func (o *operations) isLive(key []byte) bool {
	if o.salvage != nil {
		return o.salvage.isLive(key)
	}
	found := o.keys.current(key)
	return found.Live()
}

func (o *operations) run(r *pb.TxnRequest, response *pb.TxnResponse) {
	ops, continues := branch(r, response), o.request.continues
	for i, op := range ops {
		if !o.withinLimit() {
			return
		}
		o.request.continues = continues || i < len(ops)-1
		result := response.Results[i]
		switch op := op.Op.(type) {
		case *pb.Op_Range:
			result.Result = o.spares.getInTxn.of(pb.Result_Range{Range: o.rangeInTxn(op.Range)})
		case *pb.Op_Put:
			result.Result = o.spares.putInTxn.of(pb.Result_Put{Put: o.putWithKnownLease(op.Put)})
		case *pb.Op_DeleteRange:
			result.Result = &pb.Result_DeleteRange{DeleteRange: o.deleteRange(op.DeleteRange)}
		case *pb.Op_Add:
			result.Result = &pb.Result_Add{Add: o.add(op.Add)}
		case *pb.Op_Txn:
			o.run(op.Txn, result.GetTxn())
		}
		result.Revision = o.revision()
	}
	if r.Terse {
		response.Results = nil
	}
}

func (o *operations) rangeInTxn(r *pb.RangeRequest) *pb.RangeResponse {
	if o.salvage != nil {
		return o.salvage.rangeInTxn(r)
	}
	return o.rangeKeys(r)
}

func (o *operations) holds(c *pb.Compare) bool {
	if c.Epoch != 0 && c.Epoch != uint64(o.meta.epoch) || o.hasEnded(c) {
		return false
	}
	if o.salvage != nil {
		return o.salvage.holds(c)
	}
	return o.compare(c)
}

func (o *operations) compare(c *pb.Compare) bool {
	holds, empty := true, true
	o.keys.eachCurrent(c.Key, c.RangeEnd, func(_ []byte, found Record) bool {
		holds, empty = holdsFor(c, &found), false
		return holds
	})
	if empty {
		return c.Target != pb.CompareTarget_COMPARE_TARGET_VALUE && holdsFor(c, &Record{})
	}
	return holds
}

// holdsFor is as lenient as etcd: an unknown target is equal, and an unknown
// relation holds.
func holdsFor(c *pb.Compare, r *Record) bool {
	order := 0
	switch c.Target {
	case pb.CompareTarget_COMPARE_TARGET_VERSION:
		order = cmp.Compare(r.Version, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_CREATE:
		order = cmp.Compare(r.Created, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_MOD:
		order = cmp.Compare(r.Written.Revision, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_VALUE:
		order = bytes.Compare(r.Value, c.Value)
	case pb.CompareTarget_COMPARE_TARGET_LEASE:
		order = cmp.Compare(r.Lease, c.Number)
	}
	switch c.Relation {
	case pb.Relation_RELATION_EQUAL:
		return order == 0
	case pb.Relation_RELATION_GREATER:
		return order > 0
	case pb.Relation_RELATION_LESS:
		return order < 0
	case pb.Relation_RELATION_NOT_EQUAL:
		return order != 0
	}
	return true
}
