package shelf

import (
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	maxSeats = 16

	minWindow   = 4 // asks in flight, each of which counts once for every askHashes
	maxWindow   = 128
	minPatience = 8 // ticks before an ask is made again
	maxAge      = 200
	maxOutbox   = 4 * maxWindow
	maxBacklog  = 8 // slices of fetched pieces that may wait for the disk
)

// repair is the asking side of the exchange with peers.
//
// The window follows delay. A queue on a slow link delays every reply, and the
// clients' traffic with them, while a busy peer delays only its own; so the
// window shrinks in a tick when even the quickest reply was slow.
type repair struct {
	reachable uint16
	ticked    bool // reachable is known
	nonce     uint64
	reminded  uint8 // ticks since peers were reminded
	asks      []ask
	outbox    []Message

	window   int
	quick    bool          // a reply in this tick was
	slowest  int           // the age of recent replies
	refusing uint16        // the seats whose last reply gave nothing
	penalty  [maxSeats]int // for silence or refusal; counts like asks in flight
}

// shares divides the chunks among the seats. Each fetches its own share first, and
// asks a peer that lacks things too for that peer's. So when many are refilled
// from a few, they soon fetch from each other.
type shares struct {
	wants [9][]want
	needy uint16
}

// shareRun is how many slots in a row go to one share, so that they are read together.
const shareRun = 1 << 10

func (h *shares) add(w want) {
	share := &h.wants[int(w.number/shareRun)%len(h.wants)]
	*share = append(*share, w)
}

func (h *shares) count() (n int) {
	for _, share := range h.wants {
		n += len(share)
	}
	return n
}

// of returns the share to ask of a peer, or else the longest.
func (h *shares) of(peer, self int) *[]want {
	if peer < 0 || h.needy>>peer&1 == 0 {
		peer = self
	}
	best := &h.wants[peer%len(h.wants)]
	if len(*best) == 0 {
		for i := range h.wants {
			if len(h.wants[i]) > len(*best) {
				best = &h.wants[i]
			}
		}
	}
	return best
}

type ask struct {
	nonce    uint64
	seat     int
	root     sum.Hash
	wants    []want
	checksum sum.Hash
	age      int
	late     bool // its wants have been taken back, but its pieces are still welcome
}

// Messages returns what is to be sent, once.
func (s *Shelf) Messages() []Message {
	messages := s.repair.outbox
	s.repair.outbox = nil
	return messages
}

// Receive takes a message from the shelf in another seat, and does not keep data.
func (s *Shelf) Receive(from int, data []byte) {
	if s.err != nil || from < 0 || from >= maxSeats {
		return
	}
	defer s.catch()
	switch m := decode(data); m.kind {
	case askKind:
		s.serve(from, m, sum.Of(data))
	case giveKind:
		s.counters.BytesReceived += uint64(len(data))
		s.take(from, m)
		s.ask()
	}
}

func (s *Shelf) serve(to int, m message, checksum sum.Hash) {
	if len(s.repair.outbox) >= maxOutbox {
		return
	}
	if s.holds(m.root) && (s.lentTicks == 0 || s.lent == m.root) {
		s.lent, s.lentTicks = m.root, loanTicks
	}
	var here, lacking []sum.Hash
	size, most := 0, s.slice/4*min(max(len(m.hashes)/(2*askHashes), 1), 4)
	for i := 0; i < len(m.hashes) && size <= most; i++ {
		if e := s.pieces.find(m.hashes[i]); e != nil {
			here, size = append(here, e.hash), size+e.span()
		} else {
			lacking = append(lacking, m.hashes[i])
		}
	}
	reply := slices.Grow(begin(giveKind, m.nonce), size)
	empty := len(reply)
	s.pieces.read(here, func(_ int, piece []byte) { reply = appendGiven(reply, piece) })
	s.noteLosses()
	switch {
	case s.snapshot != nil && s.saved == m.root: // what is on its way here from memory is not refused
	case len(here) == 0:
		reply = appendLacking(reply, checksum)
	default:
		for _, hash := range lacking {
			reply = appendLacking(reply, hash)
		}
	}
	if len(reply) > empty {
		s.counters.BytesServed += uint64(len(reply))
		s.repair.outbox = append(s.repair.outbox, Message{to, reply})
	}
}

