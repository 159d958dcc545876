package merkle

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// The tree has a fixed shape, so that its root depends on the leaves alone. A
// node is the hashes of its children side by side. The zero hash stands for a
// free slot, and for a node with nothing under it.
const (
	// Fanout is the number of children of a node.
	Fanout = 16
	// Height is the height of the root. A chunk has height 0.
	Height = 6
	// NodeSize is the length of a node in bytes.
	NodeSize = Fanout * hashSize
	// maxSlots is the number of leaves.
	maxSlots = 1 << (4 * Height)

	hashSize = len(checksum.Hash{})
)

// Child returns the i-th hash in a node.
func Child(node []byte, i int) checksum.Hash { return checksum.Hash(node[i*hashSize:]) }

func (t *tree) hashNode(node []byte) checksum.Hash {
	if node[0] == 0 && [NodeSize]byte(node) == [NodeSize]byte{} {
		return checksum.Hash{}
	}
	return t.key.Of(node)
}

// Invariant: a node matches the hash in its parent unless the node is dirty, and it matched when it
// became dirty. So corruption cannot enter a new root undetected, except between a write and the
// next settle.
type tree struct {
	key    checksum.Key
	levels [Height]level // from the bottom
	root   checksum.Hash
	mended uint32 // bits, here or in chunks; see mend.go
}

type level struct {
	nodes []byte
	// Node n is dirty if dirty[place[n]] == n. With this encoding one corrupt number cannot make a
	// node look dirty, and no corruption can while the list is empty.
	dirty []uint32
	place []uint32
}

func (l *level) node(n uint32) []byte { return l.nodes[int(n)*NodeSize : int(n+1)*NodeSize] }

func (l *level) hash(i uint32) *checksum.Hash { return (*checksum.Hash)(l.nodes[int(i)*hashSize:]) }

func (l *level) isDirty(n uint32) bool {
	return len(l.dirty) > 0 && uint(l.place[n]) < uint(len(l.dirty)) && l.dirty[l.place[n]] == n
}

func (t *tree) leaf(slot uint32) checksum.Hash { return *t.levels[0].hash(slot) }

// above returns where the hash of a level's n-th node is kept.
func (t *tree) above(level int, n uint32) *checksum.Hash {
	if level == Height-1 {
		return &t.root
	}
	return t.levels[level+1].hash(n)
}

// grow makes room for a slot.
func (t *tree) grow(slot uint32) {
	for i := range t.levels {
		slot /= Fanout
		l := &t.levels[i]
		if more := int(slot) + 1 - len(l.place); more > 0 {
			l.nodes = append(l.nodes, make([]byte, more*NodeSize)...)
			l.place = append(l.place, make([]uint32, more)...)
		}
	}
}

// proves checks the path from a slot up to the root, or to a dirty node.
func (t *tree) proves(slot uint32) bool { return t.climb(slot, false) }

// set changes a leaf, unless its path fails the check.
func (t *tree) set(slot uint32, hash checksum.Hash) bool {
	if !t.climb(slot, true) {
		return false
	}
	*t.levels[0].hash(slot) = hash
	return true
}

// climb verifies the path from a slot up to the root or to a dirty node, and optionally marks the
// path dirty.
func (t *tree) climb(n uint32, makeDirty bool) bool {
	for i := range t.levels {
		l := &t.levels[i]
		if n /= Fanout; l.isDirty(n) {
			break
		}
		if t.hashNode(l.node(n)) != *t.above(i, n) && !t.mendPath(i, n) {
			return false
		}
		if makeDirty {
			l.place[n] = uint32(len(l.dirty))
			l.dirty = append(l.dirty, n)
		}
	}
	return true
}

// settle brings the root up to date, and reports whether it matches the top node.
func (t *tree) settle() bool {
	for i := range t.levels {
		l := &t.levels[i]
		for _, n := range l.dirty {
			*t.above(i, n) = t.hashNode(l.node(n))
		}
		l.dirty = l.dirty[:0]
	}
	return t.root == t.key.Of(t.levels[Height-1].node(0))
}

// clone copies a settled tree, for reading only, in the memory of an old copy.
func (t *tree) clone(old *tree) tree {
	c := tree{key: t.key, root: t.root}
	for i := range t.levels {
		c.levels[i].nodes = copyOver(old.levels[i].nodes, t.levels[i].nodes)
	}
	return c
}

// endsBefore reports whether every leaf from a slot on is free.
func (t *tree) endsBefore(slots int) bool {
	for _, b := range t.levels[0].nodes[slots*hashSize:] {
		if b != 0 {
			return false
		}
	}
	return true
}
