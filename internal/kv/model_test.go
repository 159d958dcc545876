package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// model keeps a whole copy of the keys at every revision.
type model struct {
	states map[int64]state
	events []*pb.Event
	index  int64
	leases map[int64]bool
}

type state map[string]*pb.KeyValue

func (s state) between(key, end []byte) (kvs []*pb.KeyValue) {
	for _, k := range slices.Sorted(maps.Keys(s)) {
		if k == string(key) && len(end) == 0 || k >= string(key) && (k < string(end) || string(end) == noEnd) {
			kvs = append(kvs, s[k])
		}
	}
	return kvs
}

// draft is a request's view, which is thrown away if it fails.
type draft struct {
	*model
	now    state
	events []*pb.Event
	failed bool
}

func (d *draft) write(key []byte, after *pb.KeyValue) {
	before := d.now[string(key)]
	if after == nil {
		delete(d.now, string(key))
		d.events = append(d.events, &pb.Event{Type: 1, Kv: &pb.KeyValue{Key: key, ModRevision: d.index + 1}, PrevKv: before})
		return
	}
	after.Key, after.ModRevision, after.Version = key, d.index+1, before.GetVersion()+1
	after.CreateRevision = cmp.Or(before.GetCreateRevision(), d.index+1)
	d.now[string(key)] = after
	d.events = append(d.events, &pb.Event{Kv: after, PrevKv: before})
}

func (d *draft) run(op *pb.Op) *pb.Result {
	result := new(pb.Result)
	switch op := op.Op.(type) {
	case *pb.Op_Range:
		from := d.now
		if op.Range.Revision != 0 {
			from = d.states[op.Range.Revision]
		}
		kvs := from.between(op.Range.Key, op.Range.RangeEnd)
		response := &pb.RangeResponse{Kvs: kvs, Count: int64(len(kvs))}
		if op.Range.SortOrder == pb.SortOrder_SORT_ORDER_DESCEND {
			slices.SortStableFunc(kvs, func(a, b *pb.KeyValue) int { return int(b.ModRevision - a.ModRevision) })
		}
		if limit := op.Range.Limit; limit > 0 && limit < response.Count {
			response.Kvs, response.More = kvs[:limit], true
		}
		result.Result = &pb.Result_Range{Range: response}
	case *pb.Op_Put:
		before, after := d.now[string(op.Put.Key)], &pb.KeyValue{Value: op.Put.Value, Lease: op.Put.Lease}
		d.failed = d.failed || after.Lease != 0 && !d.leases[after.Lease]
		if op.Put.IgnoreValue {
			d.failed = d.failed || before == nil || d.states[d.index][string(op.Put.Key)] == nil
			after.Value = before.GetValue()
		}
		if op.Put.Anew && before != nil {
			d.write(op.Put.Key, nil)
		}
		d.write(op.Put.Key, after)
		result.Result = &pb.Result_Put{Put: &pb.PutResponse{PrevKv: before}}
	case *pb.Op_Add:
		before := d.now[string(op.Add.Key)]
		count, err := strconv.ParseInt(string(before.GetValue()), 10, 64)
		d.failed = d.failed || before != nil && err != nil
		d.write(op.Add.Key, &pb.KeyValue{Value: fmt.Append(nil, count+op.Add.Delta), Lease: before.GetLease()})
		result.Result = &pb.Result_Add{Add: &pb.AddResponse{Value: count + op.Add.Delta}}
	case *pb.Op_DeleteRange:
		kvs := d.now.between(op.DeleteRange.Key, op.DeleteRange.RangeEnd)
		for _, kv := range kvs {
			d.write(kv.Key, nil)
		}
		result.Result = &pb.Result_DeleteRange{DeleteRange: &pb.DeleteRangeResponse{Deleted: int64(len(kvs)), PrevKvs: kvs}}
	case *pb.Op_Txn:
		response, list := &pb.TxnResponse{Succeeded: true}, op.Txn.Success
		for _, c := range op.Txn.Compare {
			if d.states[d.index][string(c.Key)].GetVersion() != c.Number {
				response.Succeeded, list = false, op.Txn.Failure
			}
		}
		for _, op := range list {
			response.Results = append(response.Results, d.run(op))
		}
		result.Result = &pb.Result_Txn{Txn: response}
	}
	result.Revision = d.index + min(int64(len(d.events)), 1)
	return result
}

