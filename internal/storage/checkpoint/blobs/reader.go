package blobs

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Reader reads chunks by their places. It needs no [Set], reads no table and writes nothing. It is
// safe for concurrent use.
type Reader struct {
	key   checksum.Key
	salt  uint64
	files []readerFile // in order of number
}

type readerFile struct {
	Extent
	disk.File
}

// OpenReader opens the files that a Set listed. It returns nil unless each is there, and long enough.
func OpenReader(dir disk.Dir, key checksum.Key, extents []Extent) *Reader {
	r := &Reader{key: key, salt: guardSalt(&key)}
	for _, extent := range extents {
		file, err := dir.Open(segmentName(extent.File))
		var size int64
		if err == nil {
			r.files = append(r.files, readerFile{extent, file})
			size, err = file.Size()
		}
		if err != nil || size < int64(extent.End) {
			r.Close()
			return nil
		}
	}
	return r
}

// Close closes the files. Later reads find nothing.
func (r *Reader) Close() {
	for _, f := range r.files {
		_ = f.Close()
	}
}

// fileOf returns the index of a place's file.
func (r *Reader) fileOf(at Place) (int, bool) {
	return slices.BinarySearchFunc(r.files, at.file(), func(f readerFile, n uint32) int { return cmp.Compare(f.Extent.File, n) })
}

// Read returns the chunk at a place, or nil unless it has this hash.
func (r *Reader) Read(at Place, hash checksum.Hash) (checked []byte) {
	r.ReadAll([]Place{at}, func(_ uint32, chunk []byte) {
		if r.key.Of(chunk) == hash && merkle.WellFormed(chunk) {
			checked = chunk
		}
	})
	return checked
}

// ReadAll reads the chunks at some places. It goes down all their chains abreast, so it waits for the device only
// as often as for the longest. Found gets each place's index, with its chunk unchecked or nil, which is good until the next call.
func (r *Reader) ReadAll(places []Place, found func(i uint32, chunk []byte)) {
	var m maker
	var data []byte
	level := make([]swept, len(places))
	for i, at := range places {
		level[i] = swept{at: at, id: uint32(i)}
	}
	for len(level) > 0 {
		sortByPlace(level)
		r.expect(level)
		var lower []swept
		for _, c := range level {
			file, known := r.fileOf(c.at)
			if !known {
				found(c.id, nil)
				continue
			}
			data = slices.Grow(data[:0], c.at.span())
			n, _ := r.files[file].ReadAt(data[:c.at.span()], c.at.offset())
			if below, more := r.descend(file, c, data[:n], &m, found); more {
				lower = append(lower, below)
			}
		}
		level = lower
	}
}

// expect asks the device for pieces that are in order, and for neighbors in one read. Unasked, the kernel would read more than is needed.
func (r *Reader) expect(pieces []swept) {
	const most = 16 * disk.Block
	for len(pieces) > 0 {
		n, size := adjacent(pieces, disk.Block, most)
		if file, known := r.fileOf(pieces[0].at); known {
			disk.Expect(r.files[file].File, pieces[0].at.offset(), size)
		}
		pieces = pieces[n:]
	}
}

// adjacent returns how many of some pieces follow the first with no wider gap, and begin within so many bytes. They span size bytes.
func adjacent(pieces []swept, gap, bytes int) (n, size int) {
	for first := pieces[0].at; n < len(pieces); n++ {
		at := pieces[n].at
		from := int(at.offset() - first.offset())
		if at.file() != first.file() || from > min(size+gap, bytes) {
			break
		}
		size = max(size, from+at.span())
	}
	return n, size
}

// descend is given bytes from a chunk's next piece on. It returns the piece below that, or else calls found.
func (r *Reader) descend(file int, c swept, data []byte, m *maker, found func(id uint32, chunk []byte)) (_ swept, more bool) {
	var above [][]byte
	if c.patches != nil {
		above = *c.patches
	}
	switch piece, below := r.pieceIn(file, c.at, data); {
	case below == 0:
		found(c.id, m.applyAll(piece, above))
	case len(above) == maxChain:
		found(c.id, nil)
	default:
		return swept{below, c.id, new(append(above, slices.Clone(piece)))}, true
	}
	return swept{}, false
}

