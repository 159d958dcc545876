package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A jury holds one record, in the order of the replies, and counts misses by check.
type jury struct {
	out    io.Writer
	ops    []Op
	seats  int
	misses map[string]int
}

func judge(out io.Writer, ops []Op, faults []Fault, seats int, memory int64) *jury {
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.Return, b.Return) })
	j := &jury{out: out, ops: ops, seats: seats, misses: map[string]int{}}
	counts := map[string]int{}
	for _, op := range ops {
		counts[op.Kind+"/"+op.Outcome]++
	}
	fmt.Fprintln(out, "record:", counts)
	if counts["put/ok"] == 0 || counts["get/ok"] == 0 {
		j.miss("empty", "no write or no read was answered")
		return j
	}
	j.registers()
	j.stamps()
	j.announcements()
	j.restores()
	j.rights()
	j.counters()
	j.watches()
	j.leases()
	j.locks()
	j.agreement()
	j.memory(memory)
	j.faults(faults)
	return j
}

func (j *jury) miss(check, format string, args ...any) {
	if j.misses[check]++; j.misses[check] <= 8 {
		fmt.Fprintf(j.out, "MISS %s: %s\n", check, fmt.Sprintf(format, args...))
	}
}

func (j *jury) only(kind string) []Op {
	var ops []Op
	for _, op := range j.ops {
		if op.Kind == kind {
			ops = append(ops, op)
		}
	}
	return ops
}

// anything is a key's value at the start of a later epoch, which announcements judges instead.
const anything = "\x00"

func register(initial string) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			op := input.(Op)
			if op.Outcome == unknown {
				return op.Kind == "put" || state == anything || state == op.Expect, op.Value
			}
			ok := state == anything || state == op.Found
			if op.Kind == "cas" {
				ok = ok && op.Won == (op.Found == op.Expect && op.Found != "")
			}
			if op.wrote() {
				return ok, op.Value
			}
			return ok, op.Found
		},
	}
}

// registers checks that each key is linearizable within each epoch. Values are
// unique and every reply shows the value that it met, so a write of unknown
// outcome matters only if it was seen, and took effect before that reply.
func (j *jury) registers() {
	type part struct {
		key   string
		epoch uint64
	}
	parts := map[part][]porcupine.Operation{}
	add := func(op Op, epoch uint64, end float64) {
		p := part{op.Key, epoch}
		parts[p] = append(parts[p], porcupine.Operation{Input: op, Call: int64(op.Call * 1e6), Return: int64(end * 1e6)})
	}
	first := uint64(math.MaxUint64)
	seen, written := map[string]Op{}, map[string]Op{}
	for _, op := range j.ops {
		if op.writes() {
			written[op.Value] = op
		}
		if op.register() && op.Outcome == answered {
			first = min(first, op.Epoch)
			add(op, op.Epoch, op.Return)
			if _, again := seen[op.Found]; !again && op.Found != "" {
				seen[op.Found] = op
			}
		}
	}
	for value, reply := range seen {
		switch write, ok := written[value]; {
		case !ok || write.Key != reply.Key || write.Call > reply.Return:
			j.miss("invented", "nobody had written what this found: %v", reply)
		case write.Outcome == unknown:
			add(write, reply.Epoch, reply.Return)
		case !write.wrote():
			j.miss("refusal", "%v took effect: %v", write, reply)
		}
	}
	for p, ops := range parts {
		model := register(anything)
		if p.epoch == first {
			model = register("")
		}
		if result := porcupine.CheckOperationsTimeout(model, ops, time.Minute); result != porcupine.Ok {
			j.miss("linearizable", "%s in epoch %d: %s", p.key, p.epoch, result)
		}
	}
}

// stamps checks that no reply is below one that anybody had before the call, and that no two writes share an index.
func (j *jury) stamps() {
	var epochs, indexes []Op // the replies that set a new high
	taken := map[uint64]Op{}
	for _, op := range j.ops {
		if op.Outcome != answered {
			continue
		}
		if op.Epoch == 0 || op.Index == 0 {
			j.miss("stamps", "no stamp on %v", op)
		}
		if before := last(epochs, op.Call); op.Epoch < before.Epoch {
			j.miss("stamps", "%v after %v", op, before)
		}
		if before := last(indexes, op.Call); op.Index < before.Index || op.wrote() && op.Index == before.Index {
			j.miss("stamps", "%v after %v", op, before)
		}
		if op.Epoch > last(epochs, math.Inf(1)).Epoch {
			epochs = append(epochs, op)
		}
		if op.Index > last(indexes, math.Inf(1)).Index {
			indexes = append(indexes, op)
		}
		if op.wrote() {
			if other, ok := taken[op.Index]; ok {
				j.miss("stamps", "%v shares its index with %v", op, other)
			}
			taken[op.Index] = op
		}
	}
}

