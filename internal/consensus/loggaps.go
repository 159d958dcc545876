package consensus

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// What the log lacks: a review looks through the unlinked items, and lists the records and
// checkpoints that would make a better log usable.

// requestReview has the unlinked items looked through again, since something that they depend on has changed.
func (l *chainLog) requestReview() { l.changed = true }

// reviewTurn reports whether this step may have a costly review, and has the results of the last review expire
// every second, since they may have been corrupted. They expire only when a review follows at once, because
// until then this replica would report that it is checking.
//
// A review costs as much as there are unlinked items, so with many it waits for a tick, or for several.
func (l *chainLog) reviewTurn(env *environment, ticked bool) bool {
	every := uint64(len(l.unlinked)/env.ManyUnlinked + 1)
	turn := ticked && env.beat%every == 0
	l.changed = l.changed || turn && env.beat%uint64(oneSecond) < every
	return turn
}

// reviewDue reports whether the unlinked items are to be looked through in this step.
func (l *chainLog) reviewDue(env *environment, turn bool) bool {
	cheap := len(l.unlinked) <= env.FewUnlinked || len(l.gaps)+len(l.wants) == 0
	return (l.changed || l.arrived) && (cheap || turn)
}

// fillNewest is the part of a review that cannot wait, because the inbox keeps batches only briefly.
func (l *chainLog) fillNewest(env *environment, in *inbox) {
	for _, it := range l.unlinked[len(l.unlinked)-env.FewUnlinked:] {
		if it.complete() {
			continue
		}
		l.fillFromInbox(env, in, it)
		if it.complete() {
			l.gaps = slices.DeleteFunc(l.gaps, func(gap *item) bool { return gap == it })
		}
	}
}

// findMissing ends a review. It lists what is missing for the unlinked items that lead to a better
// log, and drops the other items. A replica that is not whole drops none, since it may yet need any.
// If no election is in sight, no leader will name a base that can be had, and older bases are tried.
func (l *chainLog) findMissing(mark *markState, held *checkpoints, tryOlder bool) {
	l.changed, l.arrived = false, false
	if mark.stalled() && !tryOlder {
		l.forgetTrimmed(mark)
	}
	needs, tops, older := l.findGaps(held, tryOlder)
	slices.SortStableFunc(tops, func(a, b *item) int { return b.Point().Compare(a.Point()) })
	l.highest, l.wants = Entry{}, nil
	if len(tops) > 0 {
		l.highest = tops[0].Entry
	}
	for _, it := range tops {
		l.wantBase(&it.Entry)
	}
	for _, it := range older {
		l.wantBase(&it.Entry)
	}
	if !l.whole(mark) {
		l.wantBase(&mark.Head)
		if mark.Anchor.Position > mark.Head.Base.Position && !slices.Contains(l.wants, mark.Anchor) {
			l.wants = append(l.wants, mark.Anchor)
		}
		return
	}

	kept := l.unlinked[:0]
	for i, it := range l.unlinked {
		if needs[i].floor != 0 {
			kept = append(kept, it)
		} else {
			l.discard(it)
		}
	}
	clear(l.unlinked[len(kept):])
	l.unlinked = kept
}

// forgetTrimmed drops the unlinked items that never reached the disk, and that the best known log has
// trimmed. A replica whose disk takes no writes would otherwise keep every entry that it hears of.
func (l *chainLog) forgetTrimmed(mark *markState) {
	base := l.best().Base.Position
	l.unlinked = slices.DeleteFunc(l.unlinked, func(it *item) bool {
		return !it.stored && it.Position > mark.Head.Position && it.Position <= base
	})
}

// need is what the better logs want of one unlinked item.
type need struct {
	// floor is the first position that some better log through the item needs, or zero if there is no such log.
	floor uint64
	// inRun is set if the fetch for a gap above the item will bring the item too.
	inRun bool
	// namer is the entry whose base such a log is to start from, and older is set if that is not the log's last entry.
	namer *item
	older bool
}

// passStuckBase lowers the floor past a base that nobody has whole. A replica may store the entry
// that names a base before it has saved that checkpoint, and then holds the checkpoint before and
// the log since. The entry at which a checkpoint was taken names the one before as its base.
func (n *need) passStuckBase(held *checkpoints, it *item) {
	if n.namer == nil || it.Reset.Salvaged { // no log leads to a salvaged base
		n.namer = nil
		return
	}
	if base := n.namer.Base; held.stuck(base) && it.Position == base.Position && it.Hash == base.Entry {
		n.namer, n.older, n.floor = it, true, min(n.floor, it.Base.Position+1)
	}
	if base := n.namer.Base; held.stuck(base) && base.Position > 0 {
		n.floor = min(n.floor, base.Position)
	}
}

