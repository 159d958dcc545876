package blobs

import (
	"slices"
	"sync"
)

// Sweep reads very many chunks in few reads. It begins with the newest file, whose chunks
// have changed last, and so are likely to be wanted first. A patch waits in memory for its base.
type Sweep struct {
	// Skip, if set, says which chunks are not wanted.
	Skip func(id uint32) bool
	// Later, if set, says which are wanted least. A file that has few others is read last.
	Later func(id uint32) bool
	// Gap is how many unwanted bytes are read through, to save a read.
	Gap int

	lens
	byFile  [][]swept
	putOff  [][]swept // the pieces of such files, from the newest
	current []swept   // in order of place
}

// passed has, by id, the lowest patch that the sweep has read of each chunk that it has yet to finish.
type passed struct {
	mu     sync.Mutex
	layers []*layer
}

func (p *passed) get(id uint32) *layer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if uint(id) >= uint(len(p.layers)) {
		return nil
	}
	return p.layers[id]
}

func (p *passed) set(id uint32, lowest *layer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.layers[id] = lowest
}

// Sweep returns a sweep of no chunks, whose ids will be below a bound, for one goroutine. Call it before any other use of the Reader.
func (r *Reader) Sweep(bound int) *Sweep {
	r.passed.layers = make([]*layer, bound)
	return &Sweep{lens: lens{reader: r}, byFile: make([][]swept, len(r.files))}
}

// Add names a chunk, and reports whether its file is known.
func (w *Sweep) Add(at Place, id uint32) bool { return w.add(swept{at: at, id: id}) }

func (w *Sweep) add(c swept) bool {
	i, ok := w.reader.fileOf(c.at)
	if ok {
		w.byFile[i] = append(w.byFile[i], c)
		w.reader.passed.set(c.id, c.above)
	}
	return ok
}

// Step reads about so many bytes, and makes no read only if no chunk is left. Found gets each chunk
// unchecked, or nil, and may not keep it.
func (w *Sweep) Step(bytes int, found func(id uint32, chunk []byte)) Cost {
	if len(w.current) == 0 && !w.nextFile() {
		return Cost{}
	}
	end, gap := func(id uint32, chunk []byte) {
		w.reader.passed.set(id, nil)
		found(id, chunk)
	}, min(max(w.Gap, 0), bytes/4)
	taken := 0
	for room := bytes; room > 0 && taken < len(w.current); {
		n, size := adjacent(w.current[taken:], gap, room)
		taken, room = taken+n, room-size-gap-1
	}
	pieces := w.current[:taken]
	w.current = w.current[taken:]
	defer clear(pieces) // so that their patches are freed
	return w.read(pieces, gap, bytes, end, func(c swept) {
		if !w.add(c) {
			end(c.id, nil)
		}
	})
}

// nextFile turns to the newest file that has a piece which is wanted, and reports whether there was one.
func (w *Sweep) nextFile() bool {
	for file := len(w.byFile) - 1; file >= 0 && len(w.current) == 0; file-- {
		if w.current, w.byFile[file] = w.wanted(w.byFile[file]), nil; w.mayWait(w.current) {
			w.putOff, w.current = append(w.putOff, w.current), nil
		}
	}
	for ; len(w.putOff) > 0 && len(w.current) == 0; w.putOff = w.putOff[1:] {
		w.current = w.wanted(w.putOff[0])
	}
	sortByPlace(w.current)
	return len(w.current) > 0
}

func (w *Sweep) wanted(pieces []swept) []swept {
	return slices.DeleteFunc(pieces, func(c swept) bool {
		skip := w.Skip != nil && w.Skip(c.id)
		if skip {
			w.reader.passed.set(c.id, nil)
		}
		return skip
	})
}

func (w *Sweep) mayWait(pieces []swept) bool {
	later := 0
	for i := 0; w.Later != nil && i < len(pieces); i++ {
		if w.Later(pieces[i].id) {
			later++
		}
	}
	return later > len(pieces)*3/4
}
