package local

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/transport"
)

func TestReplyOfSeveralFramesIsForwarded(t *testing.T) {
	origin, repairing := newBackend(3)
	other, whole := newBackend(3)
	repairing.view = consensus.View{State: consensus.StateRepairing, Willing: 0b010, Ahead: 0b010}
	want := bytes.Repeat([]byte("setpoint:"), transport.LargestFrame/8)
	reply, got := backend.Reply{}, errors.New("no answer")
	origin.Submit(backend.Request{Wrapped: []byte("request"), ReadOnly: true}, func(r backend.Reply, err error) { reply, got = r, err })
	origin.Cut(nil, &repairing.view, time.Now())
	other.OnForward(2, repairing.forwarded[1][0])
	other.Answer(&protocol.Answer{Result: protocol.NewResult(whole.posted[0].(protocol.Submit).Ticket, protocol.AppliedState{}, [][]byte{want})})
	for asked, sent := 1, 0; sent < len(whole.forwarded[2]); sent++ {
		frame := whole.forwarded[2][sent]
		if len(frame) > transport.LargestFrame {
			t.Fatalf("a frame has %d bytes", len(frame))
		}
		origin.OnForward(1, frame)
		origin.OnForward(1, frame) // any message may be repeated
		for ; asked < len(repairing.forwarded[1]); asked++ {
			other.OnForward(2, repairing.forwarded[1][asked])
		}
	}
	if got != nil || !bytes.Equal(reply.Wrapped, want) {
		t.Errorf("%d bytes, and %v", len(reply.Wrapped), got)
	}
}

func TestNothingIsKeptOfForwardedBatchesThatTimeOut(t *testing.T) {
	origin, repairing := newBackend(3)
	other, whole := newBackend(3)
	repairing.view = consensus.View{State: consensus.StateRepairing, Willing: 0b010, Ahead: 0b010}
	var fates []error
	for i := range 2 {
		origin.Submit(backend.Request{Wrapped: []byte("request")}, func(_ backend.Reply, err error) { fates = append(fates, err) })
		origin.Cut(nil, &repairing.view, time.Now())
		other.OnForward(2, repairing.forwarded[1][i])
	}
	// One gets the first part of its reply, and the other nothing.
	other.Answer(&protocol.Answer{Result: protocol.NewResult(whole.posted[0].(protocol.Submit).Ticket, protocol.AppliedState{}, [][]byte{make([]byte, 2*partBytes)})})
	origin.OnForward(1, whole.forwarded[2][0])
	for _, c := range []struct {
		after time.Duration
		kept  int
	}{{0, 1}, {batcher.ReplyTimeout + time.Second, 0}} {
		origin.Expire(time.Now().Add(c.after))
		other.Expire(time.Now().Add(c.after))
		if len(origin.arriving) != c.kept || len(other.parted) != c.kept || len(other.guests) != c.kept {
			t.Errorf("after %v it has %d arriving, %d parted and %d guests", c.after, len(origin.arriving), len(other.parted), len(other.guests))
		}
	}
	if len(fates) != 2 || !errors.Is(fates[0], backend.ErrUnknown) || !errors.Is(fates[1], backend.ErrUnknown) {
		t.Error(fates)
	}
	if told := whole.forwarded[2]; len(told) != 2 || told[1][0] != forwardUnknown {
		t.Error("the origin is not told of the batch that had no reply")
	}
}
