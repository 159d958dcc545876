package kv

import (
	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// This file deletes the keys of an ending, a slice at a time. Other requests run between the slices.
//
// A slice's size is counted in keys and bytes, and not in work, so that a salvage can mostly repeat it.
const (
	// sweptKeyBytes is what a key counts for beside its bytes.
	sweptKeyBytes = 1 << 10
	// A deletion of up to wholeSlices is not divided.
	wholeSlices = 3
	// Each request reads the rows of all endings, so only so many may be of ranges, and only with such keys.
	maxRangeEndings, maxEndingKey = 16, 1 << 10
)

// hasRoomFor reports whether a slice may go on to a key, and counts it. The first may take any work.
func (tx *transaction) hasRoomFor(key []byte, found *Record) bool {
	switch r := &tx.request; {
	case changeSize(key, found.Encoded, nil) > tx.roomForChanges(), tx.fillsSlice(r.sweptKeys, r.changeBytes):
		tx.onBytesDecided()
		return false
	case tx.requestWork() > r.maxWork:
		if tx.workDecided = true; len(r.pending) > 0 {
			return false
		}
	}
	tx.request.sweptKeys++
	return true
}

func (tx *transaction) slicing() bool { return tx.rules != format.Unsliced }

func (tx *transaction) fillsSlice(keys, size int64) bool {
	return tx.slicing() && keys*sweptKeyBytes+size > tx.request.maxSlice
}

// mayEndRange reports whether a deletion of so many keys and bytes is to be an ending. It must be its
// request's last operation, since no later one would know of it.
func (k *recordKeeper) mayEndRange(keys, size int64, longestKey int) bool {
	size, limit := size+keys*sweptKeyBytes, wholeSlices*k.limits.SliceBytes
	if !k.slicing() || k.request.continues || keys < 2 || longestKey > maxEndingKey || k.withMargin(size) <= limit {
		return false
	}
	k.onBytesDecided()
	return size > limit && len(k.endings.ranges()) < maxRangeEndings
}

// endRange begins the ending of a range, with a short slice.
func (k *recordKeeper) endRange(first, end []byte) {
	if s := records.between(first, end); k.audit.admitsAll(func(prefix []byte) span { return s.within(append(records.append(nil), prefix...)) }) {
		k.request.ending = &ending{from: first, end: end, payer: k.client, next: k.firstMoment(), cause: k.audit.cause()}
		k.request.maxSlice = k.limits.SliceBytes / 4
		k.sweepRange(k.request.ending)
	}
}

// sweepRange deletes the next keys of a range that has ended.
func (k *recordKeeper) sweepRange(e *ending) {
	isOwn := func(stored, encoded []byte) bool {
		found := DecodeRecord(encoded)
		return k.endings.owns(e, stored[1:], &found)
	}
	for stored := range k.keysOf(records.between(e.from, e.end), isOwn) {
		found := k.current(stored[1:])
		if !k.hasRoomFor(stored[1:], &found) || k.failed() {
			e.from = stored[1:]
			return
		}
		k.remove(stored[1:], found)
	}
	e.finished = true
}

// awaitSweep fails a write of a key that is still unswept, because makeWay had no room or no label for it.
func (k *recordKeeper) awaitSweep(key []byte, before *Record) {
	if k.endings.ofKey(key, before) != nil && (!k.slicing() || k.audit.admits(key)) {
		k.fail(pb.Error_ERROR_BUSY)
	}
}

// voteToSweep returns a vote for the next slice of the oldest range, if there is one. One vote is enough.
// It names the slice, so the votes that were made beside it do nothing.
//
// Nothing is swept during a restore, which may have staged a key as being the same as an unswept one. So the vote can use that lease's id.
func (k *endingKeeper) voteToSweep() []*pb.ExpiryVote {
	if ranges := k.ranges(); len(ranges) > 0 && k.meta.restoring == 0 {
		return []*pb.ExpiryVote{{Id: RestoreLease, Renewal: xxh3.Hash(ranges[0].from)}}
	}
	return nil
}

func (p *reaper) countSweepVote(vote *pb.ExpiryVote) {
	p.startRequest()
	ranges := p.endings.ranges()
	if len(ranges) == 0 {
		return
	}
	p.onBytesDecided()
	if e := &ranges[0]; vote.Renewal == xxh3.Hash(e.from) && !p.hasSpent(p.limits.ceiling()) {
		p.budget.chargeTo(e.payer)
		defer p.budget.chargeTo(0)
		p.rationing, p.request.ending = p.shareIsSpent(), e
		p.ration(nil)
		p.keys.sweepRange(e)
		p.endSlice()
	}
}

func (p *reaper) endSlice() {
	if p.failed() || p.abandoned() {
		p.keys.rollBack()
	} else {
		p.keys.commit()
	}
}

// makeWay comes before a request. It sweeps the keys that the request may write, out of turn, and each as a slice of its own.
// No client can see that, so it stands whatever becomes of the request.
func (p *reaper) makeWay(r *pb.Request) {
	if !p.slicing() || !p.meta.sweeping || p.meta.restoring != 0 {
		return
	}
	room, workBefore := wholeSlices*p.limits.SliceBytes, p.work()
	put := r.GetPut()
	if lock := r.GetAcquire(); lock != nil && !ReadOnly(r) {
		put = &pb.PutRequest{Key: lock.Key()}
	}
	eachWritten(put, r.GetAdd(), r.GetTxn(), func(key []byte) {
		if room <= 0 || p.rationing && p.work()-workBefore > rationWork {
			p.workDecided = true
			return
		}
		p.startRequest()
		p.ration(nil)
		found := p.keys.current(key)
		if p.request.ending = p.endings.ofKey(key, &found); p.request.ending != nil {
			p.keys.remove(key, found)
			room -= sweptKeyBytes + p.request.changeBytes
			p.endSlice()
		}
	})
}

// eachWritten visits the keys of a put, an add, and both branches of a transaction. Each may be nil.
func eachWritten(put *pb.PutRequest, add *pb.AddRequest, txn *pb.TxnRequest, visit func(key []byte)) {
	if put != nil {
		visit(put.Key)
	} else if add != nil {
		visit(add.Key)
	}
	for _, ops := range [...][]*pb.Op{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			eachWritten(op.GetPut(), op.GetAdd(), op.GetTxn(), visit)
		}
	}
}

// finishEndings drops the keys that are unswept, and the leases that have ended, with no history.
func (p *reaper) finishEndings() {
	for _, e := range p.endings.load() {
		keys, prefix := e.rows()
		for stored := range p.keysOf(keys, nil) {
			key := stored[len(prefix):]
			if found := p.keys.current(key); e.covers(key, &found) {
				p.keys.replace(key, &found, new(Record))
			}
		}
		if l, found := p.leases.find(e.lease); found && e.lease != 0 {
			p.leases.remove(e.lease, l)
		}
		p.endings.remove(&e)
	}
	p.meta.sweeping = false
}
