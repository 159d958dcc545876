package kv

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func swap(key string, target pb.CompareTarget, number int64, then, otherwise any) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: []*pb.Compare{{Key: text(key), Target: target, Number: number}}, Success: ops(then), Failure: ops(otherwise)}
}

const modified, created = pb.CompareTarget_COMPARE_TARGET_MOD, pb.CompareTarget_COMPARE_TARGET_CREATE

func TestAWriteThatReadsALostChunkCostsNoLaterWritesToOtherKeys(t *testing.T) {
	for name, request := range map[string]any{
		"a deletion":            del("key150", ""),
		"a swap":                swap("key150", modified, 302, put("key150", "v"), get("key150", "")),
		"a swap that fails":     swap("key150", modified, 301, put("key150", "v"), get("key150", "")),
		"a guard":               swap("key150", created, 152, put("key1", "open"), put("key1", "shut")),
		"a creation":            swap("key150/new", created, 0, put("key150/new", "v"), get("key150/new", "")),
		"a new counter":         add("key150/new", 1),
		"a read beside a put":   txn(get("key150", ""), put("key1", "v")),
		"a move to another key": txn(del("key150", ""), put("key1", "v"), put("key2", "v")),
	} {
		whole, r := withALostKey(t, Limits{})
		entry := []Batch{batchOf(request, put("elsewhere", "v"))}
		whole.Apply(entry, -1)
		r.Apply(entry, -1)
		r.Reset(Reset{Epoch: 5, Index: 1000, Horizon: horizon})
		if e := r.lastEpoch(); e.PreviousIndex != whole.Index() {
			t.Errorf("after %s, the replay did not reach index %d: %v", name, whole.Index(), e)
		} else if wrong := mismatch(r.keys(), whole.keys(), e); wrong != "" {
			t.Errorf("after %s, %s", name, wrong)
		}
	}
}

// The history of an earlier epoch says nothing of what a restore has made of a key.
func TestOnlyThePresentEpochLeavesTraces(t *testing.T) {
	whole, _ := withALostKey(t, Limits{})
	whole.Reset(Reset{Epoch: 3, Index: 500, Horizon: horizon})
	r := whole.reloadWithout(func(chunk []byte) bool { return bytes.Contains(chunk, text("kkey150")) })
	if !r.Apply([]Batch{batchOf(del("key150", ""))}, -1).NeedsReset {
		t.Error("the replay went on")
	}
}

// dependent returns a request that often turns on a key, with the guards that a client of the true state would give.
func (r rig) dependent(random *rand.Rand, name func() string) any {
	key, value, lease := name(), fmt.Sprint(random.IntN(100)), 1+random.Int64N(4)
	if random.IntN(8) == 0 {
		value = strings.Repeat("v", random.IntN(900))
	}
	now := r.Machine.keys.current(text(key))
	guard := func(key string, then, otherwise any) *pb.TxnRequest {
		numbers := [...]int64{now.Version, now.Created, now.Written.Revision, 0, now.Lease}
		target := random.IntN(len(numbers))
		if random.IntN(4) > 0 {
			target = int(modified) // or few replays would get far
		}
		request := swap(key, pb.CompareTarget(target), numbers[target]-random.Int64N(4)/3, then, otherwise)
		request.Compare[0].Value, request.Compare[0].Relation = slices.Clone(now.Value), pb.Relation(max(random.IntN(8)-4, 0))
		return request
	}
	switch choice := random.IntN(200); {
	case choice < 1:
		return guard(key, put(name(), value), del(name(), ""))
	case choice < 2:
		return del(key, key+"1")
	case choice < 5:
		return &pb.LeaseRevokeRequest{Id: lease}
	case choice < 15:
		if _, found := r.leases.find(lease); !found {
			return grant(lease, 60)
		}
	case choice < 20:
		if now.Live() {
			return &pb.PutRequest{Key: text(key), IgnoreValue: true, Lease: lease - 1}
		}
	case choice < 25:
		return txn(get(name(), ""), del(key, ""), put("other", value), put("another", value))
	case choice < 30:
		return txn(guard(key, leased(key, lease), &pb.DeleteRangeRequest{Key: text(key), PrevKv: true}))
	case choice < 50:
		return leased(key, lease)
	case choice < 70:
		return del(key, "")
	case choice < 80:
		if _, isNumber := parseCounter(now.Value); isNumber || !now.Live() || choice == 70 {
			return add(key, 1)
		}
	case choice < 130:
		return guard(key, put(key, value), get(key, ""))
	}
	return &pb.PutRequest{Key: text(key), Value: text(value), PrevKv: random.IntN(8) == 0}
}

