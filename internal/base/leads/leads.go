// Package leads asks the group who leads a lock or an election, in the same way for a replica and for the Go client.
//
// A key can be at the head of its queue while its client waits out a loss, or after it has been refused. It is then no leader.
package leads

import (
	"bytes"
	"time"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// Leader reads who leads a queue.
func Leader(name []byte) *v1.Request {
	return &v1.Request{Op: &v1.Request_Leader{Leader: &v1.LeaderRequest{Name: name}}}
}

// Holder takes the response to that. It returns nil unless the leader is a place in this queue:
// one of a lock with a longer name, or a plain key, keeps everybody else waiting.
func Holder(name []byte, leader *v1.Response) *v1.KeyValue {
	first := leader.GetLeader().GetFirst()
	if end, ok := bytes.CutPrefix(first.GetKey(), v1.QueueStem(name, first.GetLease())); ok && first.Lease != 0 && !bytes.Contains(end, []byte{'/'}) {
		return first
	}
	return nil
}

// Pause takes it too. It returns zero unless the first key is in doubt, and otherwise how soon to ask again.
func Pause(leader *v1.Response) time.Duration {
	return time.Duration(leader.GetLeader().GetWaitMillis()) * time.Millisecond
}

// Front is how clientv3 looks for a leader.
func Front(name []byte) *v1.RangeRequest { return v1.QueueFront(name) }

// Ask makes one request, which it may compose more than once.
type Ask func(compose func() *v1.Request) (*v1.Response, error)

// Until is [Pause] for the response to a read of a queue's front. If the keys may be plain, only a known place is in doubt.
func (ask Ask) Until(name []byte, front *v1.Response, mayBePlain bool) (time.Duration, error) {
	found := front.GetRange().GetKvs()
	if len(found) == 0 || timeline.IsFirst(front.Header.Epoch, front.Header.Index) {
		return 0, nil
	}
	response, err := ask(func() *v1.Request {
		request := Leader(name)
		request.GetLeader().Seen = &v1.KeyValue{Key: found[0].Key, Lease: found[0].Lease, CreateRevision: found[0].CreateRevision}
		request.GetLeader().MayBePlain = mayBePlain
		return request
	})
	return Pause(response), err
}
