package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// A check is one promise: how often it was tried, and how it was broken.
type check struct {
	name, promise string
	tried         int
	broken        []string
}

func (c *check) that(held bool, format string, args ...any) bool {
	if c.tried++; !held {
		c.broken = append(c.broken, fmt.Sprintf(format, args...))
	}
	return held
}

type verdict struct {
	*Record
	*ledger
	answered []*Call   // by End
	written  []Time    // when writes were acknowledged
	known    []*Change // at each moment, the highest stamp that any client had
	openings []opening
	checks   []*check
	remarks  []string
}

func judge(r *Record, n *notes) *verdict {
	v := &verdict{Record: r, ledger: newLedger(r)}
	outcomes := map[string]int{}
	for _, c := range slices.SortedFunc(slices.Values(r.Calls), func(a, b *Call) int { return cmp.Compare(a.End, b.End) }) {
		if outcomes[c.Outcome]++; c.Outcome == answered {
			if v.answered = append(v.answered, c); c.wrote() {
				v.written = append(v.written, c.End)
			}
		}
	}
	v.remark("calls: %v; %d revisions; largest state %d MiB", outcomes, len(v.indexes), r.StateSize>>20)
	v.openings = v.findOpenings(n)
	v.stamps()
	v.replies()
	v.causes()
	v.registers()
	v.watches()
	v.receipts(n)
	v.epochs()
	v.compactions()
	v.keptHistory()
	v.leases()
	v.locks()
	v.agreement()
	v.faults(n)
	v.values(n)
	v.guards()
	v.counters()
	v.producers()
	v.leaseTimes()
	v.holds()
	v.rights()
	v.trail()
	v.resident(n)
	return v
}

func (v *verdict) check(name, promise string) *check {
	c := &check{name: name, promise: promise}
	v.checks = append(v.checks, c)
	return c
}

func (v *verdict) remark(format string, args ...any) {
	v.remarks = append(v.remarks, fmt.Sprintf(format, args...))
}

func (v *verdict) print(w io.Writer) (held bool) {
	held = true
	fmt.Fprintln(w, strings.Join(v.remarks, "\n"))
	for _, c := range v.checks {
		word := "held"
		if c.tried == 0 {
			word = "untried"
		} else if len(c.broken) > 0 {
			word, held = fmt.Sprint("BROKEN ", len(c.broken)), false
		}
		fmt.Fprintf(w, "%-10s %-11s %9d  %s\n", word, c.name, c.tried, c.promise)
		for _, how := range c.broken[:min(len(c.broken), 5)] {
			fmt.Fprintf(w, "    %.1500s\n", how)
		}
	}
	return held
}

// stamps holds each reply against all that any client had before the call. With replies, which
// ties answers to stamps, this proves that the order of indexes is a linearization.
func (v *verdict) stamps() {
	check := v.check("stamps", "epoch and index never fall, and a write lands above all that was known")
	var known []*Change
	for _, c := range v.answered {
		known = append(known, &Change{Seen: c.End, Stamp: c.Stamp})
	}
	for _, c := range v.changes {
		known = append(known, &Change{Seen: c.Seen, Stamp: c.Stamp})
	}
	slices.SortFunc(known, func(a, b *Change) int { return cmp.Compare(a.Seen, b.Seen) })
	for i := 1; i < len(known); i++ {
		known[i].Stamp = Stamp{max(known[i].Epoch, known[i-1].Epoch), max(known[i].Index, known[i-1].Index)}
	}
	v.known = known
	for _, c := range v.answered {
		floor := Stamp{Epoch: 1}
		if i := sort.Search(len(known), func(i int) bool { return known[i].Seen >= c.Start }); i > 0 {
			floor = known[i-1].Stamp
		}
		check.that(c.Index > 0 && c.Epoch >= floor.Epoch && (c.Index > floor.Index || c.Index == floor.Index && !c.wrote()), "after %v: %v", floor, c)
	}
}

// madeBy is when a change is first known to have been made. Unlike its delivery, that does not suffer from a slow watch.
func (v *verdict) madeBy(c *Change) Time {
	return v.known[sort.Search(len(v.known), func(i int) bool { return v.known[i].Index >= c.Index })].Seen
}

