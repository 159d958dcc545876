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
	i       int     // the place of its hash among those that were asked for
	recipe  *recipe // nil unless patches lie on the entry
}

// run is items that lie close together in one segment, in order, and take one read.
type run []item

func (r run) segment() uint32 { return r[0].segment }
func (r run) start() uint32   { return r[0].offset }
func (r run) end() int64      { return r[len(r)-1].end() }

// Read calls found for each blob that is here and intact. It is a merkle.Source.
// Those that prove to be corrupt are lost.
func (p *Set) Read(hashes []checksum.Hash, found func(i int, blob []byte)) {
	// The second try finds a blob whose entry was wrong and whose bytes are right.
	if failed := p.readOnce(p.items(hashes, all(hashes)), found); len(failed) > 0 {
		p.readOnce(p.items(hashes, failed), found)
	}
}

func (p *Set) readOnce(items []item, found func(int, []byte)) (failed []int) {
	var suspects, unmade []item
	var m maker
	p.readRuns(inRuns(patchItems(items), maxGap), func(it *item, data []byte, offset uint32) { it.keepBody(data, offset) })
	p.readRuns(inRuns(items, maxGap), func(it *item, data []byte, offset uint32) {
		m.reset()
		switch blob := m.blob(&p.key, it, data, offset); {
		case blob != nil:
			found(it.i, blob)
		case it.recipe != nil:
			failed, unmade = append(failed, it.i), append(unmade, *it)
		default:
			failed, suspects = append(failed, it.i), append(suspects, *it)
		}
	})
	for _, it := range unmade {
		suspects = append(suspects, p.diagnose(it.recipe.hash)...)
	}
	sortItems(suspects)
	suspects = slices.CompactFunc(suspects, func(a, b item) bool { return a.segment == b.segment && a.entry == b.entry })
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

// readRuns gives visit each item, with bytes that begin at some offset of its file.
func (p *Set) readRuns(runs []run, visit func(it *item, data []byte, offset uint32)) {
	for _, r := range runs {
		if g := p.segment(r.segment()); g != nil {
			g.expect(r)
		}
	}
	for _, r := range runs {
		data := p.bytes(r)
		for i := range r {
			visit(&r[i], data, r.start())
		}
	}
}

// expect says that a run is about to be read.
func (g *segment) expect(r run) {
	disk.Expect(g.file, int64(r.start()), int(min(r.end(), g.size)-int64(r.start())))
}

// bytes returns what it can of a run, good until the next call.
func (p *Set) bytes(r run) []byte {
	if g := p.segment(r.segment()); g != nil {
		return g.bytes(&p.scratch, r.start(), r.end(), false)
	}
	return p.buffer[min(uint(r.start()), uint(len(p.buffer))):]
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
			if c := p.follow(hashes[i]); c.complete() {
				items = append(items, item{*c.base().entry, c.base().segment, i, recipeOf(&c)})
			}
		}
	}
	return items
}

func sortItems(items []item) {
	slices.SortFunc(items, func(a, b item) int {
		return cmp.Compare(uint64(a.segment)<<32|uint64(a.offset), uint64(b.segment)<<32|uint64(b.offset))
	})
}

// inRuns puts items in the order of the disk, and neighbors together.
func inRuns(items []item, gap int64) (runs []run) {
	for sortItems(items); len(items) > 0; {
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
// lies scattered over the files of many earlier ones. The blob is nil if it is corrupt,
// was only staged, or has moved; Set.Read can tell which. It calls progress for each blob, and for each patch before them.
func (p Plan) Read(progress func(), visit func(i, height int, blob []byte)) {
	// Patches wait in memory for their bases, so if there are very many, the files are read in several passes.
	var room int
	for i := range p.items {
		room += p.items[i].size() / 4
	}
	sortItems(p.items)
	for items := p.items; len(items) > 0; {
		n := 0
		for held := 0; n < len(items) && held <= max(room, 16*maxRun); n++ {
			held += items[n].recipe.weight()
		}
		p.read(patchItems(items[:n]), func(_ *maker, it *item, data []byte, offset uint32) []byte {
			it.keepBody(data, offset)
			return nil
		}, func(*item, []byte) { progress() })
		p.read(items[:n], func(m *maker, it *item, data []byte, offset uint32) []byte {
			return m.blob(&p.key, it, data, offset)
		}, func(it *item, blob []byte) {
			it.recipe = nil
			progress()
			visit(it.i, it.height(), blob)
		})
		items = items[n:]
	}
}

// read calls take for each item, on any goroutine, and then visit with the result, in order.
func (p Plan) read(items []item, take func(m *maker, it *item, data []byte, offset uint32) []byte, visit func(*item, []byte)) {
	type reader struct {
		sync.WaitGroup
		maker
		scratch []byte
		blobs   [][]byte
	}
	read := func(to *reader, r run) {
		var data []byte
		if g := p.files[r.segment()]; g.file != nil {
			g.expect(r)
			data = g.bytes(&to.scratch, r.start(), r.end(), false)
		}
		to.reset()
		for i := range r {
			to.blobs = append(to.blobs, take(&to.maker, &r[i], data, r.start()))
		}
	}
	// They take turns, a few runs ahead. Half of them wait for the device while the others check.
	runs, readers := inRuns(items, bulkGap), make([]reader, max(2*p.workers, 1))
	defer func() {
		for i := range readers {
			readers[i].Wait()
		}
	}()
	for i := range len(runs) + len(readers) {
		r := &readers[i%len(readers)]
		r.Wait()
		for j, blob := range r.blobs {
			visit(&runs[i-len(readers)][j], blob)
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
