package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// txn takes etcd's three passes, so that it gives etcd's errors: choose every
// branch, check the chosen operations against the state before any of them,
// and run them. Running can still fail, and is then rolled back.
func (m *Machine) txn(r *pb.TxnRequest) *pb.TxnResponse {
	response := m.choose(r)
	m.check(r, response)
	if _, writes := countParts(r); writes > 2 {
		// Deletions that overlap are counted twice, but no transaction changes more than rewriting every key would.
		everything := 2*(m.meta.dataBytes+MaxRequestBytes) + changeOverhead*m.meta.keys
		guesses := m.store.Guesses()
		size := max(min(m.sizeOfChanges(r, response), everything, m.roomForChanges()), 0)
		m.excuse(guesses, writes) // running makes the same accesses again
		if m.spend(int(size / copiedBytesPerWork / 2)) {
			m.expectChanges(size)
		}
	}
	m.run(r, response)
	return response
}

// sizeOfChanges estimates what the chosen operations will change, from the state before them.
func (m *Machine) sizeOfChanges(r *pb.TxnRequest, chosen *pb.TxnResponse) (size int64) {
	for i, op := range branch(r, chosen) {
		switch op := op.Op.(type) {
		case *pb.Op_Put:
			size += changeSize(op.Put.Key, nil, op.Put.Value)
			m.eachCurrent(op.Put.Key, nil, func(_ []byte, found record) bool {
				if size += int64(len(found.encoded)); op.Put.IgnoreValue {
					size += int64(len(found.value))
				}
				return true
			})
		case *pb.Op_DeleteRange:
			m.eachCurrent(op.DeleteRange.Key, op.DeleteRange.RangeEnd, func(key []byte, found record) bool {
				size += changeSize(key, found.encoded, nil)
				return size < m.roomForChanges()
			})
		case *pb.Op_Txn:
			size += m.sizeOfChanges(op.Txn, chosen.Results[i].GetTxn())
		}
	}
	return size
}

// choose returns a response with the outcome of every comparison filled in.
func (m *Machine) choose(r *pb.TxnRequest) *pb.TxnResponse {
	response := m.spares.txn.take()
	response.Succeeded = true
	for _, c := range r.Compare {
		response.Succeeded = response.Succeeded && !m.request.production.disowns(c) && m.holds(c)
	}
	ops := branch(r, response)
	response.Results = slices.Grow(m.spares.results.take()[:0], len(ops))[:len(ops)]
	for i, op := range ops {
		response.Results[i] = m.spares.result.take()
		if nested := op.GetTxn(); nested != nil {
			response.Results[i].Result = &pb.Result_Txn{Txn: m.choose(nested)}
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

func (m *Machine) check(r *pb.TxnRequest, chosen *pb.TxnResponse) {
	for i, op := range branch(r, chosen) {
		if !m.spend(itemWork) {
			return
		}
		switch op := op.Op.(type) {
		case *pb.Op_Range:
			if op.Range.Revision != 0 {
				m.requireRevision(op.Range.Revision)
			}
		case *pb.Op_Put:
			m.requireLease(op.Put.Lease)
			if op.Put.IgnoreValue || op.Put.IgnoreLease {
				guesses := m.store.Guesses()
				if found := m.current(op.Put.Key); !found.live() {
					m.fail(pb.Error_ERROR_KEY_NOT_FOUND)
				} else {
					m.excuse(guesses, 1) // as above
				}
			}
		case *pb.Op_Txn:
			m.check(op.Txn, chosen.Results[i].GetTxn())
		}
	}
}

func (m *Machine) run(r *pb.TxnRequest, response *pb.TxnResponse) {
	for i, op := range branch(r, response) {
		if !m.withinLimit() {
			return
		}
		result := response.Results[i]
		switch op := op.Op.(type) {
		case *pb.Op_Range:
			result.Result = m.spares.getInTxn.of(pb.Result_Range{Range: m.rangeInTxn(op.Range)})
		case *pb.Op_Put:
			result.Result = m.spares.putInTxn.of(pb.Result_Put{Put: m.putWithKnownLease(op.Put)})
		case *pb.Op_DeleteRange:
			result.Result = &pb.Result_DeleteRange{DeleteRange: m.deleteRange(op.DeleteRange)}
		case *pb.Op_Add:
			result.Result = &pb.Result_Add{Add: m.add(op.Add)}
		case *pb.Op_Txn:
			m.run(op.Txn, result.GetTxn())
		}
		result.Revision = m.revision()
	}
}

// rangeInTxn lets a replay pass a read of one lost key, on which only the response depends.
func (m *Machine) rangeInTxn(r *pb.RangeRequest) *pb.RangeResponse {
	guesses := m.store.Guesses()
	response := m.rangeKeys(r)
	if m.touchedLoss(guesses) && len(r.RangeEnd) == 0 && r.Revision <= 0 && r.MinCreateRevision|r.MaxCreateRevision == 0 {
		found := m.latest(r.Key)
		m.passOver(guesses, r.Key, &found, use{returns: true})
	}
	return response
}

func (m *Machine) holds(c *pb.Compare) bool {
	holds, empty, guesses := true, true, m.store.Guesses()
	m.eachCurrent(c.Key, c.RangeEnd, func(_ []byte, found record) bool {
		holds, empty = holdsFor(c, &found), false
		return holds
	})
	if m.touchedLoss(guesses) && len(c.RangeEnd) == 0 {
		if found := m.latest(c.Key); m.decides(c, &found) {
			m.passOver(guesses, c.Key, &found, use{})
		} else if held, ok := m.suppose(); ok {
			m.passOver(guesses, c.Key, &found, use{})
			return held
		}
	}
	if empty {
		return c.Target != pb.CompareTarget_COMPARE_TARGET_VALUE && holdsFor(c, &record{})
	}
	return holds
}

// holdsFor is as lenient as etcd: an unknown target is equal, and an unknown
// relation holds.
func holdsFor(c *pb.Compare, r *record) bool {
	order := 0
	switch c.Target {
	case pb.CompareTarget_COMPARE_TARGET_VERSION:
		order = cmp.Compare(r.version, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_CREATE:
		order = cmp.Compare(r.created, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_MOD:
		order = cmp.Compare(r.written.revision, c.Number)
	case pb.CompareTarget_COMPARE_TARGET_VALUE:
		order = bytes.Compare(r.value, c.Value)
	case pb.CompareTarget_COMPARE_TARGET_LEASE:
		order = cmp.Compare(r.lease, c.Number)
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
