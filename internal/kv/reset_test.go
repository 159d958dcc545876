package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const horizon = 1 << 53

func (r rig) lastEpoch() *pb.Epoch {
	list := r.must(&pb.EpochsRequest{}).GetEpochs().Epochs
	return list[len(list)-1]
}

func TestResetKeepsKeysAndDropsHistory(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", "1"), put("b", "2"), del("b", ""))
	changes, err := DecodeChanges(r.Reset(Reset{Epoch: 9, Index: 1000, Horizon: horizon}).Changes)
	if err != nil || changes.Epoch != 9 || changes.Last != 1000 || len(changes.Events) != 0 {
		t.Fatal(changes, err)
	}
	if e := r.lastEpoch(); e.Epoch != 9 || e.Index != 1000 || e.PreviousEpoch != 1 || e.PreviousIndex != 4 || e.Lossy {
		t.Fatal(e)
	}
	r.expect(since(5), "COMPACTED")
	r.expect(&pb.HistoryRequest{Epoch: 1}, "COMPACTED")
	r.expect(getAt("a", "", 4), "COMPACTED")
	r.must(put("a", "3"), put("b", "4"))
	r.expect(getAt("a", noEnd, 1000), "a=1@2 of 1")
	if r.rows(pages) != 2 {
		t.Fatal("the old history is still there")
	}
	for epoch := range uint64(100) {
		r.Reset(Reset{Epoch: 10 + epoch, Index: 5, Horizon: horizon})
	}
	if r.Index() != 1102 || r.rows(epochs) != keptResets {
		t.Fatalf("index %d, %d epochs", r.Index(), r.rows(epochs))
	}
}

func TestResetComesBackFromBeyondTheHorizon(t *testing.T) {
	r := newRig(t, Limits{})
	r.Reset(Reset{Epoch: math.MaxInt64, Index: horizon + 5, Horizon: math.MaxUint64})
	r.must(put("a", "1"))
	r.Reset(Reset{Epoch: 9, Index: 1000, Horizon: horizon})
	r.must(put("a", "2"))
	r.expect(getAt("a", "", 1000), "a=1@1000 of 1")
	if r.lastEpoch().Epoch != 9 || len(r.must(since(1000)).GetHistory().Events) != 1 {
		t.Fatal("something is left from beyond the horizon")
	}
}

func TestIndexAtItsLimitDoesNotComeRound(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", "1"))
	r.Reset(Reset{Epoch: 8, Index: math.MaxUint64})
	r.must(put("b", "1"), put("b", "2"), put("b", "3"))
	if r.Index() < horizon {
		t.Fatalf("the index is %d", r.Index())
	}
	r.Reset(Reset{Epoch: 9, Index: 1000, Horizon: horizon})
	r.expect(get("a", "c"), "a=1@1000 b=3@1000 of 2")
}

func TestResetRepairsWhatLossBroke(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(grant(7, 5), grant(8, 5), leased("orphan", 7), leased("detached", 8), leased("lost", 8), put("plain", "v"))
	for _, lost := range []span{metadata.all(), leases.under(7), attachments.under(8), records.between(text("lost"), nil)} {
		r.tx.drop(lost)
	}
	r.tx.store.Put(text("knonsense"), text("\xff"))
	r.Reset(Reset{Epoch: 9, Index: 1000, Horizon: horizon})
	r.expect(get(noEnd, noEnd), "detached=held@3 plain=v@5 of 2")
	if e := r.lastEpoch(); !e.Lossy || len(e.LostKeys) != 1 || string(e.LostKeys[0].Start) != "nonsense" {
		t.Fatal(e)
	}
	r.must(&pb.LeaseRevokeRequest{Id: 8}, del("plain", ""))
	if s := r.totals(); s.Keys != 0 || s.Leases != 0 || s.DataBytes != 0 {
		t.Fatal(s)
	}
}

// reload takes the store through a checkpoint, of which some chunks may be lost.
func (r rig) reload(lose func() bool) rig {
	return r.reloadWithout(func([]byte) bool { return lose() })
}

