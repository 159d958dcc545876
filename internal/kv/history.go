package kv

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// historyItem is what history keeps of one change: the record that the change replaced. The new
// record is in the key's next item, or is still current. So no value is stored twice, and a write
// touches only one random place in the store.
type historyItem struct {
	at Moment
	// chain is the meta's chain before this revision.
	chain int64
	// size is that of the new record, or 0 for a deletion.
	size        int64
	key, before []byte
}

// page is a sequence of encoded history items. The store verifies a whole chunk at every access, so
// items are written and read a page at a time.
type page struct {
	items []byte
	last  Moment
}

// pageSize leaves room for a last item in a chunk of the default size.
const pageSize = 3500

// historyKeeper owns the pages, and says which revisions can be read. See also past.go and overtaken.go.
type historyKeeper struct {
	*transaction
	epochs *epochKeeper
	// page is not yet in the store.
	page      page
	overtaken overtaken
}

func (k *historyKeeper) begin() { k.page = page{items: reuse(k.page.items)} }

func (k *historyKeeper) clear() { k.drop(pages.all()) }

func (k *historyKeeper) size() int64 { return k.meta.historyBytes + int64(len(k.page.items)) }

// remember adds changes to the history.
func (k *historyKeeper) remember(changes []Change, first Moment) {
	if first.Step > 0 {
		k.savePage() // which has later revisions
	}
	for step, c := range changes {
		size := int64(len(c.After))
		if after := DecodeRecord(c.After); !after.Live() {
			size = 0
		}
		k.page.last = Moment{Revision: first.Revision, Step: first.Step + int64(step)}
		k.page.items = AppendNumbers(k.page.items, k.page.last.Revision, k.page.last.Step, k.meta.chain, size)
		k.page.items = AppendBytes(AppendBytes(k.page.items, c.Key), c.Before)
		if len(k.page.items) >= pageSize {
			k.savePage()
		}
	}
}

func (k *historyKeeper) addRevision(changes []byte) {
	k.meta.chain = int64(uint32(xxh3.Hash(changes) + uint64(k.meta.chain)*0x9e3779b1))
	// The index saturates. An index beyond the horizon must stay there so that it causes a
	// reset; if it wrapped to zero, it would look valid.
	if uint64(k.meta.index) != math.MaxUint64 {
		k.meta.index++
	}
}

func (k *historyKeeper) savePage() {
	if len(k.page.items) == 0 {
		return
	}
	k.aside(1, func() { k.store.Put(k.key(pages, nil, k.page.last.Revision, k.page.last.Step), k.page.items) })
	k.meta.historyBytes += pageCost(k.page.items)
	k.page.items = k.page.items[:0]
}

// revisionOfPage returns that of a page's last item.
func revisionOfPage(key []byte) int64 { return lastNumber(key[:max(len(key)-8, 0)]) }

func pageCost(items []byte) int64 { return int64(KeyOverhead + len(items)) }

// eachItem visits a page's items until visit returns false, and reports whether it visited them
// all.
func eachItem(items []byte, visit func(historyItem) bool) bool {
	for in := (Reader{Rest: items}); in.More(); {
		n := historyItem{Moment{Revision: in.Number(), Step: in.Number()}, in.Number(), in.Number(), in.Bytes(), in.Bytes()}
		if !in.Broken && !visit(n) {
			return false
		}
	}
	return true
}

// eachItemFrom visits the saved items from start onwards.
func (k *historyKeeper) eachItemFrom(start Moment, visit func(historyItem) bool) {
	from := pages.append(nil, start.Revision, start.Step)
	k.scan(span{from, pages.all().to}, func(_, items []byte) bool {
		return eachItem(items, func(n historyItem) bool {
			k.store.Charge(1)
			return n.at.Before(start) || visit(n)
		})
	})
}

// requireRevision fails the request unless a revision can be read.
func (k *historyKeeper) requireRevision(revision int64) bool {
	if k.requireRetained(revision) {
		if readable := k.epochs.gapsAbove(revision).Readable(revision); readable != revision {
			k.failAsCompacted(readable)
		}
	}
	return !k.failed()
}

