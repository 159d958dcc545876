package watch

import "math/rand/v2"

// A registry finds the watchers of a key: by hash for those of one key, and in an
// interval tree for those of a range.
type registry struct {
	keys   map[string][]*watcher
	ranges *node
	added  uint64
}

func (r *registry) empty() bool { return len(r.keys) == 0 && r.ranges == nil }

func (r *registry) add(w *watcher) {
	if len(w.spec.RangeEnd) == 0 {
		if r.keys == nil {
			r.keys = map[string][]*watcher{}
		}
		w.place = uint64(len(r.keys[w.start]))
		r.keys[w.start] = append(r.keys[w.start], w)
		return
	}
	r.added++
	w.place = r.added
	lower, upper := split(r.ranges, w.start, w.place)
	r.ranges = join(join(lower, &node{watcher: w, priority: rand.Uint32(), reach: w.end}), upper)
}

func (r *registry) remove(w *watcher) {
	if len(w.spec.RangeEnd) != 0 {
		lower, rest := split(r.ranges, w.start, w.place)
		_, upper := split(rest, w.start, w.place+1)
		r.ranges = join(lower, upper)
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
	reach string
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
func split(n *node, start string, place uint64) (lower, upper *node) {
	if n == nil {
		return nil, nil
	}
	if w := n.watcher; w.start < start || w.start == start && w.place < place {
		n.right, upper = split(n.right, start, place)
		return n.refresh(), upper
	}
	lower, n.left = split(n.left, start, place)
	return lower, n.refresh()
}

func join(lower, upper *node) *node {
	switch {
	case lower == nil:
		return upper
	case upper == nil:
		return lower
	case lower.priority > upper.priority:
		lower.right = join(lower.right, upper)
		return lower.refresh()
	default:
		upper.left = join(lower, upper.left)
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
	return n
}
