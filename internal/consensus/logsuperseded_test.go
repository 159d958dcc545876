package consensus

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The disk still has the first entries, which follow the empty state. With the checkpoint damaged, they are the chain.
func TestOwnHistoryIsNotTheLeftoversOfAnEarlierEpoch(t *testing.T) {
	record := func(epoch, position uint64) *item {
		it := &item{stored: true}
		it.Epoch, it.Certificate.Ballot.Era, it.Lineage.Epoch = epoch, epoch, epoch
		it.Position, it.Hash, it.Prev = position, checksum.Hash{byte(position)}, checksum.Hash{byte(position - 1)}
		return it
	}
	log := chainLog{chain: []*item{record(1, 1), record(1, 2)}, unlinked: []*item{record(7, 21), record(7, 22)}}
	var mark markState
	mark.Head, mark.Anchor = log.unlinked[1].Entry, Checkpoint{Position: 20, Entry: checksum.Hash{20}, Root: checksum.Hash{1}}
	if items, anchor := log.ownHistory(&mark); !slices.Equal(items, log.unlinked) || anchor != mark.Anchor {
		t.Errorf("the history has %d entries from position %d, and follows %v", len(items), items[0].Position, anchor)
	}
}
