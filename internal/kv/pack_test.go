package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/klauspost/compress/s2"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format/golden"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func compareAndSet(c *pb.Compare, value []byte) *pb.Request {
	return &pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{c},
		Success: []*pb.Op{{Op: &pb.Op_Put{Put: &pb.PutRequest{Key: c.Key, Value: value}}}},
		Failure: []*pb.Op{{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: c.Key}}}},
	}}}
}

// gridBatch has the writes of the benchmark's main mix, as they come through etcd's API to 2 GB of records.
func gridBatch(random *rand.Rand, writes, owners int) (data []byte) {
	for range writes {
		request := &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: random.Int64()}}}
		if roll := random.IntN(60); roll < 20 {
			value := make([]byte, 224)
			for i := range value {
				value[i] = byte(random.Uint32())
			}
			key, revision := fmt.Appendf(nil, "/keelhaul/grid/setpoint/%08x", random.IntN(8<<20)), 3e12+random.Int64N(16<<20)
			request = compareAndSet(&pb.Compare{Key: key, Relation: pb.Relation_RELATION_LESS, Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: revision}, value)
		} else if roll < 35 {
			key, total := fmt.Appendf(nil, "/keelhaul/grid/counter/0/%08x", random.IntN(100_000)), random.Int64N(1000)
			request = compareAndSet(&pb.Compare{Key: key, Target: pb.CompareTarget_COMPARE_TARGET_VALUE, Value: strconv.AppendInt(nil, total, 10)}, strconv.AppendInt(nil, total+1, 10))
		}
		data = OwnerOf(strconv.Itoa(random.IntN(owners))).AppendRequest(data, pb.WrapRequest(request))
	}
	return data
}

func unpacked(data []byte) []byte {
	plain, _ := Unpack([]byte("earlier"), data)
	return plain
}

func withChecksum(body []byte) []byte {
	sum := checksum.Of(body)
	return slices.Concat(body, sum[:])
}

func TestPackedWritesAreLittleMoreThanTheirValues(t *testing.T) {
	const writes = 600
	data := gridBatch(rand.New(rand.NewPCG(1, 0)), writes, 2000)
	packed, values := Pack(data), 0
	for request := range Writes(packed) {
		values += len(request.GetTxn().Success[0].GetPut().Value)
	}
	if overhead := (len(packed) - values) / writes; overhead > 18 || !bytes.Equal(unpacked(packed), data) {
		t.Errorf("%d bytes are packed into %d, which is %d for each write besides its value", len(data), len(packed), overhead)
	}
	if weight := (&protocol.Batch{Data: packed}).Weight(); weight != len(data) {
		t.Errorf("it weighs %d, and not %d", weight, len(data))
	}
}

// Logs hold packed batches, so these bytes must unpack for as long as the format is read.
func TestGoldenPackedBatch(t *testing.T) {
	data := AppendRequest(gridBatch(rand.New(rand.NewPCG(7, 0)), 12, 3), []byte("no request"))
	data = ByTimers.Append(data, encoded(put("a key that is quite unlike the one before", "")))
	packed := golden.File(t, "packed-7.bin", func() []byte { return Pack(data) })
	if len(packed) >= len(data) || !bytes.Equal(unpacked(packed), data) {
		t.Error("it no longer unpacks as it did.", golden.Advice)
	}
}

// The flip may come at any time: before the batch is packed, or after.
func TestNoRequestWithAFlippedBitIsUnpackedAsSound(t *testing.T) {
	data := gridBatch(rand.New(rand.NewPCG(2, 0)), 8, 3)
	sound := func(data []byte) (list []string) {
		for by, wrapped := range Requests(unpacked(data)) {
			if _, err := pb.UnwrapRequest(wrapped); err == nil && Owner(by).Sane() {
				list = append(list, fmt.Sprint(by, wrapped))
			}
		}
		return list
	}
	sent := sound(data)
	for name, source := range map[string][]byte{"plain": data, "packed": Pack(data)} {
		for bit := range 8 * len(source) {
			flipped := bytes.Clone(source)
			if flipped[bit/8] ^= 1 << (bit % 8); name == "plain" {
				flipped = Pack(flipped)
			}
			if slices.ContainsFunc(sound(flipped), func(request string) bool { return !slices.Contains(sent, request) }) {
				t.Fatalf("bit %d of the %s batch made up a request", bit, name)
			}
		}
	}
}

