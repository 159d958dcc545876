package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// fill puts count keys, a hundred to an entry.
func (r rig) fill(count int, request func(i int) *pb.PutRequest) {
	r.t.Helper()
	for first := 0; first < count; first += 100 {
		var list []any
		for i := first; i < min(first+100, count); i++ {
			list = append(list, request(i))
		}
		for i, code := range r.errorsOf(list...) {
			if code != pb.Error_ERROR_NONE {
				r.must(list[i]) // alone, it is not rationed
			}
		}
	}
}

func sized(prefix string, size int) func(int) *pb.PutRequest {
	return func(i int) *pb.PutRequest {
		return &pb.PutRequest{Key: fmt.Appendf(nil, "%s%07d", prefix, i), Value: make([]byte, size)}
	}
}

func onLease(id int64, size int) func(int) *pb.PutRequest {
	return func(i int) *pb.PutRequest {
		put := sized(fmt.Sprint(id, "/"), size)(i)
		put.Lease = id
		return put
	}
}

// repeated returns a transaction with so many copies of an operation, and one write.
func repeated(count int, op any) *pb.TxnRequest {
	return txn(append(slices.Repeat([]any{op}, count), put("z", ""))...)
}

// Each of these makes the machine go through far more bytes than the request or its response has.
// A few repetitions are within the limit, and a hundred must not be.
func TestHiddenWorkIsCharged(t *testing.T) {
	for name, prepare := range map[string]func(rig) (op any){
		"long keys": func(r rig) any {
			r.fill(40, func(i int) *pb.PutRequest { return put(fmt.Sprint("k", i, strings.Repeat("-", 8000)), "") })
			return &pb.TxnRequest{Compare: []*pb.Compare{{Key: text("k"), RangeEnd: text("l"), Relation: pb.Relation_RELATION_GREATER}}}
		},
		"old values": func(r rig) any {
			r.fill(4, sized("k", 100_000))
			revision := int64(r.Index())
			r.must(del("k", "l")) // a key that has lived since is counted without its old value
			r.fill(4, sized("k", 0))
			return &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), Revision: revision, CountOnly: true}
		},
		"overwritten values": func(r rig) any {
			r.fill(4, sized("k", 100_000))
			revision := int64(r.Index())
			r.fill(4, sized("k", 0))
			return &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), Revision: revision, KeysOnly: true}
		},
		"absent keys beside a large value": func(r rig) any {
			r.fill(1, sized("k", 1_000_000))
			return get("k0000000+", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Limits{Work: 80_000})
			op := prepare(r)
			r.must(repeated(3, op))
			r.expect(repeated(100, op), "TOO_MUCH_WORK")
		})
	}
}

func TestSortIsChargedForWhatItCompares(t *testing.T) {
	r := newRig(t, Limits{Work: 200_000})
	r.fill(256, sized("k", 20_000))
	list := &pb.RangeRequest{Key: text("k"), RangeEnd: text("l"), KeysOnly: true}
	r.must(repeated(4, list))
	list.SortTarget, list.SortOrder = pb.SortTarget_SORT_TARGET_VALUE, pb.SortOrder_SORT_ORDER_ASCEND
	r.must(repeated(1, list))
	r.expect(repeated(4, list), "TOO_MUCH_WORK")
}

func TestChangesAndResponseShareOneRoom(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 100_000})
	r.fill(6, sized("a", 10_000))
	r.fill(24, sized("b", 10_000))
	r.expect(txn(get("a", "b"), del("b", "c")), "TOO_MUCH_WORK")
	r.expect(txn(del("b", "c"), get("a", "b")), "TOO_MUCH_WORK")
	r.must(get("a", "b"), del("b", "c"))
}

func TestLongKeyIsRefusedBeforeItIsOrdered(t *testing.T) {
	longest, longer := strings.Repeat("k", 128<<10), strings.Repeat("k", 128<<10+1)
	newRig(t, Limits{}).must(put(longest, "1"), add(longest, 1), get(longer, ""), del(longer, ""))
	for _, op := range []any{put(longer, ""), add(longer, 1), txn(put(longer, "")), txn(txn(add(longer, 1)))} {
		if err := Validate(wrap(op)); err != pb.Error_ERROR_REQUEST_TOO_LARGE {
			t.Errorf("%.40v: %v", op, err)
		}
	}
}

