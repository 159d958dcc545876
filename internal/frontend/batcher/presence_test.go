package batcher

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A sender is a client with one write.
type sender struct {
	presence backend.Presence
	err      error
}

func (s *sender) Presence() backend.Presence { return s.presence }

func TestOnlyWritesWhoseClientsStillWaitGetIntoABatch(t *testing.T) {
	f, h := newBatcher()
	senders := map[rune]*sender{}
	for _, name := range "abcdefr" {
		s := &sender{presence: backend.Waiting}
		senders[name] = s
		f.Submit(backend.Request{Wrapped: []byte{byte(name)}, Sender: s, Renewal: name == 'r'}, func(_ backend.Reply, err error) { s.err = err })
	}
	began := f.queues[writes].since
	expect := func(after time.Duration, wantCut, wantRefused string) {
		t.Helper()
		var cut, refused string
		mail, _ := h.cut(f, began.Add(after))
		for _, m := range mail {
			for _, c := range f.pending[m.ticket].calls {
				cut += string(c.wrapped)
			}
		}
		for _, name := range "abcdefr" {
			if errors.Is(senders[name].err, backend.ErrRefused) {
				refused += string(name)
			}
		}
		if cut != wantCut || refused != wantRefused || cut == "" && len(mail) > 0 {
			t.Fatalf("%d batches have %q, and %q are refused", len(mail), cut, refused)
		}
	}
	senders['a'].presence = backend.Gone
	for _, name := range "bdfr" {
		senders[name].presence = backend.Unheard
	}
	expect(0, "rce", "a")
	expect(0, "", "a")
	senders['b'].presence, senders['f'].presence = backend.Gone, backend.Waiting
	expect(0, "f", "ab")
	if expect(time.Hour, "", "abd"); f.requests() != len("rcef") {
		t.Errorf("%d requests are counted", f.requests())
	}
}
