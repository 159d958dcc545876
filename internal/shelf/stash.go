package shelf

import (
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// stash gathers in memory the checkpoint that is wanted most, while it is being
// repaired, so that the first Load has little left to read. Load checks all that
// it finds there, so nothing here needs to be right.
type stash struct {
	options *store.Options // nil once there is no use for it
	store   *store.Store
	// names has the start of the hash of each slot's chunk.
	names []uint64
}

func (t *stash) lacks(w want) bool {
	return t.options != nil && (int(w.number) >= len(t.names) || t.names[w.number] != le.Uint64(w.hash[:]))
}

// put passes over a slot that is beyond what the nodes here could name.
func (t *stash) put(w want, chunk []byte, pieces *pieces) {
	if !t.lacks(w) || int(w.number) >= min(store.Fanout*len(pieces.index.rows), store.MaxSlots) {
		return
	}
	t.names = append(t.names, make([]uint64, max(int(w.number)+1-len(t.names), 0))...)
	t.store, t.names[w.number] = store.Stash(t.store, *t.options, w.number, chunk), le.Uint64(w.hash[:])
}

// take ends the stashing, and returns what there is, which may be nil.
func (t *stash) take() *store.Store {
	taken := t.store
	*t = stash{}
	return taken
}

func (t *stash) close() {
	if taken := t.take(); taken != nil {
		taken.Close()
	}
}

func (s *Shelf) stashes(c *checkpoint) bool {
	return s.stash.options != nil && len(s.wanted) > 0 && s.wanted[0] == c.root
}

// gather stashes some of the chunks that were here all along, and so also finds their rot.
func (s *Shelf) gather(c *checkpoint) {
	if !s.stashes(c) {
		c.unstashed = nil
		return
	}
	hashes := make([]sum.Hash, min(len(c.unstashed), s.slice>>9+4))
	for i := range hashes {
		hashes[i] = c.unstashed[i].hash
	}
	s.pieces.read(hashes, func(i int, chunk []byte) { s.stash.put(c.unstashed[i], chunk, &s.pieces) })
	c.unstashed, s.upkeep.loading = c.unstashed[len(hashes):], watchTicks
	c.renewVerdict()
}
