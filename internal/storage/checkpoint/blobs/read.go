package blobs

import (
	"cmp"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	maxRun  = 1 << 20  // bytes in one read, unless one blob is bigger
	maxGap  = 8 << 10  // unwanted bytes that cost less than a second read
	bulkGap = 32 << 10 // the same, for reads that the device gets few of at a time
)

// item is an entry that is to be read.
type item struct {
	entry
	segment uint32
	i       int // the place of its hash among those that were asked for
}

// run is items that lie close together in one segment, in order, and take one read.
type run []item

func (r run) segment() uint32 { return r[0].segment }
func (r run) start() uint32   { return r[0].offset }
func (r run) end() int64      { return r[len(r)-1].end() }

// Read calls found for each blob that is here and intact. It is a merkle.Source.
// Those that prove to be corrupt are lost.
func (p *Set) Read(hashes []checksum.Hash, found func(i int, blob []byte)) {
	p.ReadShared(hashes, false, found)
}

// ReadShared is Read, but if the blobs are shared it leaves them in the page cache for their next reader.
func (p *Set) ReadShared(hashes []checksum.Hash, shared bool, found func(i int, blob []byte)) {
	// The second try finds a blob whose entry was wrong and whose bytes are right.
	if failed := p.readOnce(p.items(hashes, all(hashes)), shared, found); len(failed) > 0 {
		p.readOnce(p.items(hashes, failed), shared, found)
	}
}

func (p *Set) readOnce(items []item, shared bool, found func(int, []byte)) (failed []int) {
	runs := inRuns(items, maxGap)
	for _, r := range runs {
		if g := p.segment(r.segment()); g != nil {
			g.expect(r, shared)
		}
	}
	var suspects []item
	for _, r := range runs {
		data := p.bytes(r)
		for _, it := range r {
			if blob := it.in(&p.key, data, r.start()); blob != nil {
				found(it.i, blob)
			} else {
				failed, suspects = append(failed, it.i), append(suspects, it)
			}
		}
	}
	for len(suspects) > 0 {
		number := suspects[0].segment
		var corrupt []entry
		for ; len(suspects) > 0 && suspects[0].segment == number; suspects = suspects[1:] {
			corrupt = append(corrupt, suspects[0].entry)
		}
		p.condemn(number, corrupt)
	}
	return failed
}

// expect says that a run is about to be read, and whether it will be read again.
func (g *segment) expect(r run, shared bool) {
	offset, size := int64(r.start()), int(min(r.end(), g.size))-int(r.start())
	if disk.Expect(g.file, offset, size); shared {
		disk.Cache(g.file, offset, size)
	}
}

// bytes returns what it can of a run, good until the next call.
func (p *Set) bytes(r run) []byte {
	if g := p.segment(r.segment()); g != nil {
		return g.bytes(&p.scratch, r.start(), r.end(), false)
	}
	return p.buffer[min(int(r.start()), len(p.buffer)):]
}

// all returns every place in a list.
func all(hashes []checksum.Hash) []int {
	places := make([]int, len(hashes))
	for i := range places {
		places[i] = i
	}
	return places
}

// items looks up the hashes at some places in a list.
func (p *Set) items(hashes []checksum.Hash, places []int) []item {
	const abreast = 64
	items := make([]item, 0, len(places))
	for some := range slices.Chunk(places, abreast) {
		p.Prefetch(len(some), func(i int) checksum.Hash { return hashes[some[i]] })
		for _, i := range some {
			if e, segment := p.locate(hashes[i]); e != nil {
				items = append(items, item{*e, segment, i})
			}
		}
	}
	return items
}

// inRuns puts items in the order of the disk, and neighbors together.
func inRuns(items []item, gap int64) (runs []run) {
	slices.SortFunc(items, func(a, b item) int {
		return cmp.Compare(uint64(a.segment)<<32|uint64(a.offset), uint64(b.segment)<<32|uint64(b.offset))
	})
	for len(items) > 0 {
		first, n := items[0], 1
		for n < len(items) && items[n].segment == first.segment &&
			int64(items[n].offset) <= items[n-1].end()+gap && items[n].end() <= int64(first.offset)+maxRun {
			n++
		}
		runs, items = append(runs, items[:n]), items[n:]
	}
	return runs
}

// Plan is where some blobs were at one moment. It shares only open files with
// its Set, so it may be read while the owner goes on. The zero Plan is empty.
type Plan struct {
	key     checksum.Key
	items   []item
	files   map[uint32]segment
	workers int
}

// Plan is the first half of a Read of very many blobs.
func (p *Set) Plan(hashes []checksum.Hash) Plan {
	plan := Plan{p.key, p.items(hashes, all(hashes)), map[uint32]segment{}, int(min(p.workers, maxWorkers))}
	for _, g := range p.segments {
		plan.files[g.number] = segment{file: g.file, size: g.size}
	}
	return plan
}

// Read calls visit for each blob that was here, in the order of the disk: a checkpoint
// lies scattered over the files of forty earlier ones. The blob is nil if it is corrupt,
// was only staged, or has moved; Set.Read can tell which. It stops early if visit returns
// false. Shared is as for [Set.ReadShared].
func (p Plan) Read(shared bool, visit func(i, height int, blob []byte) (more bool)) {
	type reader struct {
		sync.WaitGroup
		scratch []byte
		blobs   [][]byte
	}
	read := func(to *reader, r run) {
		var data []byte
		if g := p.files[r.segment()]; g.file != nil {
			g.expect(r, shared)
			data = g.bytes(&to.scratch, r.start(), r.end(), false)
		}
		for _, it := range r {
			to.blobs = append(to.blobs, it.in(&p.key, data, r.start()))
		}
	}
	// They take turns, a few runs ahead. Half of them wait for the device while the others check.
	runs, readers := inRuns(p.items, bulkGap), make([]reader, max(2*p.workers, 1))
	defer func() {
		for i := range readers {
			readers[i].Wait()
		}
	}()
	for i := range len(runs) + len(readers) {
		r := &readers[i%len(readers)]
		r.Wait()
		for j, blob := range r.blobs {
			if it := &runs[i-len(readers)][j]; !visit(it.i, it.height(), blob) {
				return
			}
		}
		switch r.blobs = r.blobs[:0]; {
		case i >= len(runs):
		case p.workers == 0:
			read(r, runs[i])
		default:
			r.Go(func() { read(r, runs[i]) })
		}
	}
}
