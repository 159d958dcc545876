package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const hour = 3600_000

func auditSet(r *pb.AuditSetRequest) *pb.Request {
	return &pb.Request{Op: &pb.Request_AuditSet{AuditSet: r}}
}

func enable(prefix string) *pb.Request {
	return auditSet(&pb.AuditSetRequest{Prefix: text(prefix), KeepMillis: hour, MaxBytes: minTrailBytes})
}

func disable(prefix string, erase bool) *pb.Request {
	return auditSet(&pb.AuditSetRequest{Prefix: text(prefix), Disable: true, Erase: erase})
}

func auditOf(key, end string, since, until int64) *pb.Request {
	return &pb.Request{Op: &pb.Request_Audit{Audit: &pb.AuditRequest{Key: text(key), RangeEnd: text(end), SinceMillis: since, UntilMillis: until}}}
}

func labelled(op any, name string, millis int64) Batch {
	return Batch{Data: AppendRequest(nil, WithLabel(encoded(op), &pb.AuditLabel{Millis: millis, Name: text(name)}))}
}

// by sends writes as a replica does: with a label only if they turn out to need one.
func (r rig) by(name string, millis int64, list ...any) (response *pb.Response) {
	for _, op := range list {
		reply := r.Apply([]Batch{batchOf(op)}, 0).Responses[0][0]
		if WantsLabel(reply, encoded(op)) {
			reply = r.Apply([]Batch{labelled(op, name, millis)}, 0).Responses[0][0]
		}
		response = r.open(reply, encoded(op))
	}
	return response
}

func (r rig) trail(question *pb.Request) (all []*pb.AuditRecord) {
	r.t.Helper()
	for more := true; more; more = question.GetAudit().Cursor != 0 {
		r.Tick(0)
		page := r.must(question).GetAudit()
		all, question.GetAudit().Cursor = append(all, page.Records...), page.Cursor
	}
	return all
}

func (r rig) expectTrail(question *pb.Request, want ...string) {
	r.t.Helper()
	var got []string
	for _, record := range r.trail(question) {
		label := record.Label
		line := fmt.Sprintf("%s %d-%d", record.Kind.Word(), label.Earliest(), label.Latest())
		if record.Kind < pb.AuditKind_AUDIT_KIND_ROLL_CALL {
			line = fmt.Sprintf("%s %s@%d", record.Kind.Word(), label.Name, label.Millis)
		}
		if len(record.Key) > 0 {
			line += fmt.Sprintf(" %s:%s>%s", record.Key, record.Old.GetHead(), record.New.GetHead())
		}
		got = append(got, line)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("%v\n got %.2000q\nwant %q", question, got[:min(len(got), 20)], want)
	}
}

func TestEveryWayOfChangingAKeyIsAudited(t *testing.T) {
	r := newRig(t, Limits{})
	r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 90} }
	retried, produced := wrap(add("s/n", 2)), wrap(add("s/n", 3))
	retried.Session = &pb.Session{Id: r.must(put("s/7", "a"), &pb.SessionOpenRequest{}).GetSessionOpen().Id, Epoch: 1, Sequence: 1}
	produced.Producer = &pb.Producer{Name: text("meter"), Sequence: 1}

	r.by("root", 10, enable("s/"))
	r.expect(txn(put("other", "x"), put("s/7", "x")), "UNLABELLED")
	r.expect(get(noEnd, noEnd), "s/7=a@2 of 1")
	r.by("ann", 20, put("s/7", "b"), put("other", "b"), txn(put("s/8", "undone"), add("s/7", 1)))
	r.by("bob", 30, retried, retried, produced, produced)
	r.by("cat", 40, txn(put("other", "c"), txn(put("s/7", "c"))))
	r.by("dan", 50, del(noEnd, noEnd))
	r.by("eve", 60, grant(1, 60), grant(2, 60), leased("s/1", 1), leased("s/2", 2))
	r.by("fay", 70, &pb.LeaseRevokeRequest{Id: 1})
	r.elapse(0)
	r.Apply([]Batch{{Data: r.elapse(time.Hour)}}, 0)

	r = r.reload(func() bool { return false })
	r.expectTrail(auditOf("s/", "s0", 0, 0), "unaudited 0-10", "enable root@10", "put ann@20 s/7:a>b", "put bob@30 s/n:>2", "put bob@30 s/n:2>5",
		"put cat@40 s/7:b>c", "delete dan@50 s/7:c>", "delete dan@50 s/n:5>", "put eve@60 s/1:>held", "put eve@60 s/2:>held",
		"revoke fay@70 s/1:held>", "expire @90 s/2:held>")
	r.expectTrail(auditOf("s/7", "", 20, 50), "put ann@20 s/7:a>b", "put cat@40 s/7:b>c")
	for _, outside := range [][2]string{{"other", ""}, {"s", "s0"}, {"s/", "s1"}, {"s/", noEnd}} {
		r.expect(auditOf(outside[0], outside[1], 0, 0), "NOT_AUDITED")
	}
}