func (v *verdict) replies() {
	check := v.check("replies", "ranges, old revisions, deletes and transactions answer and act as etcd's would at their index")
	blind := 0
	for _, c := range v.answered {
		if c.Kind != "kv" {
			continue
		}
		index, effect := c.Index, []Event(nil)
		if c.wrote() {
			index, effect = c.Index-1, v.events(c.Index)
		}
		if at := c.Then[0].At; !v.covers(cmp.Or(at, index)) || !v.covers(cmp.Or(at, c.Index)) {
			blind++
			continue
		}
		failed, results, events := v.run(c, index)
		if c.Plain {
			results = plainResults(c, results)
		}
		same := slices.EqualFunc(results, c.Results, func(a, b Result) bool {
			return a.Count == b.Count && a.More == b.More && slices.Equal(a.KVs, b.KVs)
		})
		check.that(same && failed == c.Failed && slices.Equal(events, effect), "%v should answer %v and do %v, and did %v", c, results, events, effect)
	}
	// Watches may miss the last moments of an epoch, but a judge that sees little must not say "held".
	v.remark("%d replies fell where no watch reached, and were not replayed", blind)
	v.check("coverage", "the watches saw enough to replay 99% of the replies").that(blind*99 <= check.tried && check.tried > 0, "%d of %d", blind, blind+check.tried)
}

// causes finds the one call behind each revision.
func (v *verdict) causes() {
	check := v.check("causes", "each change is one call's, once and whole, and never a refused one's")
	owners := map[int64]int{}
	for _, c := range v.answered {
		if c.wrote() {
			owners[c.Index]++
			check.that(owners[c.Index] == 1, "a second write at its index: %v", c)
		}
	}
	var open []*Call
	for _, c := range v.Calls {
		if c.Kind == "kv" && c.Outcome == unknown && (c.If != nil || c.Then[0].Do != "get") {
			open = append(open, c)
		}
	}
	found := 0
	for _, index := range v.indexes {
		change := v.changes[index]
		if owners[index] > 0 || endedLease(change) != 0 {
			continue
		}
		i := slices.IndexFunc(open, func(c *Call) bool {
			_, _, events := v.run(c, index-1)
			return c.Start < v.madeBy(change) && slices.Equal(events, change.Events)
		})
		if check.that(i >= 0, "no call explains %v", *change) {
			open = slices.Delete(open, i, i+1)
			found++
		}
	}
	v.remark("%d writes of unknown outcome took effect, and %d were never seen to", found, len(open))
}

// registers checks linearizability again without believing any index, one key and history at a time.
func (v *verdict) registers() {
	check := v.check("porcupine", "reads and writes of one key are linearizable, judged by values and times alone")
	type step struct{ saw, wrote string }
	type part struct {
		key     string
		history int
	}
	const anything, missing = "", "missing"
	parts, firstSeen := map[part][]porcupine.Operation{}, map[string]*Call{}
	add := func(p part, s step, start, end Time) {
		parts[p] = append(parts[p], porcupine.Operation{Input: s, Call: int64(start), Return: int64(end)})
	}
	for _, c := range v.answered {
		for i, op := range c.ran() {
			key := op.Key
			if op.End != "" {
				key += "a"
			}
			if c.Kind != "kv" || !strings.HasSuffix(key, "/a") || key == watched+"a" || op.At != 0 || op.Do == "count" || i >= len(c.Results) {
				continue
			}
			saw := missing
			if kvs := c.Results[i].KVs; len(kvs) > 0 && kvs[0].Key == key {
				saw = kvs[0].Value
			} else if c.Plain && op.Do == "put" {
				saw = anything
			}
			firstSeen[saw] = cmp.Or(firstSeen[saw], c)
			add(part{key, v.history(c.Epoch)}, step{saw, op.Value}, c.Start, c.End)
		}
	}
	// A write of unknown outcome matters only if somebody saw it, and then it came before that.
	for _, c := range v.Calls {
		for _, op := range c.Then {
			if by := firstSeen[op.Value]; c.Outcome == unknown && op.Do == "put" && by != nil {
				add(part{op.Key, v.history(by.Epoch)}, step{anything, op.Value}, c.Start, max(c.Start, by.End))
			}
		}
	}
	model := porcupine.Model{
		Init: func() any { return anything }, // how a history opens is for epochs to judge
		Step: func(state, input, _ any) (bool, any) {
			s := input.(step)
			return state == anything || s.saw == anything || state == s.saw, cmp.Or(s.wrote, s.saw)
		},
	}
	for p, ops := range parts {
		model := model
		if p.history == 0 {
			model.Init = func() any { return missing } // the group is new
		}
		result := porcupine.CheckOperationsTimeout(model, ops, 2*time.Minute)
		check.that(result == porcupine.Ok, "%v: %v", p, result)
		check.tried += len(ops) - 1
	}
}

