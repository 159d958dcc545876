package local

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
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
