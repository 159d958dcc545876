package kv

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

var record = flag.Bool("record", false, "record the log of the current rules, which must not exist yet")

func TestRecordALog(t *testing.T) {
	if !*record {
		t.Skip("needs -record")
	}
	log := recordLog(t, format.Current)
	var plain bytes.Buffer
	file, err := os.OpenFile(recordingPath(format.Current), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		t.Fatal(err, newRulesAdvice)
	}
	err = gob.NewEncoder(&plain).Encode(log)
	_, failure := file.Write(zstd.EncodeTo(nil, plain.Bytes()))
	if err = errors.Join(err, failure, file.Close()); err != nil {
		t.Fatal(err)
	}
	fmt.Printf("Set format.Fingerprint to %q, and add its former value to the fingerprints in recorded_test.go.\n", log.fingerprint())
}

// recorder leads a machine through a group's life, and keeps each step.
type recorder struct {
	rig
	dice
	recording
	rules    format.Rules
	members  ballot
	millis   int64
	sequence uint64
	sessions []openSession
	// whole is the state without its loss, during a salvage.
	whole  *rig
	sealed protocol.SealedIndex
}

type openSession struct {
	owner     Owner
	id, epoch uint64
}

func recordLog(t *testing.T, rules format.Rules) *recording {
	c := &recorder{rig: newRecordingRig(t), dice: dice{Rand: rand.New(rand.NewPCG(8, 0))}, rules: rules, members: ballot{Seats: 0b111, Rules: rules}}
	c.Defaults = defaults()
	c.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: c.millis} }
	c.add(step{Found: timeline.Epoch(1_800_000_000, 1)})
	c.add(step{Opens: new(c.members)})
	c.voteFor(Settings{QuotaBytes: 6 << 20, HistoryBytes: 150_000})
	c.write(0, grant(9, 3600), enable("k1"), enable("big/1"))
	c.mingle(120)
	for range 300 { // which fills the list of cohorts
		c.write(0, &pb.LeaseRenewRequest{Id: 9})
		c.wait(1)
	}
	c.longSession()
	c.leasesOfNames()
	c.claimByHand()
	c.endings()
	c.voteFor(c.tx.meta.settings) // which closes the gap of a trail whose start was overtaken
	c.members.Manifest, c.members.Seats = 1, 0b10_0000_0011
	c.add(step{Opens: new(c.members)})
	c.rations()
	c.contend(20)
	c.reset(Reset{RollCall: true, Lossy: true, Kept: c.Index()})
	c.contend(60)
	c.mingle(40)
	c.restoreBackup()
	c.hugeLease()
	c.fullQuota()
	for _, lost := range []string{"count/07", "big/0000040", "big/0000150", "ending"} {
		c.salvageWithout(lost)
	}
	c.reset(Reset{Lossy: true, Kept: c.Index() - 3})
	c.mingle(20)
	c.write(0, disable("k1", false), disable("big/1", true))
	c.write(0, put("overtakes", ""), enable("k1"))
	c.voteFor(Settings{})
	return &c.recording
}

func (c *recorder) add(s step) (outcome Outcome) {
	s.Result, outcome = c.take(&s)
	c.Steps = append(c.Steps, s)
	return outcome
}

func (c *recorder) entry(batches ...Batch) Outcome {
	e := &Entry{Position: uint64(len(c.Steps)), Rules: c.rules, Batches: batches, Queued: c.IntN(4) == 0, Sealed: c.sealed}
	if c.whole != nil {
		_, outcome := c.whole.take(&step{Entry: e})
		c.sealed = protocol.SealedIndex{Position: e.Position, Index: outcome.Index}
	}
	return c.add(step{Entry: e})
}

func (c *recorder) reset(r Reset) {
	r.Epoch, r.Index, r.Horizon = timeline.Epoch(1_800_000_000+uint64(len(c.Steps)), 1), 2, horizon
	r.Rules, r.Sealed = c.rules, c.sealed
	if !c.add(step{Reset: &r}).NeedsReset {
		c.add(step{Opens: new(c.members)})
	}
	if r.Ordinary {
		c.whole.Reset(r)
	}
}

