package kv

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestLongCallsReportProgress(t *testing.T) {
	r, reports := newRig(t, Limits{}), 0
	r.must(grant(1, 60))
	r.fill(10_000, onLease(1, 10))
	r.Progress = func() { reports++ }
	count := visitAll(noEnd, noEnd)
	for i, call := range []func(){
		func() { r.must(txn(slices.Repeat([]any{count}, 20)...)) },
		func() { r.must(repeated(20, count)) },
		func() { r.tx.drop(metadata.all()); r.Reset(Reset{Epoch: 2, Index: 1 << 20, Horizon: horizon}) },
		func() { r.must(&pb.LeaseRevokeRequest{Id: 1}) },
	} {
		reports = 0
		if call(); reports < 2 {
			t.Errorf("call %d reported progress %d times", i, reports)
		}
	}
}

func TestSalvageStopsWhereALimitOnWorkDecides(t *testing.T) {
	r := newRig(t, Limits{Work: 20_000})
	r.fill(1000, sized("a", 10))
	for i := range 8 { // the last slots then hold nothing that a request needs
		r.tx.store.Put(fmt.Append(nil, "zz2", i), make([]byte, 1000))
	}
	chunks, seen := 0, 0
	r.reload(func() bool { chunks++; return false })
	r = r.reload(func() bool { seen++; return seen == chunks-3 })
	count := &pb.RangeRequest{Key: text("a"), RangeEnd: text("a1"), CountOnly: true}
	if r.Apply([]Batch{batchOf(repeated(1, count))}, -1).NeedsReset || !r.Apply([]Batch{batchOf(repeated(100, count))}, -1).NeedsReset {
		t.Error("the replay did not stop at the refusal, and only there")
	}
}

// adversary builds states and requests of extreme shapes, from a string of bytes.
type adversary struct {
	rig
	choices []byte
	// largest is the size of the largest value.
	largest    int
	session    uint64
	sequence   uint64
	validation int64
	// observe is told of each call to the machine.
	observe func(what string, c cost)
}

type cost struct {
	work, allocated int64
	// validation is the most that one request was charged before any limit applied.
	validation int64
	took       time.Duration
}

func (a *adversary) pick(options ...int) int {
	if len(a.choices) == 0 {
		return options[0]
	}
	choice := a.choices[0]
	a.choices = a.choices[1:]
	return options[int(choice)%len(options)]
}

func (a *adversary) flip() bool { return a.pick(0, 1) == 1 }

// keys returns a family of keys: short, or long with a shared prefix, or long with a distinct one.
func (a *adversary) keys() func(i int) []byte {
	prefix, filler := a.pick('a', 'b', 'c'), strings.Repeat("-", a.pick(0, 0, 0, 200, 8000, min(a.largest/4, MaxKeyBytes-10)))
	format, step := []string{"%c%[3]s%07[2]d", "%c%07d%s"}[a.pick(0, 1)], a.pick(1, 1, 7919)
	return func(i int) []byte { return fmt.Appendf(nil, format, prefix, i*step%100_003, filler) }
}

// op returns a family of operations.
func (a *adversary) op() (name string, op func(i int) any) {
	key := a.keys()
	end := [][]byte{nil, {key(0)[0] + 1}, text(noEnd)}[a.pick(0, 1, 2)]
	switch a.pick(0, 0, 1, 2, 3, 4, 5) {
	case 0:
		value, lease, previous := make([]byte, a.pick(0, 0, 100, 3000, a.largest)), int64(a.pick(0, 1, 2)), a.flip()
		return fmt.Sprint("put of ", len(value)), func(i int) any { return &pb.PutRequest{Key: key(i), Value: value, Lease: lease, PrevKv: previous} }
	case 1:
		return "rewrite", func(i int) any { return &pb.PutRequest{Key: key(i), IgnoreValue: true} }
	case 2:
		previous := a.flip()
		return "delete", func(i int) any { return &pb.DeleteRangeRequest{Key: key(i), RangeEnd: end, PrevKv: previous} }
	case 3:
		return "compare", func(i int) any {
			c := &pb.Compare{Key: key(i), RangeEnd: end, Relation: pb.Relation_RELATION_NOT_EQUAL, Number: -1}
			return &pb.TxnRequest{Compare: []*pb.Compare{c, c, c, c}}
		}
	}
	revision, limit := a.revision()*int64(a.pick(0, 1)), int64(a.pick(0, 1, 10_000))
	target, order, form := a.pick(0, 0, 3, 4), a.pick(0, 1, 2), a.pick(0, 1, 2)
	return fmt.Sprint("range at ", revision, " by ", target, order, " form ", form, " limit ", limit), func(i int) any {
		return &pb.RangeRequest{Key: key(i), RangeEnd: end, Revision: revision, Limit: limit,
			SortTarget: pb.SortTarget(target), SortOrder: pb.SortOrder(order), KeysOnly: form == 1, CountOnly: form == 2}
	}
}

