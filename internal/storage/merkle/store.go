// Package merkle is an ordered map of byte strings that detects corruption of its own memory.
//
// Records are stored in chunks, and each chunk states the range of keys that it covers. Chunks
// occupy numbered slots under a hash tree. Every access hashes the chunk's bytes and verifies the
// path up to the root. Everything else (the index of keys, the free slots, the allocator) is
// derived data, which can only point to a chunk that is then verified. A single flipped bit in a
// chunk or the tree is mended as it is found.
//
// The same writes give the same chunks in the same slots, and so the same root, whether a store
// applied all the writes or was loaded from a checkpoint on the way.
//
// The owner makes a [Store] with [New], [Load] or [Cold], reads and writes it, and checks [Store.Err]
// before it trusts the results. It calls [Store.Scrub] periodically to find corruption in data that
// nobody reads, and [Store.Snapshot] to begin a checkpoint. A Store is not safe for concurrent use.
// Only a [Snapshot] may be handed to another goroutine.
package merkle

import (
	"bytes"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

var errClosed = errors.New("store is closed")

// DefaultChunkSize is the ChunkSize of a real replica.
const DefaultChunkSize = 4096

// Options configure a store. Only Key is required.
type Options struct {
	// Key hashes the chunks and the nodes. It must be the same on every replica.
	Key checksum.Key
	// ChunkSize is the size in bytes above which a chunk splits. It shapes the
	// root, so it must be the same on every replica.
	ChunkSize int
	// OffHeap keeps chunks in mapped memory, out of the garbage collector's
	// sight. Such a store must be closed, or reused by Load. A real replica always sets it, since
	// the collector would otherwise let garbage grow with the state; that gain was not measured by
	// itself. It is off in tests and the simulator, which drop their stores unclosed. It has no
	// entry in the journal but the store's: journal/storage/keep-state-in-chunks-under-a-fixed-tree.md.
	OffHeap bool
}

// Store is the map. Once a check has failed, Err returns the failure permanently, reads find
// nothing and writes do nothing.
type Store struct {
	chunkSize int
	size      int64
	chunks    int64
	lost      int    // chunks that stand in for lost ranges
	checksum  uint64 // of the four numbers above, which the hash tree does not cover

	tree   tree
	blocks []block // by slot: where the chunk's bytes are
	taken  bitmap  // the slots that hold a chunk
	index  index
	arena  arena
	run    run
	meter  meter
	undo   undoLog

	cold    *cold // nil once the store has read all of itself
	changed tracker

	rereader rereader

	snapshots []*Snapshot
	closed    *Snapshot // the snapshot closed last, whose memory the next snapshot may reuse
	scrubbed  scrubber
	guesses   uint64
	watching  bool // during Watch, until a scan finds a change
	scratch   [2][]byte
	err       error
}

// New returns an empty store.
func New(options Options) *Store {
	s := blank(options)
	s.write(s.claim(nil), appendHeader(nil, false, nil, nil))
	return s
}

func blank(options Options) *Store {
	s := &Store{chunkSize: DefaultChunkSize, tree: tree{key: options.Key}, index: newIndex(), arena: arena{offHeap: options.OffHeap}}
	if options.ChunkSize > 0 {
		s.chunkSize = options.ChunkSize
	}
	s.checksum = s.sum()
	return s
}

// Close frees the store's memory. Nobody may be reading one of its snapshots.
func (s *Store) Close() {
	s.revokeSnapshots()
	s.arena.close()
	*s = Store{err: errClosed}
}

// Err returns the first failed check. The caller must then discard what it
// computed since it last saw nil, and load a checkpoint.
func (s *Store) Err() error { return s.err }

// Root returns the hash of the whole content, or zero after a failed check. Its
// cost is in proportion to the chunks written since the last call.
func (s *Store) Root() checksum.Hash {
	if s.err != nil {
		return checksum.Hash{}
	}
	defer s.catch()
	s.endRun()
	check(s.tree.settle(), "the root does not match the tree")
	return s.tree.root
}

// Hash returns the hash of some bytes under the store's key, or zero after a failed check.
func (s *Store) Hash(data []byte) checksum.Hash {
	if s.err != nil {
		return checksum.Hash{}
	}
	defer s.catch()
	return s.tree.key.Of(data)
}

// Size returns the bytes in all chunks: the keys, the values and a few percent
// of framing. It is the same on every replica.
func (s *Store) Size() int64 {
	if s.err != nil {
		return 0
	}
	defer s.catch()
	s.account(0, 0)
	return s.size
}

// MaxChunks is how many chunks a store can hold. A write that needs another fails the store, so the owner must stop well before.
const MaxChunks = maxSlots

// Chunks returns the number of chunks. It is the same on every replica.
func (s *Store) Chunks() int64 {
	if s.Size(); s.err != nil { // which verifies all the totals
		return 0
	}
	return s.chunks
}

// Get returns the value of a key. The bytes belong to the store: they must not be changed, and are
// valid only until the next write or Scrub.
func (s *Store) Get(key []byte) (value []byte, found bool) {
	if s.err != nil {
		return nil, false
	}
	defer s.catch()
	r, _ := s.find(key, new(chunk)).seek(key)
	if !r.is(key) {
		return nil, false
	}
	return r.value, true
}

// Scan visits the keys in [from, to) in order, until visit returns false. An empty to means no
// upper bound. The callback may read the store but not write it, and its arguments stay valid as
// long as a result of Get.
func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if s.watching {
		defer func(sum uint64) { s.watching = s.watching && checksum.OfBytes(to) == sum }(checksum.OfBytes(to))
	}
	for scanned, more := 0, true; more && below(from, to); scanned++ {
		s.readAhead(from, to, scanned)
		c, records := s.recordsFrom(from)
		from, more = c.high, len(c.high) > 0
		for r := firstRecord(records); r.size > 0 && s.err == nil; r = firstRecord(records) {
			if !below(r.key, to) || !visit(r.key, r.value) {
				more = false
				break
			}
			s.Charge(1)
			records = records[r.size:]
		}
		s.watching = s.watching && s.unchanged(c.slot)
	}
}