// do returns the response to a transaction, and whether the request succeeds.
func (m *model) do(r *pb.Request) (response *pb.TxnResponse, ok bool) {
	d := draft{model: m, now: maps.Clone(m.states[m.index]), failed: Validate(r) != nil}
	switch op := r.Op.(type) {
	case *pb.Request_Txn:
		response = d.run(ops(op.Txn)[0]).GetTxn()
	case *pb.Request_LeaseGrant:
		d.failed, m.leases[op.LeaseGrant.Id] = m.leases[op.LeaseGrant.Id], true
	case *pb.Request_LeaseRevoke:
		d.failed, m.leases[op.LeaseRevoke.Id] = !m.leases[op.LeaseRevoke.Id], false
		for _, kv := range d.now.between(nil, text(noEnd)) {
			if kv.Lease == op.LeaseRevoke.Id {
				d.write(kv.Key, nil)
			}
		}
	}
	if d.failed {
		return nil, false
	}
	if len(d.events) > 0 {
		m.index++
		m.states[m.index], m.events = d.now, append(m.events, d.events...)
	}
	return response, true
}

// dice makes requests over few keys, so that they collide.
type dice struct {
	*rand.Rand
	oldest, index int64
}

func (d dice) key() []byte { return fmt.Appendf(nil, "k%02d", d.IntN(1+d.IntN(30))) }

func (d dice) end() []byte { return [][]byte{nil, nil, nil, nil, d.key(), text(noEnd)}[d.IntN(6)] }

func (d dice) op(depth int) any {
	switch n := d.IntN(20); {
	case n < 5:
		r := &pb.RangeRequest{Key: d.key(), RangeEnd: d.end(), Limit: d.Int64N(8), Revision: d.Int64N(2) * d.revision()}
		if d.IntN(3) == 0 {
			r.SortOrder, r.SortTarget = pb.SortOrder_SORT_ORDER_DESCEND, pb.SortTarget_SORT_TARGET_MOD
		}
		return r
	case n < 6:
		return &pb.PutRequest{Key: d.key(), IgnoreValue: true, PrevKv: true, Anew: d.index%2 == 0}
	case n < 14:
		return &pb.PutRequest{Key: d.key(), Value: bytes.Repeat(text("7"), d.IntN(1<<d.IntN(9))), Lease: d.Int64N(4) * d.Int64N(2), PrevKv: true, Anew: n == 6 && d.index%2 == 0}
	case n < 16:
		return &pb.DeleteRangeRequest{Key: d.key(), RangeEnd: d.end(), PrevKv: true}
	case n < 18 && depth < 2:
		return d.txn(depth + 1)
	}
	return &pb.AddRequest{Key: d.key(), Delta: d.Int64N(9) - 4}
}

func (d dice) revision() int64 { return d.oldest + d.Int64N(d.index-d.oldest+1) }

func (d dice) txn(depth int) *pb.TxnRequest {
	r := &pb.TxnRequest{Failure: ops(d.op(depth))}
	for range 1 + d.IntN(3) {
		r.Success = append(r.Success, ops(d.op(depth))...)
	}
	if d.IntN(3) == 0 {
		r.Compare = []*pb.Compare{{Key: d.key(), Number: d.Int64N(3)}}
	}
	return r
}

