package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// takeAll repeats a request until it is refused for lack of room, and returns how often it worked.
func (r rig) takeAll(owner Owner, request func(i int) any) (count int) {
	for r.as(owner, request(count)) != "NO_SPACE" {
		count++
	}
	return count
}

func TestLimitedNameGetsHalfOfWhatOthersLeave(t *testing.T) {
	for pool, limits := range map[string]Limits{"quota": {QuotaBytes: 64 * 100}, "leases": {Leases: 64}} {
		r := newRig(t, limits)
		var got []int
		for n, owner := range []Owner{OwnerOf("a"), OwnerOf("b"), OwnerOf("c"), 0} {
			got = append(got, r.takeAll(owner, func(i int) any {
				if pool == "leases" {
					return grant(0, 60)
				}
				return put(fmt.Sprintf("%d/%02d", n, i), strings.Repeat("v", 100-4-KeyOverhead))
			}))
		}
		if fmt.Sprint(got) != "[32 16 8 8]" {
			t.Errorf("%s: three limited names and then all rights got %v", pool, got)
		}
	}
}

func TestNameOverItsShareCanStillRewriteAndDelete(t *testing.T) {
	r, alice := newRig(t, Limits{QuotaBytes: 1000}), OwnerOf("alice")
	r.takeAll(alice, func(i int) any { return put(fmt.Sprint("a", i), "value") })
	r.must(put("filler", strings.Repeat("v", 300)))
	got := []string{r.as(alice, put("a0", "longer")), r.as(alice, put("a0", "other")), r.as(alice, del("a", "b")), r.as(alice, put("a0", "longer"))}
	if want := "[NO_SPACE ok deleted 12 ok]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func (r rig) sessionOf(owner Owner) func(op any, sequence uint64) *pb.Request {
	id := r.doAs(owner, &pb.SessionOpenRequest{}).GetSessionOpen().Id
	return func(op any, sequence uint64) *pb.Request {
		request := wrap(op)
		request.Session = &pb.Session{Id: id, Epoch: r.Epoch(), Sequence: sequence}
		return request
	}
}

func TestNameOverItsShareEvictsItsOwnSessions(t *testing.T) {
	for _, valueSize := range []int{0, 900} { // too many sessions, and too many bytes
		r, alice, greedy := newRig(t, Limits{Sessions: 200, SessionBytes: 64_000}), OwnerOf("alice"), OwnerOf("greedy")
		r.must(put("g", strings.Repeat("v", valueSize)))
		write, busy := r.sessionOf(alice)(add("n", 1), 1), r.sessionOf(greedy)
		r.as(alice, write)
		for i := range uint64(1000) {
			r.as(greedy, r.sessionOf(greedy)(txn(get("g", ""), del("none", "")), 1))
			request := busy(del("none", ""), i)
			request.Session.AnsweredBelow = i
			if got := r.as(greedy, request); got != "deleted 0" {
				t.Fatal("its one session in use: ", got)
			}
		}
		if got := r.as(alice, write); got != "1" {
			t.Error("another name's retry: ", got)
		}
		r.checkAccounts()
	}
}

// checkAccounts adds up the keys, leases and sessions, and returns the bytes by owner.
func (r rig) checkAccounts() map[Owner]int64 {
	r.t.Helper()
	type amounts struct{ dataBytes, leases, sessions, sessionBytes int64 }
	want, got, dataBytes := map[Owner]amounts{}, map[Owner]amounts{}, map[Owner]int64{}
	count := func(owner Owner, a amounts) bool {
		if w := want[owner]; owner != 0 {
			want[owner] = amounts{w.dataBytes + a.dataBytes, w.leases + a.leases, w.sessions + a.sessions, w.sessionBytes + a.sessionBytes}
			dataBytes[owner] = want[owner].dataBytes
		}
		return true
	}
	r.tx.scan(records.all(), func(key, row []byte) bool {
		found := DecodeRecord(row)
		return count(found.Owner, amounts{dataBytes: int64(KeyOverhead + len(key) - 1 + len(found.Value))})
	})
	r.leases.each(0, func(_ int64, l lease) bool { return count(l.owner, amounts{dataBytes: KeyOverhead, leases: 1}) })
	r.sessions.each(sessions.under(r.tx.meta.epoch), func(s session) bool { return count(s.owner, amounts{sessions: 1, sessionBytes: s.bytes() &^ 255}) })
	for _, key := range r.collect(accounts, func(_, _ []byte) bool { return true }) {
		if a := r.accounts.of(Owner(lastNumber(key))); a.dataBytes+a.leases+a.sessions.count != 0 {
			got[Owner(lastNumber(key))] = amounts{a.dataBytes, a.leases, a.sessions.count, a.sessions.bytes}
		}
	}
	if !maps.Equal(got, want) {
		r.t.Fatalf("the accounts are\n%v, and the state holds\n%v", got, want)
	}
	maps.DeleteFunc(dataBytes, func(_ Owner, bytes int64) bool { return bytes == 0 })
	return dataBytes
}

func TestAccountsAddUpThroughResetsLossAndRestore(t *testing.T) {
	owners := []Owner{0, OwnerOf("a"), OwnerOf("b"), OwnerOf("c")}
	for seed := range uint64(10) {
		r, d := newRig(t, Limits{QuotaBytes: 1500, Sessions: 12, SessionBytes: 20_000}), dice{Rand: rand.New(rand.NewPCG(seed, 0))}
		work := func(r rig) {
			for range 200 {
				d.oldest, d.index = max(r.totals().CompactRevision, 1), int64(r.Index())
				owner, request := owners[d.IntN(len(owners))], d.request()
				if d.IntN(5) == 0 {
					request = r.sessionOf(owner)(request, 1)
				}
				r.as(owner, request)
				r.checkAccounts()
			}
		}
		work(r)
		r.newEpoch()
		work(r)
		r = r.reload(func() bool { return d.IntN(4) == 0 })
		r.Reset(Reset{Epoch: 5, Index: 10_000, Horizon: horizon})
		work(r)

		to := newRig(t, Limits{})
		work(to)
		pages, summary := r.backUp(func() {})
		for to.must(begin(1, summary)).GetRestore().More {
		}
		for _, page := range pages {
			to.must(load(1, page))
		}
		if to.newEpoch(); !maps.Equal(to.checkAccounts(), r.checkAccounts()) {
			t.Fatalf("seed %d: a restore changed the owners", seed)
		}
	}
}

// The proportions are those of 20,000 controllers with one certificate, and 65,536 sessions.
func TestAbandonedSessionsMakeWayForAFleetWithOneName(t *testing.T) {
	r, fleet := newRig(t, Limits{Sessions: 655}), OwnerOf("fleet")
	for range 655 {
		r.must(&pb.SessionOpenRequest{})
	}
	for range 200 {
		r.as(fleet, &pb.SessionOpenRequest{})
	}
	if held := r.accounts.of(fleet).sessions.count; held != 200 {
		t.Errorf("it has %d sessions", held)
	}
}