// StartOfLast returns a key from which on [from, to) has more than so many keys, but at most a chunk more. If the range
// has too few, or goOn stops the search, that is from.
// Its bytes stay valid as long as a result of Get. It is not for use in a Run.
func (s *Store) StartOfLast(keys int64, from, to []byte, goOn func() bool) []byte {
	if s.err != nil || len(to) == 0 {
		return from
	}
	defer s.catch()
	for below(from, to) && goOn() {
		c := s.prove(s.slotBefore(to))
		check(bytes.Compare(c.low, to) < 0 && (len(c.high) == 0 || bytes.Compare(to, c.high) <= 0), "the index leads to the wrong neighbor")
		_, end := c.seek(to)
		if keys -= int64(countRecords(c.data[c.start:end])); bytes.Compare(c.low, from) <= 0 {
			break
		} else if to = c.low; keys < 0 {
			return to
		}
	}
	return from
}

// Watch calls a function that only reads, and reports whether all that its scans visited was intact
// throughout. A chunk is proved before its visit, and while it is watched, hashed again afterwards.
func (s *Store) Watch(read func()) (steady bool) {
	s.watching = true
	read()
	steady, s.watching = s.watching, false
	return steady
}

func (s *Store) unchanged(slot uint32) bool {
	defer s.catch()
	return s.err == nil && s.tree.key.Of(s.arena.bytes(s.blocks[slot])) == s.tree.leaf(slot)
}

// recordsFrom is separate from Scan so that a panic in the callback is not caught.
func (s *Store) recordsFrom(key []byte) (of chunk, records []byte) {
	if s.err != nil {
		return chunk{}, nil
	}
	defer s.catch()
	c := s.find(key, new(chunk))
	_, at := c.seek(key)
	return *c, c.data[at:]
}

// find returns the verified chunk that covers a key. During a Run the chunk is in the run's cache,
// and is valid until the next find. Otherwise the chunk is stored in spare.
func (s *Store) find(key []byte, spare *chunk) *chunk {
	c := s.run.holding(key)
	if c == nil {
		c = s.lookUp(key, spare)
	}
	if c.lost {
		s.guesses++
	}
	s.Charge(int64(visitWork + len(c.data)/visitedBytesPerWork))
	return c
}

func (s *Store) lookUp(key []byte, spare *chunk) *chunk {
	slot := s.slotOf(key)
	s.warm(slot)
	s.prefetchSlot(slot)
	coming := unfetched(s.arena.bytes(s.blocks[slot]))
	coming.fetchSome() // the processor fetches the rest while it hashes
	c := spare
	if s.run.on {
		s.prefetchChange(slot)
		c = s.makeRoom()
	}
	*c = s.prove(slot)
	check(c.covers(key), "the index leads to the wrong chunk")
	return c
}

// peek returns a chunk without verifying its hash.
func (s *Store) peek(slot uint32) chunk {
	s.warm(slot)
	return chunkIn(slot, s.arena.bytes(s.blocks[slot]))
}

func chunkIn(slot uint32, data []byte) chunk {
	c, ok := parseChunk(data)
	check(ok, "a chunk has no header")
	c.slot = slot
	return c
}

// prove returns a chunk, after verifying its hash and the path from its slot to the root.
func (s *Store) prove(slot uint32) chunk {
	c := chunkIn(slot, s.intact(slot))
	s.chargeHash(len(c.data))
	// A run will most likely write here, and then need not check the path again.
	check(s.tree.climb(slot, s.run.on), "a node of the tree does not match its hash")
	return c
}

// account verifies the checksum of the totals, and then adds to them.
func (s *Store) account(size int64, lost int) {
	check(s.checksum == s.sum(), "the totals do not match their checksum")
	s.size += size
	s.lost += lost
	s.checksum = s.sum()
}

// countChunks is account for the number of chunks.
func (s *Store) countChunks(more int) {
	s.account(0, 0)
	s.chunks += int64(more)
	s.checksum = s.sum()
}

func (s *Store) sum() uint64 {
	return checksum.OfNumbers(uint64(s.chunkSize), uint64(s.size), uint64(s.chunks), uint64(s.lost))
}

// below reports whether a key comes before the end of a range.
func below(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
