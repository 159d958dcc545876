package kv

import (
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func (m *Machine) put(r *pb.PutRequest) *pb.PutResponse {
	m.requireLease(r.Lease)
	return m.putWithKnownLease(r)
}

func (m *Machine) putWithKnownLease(r *pb.PutRequest) *pb.PutResponse {
	if onlyNotes(r) {
		m.noteQueued(r)
		return m.spares.put.take()
	}
	guesses := m.store.Guesses()
	before := m.latest(r.Key)
	m.awaitSweep(before.lease)
	value, lease := r.Value, r.Lease
	if r.IgnoreValue {
		value = before.value
	}
	if r.IgnoreLease {
		lease = before.lease
	}
	if (r.IgnoreValue || r.IgnoreLease) && !before.live() {
		m.fail(pb.Error_ERROR_KEY_NOT_FOUND)
	}
	if r.OnlyIf == pb.PutCondition_PUT_CONDITION_MISSING && before.live() || r.OnlyIf == pb.PutCondition_PUT_CONDITION_UNLEASED && before.lease != 0 {
		m.fail(pb.Error_ERROR_NOT_EMPTY)
	}
	if !m.withinLimit() {
		return nil
	}
	response := m.spares.put.take()
	if r.PrevKv {
		response.PrevKv = m.export(r.Key, &before)
	}
	created := m.meta.index + 1
	if r.Anew && before.live() {
		if r.CreateRevision != 0 {
			created = min(max(r.CreateRevision, before.created), created)
		}
		value = m.keep(value) // which may be the store's
		m.remove(r.Key, before)
		before = m.latest(r.Key)
	}
	m.set(r.Key, before, value, lease, created)
	if blind := !r.IgnoreValue && !r.IgnoreLease && r.OnlyIf == 0; m.touchedLoss(guesses) && !r.Anew && (blind || m.knowsValue(&before)) {
		m.passOver(guesses, r.Key, &before, use{replaces: true, returns: r.PrevKv})
	}
	m.noteQueued(r)
	return response
}

func (m *Machine) add(r *pb.AddRequest) *pb.AddResponse {
	guesses := m.store.Guesses()
	before := m.latest(r.Key)
	m.awaitSweep(before.lease)
	if m.touchedLoss(guesses) && !m.knowsValue(&before) && !isRecording(m.audit.trailOf(r.Key)) {
		if accepted, ok := m.suppose(); ok {
			return m.addToLostValue(guesses, r.Key, before, accepted)
		}
	}
	var count int64
	if before.live() {
		var ok bool
		if count, ok = parseCounter(before.value); !ok {
			m.fail(pb.Error_ERROR_NOT_A_NUMBER)
		}
	}
	total := count + r.Delta
	if (total < count) != (r.Delta < 0) {
		m.fail(pb.Error_ERROR_OVERFLOW)
	}
	if m.failed() {
		return nil
	}
	var text [longestCounter]byte
	m.set(r.Key, before, m.keep(strconv.AppendInt(text[:0], total, 10)), before.lease, m.meta.index+1)
	if m.touchedLoss(guesses) && m.knowsValue(&before) {
		m.passOver(guesses, r.Key, &before, use{replaces: true})
	}
	response := m.spares.add.take()
	response.Value = total
	return response
}

// addToLostValue is an add in a trial. One that is accepted takes its revision, and the value stays lost.
func (m *Machine) addToLostValue(guesses uint64, key []byte, before record, accepted bool) *pb.AddResponse {
	if !accepted {
		m.passOver(guesses, key, &before, use{})
		m.fail(pb.Error_ERROR_NOT_A_NUMBER)
		m.request.supposedToFail = true
		return nil
	}
	if m.set(key, before, make([]byte, longestCounter), 0, m.meta.index+1); m.failed() {
		return nil
	}
	if before.isTrace() {
		trace := record{written: moment{m.meta.index + 1, traceStep}, created: before.created, version: before.version + 1}
		m.store.Put(m.key(records, key), trace.appendHead(nil))
	} else {
		m.store.Delete(m.key(records, key))
	}
	m.passOver(guesses, key, &before, use{replaces: true})
	return &pb.AddResponse{Value: -1} // which has the longest encoding
}

const longestCounter = len("-9223372036854775808")

func parseCounter(text []byte) (count int64, ok bool) {
	if len(text) > longestCounter {
		return 0, false
	}
	count, err := strconv.ParseInt(string(text), 10, 64)
	return count, err == nil
}

func (m *Machine) deleteRange(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	if !m.replay.on || len(r.RangeEnd) > 0 {
		return m.deleteKeys(r)
	}
	guesses := m.store.Guesses()
	before := m.current(r.Key)
	lost := m.touchedLoss(guesses)
	if lost {
		before = m.latest(r.Key)
	}
	response := m.deleteKeys(r)
	if lost && !before.live() && !m.knowsValue(&before) {
		m.remove(r.Key, before)
		m.request.unsureChanges++
	}
	if m.touchedLoss(guesses) {
		m.passOver(guesses, r.Key, &before, use{replaces: true, returns: r.PrevKv})
	}
	return response
}

func (m *Machine) deleteKeys(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	response := new(pb.DeleteRangeResponse)
	// A first pass refuses what is too large while there is nothing to roll back.
	var size int64
	m.eachCurrent(r.Key, r.RangeEnd, func(key []byte, found record) bool {
		response.Deleted++
		if size += changeSize(key, found.encoded, nil); size > m.roomForChanges() {
			m.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		} else if r.PrevKv {
			response.PrevKvs = append(response.PrevKvs, m.export(key, &found))
		}
		return !m.failed()
	})
	if m.failed() || response.Deleted == 0 {
		return response
	}
	m.expectChanges(size)
	for stored := range m.keysOf(records.between(r.Key, r.RangeEnd), nil) {
		if found := m.current(stored[1:]); m.liveAt(&found, m.meta.index) {
			m.remove(stored[1:], found)
		}
		// To stop and roll back doubles the cost so far, so a deletion may go on to twice the limit.
		if m.requestWork() > 2*m.request.maxWork && !m.withinLimit() || m.lacksLabel() {
			break
		}
	}
	return response
}

// set takes created only for a key that is not live.
func (m *Machine) set(key []byte, before record, value []byte, lease, created int64) {
	after := record{created: before.created, version: before.version + 1, lease: lease, owner: m.client, value: value}
	if !before.live() {
		after.created = created
	}
	m.write(key, before, after)
}

func (m *Machine) remove(key []byte, before record) {
	m.write(key, before, record{created: m.firstMoment().revision})
}

// write makes one change of the current request, or fails the request if it has made too many.
func (m *Machine) write(key []byte, before, after record) {
	if m.meta.audited && !m.audit.admits(key) {
		return
	}
	size := changeSize(key, before.encoded, after.value)
	if size > m.roomForChanges() {
		m.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		return
	}
	if after.size(key) > before.size(key) && m.crowded() { // a roll-back would leave the chunk split
		m.fail(pb.Error_ERROR_NO_SPACE)
		return
	}
	if m.request.changeBytes += size; !m.rationing {
		m.request.room -= size / responseWeight
	}
	m.store.Charge(itemWork + size/copiedBytesPerWork)
	m.expectChanges(size)
	after.written = m.firstMoment()
	after.written.step += int64(len(m.request.pending))
	after.shortcuts = before.appendShortcuts(reuse(m.rowBuffer), after.written.revision)
	m.rowBuffer = after.appendHead(after.shortcuts)
	c := m.appendChange(key, before.encoded, m.rowBuffer[len(after.shortcuts):], after.value)
	m.request.pending = append(m.request.pending, c)
	after.encoded = c.after
	m.replace(key, &before, &after)
}