func (r rig) reloadWithout(lose func(chunk []byte) bool) rig {
	pieces, snapshot := map[checksum.Hash][]byte{}, r.tx.store.Snapshot()
	defer snapshot.Close()
	var save func(height int, number uint32, hash checksum.Hash)
	save = func(height int, number uint32, hash checksum.Hash) {
		if hash == (checksum.Hash{}) {
			return
		}
		if pieces[hash], _ = snapshot.AppendBlob(nil, height, number, hash); height == 0 && lose(pieces[hash]) {
			delete(pieces, hash)
		}
		for i := 0; height > 0 && i < merkle.Fanout; i++ {
			save(height-1, number*merkle.Fanout+uint32(i), merkle.Child(pieces[hash], i))
		}
	}
	save(merkle.Height, 0, snapshot.Root())
	source := func(hashes []checksum.Hash, found func(int, []byte)) {
		for i, hash := range hashes {
			if piece, ok := pieces[hash]; ok {
				found(i, piece)
			}
		}
	}
	root := merkle.Salvage(testKey, snapshot.Root(), source, nil, func(_ int, piece []byte) { pieces[testKey.Of(piece)] = bytes.Clone(piece) })
	loaded, err := merkle.Load(merkle.Options{Key: testKey, ChunkSize: 512}, root, nil, source)
	if err != nil {
		r.t.Fatal(err)
	}
	return rig{New(loaded, r.tx.given), r.t}
}

func TestNoLossIsSilent(t *testing.T) {
	whole := newRig(t, smallLimits)
	whole.Apply([]Batch{batchOf(samples()...)}, -1)
	for i := range int64(300) {
		whole.must(grant(100+i, 5), leased(fmt.Sprint("key", i), (100+i)*(i%2)))
	}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := whole.reload(func() bool { return random.Uint64N(400) < seed })
		r.Reset(Reset{Epoch: 5, Index: 1000, Horizon: horizon})
		e := r.lastEpoch()
		for _, kv := range whole.must(get(noEnd, noEnd)).GetRange().Kvs {
			told := slices.ContainsFunc(e.LostKeys, func(lost *pb.KeyRange) bool {
				return string(lost.Start) <= string(kv.Key) && (len(lost.End) == 0 || string(kv.Key) < string(lost.End))
			})
			_, hasLease := r.leases.find(kv.Lease)
			orphan, kept := kv.Lease != 0 && !hasLease, r.must(get(string(kv.Key), "")).GetRange().Count == 1
			if kept && orphan || !kept && !(e.Lossy && (told || orphan && e.LostLeases)) {
				t.Fatalf("seed %d: %v kept: %t, after %v", seed, kv, kept, e)
			}
		}
		r.survive()
	}
}

// Each write depends on the revision of its key, so one that goes wrong turns all that follow.
func TestReplayOnASalvagedStateMakesNothingUp(t *testing.T) {
	const keys = 300
	name := func(i int) string { return fmt.Sprint("key", i) }
	advanced := 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole := newRig(t, Limits{})
		for i := range keys {
			whole.must(put(name(i), "first"))
		}
		r, saved := whole.reload(func() bool { return random.Uint64N(500) < seed }), whole.Index()
		for i := range 200 {
			key := name(random.IntN(keys))
			swap := txn(put(key, fmt.Sprint(i)))
			seen := whole.must(get(key, "")).GetRange().Kvs[0].ModRevision - random.Int64N(2)
			swap.Compare = []*pb.Compare{{Key: text(key), Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: seen}}
			entry := []Batch{batchOf(swap, add(name(i)+"/count", 1))}
			whole.Apply(entry, -1)
			r.Apply(entry, -1)
		}
		r.Reset(Reset{Epoch: 5, Index: 1000, Horizon: horizon})
		e := r.lastEpoch()
		if e.PreviousIndex > saved && len(e.LostKeys) > 0 {
			advanced++
		}
		truth := whole.must(getAt(noEnd, noEnd, int64(cmp.Or(e.PreviousIndex, saved)))).GetRange().Kvs
		kept := r.must(get(noEnd, noEnd)).GetRange().Kvs
		for _, kv := range kept {
			if !slices.ContainsFunc(truth, func(was *pb.KeyValue) bool { return proto.Equal(was, kv) }) {
				t.Fatalf("seed %d: %v never was, at the index of %v", seed, kv, e)
			}
		}
		if len(e.LostKeys) == 0 && len(kept) != len(truth) {
			t.Fatalf("seed %d: %d keys of %d, after %v", seed, len(kept), len(truth), e)
		}
	}
	if advanced < 10 {
		t.Errorf("only %d replays went any way at all", advanced)
	}
}

