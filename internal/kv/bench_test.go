package kv

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/heap"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var (
	benchRecords = flag.Int("records", 200_000, "how many records of 256 bytes the benchmarks load")
	benchEntry   = flag.Int("entry", 300, "how many writes the benchmarks put in an entry")
	benchLimited = flag.Bool("limited", false, "give each controller a limited name, with its own lease, session and keys")
)

const benchLeases = 20_000

// region is a loaded machine, and makes requests for it.
type region struct {
	rig
	random    *rand.Rand
	value     []byte
	revisions []int64 // of each record, so that a compare-and-set succeeds
	sessions  []*pb.Session
}

// ownerOf returns the name of the controller that has a record, a counter or a lease.
func ownerOf(i int) Owner {
	if !*benchLimited {
		return 0
	}
	return OwnerOf(fmt.Sprint("controller-", i%benchLeases))
}

func newRegion(b *testing.B) *region {
	s := merkle.New(merkle.Options{Key: testKey, OffHeap: true})
	b.Cleanup(s.Close)
	r := &region{rig: rig{New(s, &Limits{HistoryBytes: 32 * int64(*benchRecords)}), b}, random: rand.New(rand.NewPCG(1, 1)), value: make([]byte, 232)}
	// Straight into the store, which is several times quicker than by requests.
	r.begin()
	var encoded []byte
	for i := range *benchRecords {
		r.tx.meta.index++
		loaded := Record{Written: Moment{Revision: r.tx.meta.index}, Created: r.tx.meta.index, Version: 1, Owner: ownerOf(i), Value: r.value}
		encoded = append(loaded.AppendHead(encoded[:0]), r.value...)
		loaded.Encoded = encoded
		r.Machine.keys.replace(recordKey(i), &Record{}, &loaded)
		r.revisions = append(r.revisions, r.tx.meta.index)
	}
	r.tx.meta.compacted = r.tx.meta.index
	r.tx.saveMeta()
	for id := range int64(benchLeases) {
		r.doAs(ownerOf(int(id)), grant(id+1, 10))
		r.sessions = append(r.sessions, &pb.Session{Id: r.doAs(ownerOf(int(id)), &pb.SessionOpenRequest{}).GetSessionOpen().Id, Epoch: 1})
	}
	// A full history, so that each write pays for trimming it too.
	for index := int64(r.Index()); r.totals().CompactRevision <= int64(*benchRecords+1); {
		r.Apply(r.entry(mix{put: 1}, &index), -1)
	}
	return r
}

func recordKey(i int) []byte { return fmt.Appendf(nil, "grid/setpoint/%010d", i) }

// pick is close to Zipf 0.99, with the popular records scattered.
func (r *region) pick() int {
	rank := math.Pow(r.random.Float64()*(math.Pow(float64(*benchRecords), 0.01)-1)+1, 100)
	return int(uint64(rank) * 2654435761 % uint64(*benchRecords))
}

type mix struct {
	name                 string
	renew, cas, add, put int
	// sessions is how many the writes are spread over, and window how many
	// writes each has in flight.
	sessions, window int
}

func (r *region) write(x mix, index *int64) (_ *pb.Request, controller int) {
	var op any
	n, i := r.random.IntN(x.renew+x.cas+x.add+x.put), r.pick()
	switch {
	case n < x.renew:
		controller = r.random.IntN(benchLeases)
		return wrap(&pb.LeaseRenewRequest{Id: int64(1 + controller)}), controller
	case n < x.renew+x.add:
		op = add(fmt.Sprintf("grid/counter/%05d", i%benchLeases), 1)
	case n < x.renew+x.add+x.cas:
		op = &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: recordKey(i), Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: r.revisions[i]}},
			Success: ops(&pb.PutRequest{Key: recordKey(i), Value: r.value}),
			Failure: ops(&pb.RangeRequest{Key: recordKey(i)}),
		}
		r.revisions[i] = *index + 1
	default:
		op = &pb.PutRequest{Key: recordKey(i), Value: r.value}
		r.revisions[i] = *index + 1
	}
	*index++
	return wrap(op), i % benchLeases
}

// entry has ten batches, whose writes come in runs from sessions of their own.
func (r *region) entry(x mix, index *int64) (batches []Batch) {
	for seat := range 10 {
		batch := Batch{Seat: seat}
		var s *pb.Session
		for i := range *benchEntry / 10 {
			request, controller := r.write(x, index)
			if x.sessions > 0 && *benchLimited {
				s = r.sessions[controller]
			} else if x.sessions > 0 && i%x.window == 0 {
				s = r.sessions[r.random.IntN(x.sessions)]
			}
			if s != nil && request.GetLeaseRenew() == nil {
				s.Sequence++
				s.AnsweredBelow = max(s.Sequence+1, uint64(x.window)) - uint64(x.window)
				request.Session = s
			}
			batch.Data = ownerOf(controller).AppendRequest(batch.Data, pb.WrapRequest(request))
		}
		batches = append(batches, batch)
	}
	if *benchLimited { // time must pass, or the busiest name runs out of budget
		batches[0].Data = ByClock.Append(batches[0].Data, AppendNumbers(nil, 1))
	}
	return batches
}

