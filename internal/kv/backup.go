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
	epochs    *epochKeeper
	history   *historyKeeper
	endings   *endingKeeper
	audit     *auditor
	leases    *leaseKeeper
	keys      *recordKeeper
	producers *producerKeeper
	group     *groupKeeper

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
	if len(r.Key) > 0 && r.Epoch != uint64(b.meta.epoch) {
		b.fail(pb.Error_ERROR_COMPACTED)
		return nil
	}
	start := Moment{Revision: r.Revision, Step: r.Step}
	if len(r.Key) == 0 {
		start = b.present()
	}
	if b.meta.sweeping { // history has yet to get changes behind the next page's place in it
		b.fail(pb.Error_ERROR_BUSY)
		return nil
	}
	changed, next := b.changesFrom(start, r.Key, PageRoom)
	if b.failed() {
		return nil
	}
	page := &pb.Page{Kvs: changed}
	request := &pb.BackupRequest{Epoch: uint64(b.meta.epoch), Key: r.Key, Revision: next.Revision, Step: next.Step}
	if next != b.present() {
		return &pb.BackupResponse{Page: page, Next: request}
	}
	// New keys have room of their own, so that no rate of change can crowd them out.
	if page.Kvs, request.Key = b.appendKeysFrom(page.Kvs, r.Key, PageRoom); len(request.Key) > 0 {
		return &pb.BackupResponse{Page: page, Next: request}
	}

	b.request.maxWork = b.limits.Work // The group bounds its leases and producers, and a limited name pays for them later.
	b.leases.each(0, func(id int64, l lease) bool {
		page.Leases = append(page.Leases, &pb.SavedLease{Id: id, Ttl: l.ttl, Owner: uint64(l.owner)})
		return b.reserve(0)
	})
	page.Producers, page.Audited = b.allProducers(), b.audit.recording()
	_, list := b.group.revoked()
	page.Revocations, page.HasRevocations = b.keep(list), true
	page.Summary = b.summary(int64(len(page.Producers)))
	return &pb.BackupResponse{Page: page}
}

func (b *backupReader) summary(producers int64) *pb.Summary {
	return &pb.Summary{
		Epoch: uint64(b.meta.epoch), Index: uint64(b.meta.index), Succession: uint32(b.limits.Succession),
		Keys: b.meta.keys, Leases: b.meta.leases, Producers: producers, DataBytes: b.meta.dataBytes,
	}
}

// present is the moment of the next change.
func (b *backupReader) present() Moment { return Moment{Revision: b.meta.index + 1} }

// bytesIn returns how much fits in some room: see [PageRoom].
func (b *backupReader) bytesIn(room int64) int64 {
	return max(b.limits.ResponseBytes/backupShare*room/PageRoom, 1)
}

func (b *backupReader) pair(key []byte, found Record) *pb.KeyValue {
	kv := &pb.KeyValue{}
	if b.endings.liveAt(key, &found, b.meta.index) {
		kv = found.KeyValue(nil)
		kv.Value, kv.Owner = b.keep(found.Value), uint64(found.Owner)
	}
	kv.Key = b.keep(key)
	kv.QueuedAt = b.keys.queuedAt(kv)
	return kv
}

func pairSize(kv *pb.KeyValue) int64 { return int64(KeyOverhead + len(kv.Key) + len(kv.Value)) }

// changesFrom returns a page of the keys that have changed from a moment on, and where to go on. If end is set, only keys below it count.
func (b *backupReader) changesFrom(start Moment, end []byte, room int64) (kvs []*pb.KeyValue, next Moment) {
	var dropped []changedKey
	workBefore := b.requestWork()
	if start.Revision < b.meta.compacted {
		var known bool
		dropped, known = b.history.overtaken.since(start, &b.meta)
		if b.store.Charge(int64(len(b.history.overtaken.changes))); !known {
			b.fail(pb.Error_ERROR_COMPACTED)
			return nil, start
		}
	}
	b.history.overtaken.expectPage(&b.meta)
	if next = b.present(); start == next {
		return nil, next
	}
	b.history.savePage()
	pages := (room + PageRoom - 1) / PageRoom
	left, scanned, taken := b.bytesIn(room), 0, map[string]bool{}
	take := func(key []byte, found Record) {
		kvs = append(kvs, b.pair(key, found))
		left -= pairSize(kvs[len(kvs)-1])
	}
	b.history.eachChangeFrom(start, dropped, func(changed historyItem) bool {
		// A page may end inside a revision, which can have millions of changes.
		if scanned > 0 && start.Before(changed.at) && (left <= 0 || int64(scanned) >= pages*historyScanBytes || b.requestWork()-workBefore > pages*b.limits.sliceWork()) {
			next = changed.at
			return false
		}
		switch scanned += KeyOverhead + len(changed.key) + len(changed.before); {
		case len(end) > 0 && bytes.Compare(changed.key, end) >= 0 || taken[string(changed.key)]:
		case changed.size == 0 && len(changed.before) > 0 && len(dropped) == 0: // A deletion needs no look-up, since any later change has an item.
			take(changed.key, Record{})
		default:
			// A key that has changed again waits for that item.
			if found := b.keys.current(changed.key); found.Written.Revision <= changed.at.Revision {
				taken[string(changed.key)] = true
				take(changed.key, found)
			}
		}
		return true
	})
	return kvs, next
}

// appendKeysFrom appends a page of the keys as they are now, and returns the next key, if there is one.
func (b *backupReader) appendKeysFrom(kvs []*pb.KeyValue, first []byte, room int64) (_ []*pb.KeyValue, next []byte) {
	left := b.bytesIn(room)
	b.scan(records.between(first, []byte{0}), func(stored, encoded []byte) bool {
		if left <= 0 {
			next = b.keep(stored[1:])
			return false
		}
		kvs = append(kvs, b.pair(stored[1:], DecodeRecord(encoded)))
		left -= pairSize(kvs[len(kvs)-1])
		return true
	})
	return kvs, next
}

// allProducers returns them for the last page.
func (b *backupReader) allProducers() (all []*pb.SavedProducer) {
	b.producers.each(producers.all(), func(p *pb.SavedProducer) bool {
		all = append(all, b.keepProducer(p))
		return b.reserve(int(ProducerBytes(p)) - KeyOverhead)
	})
	return all
}

func (b *backupReader) keepProducer(p *pb.SavedProducer) *pb.SavedProducer {
	p.Name, p.RequestChecksum, p.Response = b.keep(p.Name), b.keep(p.RequestChecksum), b.keep(p.Response)
	return p
}
