package sim

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The mixed clients write mixedKeys keys, and the places of a lock's queue, all from mixedPrefix up to mixedEnd. The first few may be audited.
const (
	mixedKeys, auditedKeys = 40, 20
	mixedPrefix, mixedEnd  = "m/", "m0"
)

var habits = []struct {
	weight int
	do     func(*mix)
}{
	{4, (*mix).putOne}, {4, (*mix).putMany}, {2, (*mix).deleteSome}, {4, (*mix).transact}, {1, (*mix).addToAnyKey},
	{2, (*mix).grant}, {1, (*mix).revoke}, {1, (*mix).queue}, {3, (*mix).contend}, {1, (*mix).listLeases},
	{5, (*mix).count}, {1, (*mix).tidy},
	{5, (*mix).readKeys}, {2, (*mix).countKeys}, {3, (*mix).watch}, {1, (*mix).inspect},
	{1, (*mix).audit}, {2, (*mix).mirror},
}

func mixedKey(i int) []byte { return fmt.Appendf(nil, "%s%02d", mixedPrefix, i) }

func (m *mix) anyKey() []byte { return mixedKey(m.random.IntN(pick(m.Group, mixedKeys, 4))) }

// anyRange returns one key, some, or all.
func (m *mix) anyRange() (first, end []byte) {
	switch i := m.random.IntN(mixedKeys); m.random.IntN(4) {
	case 0:
		return m.anyKey(), nil
	case 1:
		return []byte(mixedPrefix), []byte(mixedEnd)
	default:
		return mixedKey(i), mixedKey(i + 1 + m.random.IntN(mixedKeys))
	}
}

// recent returns a revision that history may still have.
func (m *mix) recent() int64 {
	return max(int64(m.latest.GetIndex())-m.random.Int64N(pick[int64](m.Group, 3, 30)), 1)
}

func (m *mix) newValue() []byte {
	return fmt.Appendf(nil, "w%d%s", m.sent, strings.Repeat("y", m.random.IntN(pick(m.Group, 4, 40))))
}

func (m *mix) anyPut(key []byte, lease int64) *pb.PutRequest {
	put := &pb.PutRequest{Key: key, Value: m.newValue(), Lease: lease, PrevKv: m.chance(0.3)}
	switch m.random.IntN(16) {
	case 0:
		put.Value, put.IgnoreValue = nil, true
	case 1:
		put.Lease, put.IgnoreLease = 0, true
	case 2:
		put.Anew, put.CreateRevision = true, pick(m.Group, 0, m.recent())
	case 3:
		put.OnlyIf = pick(m.Group, pb.PutCondition_PUT_CONDITION_MISSING, pb.PutCondition_PUT_CONDITION_UNLEASED)
	}
	return put
}

func (m *mix) anyDeletion() *pb.DeleteRangeRequest {
	first, end := m.anyRange()
	return &pb.DeleteRangeRequest{Key: first, RangeEnd: end, PrevKv: m.chance(0.3)}
}

func (m *mix) anyRead() *pb.RangeRequest {
	r := new(pb.RangeRequest)
	r.Key, r.RangeEnd = m.anyRange()
	switch m.random.IntN(8) {
	case 0, 1:
		r.Revision = m.recent()
	case 2:
		r.Revision, r.Limit, r.MayEndEarly = pick(m.Group, 0, m.recent()), 1+m.random.Int64N(mixedKeys), true
	case 3:
		r.Limit, r.SortOrder, r.SortTarget = m.random.Int64N(4), pb.SortOrder(m.random.IntN(3)), pb.SortTarget(m.random.IntN(5))
	case 4:
		r.KeysOnly = m.chance(0.5)
		r.QueuedAt = !r.KeysOnly
	}
	return r
}

func putOp(r *pb.PutRequest) *pb.Op     { return &pb.Op{Op: &pb.Op_Put{Put: r}} }
func rangeOp(r *pb.RangeRequest) *pb.Op { return &pb.Op{Op: &pb.Op_Range{Range: r}} }

func txnRequest(r *pb.TxnRequest) *pb.Request { return &pb.Request{Op: &pb.Request_Txn{Txn: r}} }

func (m *mix) putOne() {
	owner, lease := m.anyLeaseOrNone()
	m.ask(owner, &pb.Request{Op: &pb.Request_Put{Put: m.anyPut(m.anyKey(), lease)}}, nil)
}

// putMany gives a range, and perhaps a lease, so many keys that their deletion takes several slices.
func (m *mix) putMany() {
	owner, lease := m.anyLeaseOrNone()
	txn := &pb.TxnRequest{Terse: true}
	for _, i := range m.random.Perm(mixedKeys)[:1+m.random.IntN(16)] {
		txn.Success = append(txn.Success, putOp(&pb.PutRequest{Key: mixedKey(i), Value: fmt.Appendf(nil, "w%d", m.sent), Lease: lease}))
	}
	m.ask(owner, txnRequest(txn), nil)
}

func (m *mix) deleteSome() {
	m.ask(m.anyOwner(), &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: m.anyDeletion()}}, nil)
}

func (m *mix) addToAnyKey() {
	m.ask(m.anyOwner(), &pb.Request{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: m.anyKey(), Delta: 1}}}, nil)
}

func (m *mix) transact() {
	owner, lease := m.anyLeaseOrNone()
	m.ask(owner, txnRequest(m.anyTxn(lease, true)), nil)
}

