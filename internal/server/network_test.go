package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/transport"
)

func TestOnlyWhatWouldQueueUnaskedForALatePeerIsDropped(t *testing.T) {
	const prompt, straggler, absent = 0, 1, 2
	view := &consensus.View{Straggling: 1 << straggler, Absent: 1 << absent}
	for _, c := range []struct {
		to                  protocol.Seat
		lane                transport.Lane
		backlogged, dropped bool
	}{
		{straggler, transport.Control, true, true},
		{absent, transport.Data, true, true},
		{straggler, transport.Control, false, false}, // it may only be far away
		{prompt, transport.Data, true, false},        // all links may be full
		{straggler, transport.Repair, true, false},
		{straggler, transport.Forward, true, false},
	} {
		if wouldGoStale(view, c.to, c.lane, func(int, transport.Lane) bool { return c.backlogged }) != c.dropped {
			t.Errorf("want %+v", c)
		}
	}
}

func TestVotesOvertakeBatchesWhereThatPays(t *testing.T) {
	for _, c := range []struct {
		batch   int
		latency time.Duration
		want    []string
	}{
		{3000, 30 * time.Millisecond, []string{"r3 1", "r1 1", "r3 3000", "r1 3000"}},
		{300, 30 * time.Millisecond, []string{"r3 301", "r1 301"}},
		{3000, time.Millisecond, []string{"r3 3001", "r1 3001"}},
		{3000, time.Second, []string{"r3 3001", "r1 3001"}},
	} {
		var b bundles
		for _, seat := range []int{0, 2} {
			b.frames[seat], b.batches[seat] = []byte{1}, make([]byte, c.batch)
		}
		var sent []string
		for range 2 { // the second has nothing to send
			b.sendAll(1, c.latency, func(to protocol.Seat, _ transport.Lane, frame []byte) bool {
				sent = append(sent, fmt.Sprint(to, " ", len(frame)))
				return true
			})
		}
		if !slices.Equal(sent, c.want) {
			t.Errorf("sent %v for %+v", sent, c)
		}
	}
}
