package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// The bounds of a pause before asking again, in milliseconds. The longer is about how often the time since a loss is brought up to date.
const shortestPause, longestPause = 50, 500

func (k *lockKeeper) leader(r *pb.LeaderRequest) *pb.LeaderResponse {
	if r.Seen != nil {
		return &pb.LeaderResponse{WaitMillis: k.doubt(r, r.Seen)}
	}
	first := k.first(r.Name, 0)
	if wait := k.doubt(r, first); wait > 0 {
		return &pb.LeaderResponse{WaitMillis: wait}
	}
	return &pb.LeaderResponse{First: first}
}

func (k *lockKeeper) first(name []byte, revision int64) *pb.KeyValue {
	front := pb.QueueFront(name)
	front.Revision = revision
	if found := k.operations.rangeKeys(front).GetKvs(); len(found) > 0 {
		return found[0]
	}
	return nil
}

// doubt returns zero if a key that is or was first leads, and otherwise how long to pause.
func (k *lockKeeper) doubt(r *pb.LeaderRequest, first *pb.KeyValue) int64 {
	loss := k.epochs.lastLoss()
	if loss == 0 || first == nil || !bytes.HasPrefix(first.Key, pb.QueueStem(r.Name, first.Lease)) {
		return 0
	}
	stale, gone := first.CreateRevision <= loss, k.keys.current(first.Key).Created != first.CreateRevision
	n := k.keys.noteOf(first.Key, first.Lease)
	l, _ := k.leases.find(first.Lease)
	switch {
	case gone && (stale || l.ttl == 0): // its note has gone with it
		return shortestPause
	case gone:
	case n.ended:
		return longestPause
	case n.state == heldNote, n.state == restoredNote, n.state == readyNote && !stale, n.state == 0 && r.MayBePlain:
		return 0
	case n.isDecided():
		return longestPause
	case stale && loss >= k.meta.compacted:
		if bytes.Equal(k.first(r.Name, loss).GetKey(), first.Key) {
			return 0
		}
		return longestPause
	}
	if _, left := k.graces.wait(&pb.AcquireRequest{Name: r.Name}, l.ttl); left > 0 {
		return min(max(left, shortestPause), longestPause)
	}
	return 0
}
