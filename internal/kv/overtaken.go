package kv

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// maxOvertakenBytes is some seconds of a busy group's changes. A backup needs only those since its last page.
	maxOvertakenBytes = 16 << 20
	// overtakenEntries is for how many entries after a page the next may come: over a minute's, at one in a millisecond.
	overtakenEntries = 100_000
)

// overtaken has the keys of the changes that history has dropped while a backup was being read at this replica, so
// that no compaction ends the backup. It is not replicated. A change that was undone may be there, which only repeats a key.
//
// Invariant: while entriesLeft is positive and sum is right, every change of epoch from the revision from on is here or in the history.
// Restored: otherwise it is not used, and the backup begins again. entriesLeft runs out, which empties it.
type overtaken struct {
	epoch, from int64
	changes     []changedKey
	sum         uint64
	entriesLeft int
	bytes       uint
}

type changedKey struct {
	at  Moment
	key []byte
}

func (c changedKey) sum() uint64 {
	return checksum.OfNumbers(uint64(c.at.Revision), uint64(c.at.Step), xxh3.Hash(c.key))
}

func (c changedKey) size() uint { return uint(KeyOverhead + len(c.key)) }

func (o *overtaken) sumOfStart() uint64 { return checksum.OfNumbers(uint64(o.epoch), uint64(o.from)) }

// expectPage is called at each page of a backup.
func (o *overtaken) expectPage(state *meta) {
	if o.entriesLeft <= 0 || o.epoch != state.epoch {
		*o = overtaken{epoch: state.epoch, from: state.index + 1}
		o.sum = o.sumOfStart()
	}
	o.entriesLeft = overtakenEntries
}

func (o *overtaken) onEntry() {
	if o.entriesLeft = min(o.entriesLeft, overtakenEntries) - 1; o.entriesLeft <= 0 {
		*o = overtaken{}
	}
}

// add takes an item that history drops.
func (o *overtaken) add(n historyItem) {
	if o.entriesLeft <= 0 || n.at.Revision < o.from {
		return
	}
	c := changedKey{n.at, slices.Clone(n.key)}
	o.changes, o.sum, o.bytes = append(o.changes, c), o.sum+c.sum(), o.bytes+c.size()
	for o.bytes > maxOvertakenBytes && len(o.changes) > 0 {
		oldest := o.changes[0]
		o.sum -= oldest.sum() + o.sumOfStart()
		o.changes, o.from, o.bytes = o.changes[1:], max(o.from, oldest.at.Revision+1), o.bytes-oldest.size()
		o.sum += o.sumOfStart()
	}
}

// since returns in order the changes from a moment on, and whether those and the history are all.
func (o *overtaken) since(start Moment, state *meta) (changes []changedKey, complete bool) {
	if o.entriesLeft <= 0 || o.epoch != state.epoch || start.Revision < o.from {
		return nil, false
	}
	sum := o.sumOfStart()
	for _, c := range o.changes {
		if sum += c.sum(); !c.at.Before(start) && c.at.Revision <= state.index {
			changes = append(changes, c)
		}
	}
	if sum != o.sum {
		*o = overtaken{}
		return nil, false
	}
	slices.SortFunc(changes, func(a, b changedKey) int {
		return cmp.Or(cmp.Compare(a.at.Revision, b.at.Revision), cmp.Compare(a.at.Step, b.at.Step))
	})
	return changes, true
}

// eachChangeFrom is eachItemFrom, with some changes that history has dropped in their places.
func (k *historyKeeper) eachChangeFrom(start Moment, dropped []changedKey, visit func(historyItem) bool) {
	more := true
	visitDropped := func(before Moment) {
		for ; more && len(dropped) > 0 && dropped[0].at.Before(before); dropped = dropped[1:] {
			more = visit(historyItem{at: dropped[0].at, key: dropped[0].key})
		}
	}
	k.eachItemFrom(start, func(n historyItem) bool {
		visitDropped(n.at)
		more = more && visit(n)
		return more
	})
	visitDropped(Moment{Revision: k.meta.index + 1})
}
