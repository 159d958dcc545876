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

// The mark's anchor has moved to the leftovers. If the mark was lost, so has its head.
func TestBothHistoriesAreSetAsideBesideLeftoversOfTheSameEpoch(t *testing.T) {
	chain, beyond, next := storedRecords(1, 0, 1, 2), storedRecords(1, 20, 21, 22), &storedRecords(7, 0, 1, 1)[0].Entry
	chain[1].Batches = make([]BatchName, 1)
	setAside := func(head *item, remains ...checksum.Hash) (histories []string) {
		log, mark := &chainLog{chain: chain, unlinked: beyond}, new(markState)
		mark.Head = head.Entry
		log.setAsideBefore(mark, &checkpoints{reported: true, CheckpointReport: CheckpointReport{Remains: remains}}, next)
		for _, h := range log.superseded {
			histories = append(histories, fmt.Sprintf("%d records after %d, to %d", len(h.Records), h.Anchor.Position, h.Position))
		}
		return histories
	}
	for _, c := range []struct{ got, want []string }{
		{setAside(beyond[1], checkpointAt(20).Root), []string{"2 records after 20, to 22", "4 records after 0, to 22"}},
		{setAside(chain[1], checkpointAt(20).Root), []string{"2 records after 20, to 22", "4 records after 0, to 2"}},
		{setAside(beyond[1]), []string{"4 records after 0, to 22"}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("set aside %q, and not %q", c.got, c.want)
		}
	}
}

// A second checkpoint could push the first out.
func TestAChainOnACheckpointKeepsIt(t *testing.T) {
	for _, epoch := range []uint64{1, 7} {
		log := &chainLog{anchor: checkpointAt(3), chain: storedRecords(1, 3, 4, 5), unlinked: storedRecords(epoch, 20, 21, 22)}
		var mark markState
		mark.Head, mark.Anchor = storedRecords(1, 3, 9, 9)[0].Entry, log.anchor
		if err := hasOwnHistory(log, &mark, slices.Concat(log.chain, log.unlinked), 3); err != nil {
			t.Error(err)
		}
	}
}

// The replica has joined an epoch without its data volume, and now boots with it. What
// it must set aside is known only once the checkpoints have been looked for.
func TestAMarkBesideAnotherLineagesLogDoesNotLetAnEntryInEarly(t *testing.T) {
	for _, c := range []struct{ otherLog, reported, learns bool }{{false, false, true}, {true, false, false}, {true, true, true}} {
		r := newRig(testSecret, 0)
		head := &r.mark.Head
		r.Node.mark.Head, r.checkpoints.reported = *head, c.reported
		if c.otherLog {
			r.log.unlinked = storedRecords(head.Lineage.Epoch+1, 3, 4, 5)
		}
		r.learn(head)
		if learned := r.log.find(head.Position, head.Hash) != nil; learned != c.learns {
			t.Errorf("%+v: learned is %t", c, learned)
		}
	}
}

// The entry arrives between the reading of the disk and the next status.
func TestASurvivorOvertakesAResetBeforeItHasSaidHowFarItReaches(t *testing.T) {
	r := newRig(testSecret, 0)
	r.tick(t, 10)
	r.peers.own(&r.env).status.Reach = Point{}
	ballot := Ballot{Era: Built.Seconds(), Seat: 1}
	reset := Entry{Position: 1, Epoch: ballot.Epoch(), Founders: 0b110, Reset: Reset{Provisional: true}, Hash: checksum.Hash{1}}
	if !r.overtaken(&reset) {
		t.Errorf("it reaches %v, and would take a reset that goes on from nothing", r.reach())
	}
}