func TestLostRangesBecomeClientsKeys(t *testing.T) {
	for _, c := range [][3]string{
		{"", "", `["":""]`}, {"a", "k", "[]"}, {"l", "", "[]"},
		{"h1", "kb", `["":"b"]`}, {"kb", "kd", `["b":"d"]`}, {"kb", "l\x00", `["b":""]`},
	} {
		got := []string{}
		for _, r := range lostKeys([]merkle.Range{{From: text(c[0]), To: text(c[1])}}) {
			got = append(got, fmt.Sprintf("%q:%q", r.Start, r.End))
		}
		if fmt.Sprint(got) != c[2] {
			t.Errorf("%q gave %s", c, got)
		}
	}

	var many []merkle.Range
	for i := range 1000 {
		key := fmt.Appendf(nil, "k%04d%0300d", i, 0)
		many = append(many, merkle.Range{From: key, To: append(key, 1)})
	}
	told := lostKeys(many)
	for _, lost := range many {
		if !slices.ContainsFunc(told, func(r *pb.KeyRange) bool { return InRange(lost.From[1:], r.Start, r.End) }) {
			t.Fatalf("%q is not told", lost.From)
		}
	}
	if len(told) > keptRanges || len(told[0].Start) > keptKeyLength {
		t.Fatalf("%d ranges", len(told))
	}
}

// samples has a request of each kind, and leaves rows in every table.
func samples() []any {
	inSession := func(sequence uint64) *pb.Request {
		r := wrap(add("n", 1))
		r.Session = &pb.Session{Id: 1, Epoch: 1, Sequence: sequence, AnsweredBelow: sequence / 3}
		return r
	}
	return []any{
		&pb.SessionOpenRequest{}, inSession(20), inSession(40), inSession(21), inSession(99), inSession(40),
		grant(7, 1), grant(8, 1), grant(0, 1), leased("a", 7), leased("b", 8), put("c", "1"), put("c", "2"),
		txn(del("c", noEnd), add("d", 1), getAt("a", noEnd, 3)), get(noEnd, noEnd), getAt(noEnd, noEnd, 4), since(3),
		&pb.LeaseRenewRequest{Id: 7}, &pb.LeaseRevokeRequest{Id: 8}, &pb.LeaseTimeToLiveRequest{Id: 7, Keys: true},
		&pb.LeaseListRequest{}, &pb.CompactRequest{Revision: 2}, &pb.HashRequest{Revision: 3}, &pb.EpochsRequest{},
		&pb.StatusRequest{}, &pb.SessionCloseRequest{Id: 2, Epoch: 1},
	}
}

// limitedSamples is the samples from a limited name, and enough more to put it in debt.
func limitedSamples() (batch Batch) {
	large := put("e", strings.Repeat("v", 3000))
	for _, op := range append(samples(), &pb.SessionOpenRequest{}, &pb.SessionOpenRequest{}, large, large, large) {
		batch.Data = OwnerOf("alice").AppendRequest(batch.Data, encoded(op))
	}
	return batch
}

// survive runs everything on a store that may hold nonsense, and checks that a
// reset that repairs it leaves one that works.
func (r rig) survive() {
	for range 2 {
		r.Apply([]Batch{batchOf(samples()...), {Data: r.elapse(time.Hour)}, {Data: r.Claim()}, limitedSamples()}, 0)
		for _, request := range samples() {
			r.Read(encoded(request))
		}
	}
	r.tx.drop(metadata.all())
	r.Reset(Reset{Epoch: 9, Index: horizon / 2, Horizon: horizon})
	for _, id := range r.must(&pb.LeaseListRequest{}).GetLeaseList().Ids {
		r.must(&pb.LeaseRevokeRequest{Id: id})
	}
	if s := r.must(del(noEnd, noEnd), &pb.StatusRequest{}).GetStatus(); s.Keys != 0 || s.DataBytes != 0 {
		r.t.Fatal(s)
	}
}

var smallLimits = Limits{HistoryBytes: 2000, Sessions: 2, SessionBytes: 8000}