// applyAll takes patches from the top down, and returns the chunk unchecked.
func (m *maker) applyAll(chunk []byte, patches [][]byte) []byte {
	for _, patch := range slices.Backward(patches) {
		chunk = m.apply(chunk, patch)
	}
	return chunk
}

// pieceIn returns the piece at a place, unchecked, given what has been read from there on. It reads the rest.
// If that is a patch, it also returns the place below.
func (r *Reader) pieceIn(file int, at Place, data []byte) (piece []byte, below Place) {
	f := r.files[file]
	part := func(from, size int) []byte {
		if from+size <= len(data) {
			return data[from : from+size : from+size]
		} else if at.offset()+int64(from+size) > int64(f.End) {
			return nil
		}
		rest := make([]byte, size)
		n, _ := f.ReadAt(rest, at.offset()+int64(from))
		return rest[:n]
	}
	if len(data) >= frameSize && le.Uint32(data[4:]) == guard(r.salt, le.Uint32(data)) {
		return part(frameSize, int(le.Uint32(data)&MaxSize)), 0
	}
	if h, rest := cutHeader(data); rest != nil {
		piece = part(0, h.span())
		_, below, _ = firstPatch(piece)
	}
	return piece, below
}

// Sweep reads very many chunks in few reads. It begins with the newest file, whose chunks
// have changed last, and so are likely to be wanted first. A patch waits in memory for its base.
type Sweep struct {
	// Skip, if set, says which chunks are no longer wanted.
	Skip func(id uint32) bool

	reader  *Reader
	byFile  [][]swept
	file    int     // of current
	current []swept // in order of place
	scratch []byte
	maker   maker
}

type swept struct {
	at      Place
	id      uint32
	patches *[][]byte // those above the piece, if there are any
}

func sortByPlace(pieces []swept) {
	slices.SortFunc(pieces, func(a, b swept) int { return cmp.Compare(a.at, b.at) })
}

// Sweep returns a sweep of no chunks, for one goroutine.
func (r *Reader) Sweep() *Sweep { return &Sweep{reader: r, byFile: make([][]swept, len(r.files))} }

// Add names a chunk before the first Step, and reports whether its file is known.
func (w *Sweep) Add(at Place, id uint32) bool { return w.add(swept{at: at, id: id}) }

func (w *Sweep) add(c swept) bool {
	i, ok := w.reader.fileOf(c.at)
	if ok {
		w.byFile[i] = append(w.byFile[i], c)
	}
	return ok
}

// Step reads about so many bytes, and reports whether any chunk was left to read. Found gets each chunk
// unchecked, or nil, and may not keep it.
func (w *Sweep) Step(bytes int, found func(id uint32, chunk []byte)) (more bool) {
	if len(w.current) == 0 {
		for w.file = len(w.byFile) - 1; w.file >= 0 && len(w.byFile[w.file]) == 0; {
			w.file--
		}
		if w.file < 0 {
			return false
		}
		w.current, w.byFile[w.file] = w.byFile[w.file], nil
		w.current = slices.DeleteFunc(w.current, func(c swept) bool { return w.Skip != nil && w.Skip(c.id) })
		sortByPlace(w.current)
	}
	// A read of its own costs as much as the gap that is worth reading through.
	for ; bytes > 0 && len(w.current) > 0; bytes -= maxGap {
		n, size := adjacent(w.current, maxGap, bytes)
		f, start := w.reader.files[w.file].File, w.current[0].at.offset()
		disk.Expect(f, start, size)
		data := disk.ReadBulk(f, &w.scratch, start, size, false)
		for _, c := range w.current[:n] {
			rest := data[min(c.at.offset()-start, int64(len(data))):]
			if below, more := w.reader.descend(w.file, c, rest, &w.maker, found); more && !w.add(below) {
				found(c.id, nil)
			}
		}
		w.current, bytes = w.current[n:], bytes-size
	}
	return true
}