// last returns the last of ops that returned before a moment, or the zero Op.
func last(ops []Op, moment float64) Op {
	if i := position(ops, moment); i > 0 {
		return ops[i-1]
	}
	return Op{}
}

func position(ops []Op, moment float64) int {
	i, _ := slices.BinarySearchFunc(ops, moment, func(op Op, t float64) int { return cmp.Compare(op.Return, t) })
	return i
}

// announcements checks that a confirmed write which a new epoch lacks is one that the group said it may have lost.
func (j *jury) announcements() {
	resets := j.only("reset")
	for _, reset := range resets {
		fmt.Fprintf(j.out, "epoch %d: %s, from index %d, %d of our keys in lost ranges\n", reset.Epoch, reset.State, reset.Number, len(reset.Lost))
	}
	var replies []Op
	written := map[string]Op{}
	for _, op := range j.ops {
		if op.writes() {
			written[op.Value] = op
		}
		if op.register() && op.Outcome == answered {
			replies = append(replies, op)
		}
	}
	// A write comes before the reads that share its index.
	slices.SortStableFunc(replies, func(a, b Op) int {
		if a.Index == b.Index && a.wrote() != b.wrote() {
			if a.wrote() {
				return -1
			}
			return 1
		}
		return cmp.Compare(a.Index, b.Index)
	})
	confirmed, checked := map[string][]Op{}, map[string]uint64{}
	kept, lost := map[uint64]int{}, map[uint64]int{}
	for _, op := range replies {
		if writes := confirmed[op.Key]; checked[op.Key] != op.Epoch && len(writes) > 0 {
			found := written[op.Found]
			gone := slices.DeleteFunc(slices.Clone(writes), func(w Op) bool {
				// A write of unknown outcome has no index, and may have landed late.
				return found.Outcome == unknown && w.Call <= found.Return+recovery || w.Index <= found.Index
			})
			if len(gone) == 0 {
				kept[op.Epoch]++
			} else {
				lost[op.Epoch]++
				if !slices.ContainsFunc(resets, func(r Op) bool {
					return r.State == "lossy" && r.Epoch > gone[0].Epoch && r.Epoch <= op.Epoch && (gone[0].Index > uint64(r.Number) || slices.Contains(r.Lost, op.Key))
				}) {
					j.miss("announced", "%v is gone, and no reset says so: %v", gone[0], op)
				}
				confirmed[op.Key] = writes[:len(writes)-len(gone)]
			}
		}
		checked[op.Key] = op.Epoch
		if op.wrote() {
			confirmed[op.Key] = append(confirmed[op.Key], op)
		}
	}
	fmt.Fprintln(j.out, "keys first met in a new epoch: intact", kept, "rolled back", lost)
}

// restores checks that a restored key has the value that it had at the backup's index.
func (j *jury) restores() {
	for _, reset := range j.only("reset") {
		if reset.Restored == 0 {
			continue
		}
		saved, first, open := map[string]Op{}, map[string]Op{}, map[string]bool{}
		for _, op := range j.ops {
			switch earliest, met := first[op.Key]; {
			case op.writes() && op.Outcome == unknown:
				open[op.Value] = true
			case !op.register() || op.Outcome != answered:
			case op.Index <= reset.Restored && op.Index >= saved[op.Key].Index:
				saved[op.Key] = op
			case op.Epoch == reset.Epoch && (!met || op.Index < earliest.Index || op.Index == earliest.Index && op.wrote()):
				first[op.Key] = op
			}
		}
		for key, op := range first {
			want := saved[key].Found
			if saved[key].wrote() {
				want = saved[key].Value
			}
			if op.Found != want && !open[op.Found] {
				j.miss("restore", "%v, but the backup at %d came after %v", op, reset.Restored, saved[key])
			}
		}
		fmt.Fprintf(j.out, "epoch %d restored index %d: %d keys compared\n", reset.Epoch, reset.Restored, len(first))
	}
}

