package core

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// An old log that nobody can supply must not hide what a new one needs from below their fork.
func TestGapBelowAForkIsAskedForByItself(t *testing.T) {
	for _, newHash := range []byte{1, 255} {
		var g log
		add := func(era, position uint64, hash byte, prev *item, batches int) *item {
			l := &item{Record: Record{Entry: Entry{Position: position, Hash: sum.Hash{hash}, Batches: make([]BatchName, batches)}}}
			if l.Certificate.Ballot.Era = era; prev != nil {
				l.Prev = prev.Hash
			}
			g.strays = append(g.strays, l)
			return l
		}
		shared := add(1, 1, 100, nil, 1)
		old := add(1, 2, 101, shared, 1)
		add(1, 3, 102, old, 1).Base.Position = 2
		add(2, 2, newHash, shared, 0)
		g.sortStrays()
		if g.findGaps(new(pursuit)); !slices.Contains(g.gaps, shared) {
			t.Errorf("with hash %d, the shared entry is not asked for", newHash)
		}
	}
}
