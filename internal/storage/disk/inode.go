package disk

import (
	"math/rand/v2"
	"slices"
)

// inode is a Memory's file. It holds what reads see, and what a crash needs to
// take back the changes that were not synced.
type inode struct {
	name       string
	data       []byte
	version    int64
	syncedSize int
	unsynced   []overwritten
	// undo is the room that their old bytes lie in, which each sync frees.
	undo []byte
}

type overwritten struct {
	offset int
	old    []byte
}

func newInode(name string, data []byte) *inode {
	return &inode{name: name, data: slices.Clone(data), syncedSize: len(data)}
}

func (n *inode) resize(size int) {
	n.version++
	if size > len(n.data) {
		n.data = append(n.data, make([]byte, size-len(n.data))...)
	}
	n.data = n.data[:size]
}

func (n *inode) write(p []byte, offset int) {
	n.resize(max(len(n.data), offset+len(p)))
	n.remember(offset, offset+len(p))
	copy(n.data[offset:], p)
}

func (n *inode) truncate(size int) {
	if size < len(n.data) {
		n.remember(size, len(n.data))
	}
	n.resize(size)
}

func (n *inode) remember(from, to int) {
	n.undo = append(n.undo, n.data[from:to]...)
	n.unsynced = append(n.unsynced, overwritten{from, n.undo[len(n.undo)-(to-from):]})
}

func (n *inode) settle() {
	clear(n.unsynced)
	n.syncedSize, n.unsynced, n.undo = len(n.data), n.unsynced[:0], n.undo[:0]
}

// tear leaves the file as a power cut might.
func (n *inode) tear(random *rand.Rand) {
	size := len(n.data)
	if size != n.syncedSize {
		low, high := min(size, n.syncedSize), max(size, n.syncedSize)
		size = [...]int{low, high, low + random.IntN(high-low+1)}[random.IntN(3)]
	}
	for _, change := range slices.Backward(n.unsynced) {
		n.resize(max(len(n.data), change.offset+len(change.old)))
		change.takeBackPart(n.data[change.offset:], random)
	}
	n.resize(size)
	n.settle()
}

func (o overwritten) takeBackPart(current []byte, random *rand.Rand) {
	switch random.IntN(6) {
	case 0: // all of it landed
	case 1: // none did
		copy(current, o.old)
	case 2: // it stopped at some byte
		cut := random.IntN(len(o.old))
		copy(current[cut:], o.old[cut:])
	case 3: // only its end landed
		copy(current, o.old[:random.IntN(len(o.old))])
	default: // some sectors landed; small ones too, since simulated files are small
		sector := [...]int{16, 64, 512}[random.IntN(3)]
		for start := 0; start < len(o.old); {
			end := min(len(o.old), start+sector-(o.offset+start)%sector)
			if random.IntN(2) == 0 {
				copy(current[start:], o.old[start:end])
			}
			start = end
		}
	}
}
