// Package leads says who leads a lock or an election, in the same way for a replica and for the Go client.
//
// A key can be at the head of its queue while its client waits out a loss. It is then no leader, since a forgotten
// one may be at work. Nor is a key whose client has been refused, however long it stays.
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

// Stem is what the keys of a lease in a queue begin with.
func Stem(name []byte, lease int64) []byte { return fmt.Appendf(nil, "%s/%x", name, lease) }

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
	noted, err := ask.read(func() *v1.RangeRequest { return &v1.RangeRequest{Key: found[0].Key, QueuedAt: true} })
	switch {
	case err != nil:
		return 0, err
	case noted.GetQueuedAt() == RefusalNote(loss):
		return longestPause, nil
	case found[0].CreateRevision <= loss && noted.GetCreateRevision() != found[0].CreateRevision: // it has gone, and any refusal with it
		return shortestPause, nil
	}
	left := epochs.GetEpochs().GraceLeft(time.Duration(noted.GetLeaseTtl()) * time.Second)
	if left == 0 || mayBePlain && noted.GetQueuedAt() == 0 {
		return 0, nil
	}
	if found[0].CreateRevision <= loss { // the leader with which the epoch opened stays
		then, err := ask.read(func() *v1.RangeRequest {
			front := Front(name)
			front.Revision = loss
			return front
		})
		if bytes.Equal(then.GetKey(), found[0].Key) || err != nil && err != v1.Error_ERROR_COMPACTED {
			return 0, err
		}
	}
	return min(max(left, shortestPause), longestPause), nil
}
