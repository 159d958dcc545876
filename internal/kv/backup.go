package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A backup pins no state, so a slow or dead reader costs little memory. Each page is
// read from the state as it is then, and first makes good the pages before it:
// history says which of their keys have changed. See also overtaken.go.

// backupShare is the part of the largest response that a page has: 1 MiB, which
// holds up the writes behind it for a millisecond or two.
const backupShare = 64

func (m *Machine) backUp(r *pb.BackupRequest) *pb.BackupResponse {
	if r.Saved {
		m.backedUp = true
		return new(pb.BackupResponse)
	}
	var dropped []changedKey
	start, known := moment{r.Revision, r.Step}, len(r.Key) == 0 || r.Revision >= m.meta.compacted
	if !known {
		dropped, known = m.overtaken.since(start, &m.meta)
		m.store.Charge(int64(len(m.overtaken.changes)))
	}
	if !known || len(r.Key) > 0 && r.Epoch != uint64(m.meta.epoch) {
		m.fail(pb.Error_ERROR_COMPACTED)
		return nil
	}
	if m.meta.sweeping { // history has yet to get changes behind the next page's place in it
		m.fail(pb.Error_ERROR_BUSY)
		return nil
	}
	m.overtaken.expectPage(&m.meta)
	page, room := new(pb.Page), max(m.limits.ResponseBytes/backupShare, 1)
	take := func(key []byte, found record) {
		kv := &pb.KeyValue{}
		if found.live() {
			kv = found.keyValue(nil)
			kv.Value, kv.Owner = m.keep(found.value), uint64(found.owner)
		}
		kv.Key = m.keep(key)
		kv.QueuedAt = m.queuedAt(kv)
		page.Kvs = append(page.Kvs, kv)
		room -= int64(keyOverhead + len(key) + len(kv.Value))
	}

	next := &pb.BackupRequest{Epoch: uint64(m.meta.epoch), Key: r.Key, Revision: m.meta.index + 1}
	if len(r.Key) > 0 {
		m.savePage()
		scanned, taken := 0, map[string]bool{}
		m.eachChangeFrom(start, dropped, func(changed historyItem) bool {
			// A page may end inside a revision, which can have millions of changes.
			if scanned > 0 && start.before(changed.at) && (room <= 0 || scanned >= historyScanBytes || m.requestWork() > m.limits.sliceWork()) {
				next.Revision, next.Step = changed.at.revision, changed.at.step
				return false
			}
			scanned += keyOverhead + len(changed.key) + len(changed.before)
			if bytes.Compare(changed.key, r.Key) < 0 && !taken[string(changed.key)] {
				// A key that has changed again waits for that item.
				if found := m.current(changed.key); found.written.revision <= changed.at.revision {
					taken[string(changed.key)] = true
					take(changed.key, found)
				}
			}
			return true
		})
	}
	if next.Revision <= m.meta.index {
		return &pb.BackupResponse{Page: page, Next: next}
	}

	// New keys have room of their own, so that no rate of change can crowd them out.
	room, next.Key = max(m.limits.ResponseBytes/backupShare, 1), nil
	m.scan(records.between(r.Key, []byte{0}), func(stored, encoded []byte) bool {
		if room <= 0 {
			next.Key = m.keep(stored[1:])
			return false
		}
		take(stored[1:], decodeRecord(encoded))
		return true
	})
	if len(next.Key) > 0 {
		return &pb.BackupResponse{Page: page, Next: next}
	}

	m.request.maxWork = m.limits.Work // The group bounds its leases and producers, and a limited name pays for them later.
	m.eachLease(0, func(id int64, l lease) bool {
		page.Leases = append(page.Leases, &pb.SavedLease{Id: id, Ttl: l.ttl, Owner: uint64(l.owner)})
		return m.reserve(0)
	})
	page.Producers, page.Audited = m.backUpProducers(), m.audit.settings()
	page.Summary = &pb.Summary{
		Epoch: uint64(m.meta.epoch), Index: uint64(m.meta.index),
		Keys: m.meta.keys, Leases: m.meta.leases, Producers: int64(len(page.Producers)), DataBytes: m.meta.dataBytes,
	}
	return &pb.BackupResponse{Page: page}
}