// anyTxn makes one comparison. Each branch of an outer transaction first reads what was compared, so that the choice can be judged.
func (m *mix) anyTxn(lease int64, outer bool) *pb.TxnRequest {
	c := &pb.Compare{Key: m.anyKey(), Relation: pb.Relation(m.random.IntN(4)), Target: pb.CompareTarget(m.random.IntN(5))}
	if c.Number, c.Value = pick(m.Group, 0, 1, lease, m.recent()), m.newValue(); m.chance(0.2) {
		c.Key, c.RangeEnd = m.anyRange()
	}
	branch := func() (ops []*pb.Op) {
		if outer {
			ops = append(ops, rangeOp(&pb.RangeRequest{Key: c.Key, RangeEnd: c.RangeEnd}))
		}
		for range m.random.IntN(3) {
			ops = append(ops, pick(m.Group,
				putOp(m.anyPut(m.anyKey(), lease)), putOp(m.anyPut(m.anyKey(), 0)), rangeOp(m.anyRead()),
				&pb.Op{Op: &pb.Op_Add{Add: &pb.AddRequest{Key: m.anyKey(), Delta: 1}}},
				&pb.Op{Op: &pb.Op_DeleteRange{DeleteRange: m.anyDeletion()}}))
		}
		if outer && m.chance(0.2) {
			ops = append(ops, &pb.Op{Op: &pb.Op_Txn{Txn: m.anyTxn(lease, false)}})
		}
		return ops
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{c}, Success: branch(), Failure: branch()}
}

func (m *mix) readKeys() {
	m.ask(m.anyOwner(), &pb.Request{Op: &pb.Request_Range{Range: m.anyRead()}}, nil)
}

// countKeys reads a range whole, and beside that in the ways that need not visit each key.
func (m *mix) countKeys() {
	first, end := m.anyRange()
	at := pick(m.Group, 0, m.recent())
	m.ask(0, txnRequest(&pb.TxnRequest{Success: []*pb.Op{
		rangeOp(&pb.RangeRequest{Key: first, RangeEnd: end, Revision: at}),
		rangeOp(&pb.RangeRequest{Key: first, RangeEnd: end, Revision: at, CountOnly: true}),
		rangeOp(&pb.RangeRequest{Key: first, RangeEnd: end, Revision: at, Limit: 1, SortOrder: pb.SortOrder_SORT_ORDER_DESCEND}),
	}}), func(e *exchange) {
		if !e.ok() || !m.counts(e) {
			return
		}
		results := e.response.GetTxn().GetResults()
		all, count, last := results[0].GetRange().Kvs, results[1].GetRange().Count, results[2].GetRange().Kvs
		if count != int64(len(all)) || len(last) != min(len(all), 1) || len(last) > 0 && !proto.Equal(last[0], all[len(all)-1]) {
			m.fail("a range of %d keys is counted as %d, with %v last: %v", len(all), count, last, e.request)
		}
	})
}

func (m *mix) watch() {
	r := &pb.HistoryRequest{StartRevision: m.recent(), Epoch: pick(m.Group, 0, m.latest.GetEpoch()), PrevKv: m.chance(0.5), InPieces: m.chance(0.3)}
	if r.Key, r.RangeEnd = m.anyRange(); m.chance(0.2) {
		r.Parts = kvapi.AppendBound(kvapi.AppendBound(kvapi.AppendBound(nil, "m/03"), "m/11"), "m/30")
	}
	m.ask(m.anyOwner(), &pb.Request{Op: &pb.Request_History{History: r}}, nil)
}

func (m *mix) readEpochs() {
	m.ask(0, &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{Lock: []byte(lockName)}}}, nil)
}

// inspect asks what an operator's tools do. Only the agreement of the replicas judges the answers.
func (m *mix) inspect() {
	m.ask(0, pick(m.Group,
		&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}},
		&pb.Request{Op: &pb.Request_Hash{Hash: &pb.HashRequest{Revision: pick(m.Group, 0, m.recent())}}},
		&pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: m.recent()}}},
		&pb.Request{Op: &pb.Request_ProducerList{ProducerList: &pb.ProducerListRequest{Name: pick(m.Group, nil, m.counters[0].key)}}},
		&pb.Request{Op: &pb.Request_Revocations{Revocations: &pb.RevocationsRequest{Seen: m.revocations, Replacement: m.newValue()}}},
	), func(e *exchange) {
		if r := e.response.GetRevocations(); r != nil {
			m.revocations = r.Version
		}
	})
}

func (m *mix) audit() {
	prefix := fmt.Appendf(nil, "%s%d", mixedPrefix, m.random.IntN(auditedKeys/10))
	set := &pb.AuditSetRequest{Prefix: prefix, KeepMillis: 1000, MaxBytes: 1 << 20, Disable: m.chance(0.3)}
	set.Erase = set.Disable && m.chance(0.5)
	read := &pb.Request{Op: &pb.Request_Audit{Audit: &pb.AuditRequest{Key: prefix, RangeEnd: []byte(pb.PrefixEnd(string(prefix))), SinceMillis: pick(m.Group, 0, m.label().Millis-500)}}}
	m.ask(0, pick(m.Group, read, read,
		&pb.Request{Op: &pb.Request_AuditSet{AuditSet: set}},
		&pb.Request{Op: &pb.Request_AuditList{AuditList: new(pb.AuditListRequest)}},
	), nil)
}