func TestRewritesShareTheLimitOnChanges(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 256 << 10})
	r.fill(100, sized("k", 20_000))
	var keep, overwrite []any
	for i := range 100 {
		key := sized("k", 0)(i).Key
		keep, overwrite = append(keep, &pb.PutRequest{Key: key, IgnoreValue: true}), append(overwrite, &pb.PutRequest{Key: key})
	}
	before := r.totals()
	r.expect(txn(keep...), "TOO_MUCH_WORK")
	r.expect(txn(overwrite...), "TOO_MUCH_WORK")
	if after := r.totals(); after.DataBytes != before.DataBytes || after.HistoryBytes != before.HistoryBytes {
		t.Fatalf("%v became %v", before, after)
	}
	r.must(txn(keep[:20]...))
}

func TestDeletedKeysLeaveNothingInTheStore(t *testing.T) {
	r := newRig(t, Limits{HistoryBytes: 1000})
	r.must(put("z", strings.Repeat("v", 5000)))
	for i := range 100 {
		stem := fmt.Sprintf("%04d", i)
		long, from := stem+"a"+strings.Repeat("-", 8000-20*i), stem+"a"
		if i == 0 {
			from = long + "1"
		}
		r.must(put(long+"0", ""), put(long+"1", ""), put(stem+"b", ""), del(from, stem+"b"))
	}
	r.must(put("y", ""))
	if size, data := r.tx.store.Size(), r.totals().DataBytes; size > 3*data {
		t.Fatalf("%d bytes of data take %d", data, size)
	}
}

func TestRationsDoNotAddUpWithoutLimit(t *testing.T) {
	r := newRig(t, Limits{Work: 100_000, ShareWork: 10_000})
	r.must(grant(1, 60))
	r.fill(1, sized("k", 1_000_000))
	list := slices.Repeat([]any{repeated(1, get("k0000000+", ""))}, 1000)
	codes := r.errorsOf(append(list, put("small", ""), &pb.LeaseRenewRequest{Id: 1})...)
	if want := []pb.Error{pb.Error_ERROR_BUSY, pb.Error_ERROR_NONE}; !slices.Equal(codes[1000:], want) {
		t.Fatalf("after the entry's ceiling, a put and a renewal got %d", codes[1000:])
	}
}

// expireAll applies a lone replica's votes until no lease is left, and returns the most keys that one entry deleted.
func (r rig) expireAll() (largest int64) {
	r.t.Helper()
	for ticks := 0; r.totals().Leases > 0; ticks++ {
		if ticks > 1000 {
			r.t.Fatal("leases did not end:", r.totals())
		}
		before := r.totals().Keys
		r.Apply([]Batch{{Data: r.elapse(time.Second)}}, -1)
		largest = max(largest, before-r.totals().Keys)
	}
	if r.totals().Keys != 0 || r.rows(attachments) != 0 {
		r.t.Fatal("keys outlived their leases:", r.totals())
	}
	return largest
}

func TestLargeLeaseExpiresInSlices(t *testing.T) {
	for name, limits := range map[string]Limits{"work": {Work: 100_000, ShareWork: 80_000}, "memory": {ResponseBytes: 100_000}} {
		r := newRig(t, limits)
		r.must(grant(1, 5))
		r.fill(10_000, onLease(1, 100))
		if largest := r.expireAll(); largest > 4000 {
			t.Errorf("%s: one entry deleted %d keys", name, largest)
		}
	}
}

func TestLeasesThatExpireTogetherEndWholeAndInTurn(t *testing.T) {
	r := newRig(t, Limits{Work: 100_000, ShareWork: 80_000})
	for id := range int64(100) {
		r.must(grant(id+1, 5))
		r.fill(100, onLease(id+1, 10))
	}
	index := r.Index()
	if largest := r.expireAll(); largest > 1000 || r.Index() != index+100 {
		t.Errorf("one entry deleted %d keys, and 100 leases took %d revisions", largest, r.Index()-index)
	}
}

