package sim

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A leader may store an entry and lose power before it sends it.
func TestARollCallAfterAnUnseenEntryIsNoExcuse(t *testing.T) {
	r := checker{rollCallCheck: newRollCallCheck()}
	unsent := protocol.Entry{Position: 8, Epoch: 5, Hash: checksum.Hash{1}}
	call := protocol.Entry{Position: 9, Opened: 9, Epoch: 7, Hash: checksum.Hash{2}, Prev: unsent.Hash, Reset: protocol.Reset{Index: 100, RollCall: true}}
	for _, e := range []*protocol.Entry{&call, &unsent, &call} {
		r.noteEpoch(e)
	}
	if got := r.judged(call.Epoch); got != unsent.Epoch {
		t.Errorf("its epoch is judged as %d", got)
	}
}