// counters checks that an addition applies exactly once. Each counter has one client.
func (j *jury) counters() {
	previous, open := map[string]Op{}, map[string]int64{}
	for _, op := range j.only("add") {
		if op.Outcome == unknown {
			open[op.Key]++
		}
		if op.Outcome != answered {
			continue
		}
		before := previous[op.Key]
		extra := op.Number - before.Number - 1
		if extra > open[op.Key] || extra < 0 && op.Epoch == before.Epoch {
			j.miss("once", "%v after %v, with %d of unknown outcome", op, before, open[op.Key])
		}
		open[op.Key] -= max(0, min(extra, open[op.Key]))
		previous[op.Key] = op
	}
}

// watches checks that a watch has every change between its first and its last, once, in order and in one epoch.
func (j *jury) watches() {
	streams := map[string][]Op{}
	for _, op := range j.only("event") {
		if op.Error != "" {
			fmt.Fprintf(j.out, "%s ended at %s: %s\n", op.Client, clock(op.Return), op.Error)
		} else {
			streams[op.Client] = append(streams[op.Client], op)
		}
	}
	for _, events := range streams {
		at, values := map[uint64]Op{}, map[string]string{}
		for i, event := range events {
			if i > 0 && (event.Index <= events[i-1].Index || event.Epoch != events[i-1].Epoch) {
				j.miss("watch", "%v after %v", event, events[i-1])
			}
			// Found is empty if the previous value has been compacted.
			if value, ok := values[event.Key]; ok && event.Found != "" && value != event.Found {
				j.miss("watch", "%v after %q", event, value)
			}
			at[event.Index], values[event.Key] = event, event.Value
		}
		for _, op := range j.ops {
			if _, watched := values[op.Key]; watched && op.wrote() && op.Index >= events[0].Index && op.Index <= events[len(events)-1].Index && at[op.Index].Value != op.Value {
				j.miss("watch", "no event for %v", op)
			}
		}
	}
}

// leases checks that a lease never ends early, and that it ends soon after its
// TTL. Lateness leaves out the time in which nobody could have seen it end.
func (j *jury) leases() {
	const late = 3 // seconds
	shortest, longest := math.Inf(1), 0.0
	for _, op := range j.only("lease") {
		lived, served, previous := op.Return-op.Call, 0.0, op.Call
		for _, other := range j.ops[position(j.ops, op.Call):position(j.ops, op.Return)] {
			if other.wrote() {
				served += min(other.Return-previous, skew)
				previous = other.Return
			}
		}
		shortest, longest = min(shortest, lived), max(longest, served)
		if ttl := float64(op.Number); lived < ttl || served > ttl+late {
			j.miss("lease", "lived %.2f s, %.2f s of them in service: %v", lived, served, op)
		}
	}
	fmt.Fprintf(j.out, "leases lived at least %.2f s, and at most %.2f s in service\n", shortest, longest)
}

func (j *jury) locks() {
	tenures := j.only("lock")
	slices.SortFunc(tenures, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
	for i := 1; i < len(tenures); i++ {
		if a, b := tenures[i-1], tenures[i]; b.Call < a.Return || b.Number <= a.Number {
			j.miss("lock", "%v after %v", b, a)
		}
	}
}

// agreement checks that replicas give one hash for a revision, and while serving one digest for a position.
func (j *jury) agreement() {
	type place struct {
		kind   string
		epoch  uint64
		number int64
	}
	first := map[place]Op{}
	for _, op := range j.ops {
		if op.Kind != "hash" && op.State != "serving" {
			continue
		}
		p := place{op.Kind, op.Epoch, op.Number}
		if other, ok := first[p]; !ok {
			first[p] = op
		} else if other.Value != op.Value {
			j.miss("agree", "%v against %v", op, other)
		}
	}
}

func (j *jury) memory(limit int64) {
	var peak Op
	var state int64
	for _, op := range j.only("memory") {
		state = max(state, op.Bytes)
		if op.Number > peak.Number {
			peak = op
		}
	}
	if limit == 0 {
		limit = state*3/2 + 512<<20
	}
	fmt.Fprintf(j.out, "memory: peak %d MB on r%d at %s; state %d MB; limit %d MB\n", peak.Number/1e6, peak.Replica, clock(peak.Return), state/1e6, limit/1e6)
	if peak.Number > limit {
		j.miss("memory", "%v", peak)
	}
}

func clock(moment float64) string { return time.Unix(int64(moment), 0).UTC().Format(time.TimeOnly) }
