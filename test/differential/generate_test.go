package differential

import (
	"bytes"
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

const (
	maxOperations   = 128
	maxRequestBytes = 1536 << 10
	leaseCount      = 6
)

// A generator draws requests over a few keys, values and leases, so that they
// collide often. It follows etcd's revision to aim at the edges of history.
type generator struct {
	*rand.Rand
	revision  int64
	compacted int64
}

func newGenerator(seed uint64) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

// enum draws one of n valid values, and rarely one that no enum names.
func (g *generator) enum(n int32) int32 {
	if g.oneIn(150) {
		return pick(g, -1, n, math.MaxInt32)
	}
	return g.Int32N(n)
}

// key favours the bytes that an encoding of keys is likely to treat specially.
func (g *generator) key() []byte {
	switch {
	case g.oneIn(200):
		return nil
	case g.oneIn(200): //nolint:gocritic // another throw of the dice
		return bytes.Repeat([]byte{pick[byte](g, 0, 'b', 0xff)}, pick(g, 255, 256, 20_000, 70_000))
	}
	key := make([]byte, 1+g.IntN(3))
	for i := range key {
		key[i] = pick[byte](g, 0, 'a', 'a', 'b', 'b', 0xff)
	}
	return key
}

// span draws a single key, a prefix, an open range or any two keys.
func (g *generator) span(singleInTen int) (key, end []byte) {
	key = g.key()
	if g.IntN(10) < singleInTen {
		return key, nil
	}
	switch g.IntN(8) {
	case 0:
		return key, []byte{0}
	case 1:
		return []byte{0}, []byte{0}
	case 2, 3, 4:
		return key, append(bytes.Clone(key), 0xff)
	default:
		return key, g.key()
	}
}

func (g *generator) value() []byte {
	if g.oneIn(100) {
		return g.noise(pick(g, 300, 5_000, 17_000, 50_000))
	}
	return []byte(pick(g, "", "0", "1", "10", "open", "shut", "\x00", "\xff\xfe"))
}

func (g *generator) noise(size int) []byte {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(g.Uint32())
	}
	return noise
}

func (g *generator) lease() int64 {
	if g.oneIn(10) {
		return pick[int64](g, -1, math.MinInt64, math.MaxInt64)
	}
	return 1 + g.Int64N(leaseCount)
}

// someRevision is mostly retained, and otherwise at or beyond an edge.
func (g *generator) someRevision() int64 {
	switch g.IntN(12) {
	case 0:
		return g.compacted + g.Int64N(3) - 1
	case 1:
		return g.revision + g.Int64N(3) - 1
	case 2:
		return pick[int64](g, 0, 1, -1, math.MinInt64, math.MaxInt64)
	default:
		return g.compacted + g.Int64N(g.revision-g.compacted+1)
	}
}

// sometimes returns draw() once in n, and otherwise the zero value.
func sometimes[T any](g *generator, n int, draw func() T) (value T) {
	if g.oneIn(n) {
		return draw()
	}
	return value
}

func (g *generator) rangeRequest() *pb.RangeRequest {
	r := &pb.RangeRequest{
		Limit:             sometimes(g, 3, func() int64 { return pick[int64](g, -1, 1, 1, 2, 3, 10, math.MaxInt64) }),
		Revision:          sometimes(g, 3, g.someRevision),
		Serializable:      g.oneIn(5),
		KeysOnly:          g.oneIn(5),
		CountOnly:         g.oneIn(10),
		MinModRevision:    sometimes(g, 10, g.someRevision),
		MaxModRevision:    sometimes(g, 10, g.someRevision),
		MinCreateRevision: sometimes(g, 10, g.someRevision),
		MaxCreateRevision: sometimes(g, 10, g.someRevision),
	}
	r.Key, r.RangeEnd = g.span(3)
	if g.oneIn(3) {
		r.SortOrder = pb.RangeRequest_SortOrder(g.enum(3))
		r.SortTarget = pb.RangeRequest_SortTarget(g.enum(5))
	}
	return r
}