func (a *adversary) revision() int64 {
	index := int64(a.Index())
	oldest := max(a.tx.meta.compacted, 1)
	return oldest + (index-oldest)*int64(a.pick(0, 1, 2, 3))/3
}

// requests returns about as much as one entry holds, of one family of operations.
func (a *adversary) requests() (name string, list []*pb.Request) {
	name, op := a.op()
	count, inner, outer := a.pick(1, 30, 5000), a.pick(1, 1, 60), a.pick(1, 1, 60)
	for next, size := 0, 0; len(list) < count && size < 2*a.largest; {
		top := new(pb.TxnRequest)
		for bytes := 0; len(top.Success) < outer && bytes < a.largest/2; {
			nested := new(pb.TxnRequest)
			for ; len(nested.Success) < inner && bytes < a.largest/2; next++ {
				one := ops(op(next))[0]
				nested.Success, bytes = append(nested.Success, one), bytes+one.SizeVT()
			}
			top.Success = append(top.Success, ops(nested)...)
		}
		list, size = append(list, wrap(top)), size+top.SizeVT()
	}
	return fmt.Sprintf("%d × %d × %d %s", len(list), outer, inner, name), list
}

func (a *adversary) measure(what string, call func() (work int64)) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began := time.Now()
	work := call()
	took := time.Since(began)
	runtime.ReadMemStats(&after)
	a.observe(what, cost{work, int64(after.TotalAlloc - before.TotalAlloc), a.validation, took})
}

func (a *adversary) send(what string, list ...*pb.Request) {
	inSession, asWrites := a.flip(), a.flip() || !ReadOnly(list[0])
	var data []byte
	a.validation = 0
	for _, r := range list {
		if inSession {
			a.sequence++
			r.Session = &pb.Session{Id: a.session, Epoch: a.Epoch(), Sequence: a.sequence}
		}
		data = AppendRequest(data, pb.WrapRequest(r))
		a.validation = max(a.validation, validationWork(r, r.SizeVT()+pb.ChecksumSize))
	}
	if asWrites {
		a.apply(what, data)
		return
	}
	a.Tick(0)
	a.measure("reading "+what, func() int64 {
		a.ReadBatch(data)
		return a.spentReading.work
	})
	a.Tick(0)
}

func (a *adversary) apply(what string, data []byte) {
	a.measure(what, func() int64 {
		changes := a.Apply([]Batch{{Data: data}}, 0).Changes
		if a.tx.store.Root(); int64(len(changes)) > a.tx.limits.ceiling().bytes+rationWork*copiedBytesPerWork {
			a.t.Fatalf("%s made %d bytes of changes", what, len(changes))
		}
		return a.tx.store.Work()
	})
}