func (v *verdict) watches() {
	check := v.check("watches", "a watch skips, repeats and alters nothing, across resumes and roll calls, and ends at a reset")
	byID, at, reached := map[int64]*Watch{}, map[int64]int64{}, map[string]int64{}
	for _, w := range v.Watches {
		byID[w.ID], at[w.ID], reached[w.Client] = w, w.Index, max(reached[w.Client], w.Index)
	}
	for _, c := range v.Changes {
		w, due := byID[c.Watch], v.between(at[c.Watch], c.Index)
		right := len(due) == 0 // a notice of progress says that nothing is owed
		if len(c.Events) > 0 {
			right = len(due) == 1 && sameEvents(c.Events, v.events(c.Index), w.Plain)
			right = right || w.Plain && len(due) == 0 && !v.covers(c.Index) && v.history(v.epochAt(v.Stopped)) > v.history(c.Epoch) // it alone saw the last moments of an epoch
		}
		check.that(right && v.follows(w, c) && c.Index >= at[c.Watch], "%s, at %d of epoch %d, was owed %d revisions and got %v; the first to see that got %v",
			w.Client, at[c.Watch], w.Epoch, len(due), *c, v.events(c.Index))
		at[c.Watch], reached[w.Client] = max(at[c.Watch], c.Index), max(reached[w.Client], c.Index)
	}
	check = v.check("watch-ends", "every watch delivers the last write within 30 s")
	for name, index := range reached {
		check.that(v.LastWrite > 0 && index >= v.LastWrite, "%s stopped at %d of %d", name, index, v.LastWrite)
	}
}

// follows reports whether a watch may have delivered a change: only roll calls opened the epochs between them.
func (v *verdict) follows(w *Watch, c *Change) bool {
	from, to := min(w.Epoch, c.Epoch), max(w.Epoch, c.Epoch) // it may have begun at a revision from before its epoch
	return !slices.ContainsFunc(v.openings, func(o opening) bool { return from < o.epoch && o.epoch <= to && !o.rollCall })
}

// announced reports whether a later epoch says that it may have lost a write.
func (v *verdict) announced(key string, s Stamp) bool {
	return slices.ContainsFunc(v.Epochs, func(e Epoch) bool {
		return e.Opened.Epoch > s.Epoch && v.mayLose(e) && (s.Index > e.Previous.Index || e.LostKeys[key])
	})
}

func (v *verdict) receipts(n *notes) {
	check := v.check("durable", "an acknowledged write is there at the end, unless an epoch announced its loss")
	faithful := v.check("faithful", "what is there has the index that was acknowledged; a refused or failed write is not there")
	// A record may say "anything was lost" to be safe, which would excuse too much.
	salvage := v.check("salvage", "and it is gone only if a fault destroyed every copy")
	kept, complete, lost := map[string]KV{}, false, 0
	for _, c := range v.answered {
		if c.Kind == "audit" {
			complete = !c.Results[0].More
			for _, kv := range c.Results[0].KVs {
				kept[kv.Key] = kv
			}
		}
	}
	if !check.that(complete, "the receipts could not be read back") {
		return
	}
	for _, c := range v.Calls {
		if c.Kind != "receipt" {
			continue
		}
		op := c.Then[0]
		kv, there := kept[op.Key]
		delete(kept, op.Key)
		faithful.that(!there || c.Outcome != refused && !c.Failed && kv.Value == op.Value && kv.Version == 1 && kv.Mod == cmp.Or(c.Index, kv.Mod), "found %v after %v", kv, c)
		if c.wrote() {
			if check.that(there || v.announced(op.Key, c.Stamp), "silently lost: %v", c) && !there {
				lost++
			}
			salvage.that(there || slices.ContainsFunc(v.Epochs, func(e Epoch) bool { return e.LostKeys[op.Key] && e.Restored.Index == 0 }) ||
				slices.ContainsFunc(n.faults, func(f *fault) bool { return f.destroys(c.End) }), "lost: %v", c)
		}
	}
	faithful.that(len(kept) == 0, "nobody wrote %v", kept)
	v.remark("%d acknowledged receipts were lost and announced", lost)
}

