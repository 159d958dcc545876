package watch

import (
	"math/rand/v2"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A registry finds the watchers of a key: by hash for those of one key, and in an
// interval tree for those of a range.
//
// Invariant: visit reaches every watcher that was added, for each of its keys.
// Restored: finds tests that for one watcher, before it is told anything. A change of the tree could
// erase the signs of damage that has already hidden an event, so it checks the nodes that it touches.
// The broker replaces a damaged registry.
type registry struct {
	keys    map[string][]*watcher
	ranges  *node
	added   uint64
	damaged bool
}

func (r *registry) empty() bool { return len(r.keys) == 0 && r.ranges == nil }

func (r *registry) add(w *watcher) {
	if w.registry = r; len(w.spec.RangeEnd) == 0 {
		if r.keys == nil {
			r.keys = map[string][]*watcher{}
		}
		w.place = uint64(len(r.keys[w.start]))
		r.keys[w.start] = append(r.keys[w.start], w)
		return
	}
	r.added++
	w.place = r.added
	lower, upper := r.split(r.ranges, w.start, w.place)
	leaf := &node{watcher: w, priority: rand.Uint32()}
	r.ranges = r.join(r.join(lower, leaf.refresh()), upper)
}

func (r *registry) remove(w *watcher) {
	if r.damaged = r.damaged || !r.finds(w); r.damaged {
		return
	}
	if len(w.spec.RangeEnd) != 0 {
		lower, rest := r.split(r.ranges, w.start, w.place)
		_, upper := r.split(rest, w.start, w.place+1)
		r.ranges = r.join(lower, upper)
		return
	}
	list := r.keys[w.start]
	last := len(list) - 1
	list[last].place = w.place
	list[w.place], list[last] = list[last], nil
	if r.keys[w.start] = list[:last]; last == 0 {
		delete(r.keys, w.start)
	}
}

// finds reports whether visit reaches a watcher for each of its keys, whatever else is damaged.
func (r *registry) finds(w *watcher) bool {
	if len(w.spec.RangeEnd) == 0 {
		list := r.keys[w.start]
		return w.place < uint64(len(list)) && list[w.place] == w
	}
	for n := r.ranges; n != nil && further(n.reach, w.end) == n.reach; {
		switch {
		case n.watcher == w:
			return true
		case n.precedes(w.start, w.place):
			n = n.right
		default:
			n = n.left
		}
	}
	return false
}

func (r *registry) visit(key []byte, visit func(*watcher)) {
	for _, w := range r.keys[string(key)] {
		visit(w)
	}
	r.ranges.visit(key, visit)
}

// A node is part of a treap, ordered by its watcher's start and place.
type node struct {
	watcher     *watcher
	left, right *node
	priority    uint32
	// reach is the furthest end at or under this node.
	reach    string
	checksum uint64
}

func (n *node) sum() uint64 {
	return checksum.OfNumbers(sumOfKey(n.watcher.start), sumOfKey(n.watcher.end), sumOfKey(n.reach), n.watcher.place)
}

func (r *registry) check(n *node) { r.damaged = r.damaged || n.checksum != n.sum() }

func (n *node) precedes(start string, place uint64) bool {
	return n.watcher.start < start || n.watcher.start == start && n.watcher.place < place
}

// unbounded is the end of a range that has none. No real end is empty.
const unbounded = ""

func before(key []byte, end string) bool { return end == unbounded || string(key) < end }

func further(end, other string) string {
	if end == unbounded || other == unbounded {
		return unbounded
	}
	return max(end, other)
}

func (n *node) visit(key []byte, visit func(*watcher)) {
	for ; n != nil && before(key, n.reach); n = n.right {
		n.left.visit(key, visit)
		if string(key) < n.watcher.start {
			return
		}
		if before(key, n.watcher.end) {
			visit(n.watcher)
		}
	}
}

// split divides a tree into what comes before (start, place), and the rest.
func (r *registry) split(n *node, start string, place uint64) (lower, upper *node) {
	if n == nil {
		return nil, nil
	}
	if r.check(n); n.precedes(start, place) {
		n.right, upper = r.split(n.right, start, place)
		return n.refresh(), upper
	}
	lower, n.left = r.split(n.left, start, place)
	return lower, n.refresh()
}

func (r *registry) join(lower, upper *node) *node {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		r.check(lower)
		lower.right = r.join(lower.right, upper)
		return lower.refresh()
	default:
		r.check(upper)
		upper.left = r.join(lower, upper.left)
		return upper.refresh()
	}
}

func (n *node) refresh() *node {
	n.reach = n.watcher.end
	for _, child := range [...]*node{n.left, n.right} {
		if child != nil {
			n.reach = further(n.reach, child.reach)
		}
	}
	n.checksum = n.sum()
	return n
}