func TestLeaseEndsThoughItsFirstVotesHadNoTime(t *testing.T) {
	g := newGroup(t, 3)
	g.apply(labelled(enable("lock"), "root", 10))
	g.run(7 * time.Second)
	for _, r := range g {
		r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 20} }
	}
	g.endsAfter(0, 2*time.Second)
	g[1].expectTrail(auditOf("lock", "", 11, 0), "expire @20 lock:held>")
}

func TestDamagedLabelFailsItsWrite(t *testing.T) {
	r, write := newRig(t, Limits{}), put("s/7", "a")
	r.by("root", 10, enable("s/"))
	sound := WithLabel(encoded(write), &pb.AuditLabel{Millis: 20, Name: text("ann")})
	for bit := range 8 * (len(sound) - len(encoded(write))) {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got := show(r.open(r.Apply([]Batch{{Data: AppendRequest(nil, damaged)}}, 0).Responses[0][0], sound)); got != "CHECKSUM" {
			t.Fatal(bit, got)
		}
	}
	if exported := slices.Collect(Writes(AppendRequest(nil, sound))); len(exported) != 1 {
		t.Error("an export has", exported)
	}
}

func TestFloodDropsOnlyItsOwnTrailAndSaysSo(t *testing.T) {
	r, large := newRig(t, Limits{HistoryBytes: 1}), strings.Repeat("v", 20_000)
	r.by("root", 10, enable("a/"), enable("b/"), put("a/7", "1"), put("b/7", "1"))
	for i := range int64(2000) {
		r.by("flood", 100+i, put("b/large", large))
	}
	if size := r.tx.store.Size(); size > minTrailBytes*9/8 {
		t.Error("the state has", size, "bytes")
	}
	r.expectTrail(auditOf("a/7", "", 0, 0), "unaudited 0-10", "enable root@10", "put root@10 a/7:>1")
	kept := r.trail(auditOf("b/large", "", 0, 0))[1:]
	if v := kept[0].Old; len(kept) < 480 || v.Size != int64(len(large)) || string(v.Head) != large[:auditedValueBytes] {
		t.Errorf("%d records, of values of %d bytes", len(kept), v.Size)
	}
	oldest := kept[0].Label.Millis
	r.expectTrail(auditOf("b/7", "", oldest, 0))
	overtaken := auditOf("b/7", "", 0, 0)
	overtaken.GetAudit().Cursor = 3
	r.expectTrail(overtaken, fmt.Sprint("dropped 0-", oldest-1))
}

func TestDroppingALateRecordVouchesForNoneThatWentBefore(t *testing.T) {
	r := newRig(t, Limits{})
	r.by("root", 10, enable("a/"))
	r.by("ann", 5000, put("a/7", "1"))
	for range 2000 {
		r.by("paused", 100, put("a/large", strings.Repeat("v", 2*auditedValueBytes)))
	}
	r.expectTrail(auditOf("a/7", "", 4000, 6000), "dropped 0-5000")
}

