package timeline_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Locks wait for no forgotten holder in a first epoch, so no other may pass for one, even if every clock is unset.
func TestOnlyAFoundingEpochIsFirst(t *testing.T) {
	earliest := timeline.Epoch(protocol.Built.Seconds(), 0)
	for name, c := range map[string]struct {
		epoch, index uint64
		first        bool
	}{
		"no epoch":                     {0, 0, false},
		"epoch 1":                      {1, 7, true},
		"a drawn first epoch":          {earliest, protocol.FirstIndex, true},
		"the earliest that opens":      {earliest, timeline.Of(0).At(earliest), false},
		"a reset of format 1 or 2":     {protocol.Built.Seconds(), uint64(protocol.Built), false},
		"an epoch that was counted up": {2, 1007, false},
	} {
		if got := timeline.IsFirst(c.epoch, c.index); got != c.first {
			t.Errorf("%s: %v", name, got)
		}
	}
}