// epochs compares how each epoch opened with what its record says it went on from.
func (v *verdict) epochs() {
	check := v.check("epochs", "an epoch has a record, and opens on the state that the record names")
	seen := map[int64]bool{}
	for _, c := range v.answered {
		if !seen[c.Epoch] && len(seen) > 0 {
			// A record can be lost like any other write, if a later one says so.
			recorded := slices.ContainsFunc(v.Epochs, func(e Epoch) bool { return e.Opened.Epoch == c.Epoch })
			check.that(recorded || v.announced("", Stamp{c.Epoch, c.Index}), "no record of epoch %d", c.Epoch)
		}
		seen[c.Epoch] = true
	}
	for _, e := range v.Epochs {
		from, opened := e.Previous.Index, e.Opened.Index
		for _, c := range v.answered {
			if c.wrote() && from < c.Index && c.Index < opened {
				check.that(e.Lossy, "epoch %v claims to have lost nothing, but went on from before %v", e.Opened, c)
			}
		}
		if e.Restored.Index > 0 {
			continue // its record names the backup's state, and restores compares every key with that
		}
		// A lossy epoch may have kept more than its record vouches for, but must still open on a state that once was.
		last := min(from+maxUnsealed, v.lastSeenBefore(e))
		if e.Lossy && !v.mayLose(e) {
			from = max(from, v.lastSeenBefore(e))
		}
		differences, compared := v.differences(e, from)
		for later := from + 1; e.Lossy && len(differences) > 0 && later <= last; later++ {
			if others, ok := v.differences(e, later); ok && len(others) == 0 {
				differences, from = nil, later
			}
		}
		v.remark("epoch %v, from %v (its state from index %d): lossy %t, %d spans lost, leases lost %t; compared key by key: %t",
			e.Opened, e.Previous, from, e.Lossy, e.LostSpans, e.LostLeases, compared)
		check.that(len(differences) == 0, "epoch %v opened with %s", e.Opened, strings.Join(differences, "; "))
	}
}

// maxUnsealed bounds the writes that a log may hold beyond its last seal.
const maxUnsealed = 10_000

// lastSeenBefore returns the highest index that the epoch before e is known to have reached: by a
// reply, by a watch, or by a key with which e opened. Beyond that, any missing key could pass for deleted.
func (v *verdict) lastSeenBefore(e Epoch) (last int64) {
	for _, c := range v.known {
		if c.Index < e.Opened.Index {
			last = c.Index
		}
	}
	// A watch that goes on across a roll call may deliver the last changes after replies of the new epoch.
	if watched := v.between(last, e.Opened.Index-1); len(watched) > 0 {
		last = watched[len(watched)-1]
	}
	for _, key := range v.keys {
		if mod := v.get(key, e.Opened.Index).Mod; mod < e.Opened.Index {
			last = max(last, mod)
		}
	}
	return last
}

// differences compares the keys with which an epoch opened with those of the epoch before, at an index.
func (v *verdict) differences(e Epoch, from int64) (found []string, compared bool) {
	// A reset ends the watches, perhaps a few revisions short of where it goes on from.
	var watchedTo int64
	for _, s := range v.stretches {
		if s.Index <= from && v.history(s.Epoch) == v.history(e.Previous.Epoch) {
			watchedTo = min(s.to, from)
		}
	}
	if watchedTo == 0 || !v.covers(e.Opened.Index) {
		return nil, false
	}
	for _, key := range v.keys {
		was, is := v.get(key, watchedTo), v.get(key, e.Opened.Index)
		lost := is == KV{} && (e.LostKeys[key] || e.LostLeases && was.Lease != 0)
		unwatched := watchedTo < is.Mod && is.Mod <= from || watchedTo < from && is == KV{} && !strings.HasSuffix(key, "/a")
		if was != is && !lost && !unwatched {
			found = append(found, fmt.Sprintf("%v in place of %v", is, was))
		}
	}
	return found, true
}

func compacted(c *Call) bool { return strings.Contains(c.Err, "compacted") }

// compactions cannot fault a revision for being gone, since history also trims itself.
func (v *verdict) compactions() {
	check := v.check("compaction", "a compaction is not undone, and a revision once seen is never in the future")
	var done []*Call
	for _, c := range v.answered {
		if c.Kind == "compact" {
			done = append(done, c)
		}
	}
	for _, c := range v.Calls {
		if c.Kind == "kv" && c.Then[0].At != 0 {
			undone := c.Outcome == answered && slices.ContainsFunc(done, func(d *Call) bool {
				// Old disks can lose a compaction like any other write, and their roll call keeps the history.
				lost := v.history(d.Epoch) < v.history(c.Epoch) && v.announcedBy(c.Epoch, "", Stamp{d.Epoch, d.Index + 1})
				return d.End < c.Start && d.Arg > c.Then[0].At && !lost
			})
			check.that(!undone && !strings.Contains(c.Err, "future"), "%v", c)
		}
	}
}

// endedLease returns the lease whose end a change is. No call deletes a lease's keys otherwise.
func endedLease(c *Change) int64 {
	if e := c.Events[0]; e.New.Version == 0 {
		return e.Old.Lease
	}
	return 0
}

