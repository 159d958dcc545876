package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A note is what a key's attachment to its lease bears if that key is a place in a queue.
// It goes with the key or its lease, and a repair drops it. A backup keeps its state.
type note struct {
	// state is zero if the key is not known to be a place.
	state int64
	// These name the last call that took the place: see pb.Take.
	line uint64
	call int64
	// ended says that the place had ended before a restore brought it back.
	ended bool
}

// The states of a place. Stored data also has 1 and -2, which do not say whether it has won.
const (
	// waitingNote says that its grace was not over at its last step, and readyNote that it was.
	waitingNote, readyNote = -1, -3
	heldNote               = -4
	// These are for one refusal that its client may not have heard, and for more.
	refusedNote, refusedAgainNote = -5, -7
	// restoredNote is for a place that was first in a backup, and may have won.
	restoredNote = -6
)

// heardNote says that a key's client has heard that it was refused since a loss. No note from before that loss is as high.
func heardNote(loss int64) int64 { return loss + 1 }

// isDecided reports whether a note says if its place is to be named.
func (n note) isDecided() bool { return n.state > 1 || n.state == waitingNote || n.state <= readyNote }

func (k *recordKeeper) noteOf(key []byte, lease int64) note {
	row, _ := k.store.Get(k.key(attachments, key, lease))
	in := Reader{Rest: row}
	return note{in.Number(), uint64(in.Number()), in.Number(), in.More()}
}

func (n note) encode() []byte {
	if n.ended {
		return AppendNumbers(nil, n.state, int64(n.line), n.call, 1)
	}
	return AppendNumbers(nil, n.state, int64(n.line), n.call)
}

// saveNote does nothing to a key that is not on the lease.
func (k *recordKeeper) saveNote(key []byte, lease int64, n note) {
	if _, attached := k.store.Get(k.key(attachments, key, lease)); attached && !k.abandoned() {
		k.store.Put(k.key(attachments, key, lease), n.encode())
	}
}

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

// hasEnded reports whether a fence names such a place.
func (o *operations) hasEnded(c *pb.Compare) bool {
	return c.Fence && o.rules >= format.Rules9 && c.Number <= o.epochs.lastLoss() && o.keys.noteOf(c.Key, o.keys.current(c.Key).Lease).ended
}

func (o *operations) leaseTTL(kv *pb.KeyValue) int64 {
	l, _ := o.leases.find(kv.Lease)
	return l.ttl
}
