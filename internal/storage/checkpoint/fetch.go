package checkpoint

import (
	"cmp"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// maxBacklog is how many slices of fetched blobs may wait for the disk.
const maxBacklog = 8

// needsPeers returns a wanted root's checkpoint, unless it is whole or is being saved.
func (s *Store) needsPeers(root checksum.Hash) *checkpoint {
	if c := s.checkpoint(root); c != nil && !c.whole() && !s.saving(c) {
		return c
	}
	return nil
}

// receiving reports whether this round has had a blob lately.
func (c *checkpoint) receiving() bool { return c.changed && c.quiet < retryTicks }

// fetching returns a wanted checkpoint whose repair is making progress, or nil. Such a repair goes
// before a Save, because the replica is waiting for the repair.
func (s *Store) fetching() *checkpoint {
	for _, root := range s.keep.wanted {
		if c := s.needsPeers(root); c != nil {
			if _, refused := c.refused.read(root); !refused && (len(c.todo) > 0 || c.receiving()) {
				return c
			}
		}
	}
	return nil
}

// silences returns for how long a checkpoint's requests have brought nothing, in units of the time that a reply may take.
func (s *Store) silences(c *checkpoint) int {
	if c == nil {
		return 0
	}
	return max(c.ignored, 0) / (decisionTicks + 2*s.requests.huge.read())
}

// inTurn returns the wanted roots in order of priority, but those whose requests bring nothing go last. A peer
// that never answers never refuses either, so the requests that are left for it would fill the window for ever.
func (s *Store) inTurn() []checksum.Hash {
	return slices.SortedStableFunc(slices.Values(s.keep.wanted), func(a, b checksum.Hash) int {
		return cmp.Compare(s.silences(s.checkpoint(a)), s.silences(s.checkpoint(b)))
	})
}

// fetchSome requests missing blobs from peers, until the window of requests in flight is full. A
// wanted root is fetched only when the more urgent roots have nothing to request, and have received no
// blob lately.
func (s *Store) fetchSome() {
	r := &s.requests
	for _, root := range s.inTurn() {
		c := s.needsPeers(root)
		if !r.ticked || c == nil {
			continue
		}
		for c.missing() > 0 {
			if r.inFlight() >= r.window || len(s.outbox) >= maxOutbox || s.blobs.Backlog(maxBacklog) {
				return
			}
			switch seat := r.choose(cmp.Or(r.reachable&^s.early(c), r.reachable)); {
			case r.swamped(seat):
				return
			case len(c.nodes) > 0: // until they are in, nobody knows what else is missing
				s.request(c, &c.nodes)
			case c.partitions.count() > 0:
				if !c.partitions.divided && len(c.todo) == 0 && !r.waitingForNodes(root) {
					c.partitions.divide(s.seat)
				}
				s.request(c, c.partitions.of(seat, s.seat))
			default:
				s.request(c, &c.chunks)
			}
		}
		if c.receiving() {
			return
		}
	}
}

// request sends one request, for the blobs at the front of a queue. It stops at the first blob that
// the chosen peer has already refused.
func (s *Store) request(c *checkpoint, queue *[]want) {
	r := &s.requests
	a := request{root: c.root}
	s.prefetch((*queue)[:min(len(*queue), maxRequestHashes/2)])
	for limit := r.length(); len(*queue) > 0 && len(a.wants) < limit; *queue = (*queue)[1:] {
		w := (*queue)[0]
		// A replica whose disk has failed under it still has most of what it lacks in memory.
		if s.save.snapshot != nil && w.refused == 0 {
			if s.blobs.Backlog(maxBacklog) {
				break
			}
			s.copyBlob(w)
		}
		// The blob may have been fetched for another root. A lookup is costly, so it is made only
		// before the first request and after the last refusal.
		if (w.refused == 0 || r.reachable&^w.refused == 0) && s.arrived(c, w) {
			continue
		}
		// Fetching cannot help if the blob is on disk but is not a valid tree node, or if the want's
		// height is corrupt. In the second case the round's balance is not zero, and the round is
		// repeated.
		if w.isNode() && s.blobs.Has(w.hash) || w.height > merkle.Height {
			w.refused = math.MaxUint16
		}
		hopes := r.reachable &^ w.refused
		if hopes == 0 {
			c.giveUp(w, s.seat)
			continue
		}
		if len(a.wants) == 0 {
			if a.seat = r.choose(hopes); r.refusing&(1<<a.seat) != 0 && c.partitions.count() == 0 {
				limit = maxRequestHashes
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

func (s *Store) prefetch(wants []want) {
	s.blobs.Prefetch(len(wants), func(i int) checksum.Hash { return wants[i].hash })
}

// giveUp strikes off a want that every reachable peer has refused.
func (c *checkpoint) giveUp(w want, self int) {
	c.refusers &= w.refused &^ (1 << self)
	c.balance -= w.weight()
	c.blind = c.blind || w.isNode()
	c.givenUp += int64(math.Pow(merkle.Fanout, float64(min(w.height, merkle.Height))))
}

// take handles a peer's response: it buffers the blobs that match a requested hash for writing, and
// queues again the blobs that are still missing.
func (s *Store) take(from int, response message) {
	a, ok := s.requests.answered(from, response, s.blobs.Slice())
	if !ok {
		return
	}
	s.prefetch(a.wants)
	for _, blob := range response.blobs {
		hash := s.blobs.Key().Of(blob)
		if i := slices.IndexFunc(a.wants, func(w want) bool { return w.hash == hash }); i >= 0 {
			if w := a.wants[i]; s.blobs.Add(hash, int(w.height), blob) && !w.isNode() {
				s.preloadCache.put(w.number, blob, s.blobs.Cap())
			}
		}
	}
	c := s.checkpoint(a.root)
	if a.late || c == nil {
		return
	}
	lacksAll, lacked := slices.Contains(response.hashes, a.checksum), 0
	// A refusal lasts for the round. If the refusal of a peer that is still fetching its partition
	// counted, every requester would have to fetch that whole partition from the source.
	early := lacksAll && c.partitions.fetchers>>from&1 != 0 && s.sharing(c)
	for _, w := range a.wants {
		switch {
		case early && !w.isNode() && w.refused == 0:
			c.requeue(w, s.seat)
		case lacksAll || slices.Contains(response.hashes, w.hash):
			w.refused |= 1 << from
			lacked++
			c.requeue(w, s.seat)
		case !s.arrived(c, w):
			c.requeue(w, s.seat)
		}
	}
	c.partitions.record(from, len(response.blobs), lacked)
	if len(response.hashes) > 0 {
		c.extendDecision(decisionTicks)
	}
}

// arrived settles a missing blob if it has come, by whatever way.
func (s *Store) arrived(c *checkpoint, w want) bool {
	if w.isNode() {
		if size, _ := s.blobs.Size(w.hash); size != merkle.NodeSize {
			return false
		}
		c.todo = append(c.todo, w)
	} else if !s.settle(c, w) {
		return false
	}
	c.change()
	c.quiet, c.ignored = 0, 0
	return true
}

func (c *checkpoint) requeue(w want, self int) {
	switch {
	case w.isNode():
		c.nodes = append(c.nodes, w)
	case w.refused == 0:
		c.partitions.putBack(w, self)
	default:
		c.chunks = append(c.chunks, w)
	}
}

func (s *Store) tickFetch(reachable uint16) {
	s.requests.reachable, s.requests.ticked = reachable, true
	s.remind()
	for _, a := range s.requests.tick() {
		if c := s.checkpoint(a.root); c != nil {
			for _, w := range a.wants {
				c.requeue(w, s.seat)
			}
		}
	}
}

// remind sends every peer an empty request, which renews the peer's pin on the checkpoint that is
// being fetched. A peer that was slow once may get no requests for longer than a pin lasts, and
// over minutes that happens to every peer.
func (s *Store) remind() {
	r := &s.requests
	if r.reminded++; r.reminded < peerPinTicks/4 {
		return
	}
	r.reminded = 0
	i := slices.IndexFunc(s.keep.wanted, r.waiting)
	for seat := 0; seat < maxSeats && i >= 0 && len(s.outbox) < maxOutbox; seat++ {
		if r.reachable&(1<<seat) != 0 {
			s.outbox = append(s.outbox, r.send(request{seat: seat, root: s.keep.wanted[i]}))
		}
	}
}
