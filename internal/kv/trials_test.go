package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// twins are a whole state, and a salvaged one that replays its log.
type twins struct {
	whole, salvaged rig
	// sealed has the index at each position from 1 on, and events all changes since.
	sealed []protocol.SealedIndex
	events []*pb.Event
	first  map[string]*pb.KeyValue
}

func newTwins(whole, salvaged rig) *twins {
	return &twins{whole: whole, salvaged: salvaged, sealed: []protocol.SealedIndex{{Position: 1, Index: whole.Index()}}, first: whole.keys()}
}

// log gives both an entry whose leader lacks the seals of so many before it. It reports whether the replay has applied that.
func (w *twins) log(unsealed int, batch Batch) bool {
	e := Entry{Position: uint64(len(w.sealed) + 1), Rules: format.Current, Batches: []Batch{batch}, Sealed: w.sealed[max(len(w.sealed)-1-unsealed, 0)]}
	if changes, err := DecodeChanges(w.whole.Apply(e.Batches, 0).Changes); err == nil {
		w.events = append(w.events, changes.Events...)
	}
	w.sealed = append(w.sealed, protocol.SealedIndex{Position: e.Position, Index: w.whole.Index()})
	return !w.salvaged.Replay(e, 0).NeedsReset
}

// reset ends the replay, and reports whether it kept every write. It fails the test unless the state is a true one.
func (w *twins) reset(t *testing.T, name any) bool {
	t.Helper()
	w.salvaged.Reset(Reset{Epoch: 500, Index: 100_000, Horizon: horizon, Sealed: w.sealed[len(w.sealed)-1]})
	w.salvaged.tx.given = new(Limits) // or the record may be too much to read
	e := w.salvaged.lastEpoch()
	if wrong := mismatch(w.salvaged.keys(), keysAt(e.PreviousIndex, w.first, w.events), e); wrong != "" && !e.LostLeases {
		t.Fatalf("%v: %s, at %v", name, wrong, e)
	}
	if _, found := w.salvaged.tx.store.Get(w.salvaged.salvage.undecidedKey()); found {
		t.Fatalf("%v: the reset has left a row of the replay's", name)
	}
	return e.PreviousIndex == w.whole.Index()
}

// withLostCounters loses key150 and its neighbours, which are 1, but for key151.
func withLostCounters(t *testing.T, traced bool) *twins {
	whole := newRig(t, Limits{})
	for i := range 300 {
		whole.must(put(fmt.Sprint("key", i), "1"))
	}
	if whole.must(put("key151", "no number")); !traced {
		whole.must(&pb.CompactRequest{Revision: int64(whole.Index())})
	}
	return newTwins(whole, whole.reloadWithout(func(chunk []byte) bool {
		return bytes.Contains(chunk, text("kkey150")) || bytes.Contains(chunk, text("kkey151"))
	}))
}

func swapValue(key, value string, then, otherwise any) *pb.TxnRequest {
	request := swap(key, pb.CompareTarget_COMPARE_TARGET_VALUE, 0, then, otherwise)
	request.Compare[0].Value = text(value)
	return request
}

func TestAWriteThatTurnsOnALostValueCostsNoLaterWritesToOtherKeys(t *testing.T) {
	for name, request := range map[string]any{
		"an add":                 add("key150", 1),
		"an add that is refused": add("key151", 1),
		"an add beside a put":    txn(put("key1", "v"), add("key150", 1)),
		"a refusal beside a put": txn(put("key1", "v"), add("key151", 1)),
		"a swap":                 swapValue("key150", "1", put("key150", "2"), get("key150", "")),
		"a guard that holds":     swapValue("key150", "1", put("key1", "open"), get("key1", "")),
		"a guard that fails":     swapValue("key150", "2", put("key1", "open"), get("key1", "")),
		"a deletion":             del("key150", ""),
		"a deletion of no key":   del("key150/none", ""),
	} {
		for variant := range 6 {
			w := withLostCounters(t, variant%2 == 0)
			for range 2 {
				w.log(variant/2, batchOf(request, put("elsewhere", "v")))
				for range variant / 2 {
					w.log(variant/2, batchOf(put("later", "v")))
				}
			}
			if !w.reset(t, name) {
				t.Errorf("%s, in variant %d, cost the later writes", name, variant)
			}
		}
	}
}