// batch labels most requests, as a replica does those that need it.
func (c *recorder) batch(owner Owner, list ...any) (batch Batch) {
	for _, op := range list {
		request := encoded(op)
		if c.millis += 1000; len(list) < 8 || c.IntN(8) > 0 {
			request = WithLabel(request, &pb.AuditLabel{Millis: c.millis, Name: text("ann"), Index: uint64(max(c.tx.meta.index-c.Int64N(3), 0))})
		}
		batch.Data = owner.AppendRequest(batch.Data, request)
	}
	return batch
}

func (c *recorder) write(owner Owner, list ...any) Outcome { return c.entry(c.batch(owner, list...)) }

// byMajority applies what the first two seats send alike.
func (c *recorder) byMajority(data []byte) {
	if len(data) > 0 {
		c.entry(Batch{Seat: 0, Data: data}, Batch{Seat: 1, Data: data})
	}
}

func (c *recorder) voteFor(s Settings) {
	data, _, _ := c.Propose(0, s)
	c.byMajority(data)
}

func (c *recorder) wait(ticks int) {
	for range ticks {
		c.byMajority(append(c.Tick(claimInterval), c.Claim()...))
	}
}

var recordedOwners = []Owner{0, 0, OwnerOf("alice"), OwnerOf("bob")}

// mingle applies entries of small requests of all kinds, half a second apart.
func (c *recorder) mingle(entries int) {
	for range entries {
		owner := recordedOwners[c.IntN(len(recordedOwners))]
		open := encoded(&pb.SessionOpenRequest{})
		first := Batch{Data: owner.AppendRequest(AppendRequest(nil, encoded(&pb.LeaseRenewRequest{Id: 9})), open)}
		second := c.batch(owner, c.anyWrite(), c.anyWrite(), c.anyWrite())
		if n := len(c.sessions); n > 0 {
			second.Data = append(second.Data, c.inSession(c.sessions[n-1-c.IntN(min(n, 14))]).Data...)
		}
		outcome := c.entry(first, Batch{Data: Pack(second.Data)}, Batch{Seat: 1, Data: batchOf(c.anyWrite()).Data})
		if id := c.open(outcome.Responses[0][1], open).GetSessionOpen().GetId(); id != 0 {
			c.sessions = append(c.sessions, openSession{owner, id, outcome.Epoch})
		}
		c.wait(1)
	}
}

func (c *recorder) inSession(s openSession) Batch {
	if c.IntN(20) == 0 {
		return c.batch(s.owner, &pb.SessionCloseRequest{Id: s.id, Epoch: s.epoch})
	}
	var list []any
	for range 1 + c.IntN(4) {
		r := wrap([]any{c.txn(0), txn(get("k", "l"), add("count/01", 1))}[c.IntN(2)])
		c.sequence += 1 + c.Uint64N(9)
		r.Session = &pb.Session{Id: s.id, Epoch: s.epoch, Sequence: c.sequence, AnsweredBelow: c.sequence - min(c.sequence, c.Uint64N(200))}
		list = append(list, r)
	}
	return c.batch(s.owner, append(list, list[0])...)
}

