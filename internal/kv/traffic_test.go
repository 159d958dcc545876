package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// traffic makes the entries that "keelhaul bench" causes through etcd's API: long keys, values of very
// uneven size, a name for each controller, and counters that go up by compare-and-set.
type traffic struct {
	rig
	random   *rand.Rand
	noise    []byte
	records  int
	counters []int64
	leases   []int64
	owners   []Owner
	renewed  int
}

func newTraffic(t testing.TB, records, controllers int, limits Limits) *traffic {
	s := merkle.New(merkle.Options{Key: testKey, OffHeap: true})
	t.Cleanup(s.Close)
	limits.HistoryBytes = 32 * int64(records)
	r := &traffic{
		rig: rig{New(s, &limits), t}, random: rand.New(rand.NewPCG(1, 1)), noise: make([]byte, 50_000),
		records: records, counters: make([]int64, 5*controllers),
	}
	var data []byte
	for i := range records {
		data = AppendRequest(data, encoded(&pb.PutRequest{Key: r.keyOf("setpoint", i), Value: r.value()}))
		if i%100 == 99 {
			r.Apply([]Batch{{Data: data}}, -1)
			data = data[:0]
		}
	}
	for i := range controllers {
		r.owners = append(r.owners, OwnerOf(strconv.Itoa(i)).WithAllRights())
		r.leases = append(r.leases, r.doAs(r.owners[i], grant(0, 10)).GetLeaseGrant().GetId())
	}
	return r
}

func (r *traffic) keyOf(table string, i int) []byte {
	return fmt.Appendf(nil, "bench/5eed5eed/%s/%08x", table, i)
}

// value draws its size from a Pareto distribution, from 30 bytes to 50,000.
func (r *traffic) value() []byte { return r.noise[:30*50_000/(30+r.random.IntN(50_000-30))] }

// setpoint is close to Zipf 0.99, with the popular records scattered.
func (r *traffic) setpoint() []byte {
	rank := r.random.Uint64N(2 << r.random.IntN(math.Ilogb(float64(r.records))+1))
	return r.keyOf("setpoint", int(rank*2654435761%uint64(r.records)))
}

func putIf(c *pb.Compare, value []byte) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{c}, Success: ops(&pb.PutRequest{Key: c.Key, Value: value}), Failure: ops(&pb.RangeRequest{Key: c.Key})}
}

func (r *traffic) appendWrite(data []byte, x mix) []byte {
	var op any
	controller := r.random.IntN(len(r.owners))
	switch n := r.random.IntN(x.renew + x.cas + x.add + x.put); {
	case n < x.renew:
		r.renewed++
		controller = r.renewed % len(r.owners)
		op = &pb.LeaseRenewRequest{Id: r.leases[controller]}
	case n < x.renew+x.add:
		i := r.random.IntN(len(r.counters))
		c := &pb.Compare{Key: r.keyOf("counter/0", i)}
		if r.counters[i] > 0 {
			c.Target, c.Value = pb.CompareTarget_COMPARE_TARGET_VALUE, strconv.AppendInt(nil, r.counters[i], 10)
		}
		r.counters[i]++
		op = putIf(c, strconv.AppendInt(nil, r.counters[i], 10))
	case n < x.renew+x.add+x.cas: // it loses if the key was written in the last few entries
		op = putIf(&pb.Compare{Key: r.setpoint(), Target: pb.CompareTarget_COMPARE_TARGET_MOD, Relation: pb.Relation_RELATION_LESS, Number: r.tx.meta.index - 500}, r.value())
	default:
		op = &pb.PutRequest{Key: r.setpoint(), Value: r.value()}
	}
	return r.owners[controller].AppendRequest(data, encoded(op))
}

// entry has a batch from each of nine seats.
func (r *traffic) entry(x mix, writes int) (batches []Batch) {
	for seat := range 9 {
		var data []byte
		for range writes / 9 {
			data = r.appendWrite(data, x)
		}
		batches = append(batches, Batch{Seat: seat, Data: data})
	}
	return batches
}

// The figures are those of ad3443f, whose logs must replay to the same states. Charges decide outcomes, so they count too.
func TestTrafficGivesTheRootsAndChargesOfFormat2(t *testing.T) {
	r, work := newTraffic(t, 20_000, 500, Limits{}), int64(0)
	for i := range 300 {
		r.Apply(r.entry(mix{renew: 25, cas: 20, add: 15, put: 10}, 9<<(i%8)), i%9)
		work += r.tx.store.Work()
	}
	if got, want := fmt.Sprint(r.tx.store.Root(), work), "2642c354c1da5a1b7d1d99d0b39a8b93 7867647"; got != want {
		t.Errorf("the root and the work are %s, want %s", got, want)
	}
}