func (a *adversary) step() {
	lease := int64(a.pick(1, 2))
	switch a.pick(0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7) {
	case 0:
		name, list := a.requests()
		a.send(name, list...)
	case 1:
		a.send("revocation", wrap(&pb.LeaseRevokeRequest{Id: lease}), wrap(grant(lease, 5)))
	case 2:
		a.Tick(0)
		a.apply("expiry", a.elapse(time.Minute))
		a.send("grants", wrap(grant(1, 5)), wrap(grant(2, 5)))
	case 3:
		a.send("compaction", wrap(&pb.CompactRequest{Revision: a.revision()}))
	case 4:
		a.send("history", slices.Repeat([]*pb.Request{wrap(since(a.revision()))}, a.pick(1, 100))...)
	case 5:
		request := &pb.BackupRequest{Epoch: a.Epoch(), Revision: a.revision(), Key: a.keys()(500)}
		a.send("backup", &pb.Request{Op: &pb.Request_Backup{Backup: request}})
	case 6:
		a.send("keys of a lease", slices.Repeat([]*pb.Request{wrap(&pb.LeaseTimeToLiveRequest{Id: lease, Keys: true})}, a.pick(1, 1000))...)
	case 7:
		a.send("hashes", slices.Repeat([]*pb.Request{wrap(&pb.HashRequest{Revision: a.revision()})}, a.pick(1, 5000))...)
	}
}

// attack runs an adversary against the default limits divided by a scale.
func attack(t testing.TB, choices []byte, scale int64, observe func(m *Machine, what string, c cost)) {
	d := Limits{}.orDefaults()
	limits := Limits{Work: d.Work / scale, ShareWork: d.ShareWork / scale, ShareBytes: d.ShareBytes / scale,
		ResponseBytes: d.ResponseBytes / scale, HistoryBytes: d.HistoryBytes / scale, SessionBytes: d.SessionBytes / scale}
	s := merkle.New(merkle.Options{Key: testKey, OffHeap: true})
	defer s.Close()
	a := &adversary{rig: rig{New(s, &limits), t}, choices: choices, largest: 1_400_000 / int(min(scale, 16))}
	a.observe = func(what string, c cost) { observe(a.Machine, what, c) }
	a.session = a.must(grant(1, 5), grant(2, 5), &pb.SessionOpenRequest{}).GetSessionOpen().Id
	for len(a.choices) > 0 {
		a.step()
	}
}

func randomChoices(seed uint64, count int) []byte {
	choices := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(choices)
	return choices
}

// FuzzCost checks that no call escapes its limits, that memory is in proportion to
// what was charged, and that the store holds little more than the quota counts.
func FuzzCost(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(randomChoices(seed, 500))
	}
	f.Fuzz(func(t *testing.T, choices []byte) {
		attack(t, choices[:min(len(choices), 1000)], 64, func(m *Machine, what string, c cost) {
			// A deletion may take twice the limit, and its roll-back as much again.
			if c.work-c.validation > 3*m.tx.limits.ceiling().work {
				t.Fatalf("%s was charged %d", what, c.work)
			}
			if c.allocated > 256*c.work+1<<20 {
				t.Fatalf("%s allocated %d bytes, and was charged %d", what, c.allocated, c.work)
			}
			// A key can be in two tables, and in both bounds of a chunk in each.
			counted := m.tx.meta.dataBytes + m.tx.meta.historyBytes + m.tx.meta.sessionBytes
			if size := m.tx.store.Size(); size > 6*counted+64<<10 {
				t.Fatalf("after %s the store has %d bytes, of which %d are counted", what, size, counted)
			}
		})
	})
}

// BenchmarkCostPerUnit searches for the calls that take longest, and allocate most, for what they are charged.
func BenchmarkCostPerUnit(b *testing.B) {
	worst, culprits := map[string]float64{}, map[string]string{}
	for seed := uint64(0); b.Loop(); seed++ {
		attack(b, randomChoices(seed, 800), 1, func(_ *Machine, what string, c cost) {
			// Short calls would measure mostly the noise.
			work := float64(max(c.work, 200_000))
			for metric, value := range map[string]float64{
				"worst-ns/unit": float64(c.took) / work, "worst-B/unit": float64(c.allocated) / work,
				"worst-s/call": c.took.Seconds(), "worst-MiB/call": float64(c.allocated >> 20),
			} {
				if value > worst[metric] {
					worst[metric], culprits[metric] = value, fmt.Sprintf("seed %d: %s: %+v", seed, what, c)
				}
			}
		})
	}
	for metric, value := range worst {
		b.ReportMetric(value, metric)
		b.Log(metric, culprits[metric])
	}
}
