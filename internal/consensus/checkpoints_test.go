package consensus

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestARefillGivesUpACheckpointThatNobodySends(t *testing.T) {
	var c checkpoints
	var newest, targets []Checkpoint
	for i := range byte(passedToSettle) {
		newest = []Checkpoint{{Position: uint64(i + 1), Root: checksum.Hash{i + 1}}}
		targets = c.chooseTargets(newest, false)
	}
	if len(targets) != 2 {
		t.Fatalf("it has not settled on an older checkpoint: %v", targets)
	}
	c.Ignored = []checksum.Hash{targets[0].Root}
	if targets = c.chooseTargets(newest, false); !slices.Equal(targets, newest) {
		t.Errorf("it still fetches %v", targets)
	}
}