func (s *Shelf) take(from int, m message) {
	r := &s.repair
	i := slices.IndexFunc(r.asks, func(a ask) bool { return a.nonce == m.nonce && a.seat == from })
	if i < 0 {
		return
	}
	a := r.asks[i]
	r.asks = slices.Delete(r.asks, i, i+1)
	r.quick, r.slowest = r.quick || a.age <= 1, max(r.slowest-1, a.age)
	if len(m.pieces) == 0 {
		r.penalty[from], r.refusing = maxWindow/4, r.refusing|1<<from
	} else {
		r.refusing &^= 1 << from
	}
	s.pieces.index.warm(len(a.wants), func(i int) sum.Hash { return a.wants[i].hash })
	for _, piece := range m.pieces {
		hash := sum.Of(piece)
		if j := slices.IndexFunc(a.wants, func(w want) bool { return w.hash == hash }); j >= 0 && s.pieces.find(hash) == nil {
			w := a.wants[j]
			if s.pieces.stage(hash, int(w.height), piece); w.height == 0 {
				s.stash.put(w, piece, &s.pieces)
			}
		}
	}
	c := s.checkpoint(a.root)
	if a.late || c == nil {
		return
	}
	all := slices.Contains(m.hashes, a.checksum)
	for _, w := range a.wants {
		if all || slices.Contains(m.hashes, w.hash) {
			w.refused |= 1 << from
			c.requeue(w)
		} else if !s.arrived(c, w) {
			c.requeue(w)
		}
	}
	if len(m.hashes) > 0 {
		c.shares.needy |= 1 << from
		c.renewVerdict()
	}
}

// arrived settles a missing piece if it has come, by whatever way.
func (s *Shelf) arrived(c *checkpoint, w want) bool {
	e := s.pieces.find(w.hash)
	switch {
	case e == nil || w.height > 0 && !e.isNode():
		return false
	case w.height > 0:
		c.todo = append(c.todo, w)
	default:
		s.visit(c, w, nil)
	}
	c.change()
	c.quiet = 0
	return true
}

func (c *checkpoint) requeue(w want) {
	if w.height > 0 {
		c.nodes = append(c.nodes, w)
	} else {
		c.chunks = append(c.chunks, w)
	}
}

// ask fills the window. A root gets a turn when those before it need nothing
// now and have had nothing for a while.
func (s *Shelf) ask() {
	r := &s.repair
	for _, root := range s.wanted {
		c := s.checkpoint(root)
		if !r.ticked || c == nil || c.whole() || s.saving(c) {
			continue
		}
		// Nodes go first: until they are in, nobody knows what else is missing.
		for len(c.nodes)+c.shares.count()+len(c.chunks) > 0 {
			if r.inFlight() >= r.window || len(r.outbox) >= maxOutbox || s.pieces.backlog(maxBacklog*s.slice) {
				return
			}
			switch seat := r.choose(r.reachable); {
			case r.swamped(seat):
				return
			case len(c.nodes) > 0:
				s.askOnce(c, &c.nodes)
			case c.shares.count() > 0:
				s.askOnce(c, c.shares.of(seat, s.seat))
			default:
				s.askOnce(c, &c.chunks)
			}
		}
		if c.changed && c.quiet < retryTicks {
			return
		}
	}
}

// askOnce takes wants from the front of a queue for as long as one peer will do for them.
func (s *Shelf) askOnce(c *checkpoint, queue *[]want) {
	r := &s.repair
	a := ask{root: c.root}
	s.pieces.index.warm(min(len(*queue), maxAskHashes/2), func(i int) sum.Hash { return (*queue)[i].hash })
	// A peer reads neighbors together, so on a fast link asks are long rather than many.
	for limit := askHashes * min(max(r.window/8, 1), 8); len(*queue) > 0 && len(a.wants) < limit; *queue = (*queue)[1:] {
		w := (*queue)[0]
		// A replica whose disk has failed under it still has most of what it lacks in memory.
		if s.snapshot != nil && w.refused == 0 {
			if s.pieces.backlog(maxBacklog * s.slice) {
				break
			}
			s.copyPiece(w)
		}
		// It may have come for another root. Looking is dear, so look first and last.
		if (w.refused == 0 || r.reachable&^w.refused == 0) && s.arrived(c, w) {
			continue
		}
		// A piece that is here, and is not the node that it should be, is past help.
		if w.height > 0 && s.pieces.find(w.hash) != nil {
			w.refused = math.MaxUint16
		}
		if r.reachable&^w.refused == 0 {
			c.refusers &= w.refused &^ (1 << s.seat)
			c.balance -= w.weight()
			c.blind = c.blind || w.height > 0
			continue
		}
		if len(a.wants) == 0 {
			if a.seat = r.choose(r.reachable &^ w.refused); r.refusing&(1<<a.seat) != 0 && c.shares.count() == 0 {
				limit = maxAskHashes
			}
		} else if w.refused&(1<<a.seat) != 0 {
			break
		}
		a.wants = append(a.wants, w)
	}
	if len(a.wants) > 0 {
		r.nonce++
		data := encodeAsk(r.nonce, a.root, a.wants)
		a.nonce, a.checksum = r.nonce, sum.Of(data)
		r.asks, r.outbox = append(r.asks, a), append(r.outbox, Message{a.seat, data})
	}
}

