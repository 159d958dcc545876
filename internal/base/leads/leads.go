// Package leads says who leads a lock or an election, in the same way for a replica and for the Go client.
//
// A key can be at the head of its queue while its client waits out a loss. It is then no leader, since a forgotten
// one may be at work. Nor is a key whose client has been refused, however long it stays.
//
// An observer of clientv3's takes the first key that is put in an empty queue for the leader's, and asks nobody.
// So no client puts a key in an empty queue before its wait is over.
package leads

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// The bounds of a pause before asking again. The longer is about how often the group brings its time since a loss up to date.
const shortestPause, longestPause = 50 * time.Millisecond, 500 * time.Millisecond

// Ask makes one request, which it may compose more than once.
type Ask func(compose func() *v1.Request) (*v1.Response, error)

// Front reads the first key of a queue.
func Front(name []byte) *v1.RangeRequest {
	return &v1.RangeRequest{
		Key:        slices.Concat(name, []byte{'/'}),
		RangeEnd:   slices.Concat(name, []byte{'/' + 1}),
		SortTarget: v1.SortTarget_SORT_TARGET_CREATE,
		SortOrder:  v1.SortOrder_SORT_ORDER_ASCEND,
		Limit:      1,
	}
}

// InUse holds while a queue has a key.
func InUse(name []byte) *v1.Compare {
	queue := Front(name)
	return &v1.Compare{Key: queue.Key, RangeEnd: queue.RangeEnd, Target: v1.CompareTarget_COMPARE_TARGET_CREATE, Relation: v1.Relation_RELATION_GREATER}
}

// Stem is what the keys of a lease in a queue begin with.
func Stem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%x", name, lease) }

// Each place in a queue bears one of these notes, or a [RefusalNote].
const (
	// PlaceNote is for a key whose wait after a loss is its lease's TTL, by the group's time.
	PlaceNote = 1
	// WaitingNote is for a key that may have joined before its wait was over. It wins only once it has another note.
	WaitingNote = -1
	// SettledNote says that a client which times its own wait has done so. That does not count for a later loss.
	SettledNote = -2
)

// RefusalNote says that a key's client has been refused since a loss. No note from before that loss is as high.
func RefusalNote(loss int64) int64 { return loss + 1 }

// Holder takes the response to a read of a queue's front. It returns nil unless that key is a place in this queue:
// one of a lock with a longer name, or a plain key, keeps everybody else waiting.
func Holder(name []byte, front *v1.Response) *v1.KeyValue {
	for _, found := range front.GetRange().GetKvs() {
		if end, ok := bytes.CutPrefix(found.Key, Stem(name, found.Lease)); ok && found.Lease != 0 && !bytes.Contains(end, []byte{'/'}) {
			return found
		}
	}
	return nil
}

func (ask Ask) read(keys func() *v1.RangeRequest) (*v1.KeyValue, error) {
	response, err := ask(func() *v1.Request { return &v1.Request{Op: &v1.Request_Range{Range: keys()}} })
	if found := response.GetRange().GetKvs(); len(found) > 0 {
		return found[0], err
	}
	return nil, err
}

// Until takes the response to a read of a queue's front. It returns zero unless that key is waiting out a loss,
// and otherwise how long to pause before asking again. If the keys may be plain, only one with a note counts.
func (ask Ask) Until(name []byte, front *v1.Response, mayBePlain bool) (time.Duration, error) {
	found := front.GetRange().GetKvs()
	if len(found) == 0 || timeline.IsFirst(front.Header.Epoch, front.Header.Index) || !bytes.HasPrefix(found[0].Key, Stem(name, found[0].Lease)) {
		return 0, nil
	}
	epochs, err := ask(func() *v1.Request { return &v1.Request{Op: &v1.Request_Epochs{Epochs: &v1.EpochsRequest{Lock: name}}} })
	loss := int64(epochs.GetEpochs().LastLoss())
	if err != nil || loss == 0 {
		return 0, err
	}
	noted, err := ask.noted(found[0], loss)
	stale := found[0].CreateRevision <= loss
	switch note := noted.GetQueuedAt(); {
	case err != nil:
		return 0, err
	case noted == nil:
		return shortestPause, nil
	case isRefusal(note, epochs.GetEpochs()), note == WaitingNote:
		return longestPause, nil
	case note == SettledNote && !stale, note == 0 && mayBePlain:
		return 0, nil
	}
	left := epochs.GetEpochs().GraceLeft(time.Duration(noted.LeaseTtl) * time.Second)
	if left == 0 {
		return 0, nil
	}
	if stale {
		if stays, err := ask.ledThroughLosses(name, found[0], epochs.GetEpochs()); stays || err != nil {
			return 0, err
		}
	}
	return min(max(left, shortestPause), longestPause), nil
}

// noted reads a key with its note and its lease's TTL. It returns nil if it cannot tell those any more.
func (ask Ask) noted(key *v1.KeyValue, loss int64) (*v1.KeyValue, error) {
	now, err := ask.read(func() *v1.RangeRequest { return &v1.RangeRequest{Key: key.Key, QueuedAt: true} })
	if err != nil || now.GetCreateRevision() == key.CreateRevision {
		return now, err
	} else if key.CreateRevision <= loss { // any refusal has gone with it
		return nil, nil
	}
	then, err := ask.read(func() *v1.RangeRequest {
		return &v1.RangeRequest{Key: key.Key, Revision: key.ModRevision, QueuedAt: true}
	})
	if err == v1.Error_ERROR_COMPACTED || err == nil && then.GetLeaseTtl() == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &v1.KeyValue{QueuedAt: PlaceNote, LeaseTtl: then.LeaseTtl}, nil
}

// isRefusal reports whether a note is of a refusal after any loss. No call has won by such a key since.
func isRefusal(note int64, epochs *v1.EpochsResponse) bool {
	return slices.ContainsFunc(epochs.GetEpochs(), func(e *v1.Epoch) bool { return note == RefusalNote(int64(e.Index)) })
}

// ledThroughLosses reports whether a key is the leader with which the last loss opened. One that moved
// up after an earlier loss is not, since no call wins by it, unless the history of that is gone.
func (ask Ask) ledThroughLosses(name []byte, key *v1.KeyValue, epochs *v1.EpochsResponse) (bool, error) {
	wasFirst := func(at uint64) (bool, error) {
		then, err := ask.read(func() *v1.RangeRequest {
			front := Front(name)
			front.Revision = int64(at)
			return front
		})
		return bytes.Equal(then.GetKey(), key.Key), err
	}
	last := epochs.LastLoss()
	for _, e := range epochs.GetEpochs() {
		if e.Index != last && (!e.Lossy || int64(e.Index) < key.CreateRevision) {
			continue
		}
		switch first, err := wasFirst(e.Index); {
		case err == v1.Error_ERROR_COMPACTED && e.Index != last:
		case err == v1.Error_ERROR_COMPACTED:
			return false, nil
		case err != nil || !first:
			return false, err
		}
	}
	return true, nil
}