func (v *verdict) leases() {
	early := v.check("lease-keeps", "a lease's keys outlive its last renewal by the TTL, and then go together")
	late := v.check("lease-ends", "they go within 3 s more, not counting outages and new epochs; or when it is revoked")
	calls, ends := map[int64][]*Call{}, map[int64]*Change{}
	for _, c := range v.Calls {
		if c.Kind == "grant" || c.Kind == "renew" || c.Kind == "revoke" {
			calls[c.Arg] = append(calls[c.Arg], c)
		}
	}
	for _, index := range v.indexes {
		change := v.changes[index]
		id := endedLease(change)
		if id == 0 {
			continue
		}
		gone := v.madeBy(change)
		ends[id] = cmp.Or(ends[id], &Change{Seen: gone, Stamp: change.Stamp})
		var want []Event
		for _, kv := range v.list(prefix(leased), index-1, nil) {
			if kv.Lease == id {
				want = append(want, Event{KV{Key: kv.Key, Mod: index}, kv})
			}
		}
		early.that(slices.Equal(want, change.Events), "lease %x had %v, but ended with %v", id, want, change.Events)
		revoked := slices.ContainsFunc(calls[id], func(c *Call) bool {
			return c.Kind == "revoke" && (c.Outcome != refused || c.Doubted) && c.Start < gone
		})
		for _, c := range calls[id] {
			// A lossy epoch can bring back a lease that had ended.
			if c.Outcome == answered && !revoked && v.history(c.Epoch) <= v.history(change.Epoch) {
				early.that(gone >= c.Start+Time(c.Number)*second, "its keys were gone at %d, after %v", gone, c)
			}
		}
	}
	var worst Time
	for id, calls := range calls {
		last, key := calls[len(calls)-1], fmt.Sprintf("%s%x/x", leased, id)
		if last.Kind == "revoke" && last.Outcome == answered && v.covers(last.Index) {
			late.that(v.get(key, last.Index) == KV{}, "its key outlived %v", last)
		}
		var renewed *Call
		for _, c := range calls {
			if c.Outcome == answered && c.Kind != "revoke" {
				renewed = c
			} else if renewed != nil && c.renewedUnseen() {
				renewed = c.latestRenewal(renewed)
			}
		}
		end := ends[id]
		if end == nil && v.get(key, v.LastWrite) != (KV{}) {
			end = &Change{Seen: v.Stopped, Stamp: v.answered[len(v.answered)-1].Stamp}
		}
		// A renewal of unknown outcome may land at any later time.
		if end == nil || renewed == nil || slices.ContainsFunc(calls, func(c *Call) bool { return c.Outcome == unknown }) {
			continue
		}
		_, outages := v.stalls(renewed.Start, end.Seen)
		over := end.Seen - renewed.End - Time(renewed.Number)*second - outages
		if end.Epoch != renewed.Epoch {
			over -= Time(renewed.Number) * second
		}
		worst = max(worst, over)
		late.that(over <= 3*second, "%.1f s late after %v", over.seconds(), renewed)
	}
	v.remark("the latest lease ended %.1f s after its time", worst.seconds())
}

func (v *verdict) locks() {
	check := v.check("locks", "whoever is told that it won a lock or election is first in the queue, and tokens rise")
	var held []*Call
	winners := map[string]int{}
	for _, c := range v.answered {
		if c.Kind == "fenced" && !c.Failed {
			held = append(held, c)
			winners[c.Client]++
		}
	}
	slices.SortFunc(held, func(a, b *Call) int { return cmp.Compare(a.Index, b.Index) })
	for i, c := range held {
		ahead := slices.ContainsFunc(c.Results[0].KVs, func(kv KV) bool { return kv.Created < c.Arg })
		// A lossy epoch can bring back the key of an earlier holder, but that one writes no more.
		check.that(!ahead && (i == 0 || held[i-1].Arg < c.Arg), "%v", c)
	}
	v.remark("holders of the lock: %v", winners)
}

func (v *verdict) agreement() {
	check := v.check("agreement", "replicas give one hash for one revision, and serving ones one digest for one position")
	hashes, digests := map[int64]*Call{}, map[[2]uint64]*Status{}
	for _, c := range v.answered {
		if first := hashes[c.Arg]; c.Kind == "hash" && first == nil {
			hashes[c.Arg] = c
		} else if c.Kind == "hash" {
			check.that(c.Number == first.Number, "%v against %v", c, first)
		}
	}
	for _, s := range v.Statuses {
		place := [2]uint64{s.Epoch, s.Position}
		if first := digests[place]; s.State == "serving" && first == nil {
			digests[place] = s
		} else if s.State == "serving" {
			check.that(s.Digest == first.Digest, "%v against %v", *s, *first)
		}
	}
}