// requireRetained fails the request unless a revision lies between the compacted one and the latest.
func (k *historyKeeper) requireRetained(revision int64) bool {
	if k.requireExact(); revision > k.revision() {
		k.fail(pb.Error_ERROR_FUTURE_REVISION)
	} else if revision < k.meta.compacted {
		k.fail(pb.Error_ERROR_COMPACTED)
	}
	return !k.failed()
}

func (k *historyKeeper) compact(revision int64) *pb.CompactResponse {
	if revision <= k.meta.compacted {
		k.fail(pb.Error_ERROR_COMPACTED)
	} else if k.requireRetained(revision) { // it may be in a gap, as for a client that keeps the last so many
		k.meta.compacted = revision
	}
	return new(pb.CompactResponse)
}

// trim drops the oldest pages while they are compacted, or history exceeds its limit. It returns the deletions in them.
//
// Invariant: every item from the compacted revision onwards is present, and history is within its
// limit, not counting the latest revision.
// Restored: each entry may drop more than it added, but not so much that it stalls the replica. If
// trimming does not keep up, large requests wait: see isOverdue.
func (k *historyKeeper) trim() (deletions []historyItem) {
	budget := 2*(int64(len(k.changes))+k.sweptBytes) + 64<<10
	if k.isOverdue() {
		budget = max(budget, k.limits.ShareBytes)
	}
	k.overtaken.onEntry()
	var last []byte
	k.scan(pages.all(), func(key, items []byte) bool {
		revision := revisionOfPage(key)
		excess := (k.meta.historyBytes > k.settings().HistoryBytes || k.crowded()) && revision < k.meta.index
		if budget < 0 || int64(len(deletions))*tombstoneWork > k.limits.ShareWork || revision >= k.meta.compacted && !excess {
			return false
		}
		eachItem(items, func(n historyItem) bool {
			if k.overtaken.add(n); n.size == 0 {
				deletions = append(deletions, historyItem{at: n.at, key: bytes.Clone(n.key)})
			}
			return true
		})
		last = key
		budget -= pageCost(items)
		k.meta.historyBytes -= pageCost(items)
		k.meta.compacted = max(k.meta.compacted, revision+1)
		return true
	})
	if last != nil {
		k.drop(span{pages.all().from, append(bytes.Clone(last), 0)})
	}
	return deletions
}

// tombstoneWork is about what it costs to delete one tombstone.
const tombstoneWork = 32

// isOverdue reports that history is further over its limit than one entry can take it, and that trim has something to drop.
// Small deletions are slower to drop than large values are to add, so until trimming catches up, all requests are rationed.
//
// The latest revision stays, and a lease's ending may be of any size. To ration for that alone would stop its slices for good.
// A salvage cannot tell what has been trimmed, so it takes the worse case.
func (k *historyKeeper) isOverdue() bool {
	overdue := k.meta.historyBytes+k.unknownBytes-k.limits.ceiling().bytes > k.settings().HistoryBytes
	if !overdue || k.rules < format.Rules8 || k.salvage != nil {
		return overdue
	}
	overdue = false
	k.scan(pages.all(), func(key, _ []byte) bool {
		overdue = revisionOfPage(key) < k.meta.index
		return false
	})
	return overdue
}

// voteToTrim returns a vote that matches no lease and no slice, while history is overdue.
// Only entries trim, and a quiet group would have none but the writes that it refuses.
func (k *historyKeeper) voteToTrim() []*pb.ExpiryVote {
	if k.salvage != nil || !k.isOverdue() {
		return nil
	}
	return []*pb.ExpiryVote{{Id: RestoreLease}}
}

func (k *historyKeeper) hash(revision int64) *pb.HashResponse {
	if revision <= 0 {
		revision = k.meta.index
	}
	response := &pb.HashResponse{Hash: uint32(k.meta.chain), Revision: revision, CompactRevision: k.meta.compacted}
	if k.requireRevision(revision) {
		k.savePage()
		k.eachItemFrom(Moment{Revision: revision + 1}, func(n historyItem) bool {
			response.Hash = uint32(n.chain)
			return false
		})
	}
	return response
}
