package client

import (
	"math"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// This file translates between the package's types and the wire's.

// request turns the zero Op into an empty request, which the group rejects.
func (op *Op) request() *pb.Request {
	if op.fence != nil {
		return op.fencedRequest()
	}
	request := new(pb.Request)
	switch lease := int64(op.lease); op.kind {
	case opRead:
		request.Op = &pb.Request_Range{Range: op.rangeRequest()}
	case opPut:
		request.Op = &pb.Request_Put{Put: op.putRequest()}
	case opDelete:
		request.Op = &pb.Request_DeleteRange{DeleteRange: op.deleteRequest()}
	case opAdd:
		request.Op = &pb.Request_Add{Add: op.addRequest()}
	case opTxn:
		if txn := op.txnRequest(op.once != nil); txn != nil {
			request.Op = &pb.Request_Txn{Txn: txn.Lengthen()}
		}
	case opGrant:
		request.Op = &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: lease, Ttl: op.number}}
	case opRenew:
		request.Op = &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: lease}}
	case opRevoke:
		request.Op = &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: lease}}
	case opTimeToLive:
		request.Op = &pb.Request_LeaseTimeToLive{LeaseTimeToLive: &pb.LeaseTimeToLiveRequest{Id: lease, Keys: true}}
	case opListProducers:
		request.Op = &pb.Request_ProducerList{ProducerList: &pb.ProducerListRequest{Name: op.value}}
	case opRetireProducer:
		request.Op = &pb.Request_ProducerRetire{ProducerRetire: &pb.ProducerRetireRequest{Name: op.value}}
	}
	if op.once != nil {
		request.Producer = &pb.Producer{Name: []byte(op.once.Name), Sequence: op.once.Sequence, Released: op.txn.released(nil)}
	}
	return request
}

// fencedRequest is that of the HTTP API, so that either can repeat a producer's write.
func (op *Op) fencedRequest() *pb.Request {
	inner := *op
	inner.fence, inner.once = nil, nil
	outer := If(*op.fence).Then(inner)
	outer.once = op.once
	request := outer.request()
	if request.Producer != nil {
		request.Producer.Fenced = true
	}
	return request
}

// unfence turns the answer to a fenced request into that to its operation.
func unfence(result Result, err error) (Result, error) {
	if err != nil {
		return result, err
	} else if !result.Succeeded || len(result.Results) != 1 {
		return Result{Stamp: result.Stamp}, ErrFenced
	}
	inner := result.Results[0]
	inner.Duplicate, inner.First = result.Duplicate, result.First
	return inner, nil
}

// step returns nil for an operation that cannot be part of a transaction.
func (op *Op) step(numbered bool) *pb.Op {
	if op.once != nil || op.fence != nil {
		return nil
	}
	switch op.kind {
	case opRead:
		return &pb.Op{Op: &pb.Op_Range{Range: op.rangeRequest()}}
	case opPut:
		return &pb.Op{Op: &pb.Op_Put{Put: op.putRequest()}}
	case opDelete:
		return &pb.Op{Op: &pb.Op_DeleteRange{DeleteRange: op.deleteRequest()}}
	case opAdd:
		return &pb.Op{Op: &pb.Op_Add{Add: op.addRequest()}}
	case opTxn:
		if txn := op.txnRequest(numbered); txn != nil {
			return &pb.Op{Op: &pb.Op_Txn{Txn: txn}}
		}
	}
	return nil
}

func (op *Op) rangeRequest() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: []byte(op.span.start), RangeEnd: []byte(op.span.end),
		Limit: op.limit, Revision: op.revision,
		KeysOnly: op.keysOnly, CountOnly: op.countOnly, SkipCount: !op.countOnly && !op.counted,
	}
	if op.descending {
		request.SortOrder = pb.SortOrder_SORT_ORDER_DESCEND
	}
	return request
}

func (op *Op) putRequest() *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(op.span.start), Value: op.value, Lease: int64(op.lease), PrevKv: op.previous}
}

func (op *Op) deleteRequest() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte(op.span.start), RangeEnd: []byte(op.span.end), PrevKv: op.previous}
}

func (op *Op) addRequest() *pb.AddRequest {
	return &pb.AddRequest{Key: []byte(op.span.start), Delta: op.number}
}

// txnRequest returns nil if one of the steps cannot be part of a transaction.
func (op *Op) txnRequest(numbered bool) *pb.TxnRequest {
	t, valid := op.txn, true
	step := func(part *Op) *pb.Op {
		step := part.step(numbered)
		if put := step.GetPut(); put != nil && op.terse && op.lease != 0 {
			put.Lease = int64(op.lease)
		}
		valid = valid && step != nil
		return step
	}
	request := &pb.TxnRequest{
		Compare: convert(t.conditions, (*Condition).compare),
		Success: convert(t.then, step),
		Failure: convert(t.otherwise, step),
		Terse:   op.terse,
	}
	if !valid {
		return nil
	}
	for _, c := range t.conditions {
		if c.also != nil {
			request.Compare = append(request.Compare, c.also.now(c, numbered).compare())
		}
	}
	return request
}

// released adds the keys of the locks that fence a transaction, at any depth, and are no longer held.
func (t *txn) released(keys [][]byte) [][]byte {
	if t == nil {
		return keys
	}
	for _, c := range t.conditions {
		if c.also != nil && c.also.isOver() && !slices.ContainsFunc(keys, func(key []byte) bool { return string(key) == c.span.start }) {
			keys = append(keys, []byte(c.span.start))
		}
	}
	for _, branch := range [...][]Op{t.then, t.otherwise} {
		for i := range branch {
			keys = branch[i].txn.released(keys)
		}
	}
	return keys
}