func (r rig) keys() map[string]*pb.KeyValue {
	all := map[string]*pb.KeyValue{}
	r.tx.scan(records.all(), func(stored, encoded []byte) bool {
		found := DecodeRecord(slices.Clone(encoded))
		all[string(stored[1:])] = found.KeyValue(bytes.Clone(stored[1:]))
		return true
	})
	return all
}

// mismatch returns a key that a salvage, with this record, cannot have kept of a true state.
func mismatch(kept, truth map[string]*pb.KeyValue, e *pb.Epoch) string {
	for _, key := range slices.Concat(slices.Collect(maps.Keys(kept)), slices.Collect(maps.Keys(truth))) {
		now, was := proto.CloneOf(kept[key]), truth[key]
		lost := slices.ContainsFunc(e.LostKeys, func(r *pb.KeyRange) bool {
			return string(r.Start) <= key && (len(r.End) == 0 || key < string(r.End))
		})
		if lost && now != nil && was != nil {
			now.CreateRevision, now.Version = was.CreateRevision, was.Version
		}
		if !proto.Equal(now, was) && (!lost || now != nil) {
			return fmt.Sprintf("%s is %v, and was %v", key, now, was)
		}
	}
	return ""
}

func TestReplayThatGoesByTracesGivesEveryRequestItsTrueOutcome(t *testing.T) {
	slow.Test(t)
	passed, passedEpochs := 0, 0
	for seed := range uint64(800) {
		random := rand.New(rand.NewPCG(seed, 1))
		keys := 30 << random.IntN(4)
		name := func() string { return fmt.Sprint("key", random.IntN(keys)) }
		limits := []Limits{
			{}, {}, {QuotaBytes: int64(keys)*130 + random.Int64N(5000)}, {HistoryBytes: 2000 << random.IntN(6)}, {ShareBytes: 1000 << random.IntN(6)},
			{SessionBytes: 4000 << random.IntN(8)}, {ResponseBytes: 300 << random.IntN(6)}, {Work: 100 << random.IntN(16)},
		}[seed%8]
		whole := newRig(t, limits)
		owners, sessions := []Owner{0, 0, OwnerOf("alice")}, []func(any, uint64) *pb.Request{}
		for i, owner := range owners {
			sessions = append(sessions, whole.sessionOf(owner))
			whole.doAs(owner, grant(int64(i+1), 60))
		}
		for range 2 * keys {
			whole.do(put(name(), strings.Repeat("1", 1+random.IntN(2)*random.IntN(400))))
			whole.do(leased(name(), random.Int64N(12)))
			whole.do(whole.dependent(random, name))
		}
		keyOdds, otherOdds := 5<<random.IntN(3), 50<<random.IntN(6)
		r := whole.reloadWithout(func(chunk []byte) bool {
			hasKeys := bytes.Contains(chunk[:min(len(chunk), 8)], text("kkey"))
			return hasKeys && random.IntN(keyOdds) == 0 || random.IntN(otherOdds) == 0
		})
		truth, events, sent := whole.keys(), []*pb.Event(nil), make([][][]byte, len(owners))
		vouched := uint64(math.MaxUint64)
		for range 150 {
			var batch Batch
			if seed >= 400 && random.IntN(6) == 0 { // an epoch opens, and its clients open new sessions
				reset := whole.anyEpoch(random)
				if whole.Reset(reset); r.Reset(reset).NeedsReset {
					if r.Epoch() != reset.Epoch && reset.Lossy {
						vouched = reset.Kept
					}
					break
				}
				if passedEpochs++; !bytes.Equal(r.epochRow(), whole.epochRow()) {
					t.Fatalf("seed %d: the replay has rewritten the record of epoch %d", seed, reset.Epoch)
				}
				stopped := false
				for i, owner := range owners {
					sessions[i], sent[i] = whole.sessionOf(owner), nil
					open := Batch{Data: owner.AppendRequest(nil, encoded(&pb.SessionOpenRequest{}))}
					stopped = r.Apply([]Batch{open}, 0).NeedsReset
				}
				if stopped {
					break
				}
			}
			for range 1 + random.IntN(4) {
				i := random.IntN(len(owners))
				request, count := encoded(whole.dependent(random, name)), len(sent[i])
				switch choice := random.IntN(8); {
				case choice == 0 && count > 0:
					request = sent[i][max(count-1-random.IntN(4), 0)]
				case choice < 4:
					inSession := sessions[i](whole.dependent(random, name), uint64(count+1))
					inSession.Session.AnsweredBelow = uint64(max(count-random.IntN(20), 0))
					request = encoded(inSession)
					sent[i] = append(sent[i], request)
				}
				batch.Data = owners[i].AppendRequest(batch.Data, request)
			}
			if changes, err := DecodeChanges(whole.Apply([]Batch{batch}, 0).Changes); err == nil {
				events = append(events, changes.Events...)
			}
			if r.Apply([]Batch{batch}, 0).NeedsReset {
				break
			}
			if r.tx.approximate() {
				passed++
			}
			if was, now := &whole.tx.meta, &r.tx.meta; now.index != was.index || now.serial != was.serial || now.leases != was.leases || now.dataBytes < was.dataBytes {
				t.Fatalf("seed %d: the replay has %+v, for %+v", seed, now, was)
			}
		}
		r.Reset(Reset{Epoch: 500, Index: 100_000, Horizon: horizon})
		r.tx.given = new(Limits) // or the record may be too much to read
		e := r.lastEpoch()
		if e.PreviousIndex > vouched {
			t.Fatalf("seed %d: %v vouches for more than the %d of an epoch that it missed", seed, e, vouched)
		} else if e.PreviousIndex == vouched {
			continue // the state may go further than that
		}
		if wrong := mismatch(r.keys(), keysAt(e.PreviousIndex, truth, events), e); wrong != "" && e.PreviousIndex > 0 && !e.LostLeases {
			t.Fatalf("seed %d: %s, at %v", seed, wrong, e)
		}
	}
	if passed < 4000 || passedEpochs < 400 {
		t.Errorf("only %d entries were replayed approximately, and %d that open an epoch", passed, passedEpochs)
	}
}