func TestLargeTrailIsReadInPagesAndErasedInSlices(t *testing.T) {
	r, request := newRig(t, Limits{}), enable("")
	r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 10} }
	request.GetAuditSet().MaxBytes = DefaultTrailBytes
	r.by("root", 10, request)
	const changes = 6000
	for i := range changes {
		r.by("ann", 20, put("k", fmt.Sprintf("%-1000d", i)))
	}
	r.by("bob", 30, put("last", "1"))
	if page := r.must(auditOf("last", "", 11, 0)).GetAudit(); len(page.Records) > 0 || page.Cursor == 0 {
		t.Error("one page went through the whole trail")
	}
	r.expectTrail(auditOf("last", "", 11, 0), "put bob@30 last:>1")
	if all := r.trail(auditOf(noEnd, noEnd, 11, 30)); len(all) != changes || all[changes-1].Index != all[0].Index+changes-1 {
		t.Error(len(all), "records")
	}
	if r.by("root", 40, disable("", true)); r.rows(auditRecords) == 0 {
		t.Error("one request dropped it all")
	}
	group{r}.voteOnTrails(5)
	if r.rows(auditRecords) > 0 || r.rows(metadata) > 1 || r.tx.meta.audited {
		t.Error("something is left of the trail")
	}
}

// voteOnTrails runs some rounds, and returns how many voted in the last.
func (g group) voteOnTrails(rounds int) int {
	var votes []Batch
	for range rounds {
		votes = nil
		for seat, r := range g {
			if vote, _, _ := r.Propose(seat, Settings{}); vote != nil {
				votes = append(votes, Batch{Seat: seat, Data: vote})
			}
		}
		g.apply(votes...)
	}
	return len(votes)
}

func TestOnlyAMajoritysTimeDropsRecords(t *testing.T) {
	g, clocks := newGroup(t, 5), make([]int64, 5)
	for seat, r := range g {
		r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: clocks[seat]} }
	}
	pass := func(times ...int64) {
		t.Helper()
		if copy(clocks, times); g.voteOnTrails(2) > 0 {
			t.Fatal("the votes go on")
		}
	}
	const far = 1000 * hour
	g.apply(labelled(enable("s/"), "root", 10), labelled(put("s/7", "a"), "ann", 20), labelled(put("s/7", "b"), "bob", hour), labelled(put("s/8", ""), "", far))
	// All clocks are wrong in turn.
	pass(far, far, hour, hour, hour)
	pass(hour, hour, hour, hour, hour)
	pass(hour, hour, far, far, 1)
	pass(hour, hour, hour, hour, far)
	g[0].expectTrail(auditOf("s/7", "", 11, 0), "put ann@20 s/7:>a", "put bob@3600000 s/7:a>b")
	pass(1, 1, hour*9/8, hour*9/8, hour*9/8)
	g[0].expectTrail(auditOf("s/7", "", 11, 0), "dropped 0-20", "put bob@3600000 s/7:a>b")
}

func TestChangeOfDoubtfulTimeIsFoundAtAnyTimeThatItMayHave(t *testing.T) {
	r := newRig(t, Limits{})
	r.by("root", 10, enable("s/"))
	r.Apply([]Batch{{Data: AppendRequest(nil, WithLabel(encoded(put("s/7", "a")), &pb.AuditLabel{Millis: 20, Later: 5 * hour}))}}, 0)
	r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 9 * hour, Earlier: 4 * hour} }
	group{r}.voteOnTrails(2)
	r.expectTrail(auditOf("s/7", "", 5*hour, 6*hour), "put @20 s/7:>a")
	r.expectTrail(auditOf("s/7", "", 6*hour, 0))
}

