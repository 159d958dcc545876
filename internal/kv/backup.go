package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A backup pins no state, so a slow or dead reader costs little memory. Each page is
// read from the state as it is then, and first makes good the pages before it:
// history says which of their keys have changed. See also overtaken.go.

// backupShare is the part of the largest response that a page has: 1 MiB, which
// holds up the writes behind it for a millisecond or two.
const backupShare = 64

// backupReader makes the pages of backups. It owns no table.
type backupReader struct {
	*transaction
	history   *historyKeeper
	audit     *auditor
	leases    *leaseKeeper
	keys      *recordKeeper
	producers *producerKeeper

	saved bool // see Figures
}

func (b *backupReader) takeSaved() (saved bool) {
	saved, b.saved = b.saved, false
	return saved
}

func (b *backupReader) page(r *pb.BackupRequest) *pb.BackupResponse {
	if r.Saved {
		b.saved = true
		return new(pb.BackupResponse)
	}
	var dropped []changedKey
	start, known := Moment{Revision: r.Revision, Step: r.Step}, len(r.Key) == 0 || r.Revision >= b.meta.compacted
	if !known {
		dropped, known = b.history.overtaken.since(start, &b.meta)
		b.store.Charge(int64(len(b.history.overtaken.changes)))
	}
	if !known || len(r.Key) > 0 && r.Epoch != uint64(b.meta.epoch) {
		b.fail(pb.Error_ERROR_COMPACTED)
		return nil
	}
	if b.meta.sweeping { // history has yet to get changes behind the next page's place in it
		b.fail(pb.Error_ERROR_BUSY)
		return nil
	}
	b.history.overtaken.expectPage(&b.meta)
	page, room := new(pb.Page), max(b.limits.ResponseBytes/backupShare, 1)
	take := func(key []byte, found Record) {
		kv := &pb.KeyValue{}
		if found.Live() {
			kv = found.KeyValue(nil)
			kv.Value, kv.Owner = b.keep(found.Value), uint64(found.Owner)
		}
		kv.Key = b.keep(key)
		kv.QueuedAt = b.keys.queuedAt(kv)
		page.Kvs = append(page.Kvs, kv)
		room -= int64(KeyOverhead + len(key) + len(kv.Value))
	}

	next := &pb.BackupRequest{Epoch: uint64(b.meta.epoch), Key: r.Key, Revision: b.meta.index + 1}
	if len(r.Key) > 0 {
		b.history.savePage()
		scanned, taken := 0, map[string]bool{}
		b.history.eachChangeFrom(start, dropped, func(changed historyItem) bool {
			// A page may end inside a revision, which can have millions of changes.
			if scanned > 0 && start.Before(changed.at) && (room <= 0 || scanned >= historyScanBytes || b.requestWork() > b.limits.sliceWork()) {
				next.Revision, next.Step = changed.at.Revision, changed.at.Step
				return false
			}
			scanned += KeyOverhead + len(changed.key) + len(changed.before)
			if bytes.Compare(changed.key, r.Key) < 0 && !taken[string(changed.key)] {
				// A key that has changed again waits for that item.
				if found := b.keys.current(changed.key); found.Written.Revision <= changed.at.Revision {
					taken[string(changed.key)] = true
					take(changed.key, found)
				}
			}
			return true
		})
	}
	if next.Revision <= b.meta.index {
		return &pb.BackupResponse{Page: page, Next: next}
	}

	// New keys have room of their own, so that no rate of change can crowd them out.
	room, next.Key = max(b.limits.ResponseBytes/backupShare, 1), nil
	b.scan(records.between(r.Key, []byte{0}), func(stored, encoded []byte) bool {
		if room <= 0 {
			next.Key = b.keep(stored[1:])
			return false
		}
		take(stored[1:], DecodeRecord(encoded))
		return true
	})
	if len(next.Key) > 0 {
		return &pb.BackupResponse{Page: page, Next: next}
	}

	b.request.maxWork = b.limits.Work // The group bounds its leases and producers, and a limited name pays for them later.
	b.leases.each(0, func(id int64, l lease) bool {
		page.Leases = append(page.Leases, &pb.SavedLease{Id: id, Ttl: l.ttl, Owner: uint64(l.owner)})
		return b.reserve(0)
	})
	page.Producers, page.Audited = b.allProducers(), b.audit.recording()
	page.Summary = &pb.Summary{
		Epoch: uint64(b.meta.epoch), Index: uint64(b.meta.index),
		Keys: b.meta.keys, Leases: b.meta.leases, Producers: int64(len(page.Producers)), DataBytes: b.meta.dataBytes,
	}
	return &pb.BackupResponse{Page: page}
}

// allProducers returns them for the last page.
func (b *backupReader) allProducers() (all []*pb.SavedProducer) {
	b.producers.each(producers.all(), func(p *pb.SavedProducer) bool {
		p.Name, p.RequestChecksum, p.Response = b.keep(p.Name), b.keep(p.RequestChecksum), b.keep(p.Response)
		all = append(all, p)
		return b.reserve(int(ProducerBytes(p)) - KeyOverhead)
	})
	return all
}
