package transport_test

import (
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/transport"
)

func bothConnected(a, b polled, seatOfA, seatOfB int) func() bool {
	return func() bool {
		return a.Connected(seatOfB, transport.Control) && b.Connected(seatOfA, transport.Control)
	}
}

// A relay stands before a seat's port. It counts what comes back from there, and can swallow that.
type relay struct {
	returned  atomic.Int64
	swallowed atomic.Int64 // the connections up to this number
	accepted  atomic.Int64
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

func (g *group) relayTo(seat int) *relay {
	r, entrance, target := new(relay), must(net.Listen("tcp", "127.0.0.1:0")), g.addresses[seat]
	g.t.Cleanup(func() { entrance.Close() })
	g.addresses[seat] = entrance.Addr().String()
	go func() {
		for near, err := entrance.Accept(); err == nil; near, err = entrance.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			number := r.accepted.Add(1)
			go func() { io.Copy(far, near); far.Close(); near.Close() }()
			go io.Copy(writerFunc(func(data []byte) (int, error) {
				if r.returned.Add(int64(len(data))); number <= r.swallowed.Load() {
					return len(data), nil
				}
				return near.Write(data)
			}), far)
		}
	}()
	return r
}

func TestControlFramesGoBothWaysOnOneConnectionAndLeaveItIfTheyAreSwallowed(t *testing.T) {
	t.Parallel()
	g := newGroup(t)
	relay := g.relayTo(1)
	low, arrivals := g.collect(0)
	high, _ := g.collect(1)
	await(t, bothConnected(low, high, 0, 1))
	const size = 100 << 10
	high.Send(0, transport.Control, make([]byte, size))
	if <-arrivals; relay.returned.Load() < size {
		t.Fatal("the higher seat did not use the connection that the lower had made")
	}
	relay.swallowed.Store(relay.accepted.Load())
	await(t, func() bool { high.Send(0, transport.Control, []byte{1}); return len(arrivals) > 0 })
}

func TestSendDoesNotWaitForAPeerThatReadsNothing(t *testing.T) {
	g := newGroup(t)
	sender, _ := g.collect(0)
	stuck, _ := g.collect(1)
	other, arrivals := g.collect(2)
	await(t, bothConnected(sender, stuck, 0, 1))
	await(t, bothConnected(sender, other, 0, 2))
	stuck.stop()
	for sent := 0; sender.Send(1, transport.Control, make([]byte, 64<<10)); sent++ {
		if sent > 2000 {
			t.Fatal("what waits has no bound")
		}
	}
	await(t, func() bool { sender.Send(2, transport.Control, []byte{1}); return len(arrivals) > 0 })
}

// The kernel would take megabytes, all of them stale by the time that the peer reads again.
func TestControlLaneIsSoonBackloggedIfItsPeerReadsNothing(t *testing.T) {
	g := newGroup(t)
	sender, _ := g.collect(0)
	stuck, _ := g.collect(1)
	await(t, bothConnected(sender, stuck, 0, 1))
	stuck.stop()
	for sent := 0; !sender.Backlogged(1, transport.Control); sent++ {
		if !sender.Send(1, transport.Control, make([]byte, 16<<10)) || sent > 64 {
			t.Fatalf("no backlog shows after %d frames", sent)
		}
	}
	await(t, func() bool { stuck.Poll(); return !sender.Backlogged(1, transport.Control) })
}

func TestPollTakesOnlyPartOfABurst(t *testing.T) {
	g := newGroup(t)
	bursting, _ := g.collect(0)
	receiver, arrivals := g.collect(1)
	await(t, bothConnected(bursting, receiver, 0, 1))
	receiver.stop()
	for range 100 {
		bursting.Send(1, transport.Control, make([]byte, 8<<10))
	}
	if receiver.Poll(); len(arrivals) > 8 {
		t.Errorf("one call took %d frames of 8 KiB", len(arrivals))
	}
	await(t, func() bool { receiver.Poll(); return len(arrivals) == 100 })
}

// It could exchange heartbeats on the peer's connection, but neither large batches nor repairs would get through.
func TestSeatThatCannotDialAPeerSendsItNothing(t *testing.T) {
	g := newGroup(t)
	low, _ := g.collect(0)
	c := g.configs[1].PeerConfig()
	c.Address, c.Logger = at([]string{g.addresses[2], g.addresses[1], g.addresses[2]}), slog.New(slog.DiscardHandler)
	heard := make(chan []byte, 1000)
	high := start(g.listeners[1], c, func(_ int, _ transport.Lane, frame []byte) { heard <- frame })
	defer high.Close()
	await(t, func() bool { low.Send(1, transport.Control, []byte{1}); return len(heard) > 0 })
	if high.Send(0, transport.Control, []byte{1}) || high.Connected(0, transport.Control) {
		t.Error("its link seems to work")
	}
}
