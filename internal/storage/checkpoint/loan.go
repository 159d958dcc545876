package checkpoint

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

const (
	// A load judges its disk after each trial. The disk is slow if at the pace so far the rest would
	// take over slowLoad, and the loader has been busy for less than one part in idleness. If it is
	// the processor that is slow, borrowing only adds to its work.
	trial    = time.Second
	slowLoad = 10 * time.Second
	idleness = 8
	// Borrowing ends after a term in which the disk gave over worthwhile times as much. The links
	// are then slow, and to fill them would only delay the heartbeats.
	term       = 3 * time.Second
	worthwhile = 8
	// A lender is not asked again while a request to it is late, nor at all once one has been open for overdueTicks.
	overdueTicks = 200
	// maxBorrowed is how many slices may wait for the loader. Requests stop at half of that.
	maxBorrowed = 64
)

// A loan lets a Load from a slow disk take chunks from the peers as well. After a blackout all
// replicas load nearly the same chunks. So the slots are divided into stripes, and the stripes among
// the seats. Each replica first reads its own stripes, which leaves them in its page cache, and asks
// each peer for that peer's stripes. Its disk then goes on with whatever has not come.
//
// A borrowed chunk goes only into memory. The copy on this disk is left to the scrubber, unless the
// disk has shown damage: then the Load reads that too, so that all of it is repaired at once.
//
// Invariant: none is needed. The loader never waits for a peer, and checks every chunk. If it is
// given a chunk twice or never, the Load fails as it does for any damage to memory, and is repeated.
type loan struct {
	hashes  []checksum.Hash
	stripes []stripe
	have    []atomic.Bool // the loader sets these without the Store's lock, which guards the rest

	requests requests
	lenders  uint16 // the reachable seats, but for the overdue and those that lack most of what is asked
	overdue  uint16
	supplied [maxSeats]int    // chunks sent, less those refused
	next     [maxSeats]int    // the stripe to consider next for each lender
	unasked  [maxSeats][]want // their numbers are places in hashes
	arrived  []borrowed
	waiting  int  // the bytes in arrived
	ended    bool // nothing more is asked for
}

// stripe is the places in a loan's hashes of the chunks in one range of slots.
type stripe struct{ number, from, to int }

type borrowed struct {
	place int
	chunk []byte
}

// inStripes divides slots, which are in order, into at most 256 stripes. Their width is a power of two,
// so that checkpoints of nearly the same size have the same stripes. The chunks of a stripe lie
// together in the files of each save.
func inStripes(slots []uint32) (stripes []stripe) {
	shift := max(bits.Len32(slots[len(slots)-1])-8, 0)
	for place, slot := range slots {
		if number := int(slot >> shift); place == 0 || number != stripes[len(stripes)-1].number {
			stripes = append(stripes, stripe{number: number, from: place})
		}
		stripes[len(stripes)-1].to = place + 1
	}
	return stripes
}

// owner returns which of some seats is to read a stripe. A seat keeps its own stripes whoever
// comes or goes, so replicas that disagree on who is there still agree on most.
func (p stripe) owner(seats uint16) int {
	const places = 9
	if seat := p.number % places; seats>>seat&1 != 0 {
		return seat
	}
	for range p.number / places % bits.OnesCount16(seats) {
		seats &= seats - 1
	}
	return bits.TrailingZeros16(seats)
}

// missing lists the chunks of a stripe that the loader has not been given.
func (n *loan) missing(p stripe) (wants []want) {
	for place := p.from; place < p.to; place++ {
		if !n.have[place].Load() {
			wants = append(wants, want{hash: n.hashes[place], number: uint32(place)})
		}
	}
	return wants
}

// chunks is a merkle.ChunkSource that reads without the lock, in the order of the disk. It turns
// to a loan if the disk proves slow and there are peers.
func (l *loader) chunks(hashes []checksum.Hash, slots []uint32, found func(int, []byte)) {
	s, n := l.owner, &loan{hashes: hashes, have: make([]atomic.Bool, len(hashes))}
	began, busy, due, got := s.clock(), time.Duration(0), trial, 0
	give := func(place int, chunk []byte) {
		if !n.have[place].Swap(true) {
			before := s.clock()
			found(place, chunk)
			busy, got = busy+s.clock()-before, got+1
		}
	}
	l.readDisk(hashes, false, give, func() bool {
		if spent := s.clock() - began; spent >= due && got > 0 {
			if due = spent + trial; spent > idleness*busy && spent/time.Duration(got)*time.Duration(len(hashes)-got) > slowLoad {
				l.locked(func() { l.slow = s.requests.reachable != 0 })
			}
		}
		return !l.slow
	})
	if !l.slow {
		return
	}
	n.stripes = inStripes(slots)
	l.locked(func() {
		n.requests.nonce = s.requests.nonce + 1<<63 // far from the fetch's nonces
		s.loan = n
		s.tickLoan()
	})
	defer l.locked(func() { s.loan = nil })
	skipped := l.readStripes(n, give)
	var damaged bool
	if l.locked(func() { damaged = s.counters.BlobsLost > 0 }); damaged {
		l.source(skipped, func(int, []byte) {})
	}
}