func (d dice) request() any {
	switch d.IntN(30) {
	case 0, 1:
		return grant(1+d.Int64N(3), 5)
	case 2:
		return &pb.LeaseRevokeRequest{Id: 1 + d.Int64N(3)}
	}
	return d.txn(0)
}

func sameEvents(a, b []*pb.Event) bool {
	return slices.EqualFunc(a, b, func(a, b *pb.Event) bool { return proto.Equal(a, b) })
}

// The twin is made anew for each entry, is reloaded now and then, and keeps no
// responses, so it differs if anything outside the store matters.
func TestMachineAgreesWithModelAndTwin(t *testing.T) {
	for seed := range uint64(6) {
		limits := Limits{HistoryBytes: 5000 << seed}
		r, twin := newRig(t, limits), newRig(t, limits)
		m := model{states: map[int64]state{1: {}}, index: 1, leases: map[int64]bool{}}
		d := dice{Rand: rand.New(rand.NewPCG(seed, 0))}
		for range 400 {
			d.oldest, d.index = max(r.totals().CompactRevision, 1), m.index
			var list []any
			for range d.IntN(12) {
				list = append(list, d.request())
			}
			entry, eventsBefore := []Batch{batchOf(list...)}, len(m.events)
			outcome := r.Apply([]Batch{{Data: Pack(entry[0].Data)}}, 0) // its twin gets the plain batch
			for i, request := range list {
				got := r.open(outcome.Responses[0][i], encoded(request))
				want, ok := m.do(wrap(request))
				if ok != (got.Err() == nil) || !proto.Equal(got.GetTxn(), want) || got.Header.Index != uint64(m.index) {
					t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, request, got, want)
				}
			}
			changes, _ := DecodeChanges(outcome.Changes)
			if !sameEvents(changes.Events, m.events[eventsBefore:]) ||
				m.index > d.index && (changes.First != uint64(d.index+1) || changes.Last != uint64(m.index)) {
				t.Fatalf("seed %d: changes are %v", seed, changes)
			}
			if d.IntN(10) == 0 {
				m.checkHistory(r, d)
			}
			if d.IntN(20) == 0 {
				twin = twin.reload(func() bool { return false })
			}
			if New(twin.tx.store, &limits).Apply(entry, -1); twin.tx.store.Root() != r.tx.store.Root() {
				t.Fatalf("seed %d: the twin differs", seed)
			}
		}
		// Repairing counts everything afresh.
		before, attached := r.totals(), r.rows(attachments)
		r.repair()
		if r.tx.meta.keys != before.Keys || r.tx.meta.dataBytes != before.DataBytes || r.rows(attachments) != attached {
			t.Fatalf("seed %d: totals were %v, and are %+v", seed, before, r.tx.meta)
		}
	}
}

func (m *model) checkHistory(r rig, d dice) {
	d.oldest, d.index = max(r.totals().CompactRevision, 1), m.index
	request := &pb.HistoryRequest{Key: d.key(), RangeEnd: d.end(), StartRevision: d.revision(), PrevKv: true, MaxBytes: d.Int64N(2000)}
	bounds := []string{string(d.key()), string(d.key()), string(d.key())}[:d.IntN(4)]
	slices.Sort(bounds)
	for _, bound := range bounds {
		request.Parts = AppendBound(request.Parts, bound)
	}
	var got, want []*pb.Event
	for _, event := range m.events {
		inPart := len(bounds) == 0
		for _, bound := range bounds {
			inPart = inPart != (bound <= string(event.Kv.Key))
		}
		if event.Kv.ModRevision >= request.StartRevision && InRange(event.Kv.Key, request.Key, request.RangeEnd) && inPart {
			want = append(want, event)
		}
	}
	for request.StartRevision <= m.index {
		page := r.must(request).GetHistory()
		got, request.StartRevision = append(got, page.Events...), page.NextRevision
	}
	if !sameEvents(got, want) {
		r.t.Fatalf("history of %v\n got %v\nwant %v", request, got, want)
	}
}
