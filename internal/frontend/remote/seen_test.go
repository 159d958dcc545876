package remote

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func sealAt(epoch, position uint64) []byte {
	return protocol.Encode(nil, &protocol.Seal{AppliedState: protocol.AppliedState{Point: protocol.Point{Position: position}, Epoch: epoch}})
}

func TestALateSealDisplacesNoNewerOne(t *testing.T) {
	var s seen
	sent := time.Now()
	now := sent.Add(time.Second)
	s.noteSeal(sealAt(2, 8), sent, now)
	s.noteSeal(sealAt(2, 9), sent, now)
	s.noteSeal(sealAt(2, 7), sent, now)
	s.noteSeal(sealAt(1, 20), time.Time{}, now)
	if shown := s.shown().Presented; !bytes.Equal(shown[0], sealAt(2, 9)) || !bytes.Equal(shown[1], sealAt(2, 8)) {
		t.Error("it shows an older seal")
	}
	s.noteSeal(sealAt(2, 1<<40), sent, now) // as a flipped bit would make it
	if s.noteSeal(sealAt(2, 10), now.Add(ms), now.Add(2*ms)); !bytes.Equal(s.shown().Presented[0], sealAt(2, 10)) {
		t.Error("a damaged seal stays")
	}
}

// holder keeps the replies to its requests, once it is on.
type holder struct {
	backend.Backend
	held chan func()
	on   *atomic.Bool
}

func (h holder) Submit(request backend.Request, done func(backend.Reply, error)) {
	if !h.on.Load() {
		h.Backend.Submit(request, done)
		return
	}
	h.Backend.Submit(request, func(reply backend.Reply, err error) { h.held <- func() { done(reply, err) } })
}

// A slow read's seal is older than the stamp of a write that ends at the same moment.
func TestEachReplyKeepsItsOwnSeal(t *testing.T) {
	for _, size := range []int{1, 100_000} {
		story(t, 1, func(r *rig) {
			h := holder{r.Backend, make(chan func(), 2), new(atomic.Bool)}
			r.replicas[0].Backend = h // before any link reads it
			g := r.gateway()
			before := do(g, put("k", strings.Repeat("v", size)))
			h.on.Store(true)
			read := start(g, get("k"), new(client))
			endRead, written := <-h.held, start(g, add("n"), new(client))
			endWrite := <-h.held
			endWrite()
			endRead()
			if read, written := <-read, <-written; !bytes.Equal(read.seal, before.seal) || !bytes.Equal(written.seal, do(r.Backend, get("n")).seal) {
				t.Errorf("after %q, the read has %q and the write %q", before.seal, read.seal, written.seal)
			}
		})
	}
}
