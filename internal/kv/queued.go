package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A key's attachment to its lease can bear a note for package queue: see PutRequest.queued_at.
// It goes with the key or its lease, and a repair drops it.

func (k *recordKeeper) noteQueued(r *pb.PutRequest) {
	if r.QueuedAt == 0 || k.failed() {
		return
	}
	k.aside(2, func() {
		if lease := k.current(r.Key).Lease; lease != 0 {
			k.store.Put(k.key(attachments, r.Key, lease), encodeQueued(r.QueuedAt))
		}
	})
}

func encodeQueued(at int64) []byte {
	if at == 0 {
		return nil
	}
	return AppendNumbers(nil, at)
}

func (k *recordKeeper) queuedAt(kv *pb.KeyValue) int64 {
	if kv.Lease == 0 {
		return 0
	}
	attachment := k.key(attachments, kv.Key, kv.Lease)
	if _, _, ok := queueOf(attachment); !ok { // which spares a backup nearly all look-ups
		return 0
	}
	row, _ := k.store.Get(attachment)
	in := Reader{Rest: row}
	return in.Number()
}

func (o *operations) leaseTTL(kv *pb.KeyValue) int64 {
	l, _ := o.leases.find(kv.Lease)
	return l.ttl
}
