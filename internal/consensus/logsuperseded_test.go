package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func checkpointAt(position uint64) Checkpoint {
	if position == 0 {
		return Checkpoint{}
	}
	return Checkpoint{Position: position, Entry: checksum.Hash{byte(position)}, Root: checksum.Hash{1}}
}

// storedRecords returns a run of an epoch's records, which name the checkpoint at base.
func storedRecords(epoch, base, first, last uint64) (items []*item) {
	for position := first; position <= last; position++ {
		it := &item{stored: true}
		it.Epoch, it.Certificate.Ballot.Era, it.Lineage.Epoch, it.Base = epoch, epoch, epoch, checkpointAt(base)
		it.Position, it.Hash, it.Prev = position, checksum.Hash{byte(position)}, checksum.Hash{byte(position - 1)}
		items = append(items, it)
	}
	return items
}

func hasOwnHistory(log *chainLog, mark *markState, want []*item, from uint64) error {
	if items, anchor := log.ownHistory(mark, new(checkpoints)); !slices.Equal(items, want) || anchor != checkpointAt(from) {
		return fmt.Errorf("the history has %d entries of %d, and follows position %d, not %d", len(items), len(want), anchor.Position, from)
	}
	return nil
}

// The disk still has the first entries, which follow the empty state. With the checkpoint damaged, they are the chain.
func TestOwnHistoryIsNotTheLeftoversOfAnEarlierEpoch(t *testing.T) {
	log := &chainLog{chain: storedRecords(1, 0, 1, 2), unlinked: storedRecords(7, 20, 21, 22)}
	var lost, mark markState
	mark.Head, mark.Anchor = log.unlinked[1].Entry, checkpointAt(20)
	for _, mark := range []*markState{&mark, &lost} {
		if err := hasOwnHistory(log, mark, log.unlinked, 20); err != nil {
			t.Error(err)
		}
	}
}

// The volume was not mounted when an epoch opened. Its log is whole, and names a base that it had no room for.
func TestOwnHistoryIsTheChainBesideTheMarkOfAnotherEpoch(t *testing.T) {
	log := &chainLog{chain: storedRecords(1, 3, 1, 5)}
	var mark markState
	mark.Head = storedRecords(7, 0, 1, 1)[0].Entry
	if err := hasOwnHistory(log, &mark, log.chain, 0); err != nil {
		t.Error(err)
	}
}

// A peer is heard before the chain is built. The log is whole, and names a base that this replica had no room for.
func TestOwnHistoryOfAWholeLogNeedsNoBase(t *testing.T) {
	log := &chainLog{unlinked: storedRecords(1, 3, 1, 5)}
	if err := hasOwnHistory(log, new(markState), log.unlinked, 0); err != nil {
		t.Error(err)
	}
	log.unlinked[3].Reset.Salvaged = true
	if err := hasOwnHistory(log, new(markState), log.unlinked[3:], 3); err != nil {
		t.Error("after a salvage,", err)
	}
	log.unlinked = slices.Concat(storedRecords(1, 3, 1, 1), storedRecords(1, 3, 3, 5))
	if err := hasOwnHistory(log, new(markState), log.unlinked[2:], 3); err != nil {
		t.Error("with a hole,", err)
	}
}

func TestOwnHistoryIsNotTheLeftoversOfTheSameEpoch(t *testing.T) {
	log := &chainLog{chain: storedRecords(1, 0, 1, 2), unlinked: storedRecords(1, 20, 21, 22)}
	var mark markState
	mark.Head, mark.Anchor = log.unlinked[1].Entry, checkpointAt(20)
	if err := hasOwnHistory(log, &mark, log.unlinked, 20); err != nil {
		t.Error(err)
	}
	if items, anchor := log.ownHistory(&mark, &checkpoints{reported: true}); len(items) != 4 || anchor != (Checkpoint{}) {
		t.Errorf("nothing is left of the checkpoint, and yet the history has %d entries after position %d", len(items), anchor.Position)
	}
}