func TestNonsenseInTheStoreIsSurvived(t *testing.T) {
	for seed := range uint64(500) {
		r, random := newRig(t, smallLimits), rand.New(rand.NewPCG(seed, 0))
		r.Apply([]Batch{batchOf(samples()...), claimOf(1), limitedSamples()}, -1)
		for _, t := range []table{accounts, attachments, cohorts, tombstones, pages, records, leases, metadata, buckets, sessions} {
			for _, key := range r.collect(t, func(_, _ []byte) bool { return random.IntN(3) == 0 }) {
				row, _ := r.tx.store.Get(key)
				row = append(bytes.Clone(row), 0)[:max(len(row), 1)]
				row[random.IntN(len(row))] = byte(random.Uint32())
				switch random.IntN(5) {
				case 0:
					r.tx.store.Delete(key)
				case 1:
					r.tx.store.Put(key[:1+random.IntN(len(key))], row)
				case 2:
					r.tx.store.Put(key, row[:random.IntN(len(row))])
				default:
					r.tx.store.Put(key, row)
				}
			}
		}
		r.survive()
	}
}

func FuzzStore(f *testing.F) {
	seed := newRig(f, smallLimits)
	seed.Apply([]Batch{batchOf(samples()...), claimOf(1)}, -1)
	seed.tx.store.Scan(nil, nil, func(key, row []byte) bool {
		f.Add(bytes.Clone(key), bytes.Clone(row))
		return true
	})
	f.Fuzz(func(t *testing.T, key, row []byte) {
		r := newRig(t, smallLimits)
		r.Apply([]Batch{batchOf(samples()...)}, -1)
		r.tx.store.Put(key, row)
		r.survive()
	})
}

// reopensUnaided checks what must follow the beginning of a restore: the state is closed,
// the reset is asked for when its lease runs out, and the new epoch has every old key.
func (r rig) reopensUnaided(before *pb.Response) {
	r.t.Helper()
	r.expect(get(noEnd, noEnd), "BUSY")
	r.expect(put("k", "v"), "BUSY")
	for range restoreTTL + 2 {
		r.Apply([]Batch{{Data: r.elapse(time.Second)}}, 0)
	}
	if !r.spent() {
		r.t.Fatal("a restore that was left asks for no reset")
	}
	if epoch := r.newEpoch(); epoch.Restore == nil || epoch.Restore.Complete || epoch.Lossy {
		r.t.Fatal("its epoch does not say what happened: ", epoch)
	}
	if after := r.must(get(noEnd, noEnd)); fmt.Sprint(after.GetRange()) != fmt.Sprint(before.GetRange()) {
		r.t.Fatal("it has changed the keys to", after)
	}
}

// FuzzApply gives its bytes a right checksum, or nothing would get past that.
func FuzzApply(f *testing.F) {
	d := dice{Rand: rand.New(rand.NewPCG(1, 1)), oldest: 1, index: 9}
	for _, request := range append(samples(), d.txn(0), d.txn(0), &pb.ExpiryVotes{Epoch: 1, Votes: []*pb.ExpiryVote{{Id: 7}}},
		begin(1, &pb.Summary{Epoch: 1, Index: 900}), load(1, &pb.Page{}), backupOf(&pb.BackupRequest{})) {
		body, _ := wrap(request).MarshalVT()
		f.Add(body)
	}
	setUp := batchOf(samples()...)
	f.Fuzz(func(t *testing.T, body []byte) {
		checksum := checksum.Of(body)
		wrapped := append(bytes.Clone(body), checksum[:]...)
		DecodeChanges(wrapped)

		r := newRig(t, smallLimits)
		r.Apply([]Batch{setUp}, -1)
		root, before := r.tx.store.Root(), r.must(get(noEnd, noEnd))
		if r.open(r.Read(wrapped), wrapped); r.tx.store.Root() != root {
			t.Fatal("a read changed the store")
		}
		outcome := r.Apply([]Batch{{Data: AppendRequest(nil, wrapped)}}, 0)
		response := r.open(outcome.Responses[0][0], wrapped)
		if request, _ := pb.UnwrapRequest(wrapped); request.GetRestore().GetBegin() != nil && response.Err() == nil {
			r.reopensUnaided(before)
		} else if after := r.must(get(noEnd, noEnd)); (response.Err() != nil || outcome.Changes == nil) &&
			!bytes.Equal(pb.WrapResponse(before, nil), pb.WrapResponse(after, nil)) {
			t.Fatalf("keys changed, with response %v", response)
		}
		r.Apply([]Batch{{Data: ByTimers.Append(nil, wrapped)}, {Data: body}, claimOf(1), claimOf(1, body...)}, 0)
		r.must(since(r.totals().CompactRevision))
	})
}