func (c *recorder) anyWrite() any {
	c.oldest, c.index = max(c.tx.meta.compacted, c.tx.meta.index-50, 1), c.tx.meta.index
	lease, name := 1+c.Int64N(3), fmt.Sprint("feeder-", c.IntN(3))
	switch c.IntN(24) {
	case 0, 1:
		return grant(c.Int64N(4), 2+c.Int64N(20))
	case 2:
		return &pb.LeaseRevokeRequest{Id: lease, Again: c.IntN(3) == 0}
	case 3:
		return &pb.LeaseRenewRequest{Id: lease}
	case 4, 5, 6:
		return once(name, uint64(1+len(c.Steps)/30), add(fmt.Sprintf("count/%02d", c.IntN(2)), 1))
	case 7:
		return []any{retire(name), &pb.CompactRequest{Revision: c.oldest}}[c.IntN(2)]
	case 8:
		version, _ := c.group.revoked()
		return &pb.Request{Op: &pb.Request_Revocations{Revocations: &pb.RevocationsRequest{Seen: bytes.Clone(version), Replacement: c.key()}}}
	case 9:
		row, _ := c.tx.store.Get(nextManifest.append(nil))
		version := c.tx.store.Hash(row)
		return &pb.Request{Op: &pb.Request_NextManifest{NextManifest: &pb.NextManifestRequest{Seen: version[:], Replacement: c.key()}}}
	case 10:
		return &pb.PutRequest{Key: fmt.Appendf(nil, "lock/%x", lease), Lease: lease, QueuedAt: c.index, OnlyIf: pb.PutCondition(c.IntN(3))}
	case 11:
		sorted := &pb.RangeRequest{Key: text("k"), RangeEnd: text("m"), Limit: c.Int64N(4), KeysOnly: c.IntN(2) == 0, CountOnly: c.IntN(4) == 0}
		sorted.SortOrder, sorted.SortTarget, sorted.MinModRevision = pb.SortOrder(c.IntN(3)), pb.SortTarget(c.IntN(5)), c.oldest*c.Int64N(2)
		return txn(sorted, put("sorted", ""))
	case 12, 13:
		r := c.txn(0)
		r.Compare = []*pb.Compare{{Key: c.key(), RangeEnd: c.end(), Target: pb.CompareTarget(c.IntN(5)), Relation: pb.Relation(c.IntN(4)), Number: c.Int64N(3)}}
		return r
	case 14, 15, 16:
		return c.amongEndings()
	case 17:
		return del(string(c.key()), string(c.end()))
	case 18, 19:
		return put(string(c.key()), strings.Repeat("v", c.IntN(600)))
	}
	return c.txn(0)
}

// longSession has responses of all sizes, repeats its writes, and forgets them in and out of order.
func (c *recorder) longSession() {
	open := encoded(&pb.SessionOpenRequest{})
	opened := c.entry(Batch{Data: AppendRequest(nil, open)})
	id := c.open(opened.Responses[0][0], open).GetSessionOpen().GetId()
	for i := range uint64(60) {
		r := wrap(&pb.PutRequest{Key: text("session"), Value: make([]byte, c.IntN(1<<(8+c.IntN(8)))), PrevKv: true})
		r.Session = &pb.Session{Id: id, Epoch: opened.Epoch, Sequence: 1 + i ^ 1, AnsweredBelow: i / 16 * 12}
		if c.write(0, r, r); i%8 == 7 {
			c.write(0, &pb.SessionCloseRequest{Id: id, Epoch: opened.Epoch, AnsweredBelow: 1 + i/2, Answered: []byte{0x5a, 0xff, 0x0f, 0xf0}})
		}
	}
	c.write(0, del("session", ""))
}

// contend takes steps of all kinds towards three locks, for so many half seconds. Some of the keys are from an earlier call.
func (c *recorder) contend(ticks int) {
	for range ticks {
		for range 6 {
			lease := 0x80 + c.Int64N(8)
			r := &pb.AcquireRequest{
				Name: fmt.Append(nil, "queue", c.IntN(3)), Lease: lease, Value: c.key(), Claimant: pb.Claimant(c.IntN(7)), Step: pb.AcquireStep(c.IntN(4) * c.IntN(2)),
				Take: &pb.Take{Line: 1, Call: c.Int64N(3)}, GraceMillis: c.Int64N(2) * 4000, Loss: c.epochs.lastLoss(), IfFound: []*pb.RangeRequest{get("queue", "queuf")},
			}
			r.Token = c.parts.keys.current(r.Key()).Created * c.Int64N(2)
			if c.write(0, grant(lease, 14), &pb.LeaseRenewRequest{Id: lease}, r); c.IntN(3) == 0 {
				c.write(0, &pb.LeaderRequest{Name: r.Name}, &pb.ReleaseRequest{Key: r.Key(), Take: &pb.Take{Line: 1, Call: 2}})
			}
		}
		c.wait(1)
	}
}