func TestRevokedLeaseIsGoneBeforeItsLastKey(t *testing.T) {
	r := newRig(t, Limits{Work: 100_000, ShareWork: 80_000})
	r.must(grant(1, MaxTTL), put("other", "v"))
	r.fill(10_000, onLease(1, 10))
	revoke := &pb.LeaseRevokeRequest{Id: 1}
	if codes := r.errorsOf(repeated(20, &pb.RangeRequest{Key: text("1/"), RangeEnd: text("10"), CountOnly: true}), revoke); codes[1] != pb.Error_ERROR_BUSY {
		t.Fatalf("a rationed revocation got %d", codes)
	}
	r.must(&pb.LeaseRenewRequest{Id: 1})
	r.expect(revoke, "LEASE_ENDING")
	for _, op := range []any{&pb.LeaseRenewRequest{Id: 1}, leased("more", 1), &pb.LeaseTimeToLiveRequest{Id: 1}} {
		r.expect(op, "LEASE_NOT_FOUND")
	}
	r.expect(grant(1, 5), "LEASE_EXISTS")
	r.expect(revoke, "LEASE_ENDING")
	if ids := r.must(&pb.LeaseListRequest{}).GetLeaseList().Ids; len(ids) != 0 {
		t.Fatal("it is listed")
	}
	// Neither new timers nor a reset that repairs the state give it its time back.
	r.must(del("other", ""))
	r.Timers = new(Timers)
	r.tx.drop(metadata.all())
	r.Reset(Reset{Epoch: 2, Index: 1 << 20, Horizon: horizon})
	r.expireAll()
}

func TestRepeatedRevocationSparesANewLeaseWithItsID(t *testing.T) {
	r, again := newRig(t, Limits{}), &pb.LeaseRevokeRequest{Id: 1, Again: true}
	r.must(again, grant(1, 60), again, &pb.LeaseRenewRequest{Id: 1})
}

func TestOrdinaryRemovalsTakeOneRevision(t *testing.T) {
	// A sixteenth of the default limits, and of 400,000 small keys or 1,000 values of 128 KiB.
	limits := Limits{}.orDefaults()
	limits.Work, limits.ResponseBytes = limits.Work/16, limits.ResponseBytes/16
	for _, shape := range []struct{ count, size int }{{25_000, 100}, {63, 128 << 10}} {
		for _, removal := range []any{&pb.LeaseRevokeRequest{Id: 1}, del("1/", "10")} {
			r := newRigWithChunks(t, limits, 0)
			r.must(grant(1, 60))
			r.fill(shape.count, onLease(1, shape.size))
			r.TakeFormat7()
			index, got := r.Index(), r.do(removal)
			r.expect(countLeased, "of 0")
			if r.sweepAll(); got.Header.Index != index+1 || r.Index() != index+1 || r.totals().Keys != 0 {
				t.Errorf("%v of %v left %v", removal, shape, r.totals())
			}
		}
	}
}

func TestTombstonesAreDroppedInSlicesAndHistoryStaysBounded(t *testing.T) {
	limits := Limits{ShareWork: 3200, ShareBytes: 20_000, ResponseBytes: 50_000, HistoryBytes: 400_000}
	r := newRig(t, limits)
	for i := range 10 {
		r.fill(1000, sized(fmt.Sprint(i), 0))
		r.must(del(noEnd, noEnd))
	}
	large := put("large", strings.Repeat("v", 50_000))
	for range 200 {
		before := r.rows(tombstones)
		r.do(large)
		if dropped, history := before-r.rows(tombstones), r.totals().HistoryBytes; dropped > 300 || history > 2*limits.HistoryBytes {
			t.Fatalf("an entry dropped %d tombstones, and left %d bytes of history", dropped, history)
		}
	}
	r.must(large)
}