func TestTrialsAreBounded(t *testing.T) {
	for name, log := range map[string]func(*twins){
		"in questions": func(w *twins) { w.log(0, batchOf(slices.Repeat([]any{add("key150", 1)}, 60)...)) },
		"in entries": func(w *twins) {
			w.log(0, batchOf(add("key150", 1)))
			for i := range maxWaiting {
				w.log(i+1, batchOf(put("later", "v")))
			}
		},
		"in bytes": func(w *twins) {
			large := strings.Repeat("v", maxWaitingBytes/2)
			w.log(0, batchOf(add("key150", 1), put("a", large), put("b", large)))
		},
		"in work": func(w *twins) {
			w.salvaged.salvage.saveUndecided(undecided{work: maxTrialWork - 1})
			w.log(0, batchOf(add("key150", 1)))
		},
	} {
		w := withLostCounters(t, true)
		if log(w); w.reset(t, name) {
			t.Errorf("they are not bounded %s", name)
		}
	}
}

func TestReplayThatGoesByTrialsGivesEveryRequestItsTrueOutcome(t *testing.T) {
	slow.Test(t)
	decided := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 2))
		keys := 30 << random.IntN(3)
		name := func() string { return fmt.Sprint("key", random.IntN(keys)) }
		whole := newRig(t, []Limits{{}, {HistoryBytes: 2000}, {QuotaBytes: int64(keys)*130 + random.Int64N(5000)}, {ResponseBytes: 300 << random.IntN(6)}}[seed%4])
		inSession, sequence := whole.sessionOf(0), uint64(0)
		for range 2 * keys {
			whole.do(put(name(), strings.Repeat("1", 1+random.IntN(2)*random.IntN(200))))
			whole.do(whole.dependent(random, name))
		}
		if random.IntN(2) == 0 {
			whole.do(&pb.CompactRequest{Revision: int64(whole.Index()) - random.Int64N(50)})
		}
		w := newTwins(whole, whole.reloadWithout(func(chunk []byte) bool {
			return bytes.Count(chunk[:min(len(chunk), 24)], text("kkey")) >= 2 && random.IntN(4) == 0
		}))
		waited := false
		for range 80 {
			var batch Batch
			for range 1 + random.IntN(8)/7 {
				key, other := name(), fmt.Sprint("other", random.IntN(3))
				value := string(whole.Machine.keys.current(text(key)).Value) + "x"[:random.IntN(2)]
				request := []any{
					add(key, 1), txn(add(key, 1), put(other, value)), del(key, ""), put(key, "7"), put(other, "7"),
					swapValue(key, value, put(other, value), get(key, "")),
					swap(other, modified, whole.Machine.keys.current(text(other)).Written.Revision, put(other, "7"), get(key, "")),
					swap(key, pb.CompareTarget_COMPARE_TARGET_VERSION, whole.Machine.keys.current(text(key)).Version, put(other, "8"), get(key, "")),
				}[random.IntN(8)]
				if random.IntN(4<<(seed%3*2)) == 0 { // these often stop the replay
					request = []any{
						txn(add(key, 1), add(name(), 1)), swapValue(key, value, del(other, ""), put(key, "7")), whole.dependent(random, name),
					}[min(random.IntN(6), 2)]
				}
				if random.IntN(3) == 0 {
					sequence++
					request = inSession(request, sequence)
				}
				batch.Data = AppendRequest(batch.Data, encoded(request))
			}
			applied := w.log(random.IntN(12)/10*2, batch)
			if applied && waited {
				decided++
			}
			if waited = !applied; applied && (w.salvaged.Index() != whole.Index() || w.salvaged.tx.meta.dataBytes < whole.tx.meta.dataBytes) {
				t.Fatalf("seed %d: the replay has %+v, for %+v", seed, w.salvaged.tx.meta, whole.tx.meta)
			}
		}
		w.reset(t, seed)
	}
	if decided < 1000 {
		t.Errorf("trials decided only %d times", decided)
	}
}
