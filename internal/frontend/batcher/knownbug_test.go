package batcher

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// The replica forwards to the first peer that it hears, but is ready only once it has heard a majority.
func TestKnownBugAStartingReplicaConfirmsAWriteBeforeItIsReady(t *testing.T) {
	origin, starting := newBatcher(3)
	peer, serving := newBatcher(3)
	starting.view = consensus.View{State: consensus.StateStarting, Willing: 0b010, Led: 0b010}
	fate := errors.New("no answer")
	origin.Submit(backend.Request{Wrapped: []byte("put")}, func(_ backend.Reply, err error) { fate = err })
	origin.Cut(nil, &starting.view, time.Now())
	for _, frame := range starting.forwarded[1] {
		peer.OnForward(2, frame)
		ticket := serving.posted[0].(protocol.Submit).Ticket
		peer.Answer(&protocol.Answer{Result: protocol.NewResult(ticket, protocol.AppliedState{}, [][]byte{[]byte("done")})})
		origin.OnForward(1, serving.forwarded[2][0])
	}
	var wrong error
	if fate == nil {
		wrong = origin.Ready()
	}
	knownbug.Shows(t, wrong)
}
