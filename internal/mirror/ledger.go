package mirror

import (
	"bytes"
	"maps"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A ledger has a group's leases and producers as of the last cut that it was given. The zero value has none.
type ledger struct {
	index       uint64
	leases      [kvapi.LeaseBuckets][]*pb.SavedLease
	leaseSums   [kvapi.LeaseBuckets]uint64
	producers   map[string]*pb.SavedProducer
	producerSum uint64
	revocations []byte // only the version
}

// take applies a cut, and reports whether the ledger then has the group's sums. If not, it is empty, and so asks for whole lists.
func (l *ledger) take(cut *pb.Cut) bool {
	if cut.Whole || l.producers == nil {
		*l = ledger{producers: map[string]*pb.SavedProducer{}}
	}
	for _, bucket := range cut.Buckets {
		l.leases[bucket%kvapi.LeaseBuckets], l.leaseSums[bucket%kvapi.LeaseBuckets] = nil, 0
	}
	for _, lease := range cut.Leases {
		bucket := kvapi.BucketOf(lease.Id)
		l.leases[bucket] = append(l.leases[bucket], lease)
		l.leaseSums[bucket] += kvapi.LeaseSum(lease.Id, lease.Ttl, lease.Owner)
	}
	for _, p := range cut.Producers {
		if old := l.producers[string(p.Name)]; old != nil {
			l.producerSum -= kvapi.ProducerSum(old)
		}
		// A copy, or it would keep its whole piece in memory.
		p = &pb.SavedProducer{Name: bytes.Clone(p.Name), Sequence: p.Sequence, Owner: p.Owner, RequestChecksum: bytes.Clone(p.RequestChecksum), Response: bytes.Clone(p.Response)}
		l.producers[string(p.Name)], l.producerSum = p, l.producerSum+kvapi.ProducerSum(p)
	}
	l.index, l.revocations = cut.Summary.GetIndex(), bytes.Clone(cut.RevocationsVersion)
	if l.leaseSum() != cut.LeaseSum || l.producerSum != cut.ProducerSum || int64(len(l.producers)) != cut.Summary.GetProducers() {
		*l = ledger{}
		return false
	}
	return true
}

func (l *ledger) leaseSum() (sum uint64) {
	for _, part := range l.leaseSums {
		sum += part
	}
	return sum
}

// describe tells the group what the ledger has.
func (l *ledger) describe(r *pb.MirrorRequest) {
	if r.Listed, r.RevocationsVersion = l.index, l.revocations; l.index != 0 {
		for _, sum := range l.leaseSums {
			r.LeaseSums = append(r.LeaseSums, uint32(sum))
		}
	}
}

// fill gives a backup's last page the lists.
func (l *ledger) fill(page *pb.Page) {
	page.Leases = slices.Concat(l.leases[:]...)
	page.Producers = slices.SortedFunc(maps.Values(l.producers), func(a, b *pb.SavedProducer) int { return bytes.Compare(a.Name, b.Name) })
}
