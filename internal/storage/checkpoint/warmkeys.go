package checkpoint

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// sharedBits is a set of numbers, modulo its size, that any goroutine may use.
type sharedBits []atomic.Uint64

func (b sharedBits) set(n uint32) {
	if len(b) > 0 {
		b[int(n/64)%len(b)].Or(1 << (n % 64))
	}
}

// has is true of every number if the set has no size.
func (b sharedBits) has(n uint32) bool {
	return len(b) == 0 || b[int(n/64)%len(b)].Load()&(1<<(n%64)) != 0
}

// warmKeys is a filter of the keys whose chunks have been read, with one bit for a key. It lets any
// goroutine guess whether a key would wait for the disk. A wrong guess costs only time.
type warmKeys sharedBits

// newWarmKeys has about eight bits for a record of the usual size.
func newWarmKeys(stateSize int64) warmKeys {
	return make(warmKeys, min(max(stateSize, 0)>>11, 1<<25)+64)
}

func bitOf(key []byte) uint32 { return uint32(checksum.OfBytes(key)) }

func (w warmKeys) add(key []byte)      { sharedBits(w).set(bitOf(key)) }
func (w warmKeys) has(key []byte) bool { return sharedBits(w).has(bitOf(key)) }

// addChunk looks at all its bits before it sets any, since only the looks miss the cache side by side.
func (w warmKeys) addChunk(chunk []byte) {
	bits := make([]uint32, 0, 64)
	merkle.EachKey(chunk, func(key []byte) { bits = append(bits, bitOf(key)) })
	for _, bit := range slices.DeleteFunc(bits, sharedBits(w).has) {
		sharedBits(w).set(bit)
	}
}

// CountCold guesses how many of some keys are in chunks that have not been read. A key that does not
// exist counts as cold. Any goroutine may call it.
func (t *Start) CountCold(keys [][]byte) (cold int) {
	for _, key := range keys {
		if !t.warm.has(key) {
			cold++
		}
	}
	return cold
}

// NoteWarm says that some keys are about to be read. Any goroutine may call it.
func (t *Start) NoteWarm(keys [][]byte) {
	for _, key := range keys {
		t.warm.add(key)
	}
}

// Breadth guesses how many of the map's ranges, of some hundred chunks each, a scan of [from, to) would have to read
// beyond the first. Any goroutine may call it.
func (t *Start) Breadth(from, to []byte) int {
	if t.warm == nil {
		return 0
	}
	first, _ := slices.BinarySearchFunc(t.slots.Outline.Firsts, from, bytes.Compare)
	last, _ := slices.BinarySearchFunc(t.slots.Outline.Firsts, to, bytes.Compare)
	return max(last-first, 0)
}
