package client

import (
	"maps"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Op is one atomic operation. It is a plain value: its methods return changed
// copies, and it may be run many times. A method that does not concern an
// operation has no effect on it.
type Op struct {
	kind  opKind
	span  Span
	value []byte
	lease LeaseID
	// number is what Add adds, or a TTL in seconds.
	number          int64
	limit, revision int64
	txn             *txn
	once            *Producer
	fence           *Condition

	keysOnly, countOnly, descending, previous, terse, counted bool
}

type opKind uint8

const (
	opRead opKind = iota + 1
	opPut
	opDelete
	opAdd
	opTxn
	opGrant
	opRenew
	opRevoke
	opTimeToLive
	opListProducers
	opRetireProducer
)

// Get reads one key. See [Result.Found] and [Result.Value].
func Get(key string) Op { return List(Key(key)) }

// List reads a span into [Result.Entries], in key order.
func List(span Span) Op { return Op{kind: opRead, span: span} }

// Count counts the keys of a span into [Result.Count].
func Count(span Span) Op { return Op{kind: opRead, span: span, countOnly: true} }

// Put writes a key. It detaches the key from any lease; see [Op.WithLease].
func Put(key string, value []byte) Op { return Op{kind: opPut, span: Key(key), value: value} }

// Delete deletes one key. [Result.Count] is 1 if it existed.
func Delete(key string) Op { return DeleteAll(Key(key)) }

// DeleteAll deletes a span. [Result.Count] is the number of keys deleted.
func DeleteAll(span Span) Op { return Op{kind: opDelete, span: span} }

// Add adds to a counter: a key that holds a decimal int64, or is missing and
// counts as 0. [Result.Counter] is the sum.
func Add(key string, delta int64) Op { return Op{kind: opAdd, span: Key(key), number: delta} }

// GrantLease makes a lease that the caller has to renew; [Client.KeepLease]
// makes one that renews itself. The TTL is rounded up to whole seconds, and to
// the group's minimum. See [Result.Lease] and [Result.TTL].
//
// The operations on leases cannot be part of a transaction.
func GrantLease(ttl time.Duration) Op {
	whole := int64(ttl / time.Second)
	if ttl%time.Second > 0 {
		whole++
	}
	return Op{kind: opGrant, number: whole}
}

// RenewLease restarts a lease's TTL. Renewals are not counted, so unlike a
// write one may be applied twice, or after it has failed.
func RenewLease(lease LeaseID) Op { return Op{kind: opRenew, lease: lease} }

// RevokeLease ends a lease and deletes its keys.
func RevokeLease(lease LeaseID) Op { return Op{kind: opRevoke, lease: lease} }

// InspectLease reads what is left of a lease into [Result.TTL], and its keys,
// without their values, into [Result.Entries].
func InspectLease(lease LeaseID) Op { return Op{kind: opTimeToLive, lease: lease} }

// Once makes a Put, Delete, Add or writing transaction apply once, however often the caller repeats it, even
// from a later run of the program. After an unknown outcome, do the same Op again. If it had been applied, that
// gives its first result, with [Result.Duplicate].
//
// A producer has one write under way at a time, each with a higher sequence than the last, from 1. An error
// does not use the sequence up. The name belongs to the client that first writes with it, by its certificate's name.
// The result may take 4 KiB. On any other operation, or on a step of a transaction, Once is an error.
func (op Op) Once(producer string, sequence uint64) Op {
	op.once = &Producer{producer, sequence}
	return op
}

// ListProducers reads the client's producers into [Result.Producers], or with all rights everybody's.
func ListProducers() Op { return Op{kind: opListProducers} }

// InspectProducer reads one producer into [Result.Producers], if it exists.
func InspectProducer(name string) Op {
	if name == "" {
		return Op{}
	}
	return Op{kind: opListProducers, value: []byte(name)}
}

// RetireProducer forgets a producer, so that a write which it repeats applies again. [Result.Count] is 1 if it existed.
func RetireProducer(name string) Op { return Op{kind: opRetireProducer, value: []byte(name)} }

// Limit makes a List return at most n entries; see [Result.More].
func (op Op) Limit(n int) Op { op.limit = int64(n); return op }

// At makes a read see the keys as they were at an index.
func (op Op) At(index uint64) Op { op.revision = revisionOf(index); return op }

// KeysOnly makes a read leave out the values.
func (op Op) KeysOnly() Op { op.keysOnly = true; return op }

// Descending makes a List begin with the highest key.
func (op Op) Descending() Op { op.descending = true; return op }

// WithLease makes the keys of a Put or a PutMany end with a lease, or names the lease that a
// GrantLease makes, which needs all rights.
func (op Op) WithLease(lease LeaseID) Op { op.lease = lease; return op }

// WithPrevious makes a Put or Delete return what it replaced, in [Result.Entries].
func (op Op) WithPrevious() Op { op.previous = true; return op }

type txn struct {
	conditions      []Condition
	then, otherwise []Op
}

// If begins a transaction. All its writes share one index, and it may write a
// key only once. Each of its lists may have 1,000 items. See [Result.Succeeded] and [Result.Results].
func If(conditions ...Condition) Op {
	return Op{kind: opTxn, txn: &txn{conditions: conditions}}
}

// Txn is a transaction without conditions.
func Txn(ops ...Op) Op { return If().Then(ops...) }

// IfModified makes a [Put] a [CompareAndSwap] whose failure gives the key without its value. That is the request of
// the other clients and the command line, so any of them can repeat a producer's.
func (op Op) IfModified(index uint64) Op {
	if op.kind != opPut {
		return op
	}
	read := Get(op.span.start).KeysOnly()
	read.counted = true
	guarded := If(Modified(op.span, Equal, index)).Then(op).Else(read)
	guarded.once = op.once
	return guarded
}

// PutMany writes some keys and deletes others, from 1 to 1,000 in all, at one index. It is a transaction that gives no
// [Result.Results], so that [Op.Once] suits it at any length.
func PutMany(values map[string][]byte, deletions ...string) Op {
	var steps []Op
	for _, key := range slices.Sorted(maps.Keys(values)) {
		steps = append(steps, Put(key, values[key]))
	}
	for _, key := range slices.Sorted(slices.Values(deletions)) {
		steps = append(steps, Delete(key))
	}
	if steps == nil {
		return Op{}
	}
	op := Txn(steps...)
	op.terse = true
	return op
}

// Fenced makes an operation on keys fail with [ErrFenced] unless a condition holds, such as [Lock.Held].
// That leaves the sequence of an [Op.Once] unused. On a step of a transaction, Fenced is an error.
func (op Op) Fenced(held Condition) Op {
	op.fence = &held
	return op
}

// Then adds what a transaction does if all its conditions hold.
func (op Op) Then(ops ...Op) Op {
	if op.txn != nil {
		op.txn = &txn{op.txn.conditions, slices.Concat(op.txn.then, ops), op.txn.otherwise}
	}
	return op
}

// Else adds what a transaction does if one of its conditions fails.
func (op Op) Else(ops ...Op) Op {
	if op.txn != nil {
		op.txn = &txn{op.txn.conditions, op.txn.then, slices.Concat(op.txn.otherwise, ops)}
	}
	return op
}

// CompareAndSwap writes a key if its [Entry.Modified] is still modified; 0
// means that it must not exist. Otherwise [Result.Succeeded] is false, and
// Results[0] is a Get of the key.
func CompareAndSwap(key string, modified uint64, value []byte) Op {
	return Op{kind: opTxn, txn: &txn{
		conditions: []Condition{Modified(Key(key), Equal, modified)},
		then:       []Op{Put(key, value)},
		otherwise:  []Op{Get(key)},
	}}
}

// Condition guards a transaction. One about a span must hold for all its keys.
// A missing key has 0 for every number, and fails every test of its value.
type Condition struct {
	span     Span
	target   pb.CompareTarget
	relation Relation
	number   int64
	value    []byte
	// also, if set, must hold too.
	also *hold
}

// Relation compares what a key has, on the left, with what a condition names.
type Relation int32

const (
	Equal    = Relation(pb.Relation_RELATION_EQUAL)
	NotEqual = Relation(pb.Relation_RELATION_NOT_EQUAL)
	Less     = Relation(pb.Relation_RELATION_LESS)
	Greater  = Relation(pb.Relation_RELATION_GREATER)
)

// Exists holds if the key exists.
func Exists(key string) Condition { return Created(Key(key), Greater, 0) }

// Missing holds if the key does not exist.
func Missing(key string) Condition { return Created(Key(key), Equal, 0) }

// Value tests [Entry.Value], in byte order.
func Value(span Span, is Relation, value []byte) Condition {
	return Condition{span, pb.CompareTarget_COMPARE_TARGET_VALUE, is, 0, value, nil}
}

// Created tests [Entry.Created].
func Created(span Span, is Relation, index uint64) Condition {
	return Condition{span, pb.CompareTarget_COMPARE_TARGET_CREATE, is, revisionOf(index), nil, nil}
}

// Modified tests [Entry.Modified].
func Modified(span Span, is Relation, index uint64) Condition {
	return Condition{span, pb.CompareTarget_COMPARE_TARGET_MOD, is, revisionOf(index), nil, nil}
}

// Version tests [Entry.Version].
func Version(span Span, is Relation, version int64) Condition {
	return Condition{span, pb.CompareTarget_COMPARE_TARGET_VERSION, is, version, nil, nil}
}

// Leased holds if the key ends with this lease.
func Leased(key string, lease LeaseID) Condition {
	return Condition{Key(key), pb.CompareTarget_COMPARE_TARGET_LEASE, Equal, int64(lease), nil, nil}
}