func TestTrailSaysWhenItWasOff(t *testing.T) {
	r := newRig(t, Limits{})
	r.by("root", 10, enable("s/"))
	r.by("eve", 20, disable("s/", false), disable("s/", false))
	r.must(put("s/7", "unseen"))
	r.expectTrail(auditOf("s/7", "", 11, 0), "disable eve@20", fmt.Sprint("unaudited 20-", int64(pb.EndOfTime)))
	r.by("eve", 30, enable("s/"))
	r.expectTrail(auditOf("s/7", "", 24, 26), "unaudited 20-30")
	r.expectTrail(auditOf("s/7", "", 31, 0))
}

func TestLimitsOfTrails(t *testing.T) {
	r := newRig(t, Limits{})
	r.by("root", 10, enable("s/"))
	for _, request := range []*pb.Request{
		enable("s"), enable("s/7"), enable(strings.Repeat("p", maxAuditedPrefix+1)),
		auditSet(&pb.AuditSetRequest{Prefix: text("t/"), KeepMillis: minKeepMillis - 1, MaxBytes: minTrailBytes}),
		auditSet(&pb.AuditSetRequest{Prefix: text("t/"), KeepMillis: hour, MaxBytes: minTrailBytes - 1}),
		auditSet(&pb.AuditSetRequest{Prefix: text("t/"), KeepMillis: hour, MaxBytes: maxTrailsBytes}),
	} {
		r.expect(request, "INVALID_AUDIT")
	}
	r.expect(disable("s/7", true), "NOT_AUDITED")
	for i := range maxTrails {
		if refused := r.by("root", 10, enable(fmt.Sprint(i, "/"))).Err() != nil; refused != (i == maxTrails-1) {
			t.Error("trail", i+2, "refused:", refused)
		}
	}
}

func TestTrailOutlivesEpochsAndSaysWhatTheyMayHaveLost(t *testing.T) {
	r := newRig(t, Limits{})
	pages, summary := r.backUp(func() {})
	r.by("root", 10, enable("s/"))
	for i, reset := range []Reset{{}, {Lossy: true, RollCall: true}, {Lossy: true}} {
		r.by("ann", int64(20+i), add("s/7", 1))
		reset.Epoch, reset.Horizon = r.Epoch()+1, horizon
		r.Reset(reset)
	}
	r.by("ann", 30, add("s/7", 1))
	r.must(begin(1, summary), load(1, pages[len(pages)-1]))
	r.newEpoch()
	r.by("bob", 40, add("s/7", 1))
	r.expectTrail(auditOf("s/7", "", 11, 0), "put ann@20 s/7:>1", "put ann@21 s/7:1>2", "roll_call 21-6000", "put ann@22 s/7:2>3", "lost 22-7000",
		"put ann@30 s/7:3>4", "lost 30-8000", "put bob@40 s/7:>1")
}

// heldUp applies a write whose label was made at an index.
func (r rig) heldUp(name string, millis int64, index uint64, op any) {
	r.Apply([]Batch{{Data: AppendRequest(nil, WithLabel(encoded(op), &pb.AuditLabel{Millis: millis, Name: text(name), Index: index}))}}, 0)
}

func TestATrailsGapHasALostWriteThatWasHeldUp(t *testing.T) {
	kept, lost := newRig(t, Limits{}), newRig(t, Limits{})
	for _, r := range []rig{kept, lost} {
		r.by("root", 10, enable("s/"))
		r.heldUp("ann", 3000, 1, put("s/1", "on"))
		r.heldUp("paused", 2100, 1, put("s/2", "on"))
	}
	lost.heldUp("paused", 2000, 1, put("s/7", "on"))
	lost.expectTrail(auditOf("s/7", "", 11, 0), "put paused@3000 s/7:>on")
	kept.Reset(Reset{Epoch: kept.Epoch() + 1, Horizon: horizon, Lossy: true})
	for since := int64(100); since < 4000; since += 100 {
		if len(kept.trail(auditOf("s/7", "", since, since+100))) < len(lost.trail(auditOf("s/7", "", since, since+100))) {
			t.Errorf("the trail has no gap at %d, the time of a write that the epoch lost", since)
		}
	}
}