func TestRequestWithAWrongChecksumFailsAloneInAPackedBatch(t *testing.T) {
	var data []byte
	wrapped := [][]byte{encoded(put("feeder/1", "a")), encoded(put("feeder/2", "b")), encoded(put("feeder/3", "c")), encoded(put("feeder/4", "d"))}
	wrapped[1][len(wrapped[1])-1]++
	for _, request := range wrapped {
		data = AppendRequest(data, request)
	}
	packed := Pack(data)
	responses := newRig(t, Limits{}).Apply([]Batch{{Data: packed}}, 0).Responses[0]
	if len(packed) >= len(data) || len(responses) != len(wrapped) {
		t.Fatalf("%d bytes are packed into %d, and get %d responses", len(data), len(packed), len(responses))
	}
	for i, request := range wrapped {
		if response, err := pb.UnwrapResponse(responses[i], request); err != nil || (response.Error == pb.Error_ERROR_CHECKSUM) != (i == 1) {
			t.Errorf("request %d: %v, %v", i, response, err)
		}
	}
}

func TestRequestsOfEverySizeAndShapeSurvivePacking(t *testing.T) {
	var data []byte
	txn := new(pb.TxnRequest)
	for i := range 60 { // twice as many shapes as a batch can name
		txn.Compare = append(txn.Compare, &pb.Compare{Key: bytes.Repeat([]byte{'k'}, i%3*i), Number: int64(i) << (i % 4 * 19)})
		deep := &pb.Request{Op: &pb.Request_Txn{Txn: new(pb.TxnRequest)}}
		for range i {
			deep = &pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Failure: []*pb.Op{{Op: &pb.Op_Txn{Txn: deep.GetTxn()}}}}}}
		}
		for _, request := range []*pb.Request{deep, {Op: &pb.Request_Txn{Txn: txn}}, compareAndSet(&pb.Compare{Key: []byte("k"), Number: -1}, make([]byte, i*i*5))} {
			data = Author(i/3*(i%5)).Append(data, pb.WrapRequest(request))
		}
	}
	data = append(gridBatch(rand.New(rand.NewPCG(3, 0)), 500, 1), data...) // so that packing is worth it
	if packed := Pack(data); len(packed) >= len(data) || !bytes.Equal(unpacked(packed), data) {
		t.Errorf("%d bytes are packed into %d, and give %d", len(data), len(packed), len(unpacked(packed)))
	}
}

// The requests are sound, so that they are taken apart, and repeated, so that packing is worth it.
func FuzzPack(f *testing.F) {
	for by, wrapped := range Requests(gridBatch(rand.New(rand.NewPCG(4, 0)), 6, 2)) {
		f.Add(uint64(by), wrapped[:len(wrapped)-pb.ChecksumSize], wrapped[:len(wrapped)-pb.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, by uint64, first, second []byte) {
		data := slices.Repeat(AppendRequest(Author(by).Append(nil, withChecksum(first)), withChecksum(second)), 4)
		if got := unpacked(Pack(data)); !bytes.Equal(got, data) {
			t.Fatalf("%x came back as %x", data, got)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(gridBatch(rand.New(rand.NewPCG(5, 0)), 8, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if plain := unpacked(data); len(plain) > (&protocol.Batch{Data: data}).Weight() {
			t.Fatalf("it gives %d bytes, which is more than it weighs", len(plain))
		}
	})
}

// BenchmarkPack reports bytes for an operation of the mix, of which six in ten are writes. A replica of
// nine that cuts 200 batches a second has 17 writes in each at 50,000 ops/s.
func BenchmarkPack(b *testing.B) {
	for _, owners := range []int{1, 2222} {
		for _, writes := range []int{17, 33, 67} {
			random := rand.New(rand.NewPCG(6, 0))
			var batches, packed [500][]byte
			var plainSize, snappySize, packedSize int
			for i := range batches {
				batches[i] = gridBatch(random, writes, owners)
				packed[i] = Pack(batches[i])
				plainSize, snappySize, packedSize = plainSize+len(batches[i]), snappySize+len(s2.EncodeSnappy(nil, batches[i])), packedSize+len(packed[i])
			}
			var buffer []byte
			for name, work := range map[string]func(i int){
				"pack":   func(i int) { Pack(batches[i]) },
				"unpack": func(i int) { _, buffer = Unpack(buffer[:0], packed[i]) },
			} {
				b.Run(fmt.Sprintf("%d owners/%d writes/%s", owners, writes, name), func(b *testing.B) {
					for i := 0; b.Loop(); i++ {
						work(i % len(batches))
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*writes), "ns/write")
					for unit, size := range map[string]int{"plain-B/op": plainSize, "snappy-B/op": snappySize, "packed-B/op": packedSize} {
						b.ReportMetric(0.6*float64(size)/float64(len(batches)*writes), unit)
					}
				})
			}
		}
	}
}
