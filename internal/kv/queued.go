package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// A key's attachment to its lease can bear a note for package queue: see PutRequest.queued_at.
// It goes with the key or its lease, and a repair drops it.

func onlyNotes(r *pb.PutRequest) bool {
	return r.GetQueuedAt() != 0 && r.IgnoreValue && r.IgnoreLease && !r.Anew
}

func (m *Machine) noteQueued(r *pb.PutRequest) {
	if r.QueuedAt == 0 || m.failed() {
		return
	}
	guesses := m.store.Guesses()
	if lease := m.current(r.Key).lease; lease != 0 {
		m.store.Put(m.key(attachments, r.Key, lease), encodeQueued(r.QueuedAt))
	}
	m.excuse(guesses, 2) // no write turns on a note
}

func encodeQueued(at int64) []byte {
	if at == 0 {
		return nil
	}
	return appendNumbers(nil, at)
}

func (m *Machine) queuedAt(kv *pb.KeyValue) int64 {
	if kv.Lease == 0 {
		return 0
	}
	attachment := m.key(attachments, kv.Key, kv.Lease)
	if _, _, ok := queueOf(attachment); !ok { // which spares a backup nearly all look-ups
		return 0
	}
	row, _ := m.store.Get(attachment)
	in := reader{rest: row}
	return in.number()
}

func (m *Machine) leaseTTL(kv *pb.KeyValue) int64 {
	l, _ := m.lease(kv.Lease)
	return l.ttl
}