// leasesOfNames has limited clients' leases run out together, and one be revoked with too few rights.
func (c *recorder) leasesOfNames() {
	for lease := int64(50); lease < 62; lease++ {
		owner := recordedOwners[lease%4]
		c.write(owner, grant(lease, 8))
		for i := range 3 {
			c.write(owner, txn(onLease(lease, 500)(i), onLease(lease, 10)(i+3)))
		}
		c.entry(Batch{Data: owner.AppendRequest(nil, WithWritable(encoded(&pb.LeaseRevokeRequest{Id: lease}), []string{"5", "50/", "60/0000001"}[lease%3:]))})
	}
	c.wait(24)
}

// claimByHand makes the claims of earlier formats, and those of a spell that outlasts its bound.
func (c *recorder) claimByHand() {
	epoch := AppendNumbers(nil, int64(c.Epoch()))
	c.byMajority(ByClock.Append(nil, epoch))
	c.byMajority(ByClock.Append(nil, append(AppendNumbers(nil, clockTag, 1000), epoch...)))
	for _, s := range []spell{{votes: 1}, {stood: time.Second}, {stood: time.Hour}, {votes: 1}} {
		s.opened = c.spells.current().opened
		c.byMajority(ByClock.Append(nil, append(s.append(AppendNumbers(nil, clockTag, 1000, clockTag, spellTag)), epoch...)))
	}
}

func (c *recorder) load(keys, size int, lease int64) {
	for first, perEntry := 0, 1+50_000/(size+1000); first < keys; first += perEntry {
		var data []byte
		for i := first; i < min(first+perEntry, keys); i++ {
			r := sized("big/", size)(i)
			r.Lease = lease * int64(1-i%7/6)
			data = append(data, c.batch(0, r).Data...)
		}
		c.entry(Batch{Data: data})
	}
}

// endings deletes keys in numbers on both sides of what is divided, and meddles with the slices.
func (c *recorder) endings() {
	for i, keys := range []int{50, 70, 90, 110, 400, 400, 400, 400} {
		lease := int64(20 + i)
		c.write(0, grant(lease, 3), enable("big/000001"))
		c.load(keys, 10, lease)
		revoke := &pb.LeaseRevokeRequest{Id: lease}
		c.write(0, [][]any{{del("big/", "big0")}, {revoke, revoke}, {del("big/00001", "big0"), revoke}, {put("expires", "")}}[i%4]...)
		for range 12 {
			key := fmt.Sprintf("big/%07d", c.IntN(keys))
			c.write(0, put(key, "again"), txn(get("big/", "big0"), getAt(key, "big0", c.tx.meta.index-1), add(key+"n", 1)), &pb.LeaseRevokeRequest{Id: lease, Again: true})
			c.wait(1)
		}
		c.wait(10)
	}
}

// rations spends entries' shares and clients' budgets, and follows that with requests of every cost around a ration.
func (c *recorder) rations() {
	c.load(600, 100, 0)
	for _, limit := range []int64{0, 1, 50} {
		c.write(0, txn(&pb.RangeRequest{Key: text("big/"), RangeEnd: text("big0"), Limit: limit, CountOnly: limit == 0, SortOrder: pb.SortOrder(limit % 3)}, put("counted", "")))
	}
	costly := txn(get("big/", "big0"), put("costly", ""))
	for _, owner := range recordedOwners {
		list := []any{costly, costly, costly}
		for size := 1; size < 90_000; size += 1 + size/6 {
			list = append(list, put("ration", strings.Repeat("r", size)))
		}
		c.write(owner, list...)
		c.write(owner, txn(get("big/", "big0"), get("big/", "big0"), put("too much", "")))
		c.mingle(3)
	}
}

