package sim

import (
	"testing"
	"time"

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

func TestARollCallFromNowhereFailsARunOnlyOnceRequestsAreJudged(t *testing.T) {
	g := NewGroup(Options{Replicas: 1})
	g.checker.strict = false
	call := protocol.Entry{Position: 9, Epoch: 7, Prev: checksum.Hash{1}, Reset: protocol.Reset{Index: 100, RollCall: true}}
	g.signer(0).SignEntry(&call)
	for _, from := range []time.Duration{never, 0} {
		g.checker.judgeFrom = from
		g.checker.watchRollCalls(protocol.Apply{Record: protocol.Record{Entry: call}})
		if err := g.checker.checkAcrossRollCalls(nil); (err == nil) != (from == never) {
			t.Errorf("if requests count from %v, the verdict is %v", from, err)
		}
	}
}