func TestBackupPageIsBoundedWhenValuesHaveGrown(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 1 << 20})
	var tiny []any
	for i := range 100 {
		tiny = append(tiny, sized("k", 0)(i))
	}
	first := r.must(txn(tiny...)).Header
	r.fill(100, sized("k", 50_000))
	request := &pb.BackupRequest{Epoch: first.Epoch, Revision: int64(first.Index), Key: text("l")}
	seen := 0
	for request != nil {
		r.Tick(0)
		response := r.must(&pb.Request{Op: &pb.Request_Backup{Backup: request}}).GetBackup()
		if response.SizeVT() > 200_000 {
			t.Fatalf("a page has %d bytes", response.SizeVT())
		}
		for _, kv := range response.Page.Kvs {
			if bytes.Equal(kv.Value, make([]byte, 50_000)) {
				seen++
			}
		}
		request = response.Next
	}
	if seen != 100 {
		t.Errorf("the pages had %d of the values", seen)
	}
}

func TestRevisionTooLargeToSendCountsAsCompactedForItsKeys(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 100_000})
	r.fill(10, sized("k", 20_000))
	large := int64(r.must(put("before", ""), txn(put("other", ""), del("k", "l"))).Header.Index)
	r.must(put("k", ""))
	if page := r.must(since(large - 1)).GetHistory(); len(page.Events) != 1 || page.NextRevision != large {
		t.Fatalf("a read from the revision before has %d events, up to %d", len(page.Events), page.NextRevision)
	}
	if got := r.do(since(large)); show(got) != "COMPACTED" || got.CompactRevision != large+1 || string(got.CompactedKeys.Start) != "k0000000" {
		t.Fatalf("%.200v", got)
	}
	r.must(since(large+1), &pb.HistoryRequest{Key: text("other"), StartRevision: large, PrevKv: true})
	if events := r.must(&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: large}).GetHistory().Events; len(events) != 12 {
		t.Errorf("without old values there are %d events", len(events))
	}
}

func TestLargeEntryIsLeftToHistory(t *testing.T) {
	r := newRig(t, Limits{})
	r.fill(34, sized("k", 1<<20))
	outcome := r.Apply([]Batch{batchOf(del("k", "l"))}, -1)
	if changes, err := DecodeChanges(outcome.Changes); err != nil || len(changes.Events) != 0 || changes.First != outcome.Index+1 || changes.Last != outcome.Index {
		t.Fatal(err, len(changes.Events), changes.First, changes.Last)
	}
}

func TestBackupCatchesUpWithALargeRevisionInSmallPages(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 100_000})
	var puts []any
	for i := range 10 {
		puts = append(puts, sized("k", 20_000)(i))
	}
	request := &pb.BackupRequest{Epoch: 1, Revision: int64(r.must(txn(puts...)).Header.Index), Key: text("l")}
	keys := 0
	for request != nil {
		response := r.must(backupOf(request)).GetBackup()
		if len(response.Page.Kvs) > 1 {
			t.Fatal("a page has", len(response.Page.Kvs), "keys that each fill one")
		}
		keys, request = keys+len(response.Page.Kvs), response.Next
	}
	if keys != len(puts) {
		t.Fatal("it has", keys, "keys")
	}
}

// Each key of the first revision is looked up beside a large value.
func TestRevisionTooCostlyToReadCountsAsTooLarge(t *testing.T) {
	r, large := newRig(t, Limits{Work: 100_000}), strings.Repeat("v", 500_000)
	var puts []any
	for i := range 100 {
		puts = append(puts, put(fmt.Sprint("k", i), ""))
	}
	r.must(put("b", ""), txn(puts...), put("a", large), put("z", large), del("b", "l"))
	read := func(start int64) *pb.Response {
		return r.do(&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: start, MaxBytes: 1000})
	}
	if got := read(2).GetHistory(); len(got.GetEvents()) != 1 || got.NextRevision != 3 {
		t.Error("the revision before it: ", got)
	}
	if got := read(3); got.CompactRevision != 4 || got.CompactedKeys == nil || got.HistoryWork < 100_000 {
		t.Error(got)
	}
	events := 0
	for request := (&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: 3, MaxBytes: 1000, InPieces: true}); request.StartRevision == 3; {
		got := r.must(request)
		if got.HistoryWork > 50_000 {
			t.Error("a piece cost ", got.HistoryWork)
		}
		piece := got.GetHistory()
		events, request.StartRevision, request.StartStep = events+len(piece.Events), piece.NextRevision, piece.NextStep
	}
	if events != 100 {
		t.Errorf("in pieces it has %d events", events)
	}
}

