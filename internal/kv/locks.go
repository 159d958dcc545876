package kv

import (
	"bytes"
	"cmp"
	"strconv"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// lockKeeper alone decides who holds a lock, by the rules in api/keelhaul/v1/locks.proto. It writes that down
// as a note on each place, from which leader.go tells who leads.
//
// Invariant: a place is noted as held only while it is first, and came to be so by a key from after the last loss, once the grace was over.
// Restored: a repair drops all notes, and opens an epoch. A stale key without a note is refused like any other.
type lockKeeper struct {
	*transaction
	graces     *graceKeeper
	epochs     *epochKeeper
	leases     *leaseKeeper
	keys       *recordKeeper
	operations *operations
	tickets    *ticketKeeper
}

// A claim is one step of an AcquireRequest.
type claim struct {
	*pb.AcquireRequest
	response *pb.AcquireResponse
	note     note
	// loss is the index at which the last loss opened. The grace after that, and what is left of it, are in milliseconds.
	loss, grace, left int64
}

func (c *claim) looks() bool { return c.Step == pb.AcquireStep_ACQUIRE_STEP_LOOK }

func (c *claim) setsValue() bool { return c.Claimant == pb.Claimant_CLAIMANT_CAMPAIGN && c.Token == 0 }

func (k *lockKeeper) acquire(r *pb.AcquireRequest) *pb.AcquireResponse {
	c := &claim{AcquireRequest: r, response: new(pb.AcquireResponse), loss: k.epochs.lastLoss()}
	if !c.looks() {
		k.leases.mustFind(r.Lease) // which also refuses the lease 0
		k.leases.requireOwn(r.Lease)
	}
	if k.findPlace(c); k.failed() {
		return nil
	}
	before := c.note
	switch r.Step {
	case pb.AcquireStep_ACQUIRE_STEP_HEARD:
		if c.response.Token != 0 && c.response.Token <= c.loss && r.Loss == c.loss {
			c.note.state = heardNote(c.loss)
		}
	case pb.AcquireStep_ACQUIRE_STEP_LEAVE:
		k.leave(c)
	default:
		c.response.Verdict = k.judge(c)
		k.readAfter(c)
	}
	// A note cannot be rolled back, so it comes last.
	if !k.failed() && !c.looks() && (c.note != before || c.response.Moved) {
		k.keys.saveNote(c.response.Key, r.Lease, c.note)
	}
	return c.response
}

// findPlace takes the key that has the claim's token, or without one the lease's.
func (k *lockKeeper) findPlace(c *claim) {
	stem, from, end := c.Stem(), c.Key(), []byte(nil)
	if c.Token == 0 && c.Step == pb.AcquireStep_ACQUIRE_STEP_LEAVE {
		return
	} else if c.Token == 0 && c.Claimant < pb.Claimant_CLAIMANT_MUTEX {
		from, end = stem, AfterNonces(stem)
	}
	k.keys.eachCurrent(from, end, func(key []byte, found Record) bool {
		if HasStem(key, stem) && (c.Token == 0 || c.Token == found.Created) {
			c.response.Key, c.response.Token = bytes.Clone(key), found.Created
		}
		return c.response.Token == 0
	})
	if c.response.Token != 0 {
		c.note = k.keys.noteOf(c.response.Key, c.Lease)
	}
}

func (k *lockKeeper) judge(c *claim) pb.Verdict {
	place := c.response
	l, _ := k.leases.find(c.Lease)
	place.Ttl = l.ttl
	if c.loss != 0 {
		c.grace, c.left = k.graces.wait(c.AcquireRequest, l.ttl)
	}
	switch stale := place.Token <= c.loss; {
	case place.Token == 0 && (c.Token != 0 || c.looks()):
		return pb.Verdict_VERDICT_GONE
	case place.Token == 0:
		if !k.join(c) {
			return pb.Verdict_VERDICT_EARLY
		}
	case c.MayBePlain() && c.note.state == 0:
		if stale {
			return pb.Verdict_VERDICT_PLAIN
		}
	case !stale:
		if c.note.state == readyNote || c.note.state == heldNote {
			c.left = 0
		}
	case c.Claimant != pb.Claimant_CLAIMANT_WAITER && (c.note.state == heardNote(c.loss) || c.Token != 0 && c.note.state != heldNote):
		// Waiters leave a stale place only from the head, and so keep their order.
		if c.Token != 0 && k.findAhead(c) {
			return pb.Verdict_VERDICT_BEHIND
		} else if c.looks() {
			return pb.Verdict_VERDICT_GONE
		}
		move := &pb.PutRequest{Key: place.Key, IgnoreValue: true, IgnoreLease: true, Anew: true}
		if c.setsValue() {
			move.Value, move.IgnoreValue = c.Value, false
		}
		k.operations.putWithKnownLease(move)
		place.Token, place.Moved, c.note.state, c.note.ended = k.revision(), true, waitingNote, false
	default:
		place.Loss, place.Again, place.Last = c.loss, c.note.state == refusedNote, c.note.state == refusedAgainNote
		if place.Again || place.Last {
			c.note.state = refusedAgainNote
		} else if c.note.state != heardNote(c.loss) {
			c.note.state = refusedNote
		}
		return pb.Verdict_VERDICT_REFUSED
	}
	return k.judgeFresh(c)
}

// judgeFresh is for a key from after the last loss.
func (k *lockKeeper) judgeFresh(c *claim) pb.Verdict {
	place := c.response
	if c.MayBePlain() && c.note.state == 0 {
		if place.WaitMillis = c.left; c.left > 0 {
			return pb.Verdict_VERDICT_EARLY
		}
		return pb.Verdict_VERDICT_PLAIN
	}
	if c.Token == 0 && !c.looks() {
		c.note.line, c.note.call = c.Take.GetLine(), c.Take.GetCall()
		if c.setsValue() && !bytes.Equal(k.keys.current(place.Key).Value, c.Value) {
			k.operations.putWithKnownLease(&pb.PutRequest{Key: place.Key, Value: c.Value, Lease: c.Lease})
		}
	}
	if c.note.state = readyNote; c.left > 0 {
		c.note.state = waitingNote
	}
	if k.findAhead(c) {
		return pb.Verdict_VERDICT_BEHIND
	} else if place.WaitMillis = c.left; c.left > 0 {
		return pb.Verdict_VERDICT_EARLY
	}
	c.note.state = heldNote
	return pb.Verdict_VERDICT_HELD
}

// join puts the claim's key, or reports that it has to wait without one.
func (k *lockKeeper) join(c *claim) bool {
	var line *line
	if c.loss != 0 {
		line = k.tickets.load(c)
		mayJoin := c.left == 0 || c.Claimant == pb.Claimant_CLAIMANT_POLLER && k.lastBefore(c.Name, k.revision()+1) != nil
		if ahead := k.tickets.ahead(line, c); ahead != 0 || !mayJoin {
			k.tickets.hold(line, c, ahead)
			return false
		}
	}
	key := c.Key()
	k.operations.putWithKnownLease(&pb.PutRequest{Key: key, Value: c.Value, Lease: c.Lease})
	c.response.Key, c.response.Token, c.response.IsNew = key, k.revision(), true
	k.tickets.giveUp(line)
	return true
}

// findAhead reports whether any key is ahead of the claim's.
func (k *lockKeeper) findAhead(c *claim) bool {
	ahead := k.lastBefore(c.Name, min(c.response.Token, cmp.Or(c.Below, c.response.Token)))
	if !c.MayBePlain() {
		c.response.Ahead, c.response.AheadToken = ahead.GetKey(), ahead.GetCreateRevision()
	}
	return ahead != nil
}

// lastBefore returns the last key of a queue that was created before a revision, or nil.
func (k *lockKeeper) lastBefore(name []byte, revision int64) *pb.KeyValue {
	queue, last := pb.QueueFront(name), new(pb.KeyValue)
	k.keys.eachCurrent(queue.Key, queue.RangeEnd, func(key []byte, found Record) bool {
		if last.CreateRevision < found.Created && found.Created < revision {
			k.store.Charge(int64(len(key) / copiedBytesPerWork))
			last.Key, last.CreateRevision = append(last.Key[:0], key...), found.Created
		}
		return true
	})
	if last.Key == nil {
		return nil
	}
	return last
}

func (k *lockKeeper) leave(c *claim) {
	if c.response.Token != 0 && k.findAhead(c) {
		k.operations.deleteRange(&pb.DeleteRangeRequest{Key: c.response.Key})
	} else if c.loss != 0 {
		k.tickets.giveUp(k.tickets.load(c))
	}
}

func (k *lockKeeper) readAfter(c *claim) {
	place, reads := c.response, c.IfFound
	if !k.reserve(len(place.Key)+len(place.Ahead)+len(place.AheadEnd)) || place.Token == 0 || place.Verdict == pb.Verdict_VERDICT_REFUSED {
		return
	} else if place.IsNew {
		reads = c.IfNew
	}
	for _, r := range reads {
		if !k.failed() {
			place.Reads = append(place.Reads, k.operations.rangeInTxn(r))
		}
	}
}

func (k *lockKeeper) release(r *pb.ReleaseRequest) *pb.ReleaseResponse {
	// Any other key is deleted unread, which a salvage can pass even if that key is lost.
	if lease, err := strconv.ParseInt(string(r.Key[bytes.LastIndexByte(r.Key, '/')+1:]), 16, 64); err == nil {
		if n := k.keys.noteOf(r.Key, lease); n.state != 0 && (n.line != r.Take.GetLine() || n.call >= r.Take.GetCall()) {
			return &pb.ReleaseResponse{Spared: &pb.Take{Line: n.line, Call: n.call}}
		}
	}
	return &pb.ReleaseResponse{Deletion: k.operations.deleteRange(&pb.DeleteRangeRequest{Key: r.Key, PrevKv: r.PrevKv})}
}
