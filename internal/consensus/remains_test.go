package consensus

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestSalvageTakesTheCheckpointWithFewerGapsIfItsLogLeadsAsFar(t *testing.T) {
	older := Checkpoint{Position: 1, Entry: checksum.Hash{1}, Root: checksum.Hash{11}}
	newer := Checkpoint{Position: 2, Entry: checksum.Hash{2}, Root: checksum.Hash{12}}
	between := []*item{{Record: Record{Entry: Entry{Position: 2, Prev: older.Entry, Hash: newer.Entry}}}}
	for name, c := range map[string]struct {
		newer Stuck
		log   []*item
		want  Checkpoint
	}{
		"the newer has more gaps":    {Stuck{Gaps: 5}, between, older},
		"both have as many":          {Stuck{Gaps: 1}, between, newer},
		"the log between is missing": {Stuck{Gaps: 5}, nil, newer},
	} {
		var held checkpoints
		c.newer.Root, c.newer.Surviving = newer.Root, 100
		held.Stuck = []Stuck{c.newer, {Root: older.Root, Gaps: 1, Surviving: 100}}
		log := chainLog{unlinked: c.log, wants: []Checkpoint{newer, older}}
		if got, _ := checkpointBeyond(&held, &log, 0); got != c.want {
			t.Errorf("%s: it takes the checkpoint at %d", name, got.Position)
		}
	}
}
