package wire

import (
	"sync"
	"time"
)

const (
	mtu = 1500
	// framing is what Ethernet adds to a packet: header, checksum, preamble and gap.
	framing = 38
	// buffer is the longest that a packet waits for a link. One that would wait longer is dropped.
	buffer = 100 * time.Millisecond
)

type packet struct {
	due  time.Duration
	size int
	data [mtu]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// link is one direction of a cable. Packets leave it in the order in which they came.
type link struct {
	mbit  int // zero is no cap
	delay time.Duration
	// free is when the last packet will have been sent.
	free  time.Duration
	queue []*packet
}

// admit takes a packet that arrived at p.due, unless the buffer is full.
func (l *link) admit(p *packet) bool {
	if l.mbit > 0 {
		if l.free-p.due > buffer {
			return false
		}
		l.free = max(l.free, p.due) + time.Duration((p.size+framing)*8000/l.mbit)
		p.due = l.free
	}
	p.due += l.delay
	l.queue = append(l.queue, p)
	return true
}

// release moves the packets that have reached the far end to a list.
func (l *link) release(now time.Duration, to []*packet) []*packet {
	for len(l.queue) > 0 && l.queue[0].due <= now {
		to, l.queue = append(to, l.queue[0]), l.queue[1:]
	}
	return to
}