func TestOneWrongTimeSpoilsNoLabelThatIsMadeLater(t *testing.T) {
	r := newRig(t, Limits{})
	r.by("root", 10, enable("s/"))
	r.heldUp("wrong", hour, 1, put("s/1", ""))
	r.heldUp("ann", 20, 1, put("s/2", ""))
	r.heldUp("bob", 30, 2, put("s/7", "on"))
	r.expectTrail(auditOf("s/7", "", 11, 0), "put bob@30 s/7:>on")
}

func TestSalvageKeepsTheRestOfATrailAndTheWritesAfterIt(t *testing.T) {
	for lost, replayed := range map[string]bool{"name20.": true, "name150.": true, "name299.": true, "ks/150": true, "maudit": false} {
		whole := newRig(t, Limits{})
		whole.by("root", 10, enable("s/"))
		for i := range 300 {
			whole.by(fmt.Sprint("name", i, "."), 20, put(fmt.Sprint("s/", i), "a"))
		}
		r, write := whole.reloadWithout(func(chunk []byte) bool { return bytes.Contains(chunk, text(lost)) }), put("s/150", "b")
		if !r.tx.store.Incomplete() || r.Apply([]Batch{batchOf(write), labelled(write, "bob", 30)}, -1).NeedsReset == replayed {
			t.Fatalf("without %q, whether the replay goes on is not %v", lost, replayed)
		}
		r.Reset(Reset{Epoch: 5, Index: 10_000, Horizon: horizon})
		r.by("cat", 9000, put("s/70", "c"))
		r.expectTrail(auditOf("s/70", "", 11, 0), "put name70.@20 s/70:>a", "lost 0-8000", "put cat@9000 s/70:a>c")
		if got := r.trail(auditOf("s/150", "", 21, 0))[0]; replayed && (string(got.Label.Name) != "bob" || got.Old.GetSize() < 0 != (lost == "ks/150")) {
			t.Errorf("without %q: %v", lost, got)
		}
	}
}

// The model is a machine that audits nothing. Its events are what the trail must have.
func TestTrailHasExactlyTheEventsOfItsPrefix(t *testing.T) {
	for seed := range uint64(10) {
		r, model, random := newRig(t, Limits{}), newRig(t, Limits{}), rand.New(rand.NewPCG(seed, 0))
		r.by("root", 10, enable("k1"))
		var got, want []string
		for i := range 1000 {
			key, lease := func() string { return fmt.Sprintf("k%02d", random.IntN(30)) }, 1+random.Int64N(4)
			op := []any{
				put(key(), "text"), put(key(), "1"), add(key(), 7), leased(key(), lease), grant(lease, 60), del(key(), ""), del(key(), key()),
				txn(put(key(), "2"), add(key(), 1), del(key(), "")), &pb.LeaseRevokeRequest{Id: lease}, &pb.PutRequest{Key: text(key()), Anew: true},
			}[random.IntN(10)]
			outcome := model.Apply([]Batch{batchOf(op)}, 0)
			if got, want := r.by(fmt.Sprint(i), 20, op), r.open(outcome.Responses[0][0], encoded(op)); got.String() != want.String() {
				t.Fatalf("seed %d: %v got %v, and not %v", seed, op, got, want)
			}
			changes, _ := DecodeChanges(outcome.Changes)
			for _, e := range changes.Events {
				if bytes.HasPrefix(e.Kv.Key, text("k1")) {
					want = append(want, fmt.Sprintln(i, e.Kv.ModRevision, e.Kv.Key, e.PrevKv != nil, e.PrevKv.GetValue(), e.Kv.Version > 0, e.Kv.Value))
				}
			}
		}
		for _, c := range r.trail(auditOf("k1", "k2", 11, 0)) {
			got = append(got, fmt.Sprintln(string(c.Label.Name), c.Index, c.Key, c.Old != nil, c.Old.GetHead(), c.New != nil, c.New.GetHead()))
		}
		if len(want) < 100 || !slices.Equal(got, want) || !slices.Equal(r.content(), model.content()) {
			t.Fatalf("seed %d: %d records of %d events", seed, len(got), len(want))
		}
	}
}