// choose returns the least busy of these seats, and takes equals in turn.
func (r *repair) choose(seats uint16) int {
	load, best := r.penalty, -1
	for _, a := range r.asks {
		if !a.late {
			load[a.seat]++
		}
	}
	for i := range uint64(maxSeats) {
		if seat := int((r.nonce + i) % maxSeats); seats&(1<<seat) != 0 && (best < 0 || load[seat] < load[best]) {
			best = seat
		}
	}
	return best
}

// swamped reports whether a peer is slow to answer what it has been asked already.
// The window does not show it while others answer quickly.
func (r *repair) swamped(seat int) bool {
	count, oldest := 0, 0
	for _, a := range r.asks {
		if a.seat == seat && !a.late {
			count, oldest = count+1, max(oldest, a.age)
		}
	}
	return count >= 2 && oldest > 0 || count >= 4
}

func (r *repair) inFlight() (n int) {
	for _, a := range r.asks {
		if !a.late {
			n += min((len(a.wants)+askHashes-1)/askHashes, max(r.window/8, 1))
		}
	}
	return n
}

func (r *repair) inBulk() bool { return r.inFlight() >= minWindow }

// asking reports whether a round waits for a reply.
func (r *repair) asking(root sum.Hash, forNodes bool) bool {
	return slices.ContainsFunc(r.asks, func(a ask) bool {
		return !a.late && a.root == root && (!forNodes || a.wants[0].height > 0)
	})
}

// forget detaches the asks of a round that is over.
func (r *repair) forget(root sum.Hash) {
	for i := range r.asks {
		r.asks[i].late = r.asks[i].late || r.asks[i].root == root
	}
}

// remind asks every peer for nothing, which renews its loan of the checkpoint that
// is being fetched. One that was slow once may not be asked for pieces for longer
// than a loan lasts, and over minutes that happens to them all.
func (s *Shelf) remind() {
	r := &s.repair
	if r.reminded++; r.reminded < loanTicks/4 {
		return
	}
	r.reminded = 0
	i := slices.IndexFunc(s.wanted, func(root sum.Hash) bool { return r.asking(root, false) })
	for seat := 0; seat < maxSeats && i >= 0 && len(r.outbox) < maxOutbox; seat++ {
		if r.reachable&(1<<seat) != 0 {
			r.nonce++
			r.outbox = append(r.outbox, Message{seat, encodeAsk(r.nonce, s.wanted[i], nil)})
		}
	}
}

func (s *Shelf) tickRepair(reachable uint16) {
	r := &s.repair
	r.reachable, r.ticked = reachable, true
	s.remind()
	if r.quick {
		r.window += r.window / 2
	} else {
		r.window -= r.window / 4
	}
	r.window, r.quick = min(max(r.window, minWindow), maxWindow), false
	r.slowest = min(max(r.slowest, 0), maxAge/4)
	for seat, penalty := range r.penalty {
		r.penalty[seat] = min(max(penalty, 1), maxWindow) - 1
	}
	for i := range r.asks {
		a := &r.asks[i]
		a.age = min(max(a.age, 0), maxAge) + 1
		if a.late || a.age <= minPatience+2*r.slowest && reachable&(1<<uint(a.seat)) != 0 {
			continue
		}
		a.late, r.penalty[a.seat] = true, maxWindow
		if c := s.checkpoint(a.root); c != nil {
			for _, w := range a.wants {
				c.requeue(w)
			}
		}
	}
	excess := len(r.asks) - 4*maxWindow
	r.asks = slices.DeleteFunc(r.asks, func(a ask) bool {
		excess--
		return a.late && (a.age > maxAge || excess >= 0)
	})
}