func (g *generator) putRequest() *pb.PutRequest {
	r := &pb.PutRequest{
		Key:         g.key(),
		Value:       g.value(),
		Lease:       sometimes(g, 5, g.lease),
		PrevKv:      g.oneIn(3),
		IgnoreValue: g.oneIn(15),
		IgnoreLease: g.oneIn(15),
	}
	if r.IgnoreValue && !g.oneIn(8) {
		r.Value = nil
	}
	return r
}

// hugePut is near the limit on a request's size, on either side. etcd counts a
// few bytes of its own, so the last hundred before the limit are left out.
func (g *generator) hugePut() *pb.PutRequest {
	return &pb.PutRequest{Key: []byte("ab"), Value: g.noise(maxRequestBytes + pick(g, -100, -100, 1, 400<<10))}
}

func (g *generator) deleteRequest() *pb.DeleteRangeRequest {
	key, end := g.span(8)
	return &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: g.oneIn(2)}
}

func (g *generator) compare() *pb.Compare {
	c := &pb.Compare{Result: pb.Compare_CompareResult(g.enum(4)), Target: pb.Compare_CompareTarget(g.enum(5))}
	c.Key, c.RangeEnd = g.span(8)
	operand := c.Target
	if g.oneIn(20) {
		operand = pb.Compare_CompareTarget(g.IntN(6))
	}
	switch operand {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: sometimes(g, 2, g.someRevision)}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: sometimes(g, 2, g.someRevision)}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: sometimes(g, 2, g.lease)}
	}
	return c
}

func (g *generator) txnRequest(depth int) *pb.TxnRequest {
	r := &pb.TxnRequest{Success: g.operations(depth), Failure: g.operations(depth)}
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.compare())
	}
	if g.oneIn(100) {
		for i := range maxOperations - g.IntN(8) {
			put := &pb.PutRequest{Key: []byte{'c', byte(i)}, Value: []byte("many")}
			r.Success = append(r.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
	}
	return r
}

func (g *generator) operations(depth int) []*pb.RequestOp {
	operations := make([]*pb.RequestOp, g.IntN(4))
	for i := range operations {
		operation := &pb.RequestOp{}
		switch n := g.IntN(10); {
		case g.oneIn(300):
		case n < 4:
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: g.putRequest()}
		case n < 6:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.deleteRequest()}
		case n < 9 || depth == 0:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: g.rangeRequest()}
		default:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.txnRequest(depth - 1)}
		}
		operations[i] = operation
	}
	return operations
}

// ttl is long enough that no lease expires during a run, or else is refused.
func (g *generator) ttl() int64 {
	return pick[int64](g, 36_000, 36_000, 100_000, 9_000_000_000, 9_000_000_001, math.MaxInt64)
}

// call draws a request that has one reply and needs no care.
func (g *generator) call() proto.Message {
	switch n := g.IntN(100); {
	case g.oneIn(2000):
		return g.hugePut()
	case n < 27:
		return g.rangeRequest()
	case n < 55:
		return g.putRequest()
	case n < 61:
		return g.deleteRequest()
	case n < 88:
		txn := g.txnRequest(3)
		defuse(txn)
		return txn
	case n < 93:
		return &pb.LeaseGrantRequest{ID: g.lease(), TTL: g.ttl()}
	case n < 94:
		return &pb.LeaseRevokeRequest{ID: pick(g, 0, g.lease(), g.lease(), g.lease())}
	case n < 96:
		return &pb.LeaseKeepAliveRequest{ID: pick(g, 0, g.lease(), g.lease(), g.lease())}
	case n < 99:
		return &pb.LeaseTimeToLiveRequest{ID: pick(g, 0, g.lease(), g.lease(), g.lease()), Keys: !g.oneIn(3)}
	default:
		return pick[proto.Message](g, &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesRequest{}, &pb.AlarmRequest{})
	}
}

func (g *generator) watchRequest() *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{
		PrevKv:   g.oneIn(2),
		Fragment: g.oneIn(3),
		WatchId:  sometimes(g, 3, func() int64 { return 1 + g.Int64N(10) }),
	}
	r.Key, r.RangeEnd = g.span(3)
	if g.oneIn(2) {
		// etcd reports no progress while a watch lies in the future, so stay near.
		r.StartRevision = min(g.someRevision(), g.revision+3)
	}
	for g.oneIn(4) {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_FilterType(g.enum(2)))
	}
	return r
}