func FuzzTrails(f *testing.F) {
	audited := func(t testing.TB) rig {
		r := newRig(t, smallLimits)
		r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 2 * hour} }
		r.by("root", 10, enable("s/"), put("s/7", "a"))
		return r
	}
	audited(f).tx.store.Scan(nil, nil, func(key, row []byte) bool {
		f.Add(bytes.Clone(key), bytes.Clone(row))
		return true
	})
	f.Fuzz(func(t *testing.T, key, row []byte) {
		r := audited(t)
		r.tx.store.Put(key, row)
		for range 2 {
			r.Read(encoded(auditOf("s/7", "", 0, 0)))
			vote, _, _ := r.Propose(0, Settings{})
			odd := AppendRequest(nil, WithPreface(LabelTag, bytes.Clone(row), encoded(put("s/7", "b"))))
			r.Apply([]Batch{{Data: vote}, {Data: odd}, labelled(enable("t/"), "root", 20), labelled(disable("t/", true), "root", 30)}, 0)
			r.tx.store.Delete(EpochKey())
			r.Reset(Reset{Epoch: 9, Index: horizon / 2, Horizon: horizon})
		}
		if err := r.by("ann", 40, put("s/7", "c")).Err(); err != nil {
			t.Fatal(err)
		}
	})
}

// BenchmarkAudit gives the main job's entries in turn to a machine that audits nothing and to one that audits some
// setpoints. It reports the second's extra time and bytes of log, with the writes that are sent again.
func BenchmarkAudit(b *testing.B) {
	for _, prefix := range []string{"none", "00001", ""} {
		b.Run("setpoint/"+prefix, func(b *testing.B) {
			sides := []*traffic{newTraffic(b, *benchRecords, benchLeases, Limits{}), newTraffic(b, *benchRecords, benchLeases, Limits{})}
			sides[1].by("root", 10, enable("bench/5eed5eed/setpoint/"+prefix))
			label := &pb.AuditLabel{Millis: 1.8e12, Name: text("rtu-12345"), Address: text("10.20.30.40")}
			var took, logged [2]float64
			var again [2][]byte
			var writes, repeats float64
			for turn := 0; b.Loop(); turn++ {
				for _, side := range []int{turn % 2, 1 - turn%2} {
					r := sides[side]
					plain := r.entry(mix{renew: 25, cas: 20, add: 15}, *benchEntry)
					plain[0].Data, again[side] = append(again[side], plain[0].Data...), nil
					packed := make([]Batch, len(plain))
					for i := range plain {
						packed[i].Data = Pack(plain[i].Data)
						logged[side] += float64(len(packed[i].Data))
					}
					began := time.Now()
					outcome := r.Apply(packed, 0)
					r.tx.store.Root()
					took[side] += float64(time.Since(began))
					for i, responses := range outcome.Responses {
						for by, wrapped := range Requests(plain[i].Data) {
							if writes += float64(1 - side); WantsLabel(responses[0], wrapped) {
								again[side], repeats = by.Append(again[side], WithLabel(wrapped, label)), repeats+1
							}
							responses = responses[1:]
						}
					}
				}
			}
			b.ReportMetric(100*repeats/writes, "%audited")
			b.ReportMetric(100*(took[1]/took[0]-1), "%time")
			b.ReportMetric(100*(logged[1]/logged[0]-1), "%log")
		})
	}
}
