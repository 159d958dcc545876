package consensus

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// An old log that nobody can supply must not hide what a new one needs from below their fork.
func TestGapBelowAForkIsAskedForByItself(t *testing.T) {
	for _, newHash := range []byte{1, 255} {
		var g chainLog
		add := func(era, position uint64, hash byte, prev *item, batches int) *item {
			l := &item{Record: Record{Entry: Entry{Position: position, Hash: checksum.Hash{hash}, Batches: make([]BatchName, batches)}}}
			if l.Certificate.Ballot.Era = era; prev != nil {
				l.Prev = prev.Hash
			}
			g.unlinked = append(g.unlinked, l)
			return l
		}
		shared := add(1, 1, 100, nil, 1)
		old := add(1, 2, 101, shared, 1)
		add(1, 3, 102, old, 1).Base.Position = 2
		add(2, 2, newHash, shared, 0)
		g.sortUnlinked()
		if g.findGaps(new(checkpoints), false); !slices.Contains(g.gaps, shared) {
			t.Errorf("with hash %d, the shared entry is not asked for", newHash)
		}
	}
}

func TestALongWaitForAFetchEndsWhenAPeerThatWasAskedGoes(t *testing.T) {
	for present, want := range map[Seats]ticks{0b111: fetchBackoff - 1, 0b101: oneSecond - 1} {
		gap := &item{asked: 0b110, wait: fetchBackoff}
		log := chainLog{gaps: []*item{gap}}
		if log.tickGaps(present, fetchBackoff); gap.wait != want {
			t.Errorf("with %v present it waits for %d ticks", present, gap.wait)
		}
	}
}
