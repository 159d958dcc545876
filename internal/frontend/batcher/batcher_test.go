package batcher

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// host is a destination that takes every batch, and only notes it.
type host struct {
	condition Condition
	refusal   error
	sent      []sent
	tickets   Ticket
}

type sent struct {
	Batch
	ticket Ticket
}

func (h *host) Refusal() error       { return h.refusal }
func (h *host) Condition() Condition { return h.condition }
func (h *host) Wake()                {}
func (h *host) Takes(bool) bool      { return true }
func (h *host) TakesLarge() bool     { return true }

func (h *host) Send(batch Batch) (Ticket, int) {
	h.tickets++
	h.sent = append(h.sent, sent{batch, h.tickets})
	return h.tickets, batch.MaxBytes
}

// cut returns the batches that leave, and whether requests remain.
func (h *host) cut(b *Batcher, now time.Time) ([]sent, bool) {
	h.sent = nil
	more := b.Cut(h, now)
	return h.sent, more
}

func newBatcher() (*Batcher, *host) {
	h := new(host)
	return New(h, nil), h
}

// No consensus node runs here, so the queues fill however fast the machine is.
func TestOverloadIsRefusedAtOnceAndPasses(t *testing.T) {
	for size, room := range map[int]int{1: maxRequests, 1 << 20: maxBytes >> 20} {
		f, h := newBatcher()
		var refused, unknown int
		request := backend.Request{Wrapped: make([]byte, size)}
		submit := func(count int) {
			for range count {
				f.Submit(request, func(_ backend.Reply, err error) {
					if errors.Is(err, backend.ErrRefused) {
						refused++
					} else if errors.Is(err, backend.ErrUnknown) {
						unknown++
					}
				})
			}
		}
		if submit(room + 10); refused != 10 || unknown != 0 {
			t.Fatalf("of %d too many requests of %d bytes, %d are refused", 10, size, refused)
		}

		// Only those that got as far as the consensus node may yet take effect.
		h.cut(f, time.Now())
		sent := min(batchRequests, max(batchBytes/size, 1))
		if f.Expire(time.Now().Add(ReplyTimeout + time.Second)); unknown != sent || refused != 10+room-sent {
			t.Fatalf("of %d that went stale with %d sent, %d are refused and %d unknown", room, sent, refused-10, unknown)
		}
		if submit(room); refused+unknown != 10+room {
			t.Fatal("the room that was freed is not used")
		}
		if f.Close(); refused+unknown != 10+2*room {
			t.Fatal("some requests outlive the front")
		}
	}
}

func TestFewLargeWritesArePendingAndAModestOneGoesFirst(t *testing.T) {
	f, h := newBatcher()
	for range 32 {
		f.Submit(backend.Request{Wrapped: make([]byte, 1<<20)}, func(backend.Reply, error) {})
	}
	for range pace.PendingWrites {
		f.Cut(h, time.Now())
	}
	mail := h.sent
	if len(mail) != maxPendingBytes>>20 {
		t.Fatalf("%d batches leave", len(mail))
	}
	f.Submit(backend.Request{Wrapped: make([]byte, batchBytes), Client: &backend.Client{Name: "modest"}}, nil)
	f.Complete(mail[0].ticket, nil, nil, ErrUnanswered)
	if next, _ := h.cut(f, time.Now()); len(next) != 1 || next[0].MaxBytes >= 1<<20 {
		t.Error("the modest write is not the next to leave")
	}
}

func TestLargeWritesLeaveInLargerBatchesWhileTheLinksAreQuick(t *testing.T) {
	f, h := newBatcher()
	for range 400 {
		f.Submit(backend.Request{Wrapped: make([]byte, 64<<10)}, func(backend.Reply, error) {})
	}
	round := func() int {
		mail, _ := h.cut(f, time.Now())
		ticket := mail[0].ticket
		replies := make([][]byte, len(f.pending[ticket].calls))
		f.Complete(ticket, replies, nil, nil)
		return len(replies) * 64 << 10
	}
	first := round()
	for range 30 {
		round()
	}
	quick := round()
	for range 4 {
		f.Expire(time.Now())
	}
	if later := round(); first != batchBytes || quick != largeBatchBytes-64<<10 || later != batchBytes {
		t.Errorf("batches hold %d bytes at first, then %d, and %d after a pause", first, quick, later)
	}
}

func TestReadsLeaveTogetherInSmallBatches(t *testing.T) {
	f, h := newBatcher()
	for range batchRequests {
		f.Submit(backend.Request{ReadOnly: true}, nil)
	}
	if mail, more := h.cut(f, time.Now()); more || len(mail) != batchRequests/BatchReads {
		t.Errorf("%d batches leave", len(mail))
	}
}

func TestClosedBatcherRefusesAtOnce(t *testing.T) {
	f, _ := newBatcher()
	f.Close()
	var got error
	if f.Submit(backend.Request{}, func(_ backend.Reply, err error) { got = err }); !errors.Is(got, backend.ErrStopping) {
		t.Error(got)
	}
}

func TestReadsThatCountAsRenewalsLeaveFirstAndByThemselves(t *testing.T) {
	f, h := newBatcher()
	for i := range 400 {
		f.Submit(backend.Request{Wrapped: make([]byte, 1000), ReadOnly: true, Renewal: i%2 == 1}, nil)
	}
	batches, more := h.cut(f, time.Now())
	var got []string
	for _, batch := range batches {
		got = append(got, fmt.Sprint(batch.Len(), f.OnlyRenewals(batch.ticket)))
	}
	if more || !slices.Equal(got, []string{"128 true", "72 true", "128 false", "72 false"}) {
		t.Error(got, more)
	}
}
