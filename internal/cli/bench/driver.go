// Package bench is `keelhaul bench`, which [Command] returns. It sends the workload of a region's
// field controllers to a group, checks every answer, and reports the latencies.
//
// A driver speaks one API. A region loads the data and issues the operations. It hands each answer
// to its ledger, which checks the answer, and each latency to its tally, which becomes a [Report].
package bench

import (
	"context"
	"errors"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// driver is one API to one group. Calls block, and return soon after their
// context ends. The controller's number chooses the connection.
type driver interface {
	Get(ctx context.Context, controller int, key []byte) (answer, error)
	// Scan returns the records from start, up to but not including end.
	Scan(ctx context.Context, start, end []byte) (stamp, []record, error)
	Put(ctx context.Context, controller int, key, value []byte, lease int64) (answer, error)
	PutAll(ctx context.Context, controller int, records []record) error
	// Swap writes unless the key has changed after the index since, in which
	// case it returns the current record.
	Swap(ctx context.Context, controller int, key, value []byte, since int64) (answer, error)
	// Add adds one and returns the total. An API with no atomic add does so only
	// if the total is as expected, and otherwise just returns it.
	Add(ctx context.Context, controller int, key []byte, expected int64) (answer, error)
	Grant(ctx context.Context, controller int, seconds int64) (lease int64, err error)
	// Renew answers with applied unset if the lease is gone.
	Renew(ctx context.Context, controller int, lease int64) (answer, error)
	Revoke(ctx context.Context, controller int, lease int64) error
	// Watch reports each change of key after the stamp, until it fails.
	Watch(ctx context.Context, controller int, key []byte, after stamp, changed func(stamp, record)) error
	// IsKeelhaul reports whether the group makes Keelhaul's promises about
	// stamps, which are stronger than etcd's.
	IsKeelhaul(ctx context.Context) (bool, error)
	// Ask makes a read in Keelhaul's own API, which only such a group answers.
	Ask(ctx context.Context, request *keelhaulv1.Request) (*keelhaulv1.Response, error)
}

// stamp is what every reply carries.
type stamp struct {
	epoch uint64
	index int64
}

// record is a key's state. That of an absent key is zero.
type record struct {
	key, value        []byte
	modified, version int64
}

type answer struct {
	stamp
	record
	applied bool
	// repeated means that the request went out more than once through an API
	// that does not drop duplicates, so another copy may have taken effect.
	repeated bool
	total    int64
}

var (
	// errCompacted ends a watch whose history is gone.
	errCompacted = errors.New("history compacted")
	// errWrong is wrapped by every report of an answer that breaks a promise.
	errWrong = errors.New("WRONG ANSWER")
)