func TestLargeRevisionIsReadInPiecesOfBoundedWork(t *testing.T) {
	r := newRig(t, Limits{ResponseBytes: 1 << 20})
	r.fill(4000, sized("k", 200))
	large := int64(r.must(put("before", ""), txn(put("z", "brief"), del("k", noEnd))).Header.Index)
	r.must(put("z", "later"))
	if page := r.must(&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: large - 1, InPieces: true}).GetHistory(); len(page.Events) != 1 || page.NextStep != 0 {
		t.Fatalf("a read from the revision before has %d events, and ends at step %d", len(page.Events), page.NextStep)
	}
	for key, want := range map[string]int{"k": 4002, "z": 2} {
		request := &pb.HistoryRequest{Key: text(key), RangeEnd: text(noEnd), StartRevision: large, PrevKv: true, InPieces: true}
		var events []*pb.Event
		pieces := 0
		for ; request.StartRevision == large; pieces++ {
			piece := r.must(request).GetHistory()
			events, request.StartRevision, request.StartStep = append(events, piece.Events...), piece.NextRevision, piece.NextStep
		}
		if pieces < 4 || len(events) != want || string(events[0].Kv.Value) != "brief" || request.StartRevision != large+1 {
			t.Errorf("from %s: %d events in %d pieces, up to %d, of which the first is %v", key, len(events), pieces, request.StartRevision, events[0])
		}
	}
}

func TestPageOfThePastDoesNotRewindTheKeysThatItOnlyCounts(t *testing.T) {
	r := newRig(t, Limits{Work: 20_000})
	r.fill(2000, sized("k", 0))
	r.must(del("k0000007", ""))
	page := getAt("k", "l", int64(r.Index()))
	r.fill(2010, sized("k", 1))
	r.must(del("k0000008", ""), del("k0000009", ""), put("k0000009", ""))
	page.Limit = 1
	r.expect(page, "k0000000=@2 more of 1999")
	page.CountOnly = true
	r.expect(page, "of 1999")
}

// With the default limit it takes about 400,000 keys.
func TestKnownBugPastRangeIsRefusedIfManyOfItsKeysWereCreatedOrDeletedSince(t *testing.T) {
	r := newRig(t, Limits{Work: 20_000})
	r.fill(2000, sized("k", 0))
	count := getAt("k", "l", int64(r.Index()))
	count.CountOnly = true
	r.expect(count, "of 2000")
	for i := range 2000 {
		r.must(del(string(sized("k", 0)(i).Key), ""))
	}
	response := r.do(count)
	if response.Error != pb.Error_ERROR_TOO_MUCH_WORK {
		r.expect(count, "of 2000")
	}
	knownbug.Shows(t, response.Err())
}

func TestSortThatOutgrowsTheCachesIsChargedMore(t *testing.T) {
	perKey := func(count int) int {
		s := selection{RangeRequest: get("k", "l"), kvs: slices.Repeat([]*pb.KeyValue{{}}, count)}
		return s.sortWork() / count
	}
	if few, many := perKey(1000), perKey(1_000_000); many < 6*few {
		t.Errorf("a key is charged %d among a thousand, and %d among a million", few, many)
	}
}

func TestTheWorkOfAPieceFollowsItsEffort(t *testing.T) {
	r := newRig(t, Limits{Work: 400_000})
	var puts []any
	for i := range 100 {
		puts = append(puts, put(fmt.Sprint("k", i), strings.Repeat("v", 1000)))
	}
	for range 50 {
		r.must(txn(puts...))
	}
	work := func(effort uint32) int64 {
		return r.must(&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: 2, MaxBytes: 1000, InPieces: true, Effort: effort}).HistoryWork
	}
	if least, most := work(1), work(MaxHistoryEffort); least > most/2 {
		t.Errorf("the least effort costs %d, and the most %d", least, most)
	}
}
