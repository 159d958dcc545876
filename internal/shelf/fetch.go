package shelf

import (
	"cmp"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// maxBacklog is how many slices of fetched pieces may wait for the disk.
const maxBacklog = 8

// needsPeers returns a wanted root's checkpoint, unless it is whole or is being saved.
func (s *Shelf) needsPeers(root sum.Hash) *checkpoint {
	if c := s.checkpoint(root); c != nil && !c.whole() && !s.saving(c) {
		return c
	}
	return nil
}

// receiving reports whether this round has had a piece lately.
func (c *checkpoint) receiving() bool { return c.changed && c.quiet < retryTicks }

// fetching returns a wanted checkpoint whose repair is getting on, if there is one.
// The replica waits for that, and a Save can wait too.
func (s *Shelf) fetching() *checkpoint {
	for _, root := range s.keep.wanted {
		if c := s.needsPeers(root); c != nil {
			if _, refused := c.refused.read(root); !refused && (len(c.todo) > 0 || c.receiving()) {
				return c
			}
		}
	}
	return nil
}

// fetchSome fills the window. A root gets a turn when those before it need nothing
// now and have had nothing for a while.
func (s *Shelf) fetchSome() {
	r := &s.asks
	for _, root := range s.keep.wanted {
		c := s.needsPeers(root)
		if !r.ticked || c == nil {
			continue
		}
		for c.missing() > 0 {
			if r.inFlight() >= r.window || len(s.outbox) >= maxOutbox || s.pieces.Backlog(maxBacklog) {
				return
			}
			switch seat := r.choose(cmp.Or(r.reachable&^s.early(c), r.reachable)); {
			case r.swamped(seat):
				return
			case len(c.nodes) > 0: // until they are in, nobody knows what else is missing
				s.ask(c, &c.nodes)
			case c.shares.count() > 0:
				if !c.shares.divided && len(c.todo) == 0 && !r.waitingForNodes(root) {
					c.shares.divide(s.seat)
				}
				s.ask(c, c.shares.of(seat, s.seat))
			default:
				s.ask(c, &c.chunks)
			}
		}
		if c.receiving() {
			return
		}
	}
}

// ask takes wants from the front of a queue for as long as one peer will do for them.
func (s *Shelf) ask(c *checkpoint, queue *[]want) {
	r := &s.asks
	a := ask{root: c.root}
	s.prefetch((*queue)[:min(len(*queue), maxAskHashes/2)])
	for limit := r.length(); len(*queue) > 0 && len(a.wants) < limit; *queue = (*queue)[1:] {
		w := (*queue)[0]
		// A replica whose disk has failed under it still has most of what it lacks in memory.
		if s.save.snapshot != nil && w.refused == 0 {
			if s.pieces.Backlog(maxBacklog) {
				break
			}
			s.copyPiece(w)
		}
		// It may have come for another root. Looking is dear, so look first and last.
		if (w.refused == 0 || r.reachable&^w.refused == 0) && s.arrived(c, w) {
			continue
		}
		// A piece that is here, and is not the node that it should be, is past help.
		// So is a want whose height has rotted, and the round's balance will show it.
		if w.isNode() && s.pieces.Has(w.hash) || w.height > store.Height {
			w.refused = math.MaxUint16
		}
		hopes := r.reachable &^ w.refused
		if hopes == 0 {
			c.giveUp(w, s.seat)
			continue
		}
		if len(a.wants) == 0 {
			if a.seat = r.choose(hopes); r.refusing&(1<<a.seat) != 0 && c.shares.count() == 0 {
				limit = maxAskHashes
			}
		} else if w.refused&(1<<a.seat) != 0 {
			break
		}
		a.wants = append(a.wants, w)
	}
	if len(a.wants) > 0 {
		s.outbox = append(s.outbox, r.send(a))
	}
}

func (s *Shelf) prefetch(wants []want) {
	s.pieces.Prefetch(len(wants), func(i int) sum.Hash { return wants[i].hash })
}

// giveUp strikes off a want that every reachable peer has refused.
func (c *checkpoint) giveUp(w want, self int) {
	c.refusers &= w.refused &^ (1 << self)
	c.balance -= w.weight()
	c.blind = c.blind || w.isNode()
}

// take stages what a peer has given, and puts back the wants that are still open.
func (s *Shelf) take(from int, give message) {
	a, ok := s.asks.answered(from, give, s.pieces.Slice())
	if !ok {
		return
	}
	s.prefetch(a.wants)
	for _, piece := range give.pieces {
		hash := sum.Of(piece)
		if i := slices.IndexFunc(a.wants, func(w want) bool { return w.hash == hash }); i >= 0 {
			if w := a.wants[i]; s.pieces.Add(hash, int(w.height), piece) && !w.isNode() {
				s.stash.put(w.number, piece, s.pieces.Cap())
			}
		}
	}
	c := s.checkpoint(a.root)
	if a.late || c == nil {
		return
	}
	lacksAll, lacked := slices.Contains(give.hashes, a.checksum), 0
	// A refusal lasts for the round. If a fellow's counted while it was still fetching its
	// share, all of that would have to come from the source once more for each who asked.
	early := lacksAll && c.shares.needy>>from&1 != 0 && s.sharing(c)
	for _, w := range a.wants {
		switch {
		case early && !w.isNode() && w.refused == 0:
			c.requeue(w, s.seat)
		case lacksAll || slices.Contains(give.hashes, w.hash):
			w.refused |= 1 << from
			lacked++
			c.requeue(w, s.seat)
		case !s.arrived(c, w):
			c.requeue(w, s.seat)
		}
	}
	c.shares.note(from, len(give.pieces), lacked)
	if len(give.hashes) > 0 {
		c.extendVerdict(verdictTicks)
	}
}

// arrived settles a missing piece if it has come, by whatever way.
func (s *Shelf) arrived(c *checkpoint, w want) bool {
	if w.isNode() {
		if size, _ := s.pieces.Size(w.hash); size != store.NodeSize {
			return false
		}
		c.todo = append(c.todo, w)
	} else if !s.settle(c, w) {
		return false
	}
	c.change()
	c.quiet = 0
	return true
}

func (c *checkpoint) requeue(w want, self int) {
	switch {
	case w.isNode():
		c.nodes = append(c.nodes, w)
	case w.refused == 0:
		c.shares.putBack(w, self)
	default:
		c.chunks = append(c.chunks, w)
	}
}

func (s *Shelf) tickFetch(reachable uint16) {
	s.asks.reachable, s.asks.ticked = reachable, true
	s.remind()
	for _, a := range s.asks.tick() {
		if c := s.checkpoint(a.root); c != nil {
			for _, w := range a.wants {
				c.requeue(w, s.seat)
			}
		}
	}
}

// remind asks every peer for nothing, which renews its loan of the checkpoint that
// is being fetched. One that was slow once may not be asked for pieces for longer
// than a loan lasts, and over minutes that happens to them all.
func (s *Shelf) remind() {
	r := &s.asks
	if r.reminded++; r.reminded < loanTicks/4 {
		return
	}
	r.reminded = 0
	i := slices.IndexFunc(s.keep.wanted, r.waiting)
	for seat := 0; seat < maxSeats && i >= 0 && len(s.outbox) < maxOutbox; seat++ {
		if r.reachable&(1<<seat) != 0 {
			s.outbox = append(s.outbox, r.send(ask{seat: seat, root: s.keep.wanted[i]}))
		}
	}
}
