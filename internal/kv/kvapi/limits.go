package kvapi

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// These limits are etcd's.
const (
	// MaxRequestBytes is the size of the largest write.
	MaxRequestBytes = 3 << 19
	// MaxTxnOps is the length of the longest list in a transaction.
	MaxTxnOps = pb.MaxTxnOps
	// MinTTL and MaxTTL are the shortest and the longest lease, in seconds.
	MinTTL, MaxTTL = 2, 9_000_000_000
)

// MaxKeyBytes is the length of the longest key that a client may write. The store's index
// now and then copies 64 keys, which cannot be charged: its shape differs among replicas.
const MaxKeyBytes = 128 << 10

// DefaultResponseBytes bounds the keys and values in one response.
const DefaultResponseBytes = 64 << 20

// MaxLeases is how many leases a group may have.
const MaxLeases = 500_000

// MaxRenewalBytes bounds a wrapped renewal. A larger one has been padded, and counts as any other write.
const MaxRenewalBytes = 256

// MaxRevisionBytes bounds the events of one revision that a watch can be sent, by [EventBytes].
const MaxRevisionBytes = 64 << 20

// MaxHistoryEffort and MaxHistoryBounds are the limits on a history request's effort and parts.
const MaxHistoryEffort, MaxHistoryBounds = 16, 1 << 15

// DefaultTrailBytes holds about half a million changes of short values.
const DefaultTrailBytes = 64 << 20

const (
	// MaxProducerName is the length of a producer's longest name.
	MaxProducerName = 128
	// MaxProducerResponse bounds the encoded response to a producer's write.
	MaxProducerResponse = 4 << 10
	// maxReleased bounds the keys that each comparison is looked for among.
	maxReleased = 128
)

// MaxProducerBytes is the size of the pool that producers share, under the default limits.
const MaxProducerBytes = DefaultResponseBytes / 2

// ProducerBytes returns what a producer is charged. It counts whole blocks, so that most writes leave the sums alone.
func ProducerBytes(p *pb.SavedProducer) int64 {
	const block = 64
	if p == nil {
		return 0
	}
	return int64(KeyOverhead+len(p.Name)+len(p.RequestChecksum)+len(p.Response)+block-1) / block * block
}

// RestoreLease is an id that no client can be granted. A restore has that lease while it is under way.
const RestoreLease = 0

const (
	// restoreOverhead is what a step of a restore may add to the put that wrote its one key.
	restoreOverhead = 124
	// highestEra, in the year 2125, is a year within any clock's horizon. On the long line
	// of package timeline, an epoch's first index is its era in microseconds.
	highestEra   = 156 * 365 * 24 * 3600
	highestIndex = highestEra * 1_000_000
)