func (c *recorder) restoreBackup() {
	c.write(0, grant(0x70, 600), &pb.PutRequest{Key: text("lock/70"), Lease: 0x70, QueuedAt: readyNote})
	reader := c.reload(func() bool { return false })
	for ; reader.tx.meta.sweeping || reader.Index() != c.Index(); reader = c.reload(func() bool { return false }) {
		c.wait(1)
	}
	pages, summary := reader.backUp(func() {})
	c.mingle(5)
	fence := &pb.Compare{Key: text("lock/70"), Target: pb.CompareTarget_COMPARE_TARGET_CREATE, Number: c.parts.keys.current(text("lock/70")).Created, Fence: true}
	defer c.write(0, &pb.TxnRequest{Compare: []*pb.Compare{fence}, Success: ops(put("fenced", ""))})
	c.write(0, del("lock/70", ""))
	onlyIfEmpty := begin(3, summary)
	onlyIfEmpty.GetRestore().OnlyIfEmpty = true
	c.write(0, grant(0x71, 900), leased("lock/71", 0x71), onlyIfEmpty)
	c.write(0, begin(1, summary), load(1, pages[0]), put("shut out", ""))
	c.wait(2*restoreTTL + 4)
	c.reset(Reset{})
	endsHolds := begin(2, summary)
	endsHolds.GetRestore().EndsHolds = true
	c.write(0, endsHolds)
	for _, page := range pages {
		c.write(0, load(2, page))
	}
	c.reset(Reset{})
	c.mingle(10)
}

// hugeLease ends one that is more than history and an entry can hold.
func (c *recorder) hugeLease() {
	c.write(0, grant(30, 3600))
	c.load(20, 80_000, 30)
	c.write(0, &pb.LeaseRevokeRequest{Id: 30})
	c.entry(c.batch(0, put("spends the share", strings.Repeat("v", 110_000))), Batch{Data: c.Tick(0)}, c.batch(0, put("big/0000017", "small")))
	c.wait(20)
	c.write(0, put("large", strings.Repeat("v", 110_000)), put("big/0000018", "small"))
	c.mingle(30)
	c.write(0, del("big/", "big0"), del("large", ""))
	c.wait(30)
}

func (c *recorder) fullQuota() {
	c.load(400, 100, 0)
	c.voteFor(Settings{QuotaBytes: c.tx.meta.dataBytes})
	c.mingle(5)
	c.write(0, put("summary", strings.Repeat("v", 20_000)), txn(put("summary", strings.Repeat("v", 20_000)), del("big/", "big0")))
	c.millis += 3 * hour // so audit records are due
	c.voteFor(Settings{})
	c.wait(20)
}

// salvageWithout replays some entries on a state that has lost the chunks with some bytes.
func (c *recorder) salvageWithout(lost string) {
	c.write(0, grant(40, 3600))
	c.load(200, 10, 40)
	for i := range 30 {
		c.write(0, add(fmt.Sprintf("count/%02d", i), 1), put(fmt.Sprintf("count/%02d-", i), strings.Repeat("v", 200)))
	}
	c.write(0, &pb.CompactRequest{Revision: c.tx.meta.index})
	if c.write(0, add("count/06", 1)); lost == "ending" || lost == "big/0000150" {
		c.write(0, del("big/", "big0"))
	}
	c.whole = new(c.reload(func() bool { return false }))
	if lost == "ending" {
		c.add(step{Lose: []string{lost, string(c.tx.meta.results[:])}}) // and the meta
	} else {
		c.add(step{Lose: []string{lost}})
	}
	c.sealed = protocol.SealedIndex{Position: uint64(len(c.Steps)), Index: c.whole.Index()}
	for _, op := range []any{
		put("big/0000040", "blind"), add("count/06", 1), add("count/07", 1), swapValue("count/07", "5", put("held", ""), get("k", "")),
		del("big/0000041", ""), swap("big/0000040", pb.CompareTarget_COMPARE_TARGET_VERSION, 2, put("held", ""), put("failed", "")),
	} {
		c.write(0, op)
	}
	c.reset(Reset{Ordinary: true})
	c.write(0, &pb.LeaseRevokeRequest{Id: 40}, del("count/07", "count/08"), once("last", 1, put("count/07", "")))
	c.reset(Reset{Lossy: true, Kept: c.whole.Index()})
	c.whole, c.sealed = nil, protocol.SealedIndex{}
	c.mingle(5)
}
