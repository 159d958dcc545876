package consensus

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// checkpointBeyond returns the checkpoint beyond a position from which a reset can save most, if anything survives of one.
//
// That is the newest, unless the log leads as far from an older one that has fewer gaps. A checkpoint that was never
// finished lacks chunks that the one before and the log still give. Each gap costs its keys, and may stop the replay.
func checkpointBeyond(held *checkpoints, log *chainLog, position uint64) (best Checkpoint, found bool) {
	for _, c := range log.wants {
		survives := c.Root != checksum.Hash{} && (held.holds(c) || held.remains(c).Surviving > 0)
		switch {
		case !survives || c.Position <= position && position != 0:
		case !found:
			best, found = c, true
		case held.remains(c).Gaps < held.remains(best).Gaps && log.furthestFrom(c).Hash == log.furthestFrom(best).Hash:
			best = c
		}
	}
	return best, found
}