// findGaps follows each better log down from its top, and lists the gaps in it. It
// also returns the entries that name an older base to which the log has been followed.
func (l *chainLog) findGaps(held *checkpoints, tryOlder bool) (needs []need, tops, older []*item) {
	tip := l.tip().Point()
	needs, l.gaps = make([]need, len(l.unlinked)), nil
	for i, it := range slices.Backward(l.unlinked) {
		need := &needs[i]
		if need.floor == 0 && it.Point().Above(tip) {
			tops, need.floor, need.namer = append(tops, it), held.target.firstNeeded(&it.Entry), it
		}
		if need.floor == 0 {
			continue
		}
		if tryOlder {
			need.passStuckBase(held, it)
		}
		if need.older && need.namer != nil && it.Position == need.namer.Base.Position+1 {
			older = append(older, need.namer)
		}
		parent, found := l.searchParent(i)
		if found {
			// Where logs fork, each side asks for itself: the other side's run may have been refused higher up.
			forks := needs[parent].floor != 0
			if !forks || need.floor < needs[parent].floor {
				needs[parent].namer, needs[parent].older = need.namer, need.older
			}
			needs[parent].floor = min(cmp.Or(needs[parent].floor, need.floor), need.floor)
			needs[parent].inRun = !forks && !it.complete() && it.Position%MaxFetch != 0
		}
		lacksParent := !found && !l.has(it.Position-1, it.Prev) && it.Position > need.floor
		lacksBatches := !it.complete() && !need.inRun && it.Position >= need.floor
		if it.complete() && lacksParent || lacksBatches {
			l.gaps = append(l.gaps, it)
		}
	}
	return needs, tops, older
}

// maxWanted bounds the checkpoints that are fetched for competing logs at one time.
const maxWanted = 4

// wantBase asks for an entry's base, unless the chain leads to that checkpoint.
func (l *chainLog) wantBase(e *Entry) {
	leads := l.has(e.Base.Position, e.Base.Entry) && (e.Epoch == l.tip().Epoch || e.Base == l.tip().Base)
	if !leads && len(l.wants) < maxWanted && !slices.Contains(l.wants, e.Base) {
		l.wants = append(l.wants, e.Base)
	}
}

// needsCheckpoint reports whether a checkpoint must be fetched before the unlinked items are of any use.
func (l *chainLog) needsCheckpoint(held *checkpoints) bool {
	return slices.ContainsFunc(l.wants, func(c Checkpoint) bool { return !held.holds(c) })
}

// refusedBy returns the seats that have said that they lack everything that this replica is missing.
func (l *chainLog) refusedBy(env *environment, held *checkpoints) Seats {
	if l.changed || !held.reported {
		return 0
	}
	seats := env.everyone()
	for _, it := range l.gaps {
		seats &= it.refused.With(env.self())
	}
	for _, c := range l.wants {
		switch {
		case held.holds(c):
		case held.stuck(c) && !held.remains(c).Unread:
			seats &= held.remains(c).Refused.With(env.self())
		default:
			return 0
		}
	}
	return seats
}

// settled reports whether catching up has got as far as the working replicas allow.
func (l *chainLog) settled(env *environment, held *checkpoints, working Seats) bool {
	return l.refusedBy(env, held).Includes(working)
}

// hasUnfillableGap reports whether all the working replicas have refused some record.
func (l *chainLog) hasUnfillableGap(env *environment, working Seats) bool {
	return slices.ContainsFunc(l.gaps, func(it *item) bool { return it.refused.With(env.self()).Includes(working) })
}

// refusedHead returns the seats that lack some record between the mark's head and its base, if all the
// working replicas do and no better log is known. No checkpoint can then make this log whole.
func (l *chainLog) refusedHead(env *environment, mark *markState, working Seats) Seats {
	head := &mark.Head
	for _, it := range l.gaps {
		missing := it.Position
		if it.complete() {
			missing--
		}
		needed := it.Certificate.Ballot == head.Certificate.Ballot && it.Position <= head.Position && missing > max(head.Base.Position, mark.Anchor.Position)
		if refused := it.refused.With(env.self()); needed && refused.Includes(working) && !l.best().Above(head) {
			return refused
		}
	}
	return 0
}

// forkCount is how many entries are fetched at a time in search of the point where two logs fork.
const forkCount = 8

// fetchFor returns what is to be fetched for a gap.
func (l *chainLog) fetchFor(it *item) Fetch {
	if !it.complete() {
		fetch := Fetch{Position: it.Position, Hash: it.Hash, Count: 1}
		for it.Position%MaxFetch != 0 {
			it = l.find(it.Position-1, it.Prev)
			if it == nil || it.complete() || fetch.Count == MaxFetch {
				break
			}
			fetch.Count++
		}
		return fetch
	}
	// Ask for the entries down to the next known entry, and no more.
	known := l.tip().Position
	if i, _ := l.searchUnlinked(it.Position-1, checksum.Hash{}); i > 0 {
		known = max(known, l.unlinked[i-1].Position)
	}
	count := uint64(forkCount)
	if known < it.Position-1 {
		count = min(it.Position-1-known, MaxFetch)
	}
	return Fetch{Position: it.Position - 1, Hash: it.Prev, Count: count}
}