// BenchmarkMachine times one write, its share of the root included, or one read.
func BenchmarkMachine(b *testing.B) {
	r := newRegion(b)
	for _, x := range []mix{
		{name: "put", put: 1},
		{name: "cas", cas: 1},
		{name: "add", add: 1},
		{name: "renew", renew: 1},
		{name: "writes", renew: 5, cas: 15, add: 20, put: 50},
		{name: "writes-pipelined", renew: 5, cas: 15, add: 20, put: 50, sessions: 32, window: 256},
		{name: "grid", renew: 25, cas: 20, add: 15},
		{name: "grid-pipelined", renew: 25, cas: 20, add: 15, sessions: 32, window: 256},
		{name: "grid-session-each", renew: 25, cas: 20, add: 15, sessions: benchLeases, window: 1},
	} {
		b.Run(x.name, func(b *testing.B) {
			b.ReportAllocs()
			for done := 0; done < b.N; {
				b.StopTimer()
				index := int64(r.Index())
				var entries [][]Batch
				for ; done < b.N && len(entries) < 20; done += *benchEntry {
					entries = append(entries, r.entry(x, &index))
				}
				b.StartTimer()
				for _, batches := range entries {
					r.Apply(batches, 0)
					r.tx.store.Root()
				}
				if r.Index() != uint64(index) {
					b.Fatal("a write failed")
				}
			}
		})
	}
	read := func(name string, request func() any) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			wrapped := make([][]byte, min(b.N, 1<<18))
			for i := range wrapped {
				wrapped[i] = encoded(request())
			}
			b.ResetTimer()
			for i := range b.N {
				r.spentReading = expense{} // as at a tick; otherwise reads are soon refused
				r.Read(wrapped[i%len(wrapped)])
			}
		})
	}
	oldest := max(r.totals().CompactRevision, 1)
	b.Logf("history holds %d revisions in %d bytes", int64(r.Index())-oldest, r.totals().HistoryBytes)
	read("read", func() any { return &pb.RangeRequest{Key: recordKey(r.pick())} })
	read("read-oldest", func() any { return &pb.RangeRequest{Key: recordKey(r.pick()), Revision: oldest} })
	for _, key := range []string{"", "nothing"} {
		for _, effort := range []uint32{1, 4, MaxHistoryEffort} {
			b.Run(fmt.Sprintf("history-of-%s-%d", cmp.Or(key, "all"), effort), func(b *testing.B) {
				var revisions int64
				for b.Loop() {
					request := since(oldest + r.random.Int64N(int64(r.Index())-oldest))
					request.Parts, request.Effort, request.MaxBytes = AppendBound(nil, key), effort, 4<<20
					r.spentReading = expense{}
					response, _ := pb.UnwrapResponse(r.Read(encoded(request)), encoded(request))
					revisions += response.GetHistory().NextRevision - request.StartRevision
				}
				b.ReportMetric(float64(b.Elapsed())/float64(revisions), "ns/revision")
			})
		}
	}
	for name, behind := range map[string]int64{"first-ten": 0, "first-ten-25000-writes-ago": 25_000} {
		b.Run(name, func(b *testing.B) {
			request := encoded(&pb.RangeRequest{Key: text("grid/"), RangeEnd: text(noEnd), Limit: 10, Revision: max(int64(r.Index())-behind, oldest)})
			for b.Loop() {
				r.spentReading = expense{}
				r.Read(request)
			}
		})
	}
	b.Run("tick", func(b *testing.B) {
		for b.Loop() {
			r.Tick(time.Nanosecond)
		}
	})
	b.Run("scrub", func(b *testing.B) {
		for b.Loop() {
			for !r.tx.store.Scrub(1<<20) && r.tx.store.Err() == nil {
			}
		}
		b.ReportMetric(float64(r.tx.store.Size())/1e6, "MB")
	})
	b.Run("reset", func(b *testing.B) {
		for b.Loop() {
			r.Reset(Reset{Epoch: r.Epoch() + 1, Horizon: math.MaxInt64})
		}
	})
	b.Run("mend", func(b *testing.B) {
		for b.Loop() {
			r.tx.drop(metadata.all())
			r.Reset(Reset{Epoch: 1 << 40, Index: 1 << 40, Horizon: math.MaxInt64})
		}
	})
}

// BenchmarkTraffic times a write as a replica applies it: unpacked, with a record for the undo, and with its share of the root.
// A scan is timed for each key.
func BenchmarkTraffic(b *testing.B) {
	heap.UseHugePages(512 << 20)
	r := newTraffic(b, *benchRecords, benchLeases, Limits{})
	for range 300 {
		r.Apply(r.entry(mix{add: 1}, 1000), -1)
	}
	for _, x := range []mix{
		{name: "renew", renew: 1},
		{name: "put", put: 1},
		{name: "grid", renew: 25, cas: 20, add: 15},
	} {
		b.Run(x.name, func(b *testing.B) {
			b.ReportAllocs()
			for done := 0; done < b.N; done += *benchEntry / 9 * 9 {
				b.StopTimer()
				batches := r.entry(x, *benchEntry)
				for i := range batches {
					batches[i].Data = Pack(batches[i].Data)
				}
				b.StartTimer()
				r.tx.store.KeepSteps(1)
				r.tx.store.BeginStep()
				r.Apply(batches, 0)
				r.tx.store.Root()
			}
		})
	}
	for _, keys := range []int64{10, 100, 10_000} {
		b.Run(fmt.Sprint("scan-", keys), func(b *testing.B) {
			for range int64(b.N) / keys {
				r.spentReading = expense{}
				r.Read(encoded(&pb.RangeRequest{Key: r.setpoint(), RangeEnd: text(noEnd), Limit: keys, SkipCount: true}))
			}
		})
	}
	b.Run("read", func(b *testing.B) {
		b.ReportAllocs()
		const reads = 20
		batches := make([][]byte, min(b.N/reads+1, 1<<14))
		for i := range reads * len(batches) {
			batches[i/reads] = AppendRequest(batches[i/reads], encoded(&pb.RangeRequest{Key: r.setpoint()}))
		}
		b.ResetTimer()
		for i := range b.N / reads {
			r.spentReading = expense{}
			r.ReadBatch(batches[i%len(batches)])
		}
	})
}
