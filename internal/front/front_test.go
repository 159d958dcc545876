package front

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/backend"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/gate"
)

// host is a replica that only notes what it is given.
type host struct {
	view       core.View
	backlogged core.Seats
	posted     []any
	relayed    [core.MaxSeats][][]byte
}

func (h *host) View() *core.View       { return &h.view }
func (h *host) Post(mail any)          { h.posted = append(h.posted, mail) }
func (h *host) Offer(mail core.Event)  { h.Post(mail) }
func (h *host) Backlogged() core.Seats { return h.backlogged }
func (h *host) Wake()                  {}

func (h *host) SendRelay(to core.Seat, frame []byte) bool {
	h.relayed[to] = append(h.relayed[to], frame)
	return true
}

// newFront is for the first of so many seats.
func newFront(seats int) (*Front, *host) {
	h, c := &host{view: core.View{State: core.StateServing, Accepting: true}}, new(config.Config)
	c.Replicas = slices.Grow(c.Replicas, seats)[:seats]
	return New(h, c, gate.New(gate.Config{}), nil), h
}

// No core runs here, so the queues fill however fast the machine is.
func TestOverloadIsRefusedAtOnceAndPasses(t *testing.T) {
	for size, room := range map[int]int{1: mostRequests, 1 << 20: mostBytes >> 20} {
		f, h := newFront(3)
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

		// Only those that got as far as the core may yet take effect.
		f.Cut(nil, &h.view, time.Now())
		sent := min(batchRequests, max(batchBytes/size, 1))
		if f.Expire(time.Now().Add(deadline + time.Second)); unknown != sent || refused != 10+room-sent {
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

func TestLargeWritesWaitForTheLinksAndHoldUpNoOther(t *testing.T) {
	for backlogged, waits := range map[core.Seats]bool{0: false, 0b01100: false, 0b11100: true, 0b00010: true} {
		f, h := newFront(5)
		h.view.Willing, h.view.Leader, h.backlogged = 0b11111, core.Ballot{Round: 1, Seat: 1}, backlogged
		var fate error
		f.Submit(backend.Request{Wrapped: make([]byte, 1<<20)}, func(_ backend.Reply, err error) { fate = err })
		f.Submit(backend.Request{Renewal: true}, func(backend.Reply, error) {})
		now := time.Now()
		mail, more := f.Cut(nil, &h.view, now)
		if more != waits || (len(mail) == 1) != waits || len(mail[0].(core.Submit).Data) > largeBytes {
			t.Fatalf("with %v backlogged, %d batches leave", backlogged, len(mail))
		}
		if f.Expire(now.Add(largeHold / 2)); fate != nil {
			t.Errorf("with %v backlogged it ends early: %v", backlogged, fate)
		}
		if f.Expire(now.Add(largeHold + time.Millisecond)); errors.Is(fate, backend.ErrOverloaded) != waits {
			t.Errorf("with %v backlogged it ends with %v", backlogged, fate)
		}
	}
}

func TestReadsLeaveTogetherInSmallBatches(t *testing.T) {
	f, h := newFront(3)
	for range batchRequests {
		f.Submit(backend.Request{ReadOnly: true}, nil)
	}
	if mail, more := f.Cut(nil, &h.view, time.Now()); more || len(mail) != batchRequests/batchReads {
		t.Errorf("%d batches leave", len(mail))
	}
}

func TestFullDisksAreNamedInTheRefusal(t *testing.T) {
	for stalled, refused := range map[core.Seats]bool{0b010: false, 0b110: true} {
		f, h := newFront(3)
		h.view = core.View{State: core.StateElecting, Stalled: stalled}
		_, err := f.enqueue(backend.Request{}, nil)
		if errors.Is(err, backend.ErrRefused) != refused || refused && !strings.Contains(err.Error(), "disks of {r2 r3} are full") {
			t.Errorf("%v: %v", stalled, err)
		}
	}
}

func TestClosedFrontRefusesAtOnce(t *testing.T) {
	f, _ := newFront(3)
	f.Close()
	var got error
	if f.Submit(backend.Request{Modest: true}, func(_ backend.Reply, err error) { got = err }); !errors.Is(got, errStopping) {
		t.Error(got)
	}
}

func TestRelayedBatchGetsItsRepliesOrItsFate(t *testing.T) {
	for _, c := range []struct {
		readOnly bool
		end      func(*Front, core.Nonce)
		want     error
	}{
		{false, func(f *Front, ticket core.Nonce) {
			f.Answer(&core.Answer{Result: core.NewResult(ticket, core.Stamp{}, [][]byte{[]byte("reply")})})
		}, nil},
		{false, func(f *Front, ticket core.Nonce) { f.Fail(core.Failure{Ticket: ticket, Refused: true}) }, backend.ErrRefused},
		{false, func(f *Front, ticket core.Nonce) { f.Fail(core.Failure{Ticket: ticket}) }, backend.ErrUnknown},
		{false, func(f *Front, _ core.Nonce) { f.Close() }, backend.ErrUnknown},
		{true, func(f *Front, ticket core.Nonce) { f.Fail(core.Failure{Ticket: ticket}) }, backend.ErrRefused},
	} {
		origin, repairing := newFront(3)
		other, whole := newFront(3)
		repairing.view = core.View{State: core.StateRepairing, Willing: 0b010}
		reply, got := backend.Reply{}, errors.New("no answer")
		origin.Submit(backend.Request{Wrapped: []byte("request"), ReadOnly: c.readOnly}, func(r backend.Reply, err error) { reply, got = r, err })
		origin.Cut(nil, &repairing.view, time.Now())
		other.OnRelay(2, repairing.relayed[1][0])
		submit := whole.posted[0].(core.Submit)
		c.end(other, submit.Ticket)
		origin.OnRelay(1, whole.relayed[2][0])
		if submit.ReadOnly != c.readOnly || !errors.Is(got, c.want) || got == nil && (string(reply.Wrapped) != "reply" || !reply.Repairing) {
			t.Errorf("%+v ends with %+v and %v, not %v", submit, reply, got, c.want)
		}
	}
}

func TestCopyOfARelayedWriteIsDroppedWhetherItWasTakenOrRefused(t *testing.T) {
	front, host := newFront(3)
	send := func(ticket core.Nonce) { front.OnRelay(2, append(relayFrame(relayWrites, ticket), "request"...)) }
	for ticket := range core.Nonce(mostFlights + 1) {
		send(ticket)
		send(ticket)
	}
	for _, mail := range host.posted {
		front.Fail(core.Failure{Ticket: mail.(core.Submit).Ticket})
	}
	send(mostFlights - 1)
	send(mostFlights) // it had found no room
	if len(host.posted) != mostFlights || len(host.relayed[2]) != mostFlights+1 {
		t.Errorf("%d were submitted, and %d answered", len(host.posted), len(host.relayed[2]))
	}
}

func TestRelayedBatchesAreSpreadOverTheWilling(t *testing.T) {
	const each = 400
	f, h := newFront(9)
	h.view = core.View{State: core.StateRepairing, Willing: 0b111110000}
	for range 5 * each {
		f.Submit(backend.Request{}, func(backend.Reply, error) {})
		f.Cut(nil, &h.view, time.Now())
	}
	for seat, frames := range h.relayed {
		if willing := h.view.Willing.Has(core.Seat(seat)); willing != (len(frames) > each/2) || len(frames) > each*3/2 {
			t.Errorf("r%d gets %d", seat+1, len(frames))
		}
	}
}

func FuzzOnRelay(f *testing.F) {
	for kind := range byte(relayUnknown + 1) {
		f.Add(append(relayFrame(kind, 7), "\x01s\x01r"...))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		front, _ := newFront(3)
		answers := 0
		front.flights[7] = &flight{calls: []call{{done: func(backend.Reply, error) { answers++ }}}}
		front.OnRelay(1, frame)
		if front.Close(); answers != 1 {
			t.Errorf("a call gets %d answers", answers)
		}
	})
}