// readStripes reads what has not come: first this seat's own stripes, and then the others from the
// last, since the peers are asked from the first. It returns the chunks that came from them.
func (l *loader) readStripes(n *loan, give func(int, []byte)) (skipped []checksum.Hash) {
	began, read, lent := l.owner.clock(), l.read, int64(0)
	// Taking the lock often also leaves the disk to the store, while that reads for a peer.
	collect := func() (seats uint16) {
		var arrived []borrowed
		l.locked(func() { seats, arrived, n.arrived, n.waiting = n.lenders|1<<l.owner.seat, n.arrived, nil, 0 })
		for _, b := range arrived {
			give(b.place, b.chunk)
			skipped, lent = append(skipped, n.hashes[b.place]), lent+int64(len(b.chunk))
		}
		if now := l.owner.clock(); now-began >= term {
			if l.read-read > worthwhile*lent {
				l.locked(func() { n.ended = true })
			}
			began, read, lent = now, l.read, 0
		}
		return seats
	}
	for unread := slices.Clone(n.stripes); len(unread) > 0 && l.err == nil; {
		seats := collect()
		own := slices.IndexFunc(unread, func(p stripe) bool { return p.owner(seats) == l.owner.seat })
		i := (own + len(unread)) % len(unread)
		wants := n.missing(unread[i])
		unread = slices.Delete(unread, i, i+1)
		hashes, before := make([]checksum.Hash, len(wants)), l.read
		for j, w := range wants {
			hashes[j] = w.hash
		}
		l.readDisk(hashes, own >= 0, func(j int, chunk []byte) { give(int(wants[j].number), chunk) }, func() bool {
			if l.read-before >= int64(l.owner.blobs.Slice()/4) {
				before = l.read
				collect()
			}
			return true
		})
	}
	return skipped
}

func (s *Store) tickLoan() {
	n := s.loan
	if n == nil {
		return
	}
	n.requests.reachable = s.requests.reachable
	n.requests.tick() // what a late request never brings is left to the disk
	for _, a := range n.requests.open {
		if a.age >= overdueTicks {
			n.overdue |= 1 << uint(a.seat)
		}
	}
	lenders := s.requests.reachable &^ n.overdue
	for seat, supplied := range n.supplied {
		if supplied < -len(n.hashes)/len(n.stripes) {
			lenders &^= 1 << seat
		}
	}
	if lenders != n.lenders {
		n.lenders, n.next = lenders, [maxSeats]int{}
		clear(n.unasked[:])
	}
	s.borrowSome()
}

// borrowSome asks the lenders for chunks of their stripes, until the window is full.
func (s *Store) borrowSome() {
	n := s.loan
	r := &n.requests
	room, seats := !n.ended && n.waiting < maxBorrowed/2*s.blobs.Slice(), n.lenders
	for _, a := range r.open {
		if a.late {
			seats &^= 1 << uint(a.seat)
		}
	}
	for room && seats != 0 && r.inFlight() < r.window && len(s.outbox) < maxOutbox {
		seat := r.choose(seats)
		wants := &n.unasked[seat]
		for ; len(*wants) == 0 && n.next[seat] < len(n.stripes); n.next[seat]++ {
			if p := n.stripes[n.next[seat]]; p.owner(n.lenders|1<<s.seat) == seat {
				*wants = n.missing(p)
			}
		}
		if len(*wants) == 0 || r.swamped(seat) {
			seats &^= 1 << seat
			continue
		}
		count := min(len(*wants), r.length())
		s.outbox = append(s.outbox, r.send(request{seat: seat, wants: (*wants)[:count:count]}))
		*wants = (*wants)[count:]
	}
}

// takeLoan handles a response if it is to a borrower's request. What the lender lacks is left to the disk.
func (s *Store) takeLoan(from int, response message) {
	n := s.loan
	if n == nil {
		return
	}
	a, ok := n.requests.answered(from, response, s.blobs.Slice())
	if !ok {
		return
	}
	lacksAll := slices.Contains(response.hashes, a.checksum)
	rest := slices.DeleteFunc(a.wants, func(w want) bool { return lacksAll || slices.Contains(response.hashes, w.hash) })
	n.supplied[from] += len(response.blobs) - (len(a.wants) - len(rest))
	for _, blob := range response.blobs {
		hash := s.blobs.Key().Of(blob)
		if i := slices.IndexFunc(rest, func(w want) bool { return w.hash == hash }); i >= 0 && merkle.WellFormed(blob) {
			if n.waiting < maxBorrowed*s.blobs.Slice() {
				n.arrived, n.waiting = append(n.arrived, borrowed{int(rest[i].number), slices.Clone(blob)}), n.waiting+len(blob)
			}
			rest = slices.Delete(rest, i, i+1)
		}
	}
	if len(rest) > 0 && len(rest) < len(a.wants) { // the reply had no room for them
		n.unasked[from] = append(rest, n.unasked[from]...)
	}
	s.borrowSome()
}
