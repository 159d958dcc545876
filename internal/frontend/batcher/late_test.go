package batcher

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

type leaver struct{ presence backend.Presence }

func (l *leaver) Presence() backend.Presence { return l.presence }

// A batch cannot be called back. The busy replica's is still on its way to the leader when its client leaves, and writes elsewhere.
func TestKnownBugAWriteThatIsGivenUpJustAfterItLeftRunsLate(t *testing.T) {
	var value string
	order := func(b *Batcher, batches []sent) {
		for _, batch := range batches {
			wrapped, _, _ := batch.Request(0)
			value = string(wrapped)
			b.Complete(batch.ticket, [][]byte{nil}, nil, nil)
		}
	}
	put := func(value string, client *leaver) (*Batcher, []sent) {
		b, h := newBatcher()
		b.Submit(backend.Request{Wrapped: []byte(value), Sender: client}, func(backend.Reply, error) {})
		batches, _ := h.cut(b, time.Now())
		return b, batches
	}
	client := &leaver{backend.Waiting}
	busy, late := put("given up", client)
	client.presence = backend.Gone
	order(put("confirmed", &leaver{backend.Waiting}))
	order(busy, late)
	var wrong error
	if value != "confirmed" {
		wrong = fmt.Errorf("the key has %q", value)
	}
	knownbug.Shows(t, wrong)
}
