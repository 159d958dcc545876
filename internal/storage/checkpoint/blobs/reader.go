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
	key    checksum.Key
	salt   uint64
	files  []readerFile // in order of number
	passed passed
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
	d := r.Descent()
	d.level = []swept{{at: at}}
	d.Read(func(_ uint32, chunk []byte) {
		if r.key.Of(chunk) == hash && merkle.WellFormed(chunk) {
			checked = chunk
		}
	})
	return checked
}

// Cost is what some reads have asked of the device.
type Cost struct{ Reads, Bytes int }

// Descent reads a few chunks soon, for one goroutine. It goes down all their chains abreast, so it waits for the device
// only as often as for the longest.
type Descent struct {
	lens
	level []swept
}

// Descent returns a descent to no chunks.
func (r *Reader) Descent() *Descent { return &Descent{lens: lens{reader: r}} }

// Add names a chunk. Its patches that the [Sweep] has passed, under the same id, are not read again.
func (d *Descent) Add(at Place, id uint32) {
	c := swept{at, id, d.reader.passed.get(id)}
	if c.above != nil {
		c.at = c.above.below
	}
	d.level = append(d.level, c)
}

// Read reads what has been added. Found gets each chunk unchecked, or nil, and may not keep it.
func (d *Descent) Read(found func(id uint32, chunk []byte)) (cost Cost) {
	const most = 16 * disk.Block
	for len(d.level) > 0 {
		level := d.level
		d.level = nil
		sortByPlace(level)
		spent := d.read(level, disk.Block, most, found, func(c swept) { d.level = append(d.level, c) })
		cost = Cost{cost.Reads + spent.Reads, cost.Bytes + spent.Bytes}
	}
	return cost
}

// swept is a chunk that is being read: its next piece, and the patches above that.
type swept struct {
	at    Place
	id    uint32
	above *layer
}

// layer is a patch that waits for the piece below it. It does not change.
type layer struct {
	patch []byte
	below Place
	above *layer
	depth int
}

func sortByPlace(pieces []swept) {
	slices.SortFunc(pieces, func(a, b swept) int { return cmp.Compare(a.at, b.at) })
}

// lens is the memory through which one goroutine reads.
type lens struct {
	reader   *Reader
	gatherer disk.Gatherer
	maker    maker
}

// read reads pieces that are in order, all at once, and those that are [adjacent] in one read. It gives each
// chunk to found, or if its piece was a patch, to lower.
func (l *lens) read(pieces []swept, gap, most int, found func(id uint32, chunk []byte), lower func(swept)) Cost {
	r := l.reader
	var spans []disk.Span
	var runs [][]swept
	for len(pieces) > 0 {
		n, size := adjacent(pieces, gap, most)
		if file, known := r.fileOf(pieces[0].at); known {
			spans, runs = append(spans, disk.Span{File: r.files[file].File, Offset: pieces[0].at.offset(), Size: size}), append(runs, pieces[:n])
		} else {
			for _, c := range pieces[:n] {
				found(c.id, nil)
			}
		}
		pieces = pieces[n:]
	}
	cost := Cost{len(spans), l.gatherer.Read(spans)}
	for i, span := range spans {
		file, _ := r.fileOf(runs[i][0].at)
		for _, c := range runs[i] {
			depth := 0
			if c.above != nil {
				depth = c.above.depth
			}
			switch piece, below := r.pieceIn(file, c.at, span.Data[min(c.at.offset()-span.Offset, int64(len(span.Data))):]); {
			case below == 0:
				found(c.id, l.maker.applyAll(piece, c.above))
			case depth >= maxChain:
				found(c.id, nil)
			default:
				lower(swept{below, c.id, &layer{slices.Clone(piece), below, c.above, depth + 1}})
			}
		}
	}
	return cost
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

// applyAll returns, unchecked, what some patches make of a chunk.
func (m *maker) applyAll(chunk []byte, lowest *layer) []byte {
	for n := 0; lowest != nil && n < maxChain; n, lowest = n+1, lowest.above {
		chunk = m.apply(chunk, lowest.patch)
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
