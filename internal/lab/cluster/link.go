package cluster

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// link is one replica's network interface, which all its connections to peers share.
type link struct {
	send, receive *rate.Limiter
	delay         atomic.Int64 // one way, in nanoseconds
}

const (
	// Connections take turns of packetBytes, so that a heartbeat does not wait long behind bulk data.
	packetBytes = 8 << 10
	burstBytes  = 64 << 10
	// maxPackets bounds what one connection has in flight.
	maxPackets = 1024
)

func newLink() *link {
	return &link{send: rate.NewLimiter(rate.Inf, burstBytes), receive: rate.NewLimiter(rate.Inf, burstBytes)}
}

func (l *link) throttle(caps Caps) {
	l.delay.Store(int64(caps.RoundTrip / 2))
	if caps.LinkMbit > 0 {
		l.send.SetLimit(rate.Limit(caps.LinkMbit) * 1e6 / 8)
		l.receive.SetLimit(l.send.Limit())
	}
}

// slowWriter passes bytes through two links. Write waits for bandwidth but not for the delay, so
// the delay does not lower the throughput.
type slowWriter struct {
	sender, receiver *link
	packets          chan packet
	drained          chan struct{}
}

type packet struct {
	data []byte
	due  time.Time
}

func newSlowWriter(to io.WriteCloser, sender, receiver *link) *slowWriter {
	w := &slowWriter{sender, receiver, make(chan packet, maxPackets), make(chan struct{})}
	go func() {
		defer close(w.drained)
		defer to.Close()
		for p := range w.packets {
			time.Sleep(time.Until(p.due))
			if _, err := to.Write(p.data); err != nil {
				return
			}
		}
	}()
	return w
}

func (w *slowWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, packetBytes) {
		time.Sleep(max(w.sender.send.ReserveN(time.Now(), len(part)).Delay(), w.receiver.receive.ReserveN(time.Now(), len(part)).Delay()))
		select {
		case w.packets <- packet{bytes.Clone(part), time.Now().Add(time.Duration(w.sender.delay.Load()))}:
		case <-w.drained:
			return 0, io.ErrClosedPipe
		}
	}
	return len(data), nil
}

// Close delivers what is in flight first.
func (w *slowWriter) Close() error {
	close(w.packets)
	<-w.drained
	return nil
}
