// Package wire is a slow network between a group's replicas and their clients. It carries IP packets
// between TUN devices, so it needs no netem in the kernel, and TCP behaves as it does on a real link.
//
// Each replica has a link with a rate in each direction, which its clients and its peers share. The
// clients have no cap of their own. Every packet is delayed by half a round trip, and counted.
package wire

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tick is how often a port is served. A packet waits half of it to be read and half to be written,
	// on average, so one tick is taken off the delay.
	tick = 500 * time.Microsecond
	// burst bounds the packets that a pump takes from one device before it turns to the others.
	burst = 128

	subnet = "192.0.2."
	// clientHost is the last byte of the clients' address. That of a replica is its seat plus one, and those above are gateways'.
	clientHost = 100
)

// Wire is the network. It starts with no caps.
type Wire struct {
	ports   []*port
	start   time.Time
	closed  atomic.Bool
	pumping sync.WaitGroup
}

// port is a replica's place in the network.
type port struct {
	// The replica's device, and the one through which the clients reach it.
	replica, clients device
	// turn is when it is to be served next, which is never while a pump has it.
	turn atomic.Int64

	mutex sync.Mutex
	// A packet passes out or approach, which hold the delay, and then in if it is for a replica.
	out, approach, in link
	loss              Loss
	traffic           Traffic
	lateness          Lateness
	// emptied is when the devices last had nothing more to read.
	emptied time.Duration
}

// device is one end of a cable. Neither call blocks.
type device interface {
	// read returns 0 if no packet waits.
	read(into []byte) int
	write(packet []byte)
	close()
}

// Host returns the address of the replica in a seat.
func Host(seat int) string { return fmt.Sprint(subnet, seat+1) }

// Shape gives a replica's link a rate, where zero is no cap, and a round trip.
func (w *Wire) Shape(seat, mbit int, roundTrip time.Duration) {
	p := w.ports[seat]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.out.mbit, p.in.mbit = mbit, mbit
	p.out.delay = max(roundTrip/2-tick, 0)
	p.approach.delay = p.out.delay
}

// Loss is the share of each flow's packets that a replica's link loses, at random.
type Loss struct{ FromClients, ToClients, FromPeers, ToPeers float64 }

// Cut loses all that a replica sends and is sent, by peers and clients alike.
func (w *Wire) Cut(seat int) (reconnect func()) { return w.Lose(seat, Loss{1, 1, 1, 1}) }

// Lose makes a replica's link lose packets.
func (w *Wire) Lose(seat int, loss Loss) (mend func()) {
	p := w.ports[seat]
	set := func(loss Loss) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.loss = loss
	}
	set(loss)
	return func() { set(Loss{}) }
}

// Traffic returns what has crossed a replica's link so far.
func (w *Wire) Traffic(seat int) Traffic {
	p := w.ports[seat]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.traffic
}

// TakeLateness returns how late the wire itself has run since the last call.
func (w *Wire) TakeLateness() (sum Lateness) {
	for _, p := range w.ports {
		p.mutex.Lock()
		for step, count := range p.lateness {
			sum[step] += count
		}
		p.lateness = Lateness{}
		p.mutex.Unlock()
	}
	return sum
}

// Close stops the wire and removes its devices.
func (w *Wire) Close() {
	w.closed.Store(true)
	w.pumping.Wait()
	for _, p := range w.ports {
		p.replica.close()
		p.clients.close()
	}
}

// pump serves any port whose turn has come, so that pumps share the work evenly. It polls, since
// to be woken for each packet would cost more than the packet.
func (w *Wire) pump() {
	var scratch []*packet
	for !w.closed.Load() {
		wake := time.Since(w.start) + tick
		for _, p := range w.ports {
			now, turn := time.Since(w.start), p.turn.Load()
			if turn <= int64(now) && p.turn.CompareAndSwap(turn, math.MaxInt64) {
				if turn = int64(now); !w.serve(p, now, &scratch) {
					turn += int64(tick - now%tick)
				}
				p.turn.Store(turn)
			}
			wake = min(wake, time.Duration(turn))
		}
		nap(wake - time.Since(w.start))
	}
}

// serve moves a port's packets as far as they have come by now, and reports whether more wait to be read.
func (w *Wire) serve(p *port, now time.Duration, scratch *[]*packet) (more bool) {
	more = w.collect(p, p.replica, &p.out, now)
	more = w.collect(p, p.clients, &p.approach, now) || more
	p.noteBacklog(more, now)

	for _, each := range p.release(&p.out, now, scratch) {
		if to := each.destination(); to >= clientHost {
			p.deliver(p.clients, each, now)
		} else {
			peer := w.ports[to-1]
			peer.admit(&peer.in, each, &peer.traffic.FromPeers)
		}
	}
	for _, each := range p.release(&p.approach, now, scratch) {
		p.admit(&p.in, each, &p.traffic.FromClients)
	}
	for _, each := range p.release(&p.in, now, scratch) {
		p.deliver(p.replica, each, now)
	}
	return more
}

func (w *Wire) collect(p *port, from device, into *link, now time.Duration) (more bool) {
	for range burst {
		next := packets.Get().(*packet)
		next.due, next.size = now, from.read(next.data[:])
		switch to := next.destination(); {
		case next.size == 0:
			packets.Put(next)
			return false
		case into == &p.approach && to != 0:
			p.admit(into, next, new(Flow)) // counted when it reaches the replica's link
		case to >= clientHost:
			p.admit(into, next, &p.traffic.ToClients)
		case 0 < to && to <= len(w.ports):
			p.admit(into, next, &p.traffic.ToPeers)
		}
	}
	return true
}

// noteBacklog counts a burst that left more to read as late by the longest that it can have lain in its device.
// That is where packets queue when the pumps have no time to spare.
func (p *port) noteBacklog(more bool, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !more {
		p.emptied = now
		return
	}
	for range burst {
		p.lateness.count(now - p.emptied)
	}
}

// destination is the last byte of the address, or 0 if the packet is not IPv4.
func (p *packet) destination() int {
	if p.size < 20 || p.data[0]>>4 != 4 {
		return 0
	}
	return int(p.data[19])
}

func (p *port) admit(l *link, each *packet, flow *Flow) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.loses(flow):
	case l.admit(each):
		flow.count(each)
		return
	default:
		p.traffic.Dropped++
	}
	packets.Put(each)
}

func (p *port) loses(flow *Flow) bool {
	var share float64
	switch flow {
	case &p.traffic.FromClients:
		share = p.loss.FromClients
	case &p.traffic.ToClients:
		share = p.loss.ToClients
	case &p.traffic.FromPeers:
		share = p.loss.FromPeers
	case &p.traffic.ToPeers:
		share = p.loss.ToPeers
	}
	return share > 0 && rand.Float64() < share
}

func (p *port) release(l *link, now time.Duration, scratch *[]*packet) []*packet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*scratch = l.release(now, (*scratch)[:0])
	return *scratch
}

func (p *port) deliver(to device, each *packet, now time.Duration) {
	to.write(each.data[:each.size])
	p.mutex.Lock()
	p.lateness.count(now - each.due)
	p.mutex.Unlock()
	packets.Put(each)
}