func (c *Condition) compare() *pb.Compare {
	return &pb.Compare{
		Key: []byte(c.span.start), RangeEnd: []byte(c.span.end),
		Target: c.target, Relation: pb.Relation(c.relation), Number: c.number, Value: c.value, Fence: c.also != nil,
	}
}

func convert[From, To any](from []From, one func(*From) To) []To {
	if len(from) == 0 {
		return nil
	}
	to := make([]To, len(from))
	for i := range from {
		to[i] = one(&from[i])
	}
	return to
}

// revisionOf keeps an index that is too large for the wire in the future, where it belongs.
// A negative revision would mean the present.
func revisionOf(index uint64) int64 { return int64(min(index, math.MaxInt64)) }

func stampOf(response *pb.Response) Stamp {
	return Stamp{response.GetHeader().GetEpoch(), response.GetHeader().GetIndex()}
}

func resultOf(response *pb.Response, err error) (Result, error) {
	stamp := stampOf(response)
	if err != nil {
		return Result{Stamp: stamp}, err
	}
	switch r := response.Result.(type) {
	case *pb.Response_LeaseGrant:
		return Result{Stamp: stamp, Lease: LeaseID(r.LeaseGrant.Id), TTL: seconds(r.LeaseGrant.Ttl)}, nil
	case *pb.Response_LeaseRenew:
		return Result{Stamp: stamp, Lease: LeaseID(r.LeaseRenew.Id), TTL: seconds(r.LeaseRenew.Ttl)}, nil
	case *pb.Response_LeaseTimeToLive:
		lease := r.LeaseTimeToLive
		keys := convert(lease.Keys, func(key *[]byte) Entry { return Entry{Key: string(*key), Lease: LeaseID(lease.Id)} })
		return Result{Stamp: stamp, Lease: LeaseID(lease.Id), TTL: seconds(lease.Ttl), Entries: keys}, nil
	case *pb.Response_ProducerList:
		producerOf := func(p **pb.Producer) Producer { return Producer{string((*p).Name), (*p).Sequence} }
		return Result{Stamp: stamp, Producers: convert(r.ProducerList.Producers, producerOf)}, nil
	}
	result := keysResult(response, stamp)
	if response.GetProducerRetire().GetFound() {
		result.Count = 1
	}
	result.Duplicate, result.First = response.Duplicate, Stamp{response.FirstHeader.GetEpoch(), response.FirstHeader.GetIndex()}
	return result, nil
}

// keysAnswer is a whole response, or the result of one step of a transaction.
type keysAnswer interface {
	GetRange() *pb.RangeResponse
	GetPut() *pb.PutResponse
	GetDeleteRange() *pb.DeleteRangeResponse
	GetAdd() *pb.AddResponse
	GetTxn() *pb.TxnResponse
}

func keysResult(answer keysAnswer, stamp Stamp) Result {
	result := Result{Stamp: stamp, Counter: answer.GetAdd().GetValue()}
	if read := answer.GetRange(); read != nil {
		result.Entries, result.More, result.Count = entriesOf(read.Kvs), read.More, read.Count
	} else if previous := answer.GetPut().GetPrevKv(); previous != nil {
		result.Entries = []Entry{entryOf(previous)}
	} else if deletion := answer.GetDeleteRange(); deletion != nil {
		result.Entries, result.Count = entriesOf(deletion.PrevKvs), deletion.Deleted
	} else if txn := answer.GetTxn(); txn != nil {
		result.Succeeded = txn.Succeeded
		result.Results = convert(txn.Results, func(step **pb.Result) Result { return keysResult(*step, stamp) })
	}
	return result
}

func entriesOf(kvs []*pb.KeyValue) []Entry {
	return convert(kvs, func(kv **pb.KeyValue) Entry { return entryOf(*kv) })
}

func entryOf(kv *pb.KeyValue) Entry {
	value := kv.GetValue()
	return Entry{
		Key: string(kv.GetKey()),
		// Values share their reply's buffer, which an append must not overwrite.
		Value:   value[:len(value):len(value)],
		Created: uint64(kv.GetCreateRevision()), Modified: uint64(kv.GetModRevision()),
		Version: kv.GetVersion(), Lease: LeaseID(kv.GetLease()),
	}
}

func seconds(n int64) time.Duration {
	return time.Duration(min(max(n, 0), math.MaxInt64/int64(time.Second))) * time.Second
}

// writes reports whether a request needs a session to be safe to repeat.
func writes(request *pb.Request) bool {
	switch op := request.Op.(type) {
	case *pb.Request_Put, *pb.Request_DeleteRange, *pb.Request_Add, *pb.Request_LeaseGrant, *pb.Request_LeaseRevoke, *pb.Request_Restore,
		*pb.Request_ProducerRetire, *pb.Request_AuditSet, *pb.Request_Release:
		return true
	case *pb.Request_Acquire:
		return op.Acquire.GetStep() != pb.AcquireStep_ACQUIRE_STEP_LOOK
	case *pb.Request_Txn:
		return txnWrites(op.Txn)
	}
	return false
}

func txnWrites(txn *pb.TxnRequest) bool {
	for _, branch := range [...][]*pb.Op{txn.GetSuccess(), txn.GetFailure()} {
		for _, step := range branch {
			if step.GetRange() == nil && (step.GetTxn() == nil || txnWrites(step.GetTxn())) {
				return true
			}
		}
	}
	return false
}