// keysAt applies the events up to an index to some keys.
func keysAt(index uint64, keys map[string]*pb.KeyValue, events []*pb.Event) map[string]*pb.KeyValue {
	for _, event := range events {
		if kv := event.Kv; uint64(kv.ModRevision) > index {
			break
		} else if kv.Version == 0 {
			delete(keys, string(kv.Key))
		} else {
			keys[string(kv.Key)] = kv
		}
	}
	return keys
}

// anyEpoch returns the entry of a roll call, or of a reset that may be lossy, on a state that is whole.
func (r rig) anyEpoch(random *rand.Rand) Reset {
	kind := random.IntN(3)
	return Reset{
		Epoch: r.Epoch() + 1, Index: r.Index() + random.Uint64N(100), Horizon: horizon,
		Lossy: kind > 0, Kept: r.Index() - random.Uint64N(3), RollCall: kind == 2, Ordinary: true,
	}
}

func (r rig) epochRow() []byte {
	row, _ := r.tx.store.Get(r.tx.key(epochs, nil, r.tx.meta.epoch))
	return row
}

// Only the record of the epoch that the replay missed would have said that the log's last write may never have been confirmed.
func TestSalvageVouchesForNoMoreThanAnEpochThatItsReplayMissed(t *testing.T) {
	whole, r := withALostKey(t, Limits{})
	kept := whole.Index()
	r.Apply([]Batch{batchOf(put("elsewhere", "never confirmed"))}, -1)
	if !r.Apply([]Batch{batchOf(add("key150", 1))}, -1).NeedsReset {
		t.Fatal("the replay went on")
	}
	r.Reset(Reset{Epoch: 3, Index: 500, Horizon: horizon, Lossy: true, Kept: kept, RollCall: true, Ordinary: true})
	r.Apply([]Batch{batchOf(put("elsewhere", "confirmed"))}, -1)
	r.Reset(Reset{Epoch: 5, Index: 1000, Horizon: horizon, Lossy: true, Kept: 501})
	if e := r.lastEpoch(); e.PreviousEpoch != 1 || e.PreviousIndex != kept {
		t.Errorf("%v should vouch for index %d", e, kept)
	}
}