// gapRequest is a fetch that has been sent for a gap, and how long the answer may take.
type gapRequest struct {
	gap     *item
	seats   Seats
	timeout ticks
}

func (l *chainLog) onRequested(requests []gapRequest) {
	for _, request := range requests {
		if request.gap.asked == 0 {
			request.gap.first = request.seats
		}
		request.gap.wait = request.timeout
		request.gap.asked |= request.seats &^ request.gap.refused
	}
}

// tickGaps counts down the waits. A long wait is only for a peer that is there to answer.
func (l *chainLog) tickGaps(present Seats, longest ticks) {
	for _, it := range l.gaps {
		it.pending.up()
		if it.asked == 0 || !present.Includes(it.asked) { // the peer that has gone may be the last that was asked
			it.wait = min(it.wait, oneSecond)
		}
		if it.asked &= present; it.asked == 0 {
			it.pending = 0
		}
		it.wait.down(longest)
		it.age.up()
	}
}

// shortenWaits cuts each wait down to a least time, or to what a slow link needs for the batches that are
// known to lie between the tip and the gap. So a small reply that was lost is soon asked for again, and a large one is not sent twice.
func (l *chainLog) shortenWaits(least ticks) {
	for _, it := range l.gaps {
		it.wait = ticks(min(uint64(it.wait), max(uint64(least), l.weightBelow(it)/(tickBytes/4))))
	}
}

// weightBelow returns the bytes that are known to lie between the tip and an item.
func (l *chainLog) weightBelow(it *item) uint64 {
	if tip := l.tip(); it.Saving == tip.Saving {
		return max(it.Weight, tip.Weight) - min(it.Weight, tip.Weight)
	}
	return it.Weight // which counts from the last order of a checkpoint
}

// serve answers a peer's fetch. The disk reads the batches that are not in memory, and sends the answer on.
func (l *chainLog) serve(env *environment, to Seat, fetch *Fetch, omit Seats) {
	reply, hash := Fetched{Fetch: *fetch}, fetch.Hash
	for i := range min(max(fetch.Count, 1), MaxFetch) {
		// Past a hole in this log the hashes cannot be followed, so any entry at the position is sent.
		position := fetch.Position - i
		it := cmp.Or(l.find(position, hash), l.at(position))
		next, _ := l.searchUnlinked(position, checksum.Hash{})
		if it == nil && next < len(l.unlinked) && l.unlinked[next].Position == position {
			it = l.unlinked[next]
		}
		if it == nil {
			continue
		}
		hash = it.Prev
		if it.complete() {
			reply.Records = append(reply.Records, it.Record)
		}
	}
	env.emit(ReadRecords{To: to, Fetched: reply, Omit: omit})
}

// onAnswered counts a peer's answer as a refusal of the gap that it was asked about. If the
// answer has the record after all, filling the item clears the refusal. It returns how long
// the peer is known to have taken, which is at least a tick if a gap waited, and the seats that were asked before it.
func (l *chainLog) onAnswered(from Seat, reply *Fetched) (took ticks, overtaken Seats) {
	for _, it := range l.gaps {
		wanted := it.Hash
		if it.complete() {
			wanted = it.Prev
		}
		if wanted == reply.Hash && !it.refused.Has(from) {
			if took = max(took, 1); it.first.Has(from) {
				took = max(took, min(it.pending, maxTicks)+1)
			} else {
				overtaken |= it.first & it.asked
			}
			it.wait, it.refused, it.asked, it.pending = 0, it.refused.With(from), 0, 0
		}
	}
	return took, overtaken
}

// onRepeatedAnswer takes a reply that no gap was waiting for. The replies that are
// awaited were queued behind it, or shared the link with it, so their time begins again.
func (l *chainLog) onRepeatedAnswer(patience ticks) {
	for _, it := range l.gaps {
		if it.asked != 0 {
			it.wait = max(it.wait, patience)
		}
	}
}

// onFetchedRecord gives an item the batches that were fetched. If it had them, its predecessor may be fetched at once,
// unless that fetch is under way.
func (l *chainLog) onFetchedRecord(env *environment, it *item, bodies []Batch) {
	if !it.cached() {
		l.fill(env, it, bodies)
	} else if it.refused == 0 && it.asked == 0 {
		it.wait = 0
	}
}

// hurryReview has the unlinked items reviewed in this step, however many they are, because a fetch has been
// answered. A review costs as much as the log is long, so it waits while other holes can be asked for first.
func (l *chainLog) hurryReview(reply *Fetched) {
	if !l.changed && !l.arrived {
		return
	}
	l.gaps = slices.DeleteFunc(l.gaps, func(it *item) bool {
		return it.complete() && (it.Hash == reply.Hash || l.find(it.Position-1, it.Prev) != nil)
	})
	if !slices.ContainsFunc(l.gaps, func(it *item) bool { return it.complete() && it.refused == 0 }) {
		l.gaps, l.wants = nil, nil
	}
}
