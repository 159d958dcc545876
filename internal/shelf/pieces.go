package shelf

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	staging = 0 // the segment number of pieces that are not yet durable

	mostWorkers = 7

	maxRun = 1 << 20 // bytes in one read, unless one piece is bigger
	maxGap = 8 << 10 // unwanted bytes that cost less than a second read
)

// pieces is a set of pieces on disk. It knows nothing of checkpoints but the
// marks that they leave.
//
// Invariant: the entries and the index describe the files.
// Restored: they are believed only as far as the bytes that they lead to have
// the right hash; when those do not, the segment is scanned again.
type pieces struct {
	dir      disk.Dir
	workers  uint8
	segments []*segment // in order of number
	index    index
	active   uint32 // the segment to append to, if there is such a one

	staged   []entry // their offsets are in buffer
	buffer   []byte
	due      bool // a tick has passed since the last flush
	writeErr error

	lost    []entry // pieces that have gone since the owner last looked
	damaged bool    // something was wrong since the owner last looked
	scratch []byte
}

type place struct{ segment, entry uint32 }

// survey forgets all that is known, marks too, and reads it from the disk.
// Given a slice, it leaves unscanned the files in which samples show no frame.
func (p *pieces) survey(slice int) error {
	names, err := p.dir.List()
	if err != nil {
		return err
	}
	p.close()
	count := 0
	for _, g := range p.openAll(names, slice) {
		if g != nil {
			p.segments = append(p.segments, g)
			count += len(g.entries)
		}
	}
	p.index = newIndex(count)
	for _, g := range p.segments {
		p.warm(g.entries)
		for i, e := range g.entries {
			p.index.set(e.hash, place{g.number, uint32(i)})
		}
	}
	return nil
}

// openAll returns a segment or nil for each name. Workers take shares of the
// files, and are done when it returns.
func (p *pieces) openAll(names []string, slice int) []*segment {
	opened, shares := make([]*segment, len(names)), 1+int(min(p.workers, mostWorkers))
	share := func(first int) {
		var buffer []byte
		for i := first; i < len(names); i += shares {
			if number, ok := segmentNumber(names[i]); ok {
				opened[i] = p.open(number, slice, &buffer)
			}
		}
	}
	var workers sync.WaitGroup
	for first := 1; first < shares; first++ {
		workers.Go(func() { share(first) })
	}
	share(0)
	workers.Wait()
	return opened
}

func (p *pieces) open(number uint32, slice int, buffer *[]byte) *segment {
	file, err := p.dir.Open(segmentName(number))
	if err != nil {
		return nil
	}
	g := &segment{number: number, file: file, version: file.Version()}
	g.size, _ = file.Size()
	switch cached, _ := disk.Cached(file, g.size/3); {
	case g.readTable():
	// Cached garbage is quick to search, and is best cut away before the kernel writes it out.
	case slice > 0 && !cached && g.looksLikeGarbage(max(slice/128, 512)):
		g.unscanned = true
	default:
		g.scan(buffer)
	}
	return g
}

func (p *pieces) close() {
	segments := p.segments
	p.segments, p.active = nil, staging
	for _, g := range segments {
		_ = g.file.Close() // all that counts was synced
	}
}

func (p *pieces) newestRoots(limit int) (roots []sum.Hash) {
	for _, g := range slices.Backward(p.segments) {
		for _, e := range slices.Backward(g.entries) {
			if e.height() == store.Height && len(roots) < limit && !slices.Contains(roots, e.hash) {
				roots = append(roots, e.hash)
			}
		}
	}
	return roots
}

// search returns where a segment is in the list, or where it would be.
func (p *pieces) search(number uint32) (int, bool) {
	return slices.BinarySearchFunc(p.segments, number, func(g *segment, n uint32) int { return cmp.Compare(g.number, n) })
}

func (p *pieces) segment(number uint32) *segment {
	if i, ok := p.search(number); ok {
		return p.segments[i]
	}
	return nil
}

// find returns a piece's entry, good until the next stage, flush or read, or nil.
func (p *pieces) find(hash sum.Hash) *entry {
	e, _ := p.locate(hash)
	return e
}

func (p *pieces) locate(hash sum.Hash) (*entry, uint32) {
	at, ok := p.index.get(hash)
	if !ok {
		return nil, 0
	}
	entries := p.staged
	if g := p.segment(at.segment); g != nil {
		entries = g.entries
	}
	if int(at.entry) >= len(entries) || entries[at.entry].hash != hash {
		return nil, 0
	}
	return &entries[at.entry], at.segment
}

func (p *pieces) warm(entries []entry) {
	p.index.warm(len(entries), func(i int) sum.Hash { return entries[i].hash })
}

// item is an entry, and the place of its hash among those that were asked for.
type item struct {
	entry
	segment uint32
	i       int
}

// items looks up some of the hashes, or all if it is given no places.
func (p *pieces) items(hashes []sum.Hash, places []int) []item {
	const abreast = 64
	if places == nil {
		places = make([]int, len(hashes))
		for i := range places {
			places[i] = i
		}
	}
	items := make([]item, 0, len(places))
	for some := range slices.Chunk(places, abreast) {
		p.index.warm(len(some), func(i int) sum.Hash { return hashes[some[i]] })
		for _, i := range some {
			if e, segment := p.locate(hashes[i]); e != nil {
				items = append(items, item{*e, segment, i})
			}
		}
	}
	return items
}

// inRuns puts items in the order of the disk, and neighbors together.
func inRuns(items []item, gap int64) (runs [][]item) {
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

// read is a store.Source.
func (p *pieces) read(hashes []sum.Hash, found func(int, []byte)) {
	// The second try finds a piece whose entry was wrong and whose bytes are right.
	if failed := p.readOnce(p.items(hashes, nil), found); len(failed) > 0 {
		p.readOnce(p.items(hashes, failed), found)
	}
}

func (p *pieces) readOnce(items []item, found func(int, []byte)) (failed []int) {
	runs := inRuns(items, maxGap)
	for _, run := range runs {
		if g := p.segment(run[0].segment); g != nil {
			disk.Expect(g.file, int64(run[0].offset), int(run[len(run)-1].end())-int(run[0].offset))
		}
	}
	var suspects []item
	for _, run := range runs {
		first := run[0]
		data := p.bytes(first.segment, first.offset, run[len(run)-1].end(), false)
		for _, it := range run {
			if piece := it.in(data, first.offset); piece != nil {
				found(it.i, piece)
			} else {
				failed, suspects = append(failed, it.i), append(suspects, it)
			}
		}
	}
	for len(suspects) > 0 {
		number := suspects[0].segment
		var rotten []entry
		for ; len(suspects) > 0 && suspects[0].segment == number; suspects = suspects[1:] {
			rotten = append(rotten, suspects[0].entry)
		}
		p.condemn(number, rotten)
	}
	return failed
}

// bytes returns what it can of part of a segment, good until the next call.
// With medium it goes past the page cache.
func (p *pieces) bytes(number, from uint32, to int64, medium bool) []byte {
	g := p.segment(number)
	if g == nil {
		return p.buffer[min(int(from), len(p.buffer)):]
	}
	return g.bytes(&p.scratch, from, to, medium)
}

// condemn deals with entries that failed a check. If they are as the table has
// them, it is their bytes that are wrong, and they alone are struck out. Rot is
// mostly a little in many files, and to scan them all took longer than a refill.
func (p *pieces) condemn(number uint32, suspects []entry) {
	const mostStruck = 64
	g := p.segment(number)
	if g == nil || len(suspects) > mostStruck || number == p.active || !g.unchanged() || !g.matchesTable() {
		p.rescan(number)
		return
	}
	for _, e := range suspects {
		// It may have been the cache that was wrong, and this may be the last copy.
		disk.Uncache(g.file, int64(e.offset), int64(e.span()))
		if data := p.bytes(number, e.offset, e.end(), false); len(data) < e.span() || e.framed(data, e.offset) {
			p.rescan(number)
			return
		}
	}
	old := g.entries
	g.entries, p.damaged = make([]entry, 0, len(old)), true
	p.warm(old)
	for i, e := range old {
		struck := slices.ContainsFunc(suspects, func(suspect entry) bool { return suspect.offset == e.offset })
		if at, _ := p.index.get(e.hash); at == (place{number, uint32(i)}) {
			if p.index.set(e.hash, place{number, uint32(len(g.entries))}); struck {
				p.index.remove(e.hash)
			}
		}
		if struck {
			defer p.carryMarks(e)
		} else {
			g.entries = append(g.entries, e)
		}
	}
	if g.size -= int64(len(old))*rowSize + endSize; g.file.Truncate(g.size) == nil {
		g.writeTable()
	}
}

// rescan believes only the real bytes of the file that now has a segment's name.
func (p *pieces) rescan(number uint32) {
	i, ok := p.search(number)
	p.damaged = p.damaged || !ok || !p.segments[i].unscanned
	if !ok {
		p.restage(p.staged)
		return
	}
	old := p.segments[i]
	p.remove(old)
	if file, err := p.dir.Open(segmentName(number)); err == nil {
		g := &segment{number: number, file: file, copying: old.copying}
		g.scan(&p.scratch)
		p.segments = slices.Insert(p.segments, i, g)
		for j := range g.entries {
			p.adopt(g, j)
		}
	}
	for _, e := range old.entries {
		p.carryMarks(e)
	}
}

// carryMarks passes the marks of an entry that is no more to whichever now
// stands for its piece, or notes the loss.
func (p *pieces) carryMarks(e entry) {
	if now := p.find(e.hash); now != nil {
		now.marks |= e.marks
	} else if e.marks != 0 {
		p.lost = append(p.lost, e)
	}
}

// adopt indexes an entry that was just verified, unless its piece has another.
func (p *pieces) adopt(g *segment, i int) {
	if hash := g.entries[i].hash; p.find(hash) == nil {
		p.index.set(hash, place{g.number, uint32(i)})
	}
}

// remove forgets a segment, and leaves its file.
func (p *pieces) remove(g *segment) {
	p.warm(g.entries)
	for _, e := range g.entries {
		if at, _ := p.index.get(e.hash); at.segment == g.number {
			p.index.remove(e.hash)
		}
	}
	if p.active == g.number {
		p.active = staging
	}
	p.segments = slices.DeleteFunc(p.segments, func(other *segment) bool { return other == g })
	_ = g.file.Close()
}

// stage adds a piece, which can be read at once and is durable after a flush.
func (p *pieces) stage(hash sum.Hash, height int, piece []byte) *entry {
	e := entry{hash: hash, offset: uint32(len(p.buffer)), shape: uint32(height)<<28 | uint32(len(piece))}
	p.index.set(hash, place{staging, uint32(len(p.staged))})
	p.staged, p.buffer = append(p.staged, e), appendFrame(p.buffer, e, piece)
	return &p.staged[len(p.staged)-1]
}

// stagedAddsUp guards against the one loss that reading cannot show: a staged
// piece that is forgotten looks to its checkpoint like one that was written.
func (p *pieces) stagedAddsUp() bool {
	if n := len(p.staged); n > 0 {
		return p.staged[n-1].end() == int64(len(p.buffer))
	}
	return len(p.buffer) == 0
}

// restage leaves staged only those of these entries that are intact.
func (p *pieces) restage(entries []entry) {
	buffer := p.buffer
	p.staged, p.buffer = p.staged[:0], p.buffer[:0]
	for _, e := range entries {
		if piece := e.in(buffer, 0); piece != nil {
			p.stage(e.hash, e.height(), piece).marks = e.marks
		} else {
			p.carryMarks(e)
		}
	}
}

// flush makes the staged pieces durable, up to a segment's worth, and returns
// their size. If it cannot, they stay staged. What comes in bulk from peers is
// on its way into the store as well, so it need not fill the page cache too.
func (p *pieces) flush(slice int, bulk bool) int {
	p.due = false
	n, size := 0, 0
	for ; n < len(p.staged) && size < segmentSlices*slice; n++ {
		e := p.staged[n]
		if int(e.offset) != size || e.in(p.buffer, 0) == nil {
			p.restage(p.staged)
			return 0
		}
		size += e.span()
	}
	if n == 0 {
		p.writeErr = nil
		return 0
	}
	part := slice + slice/2
	if bulk {
		part = 4 * slice // nobody waits for the log of a replica that is being refilled
	}
	g, err := p.append(p.buffer[:size], part)
	if p.writeErr = err; err != nil {
		return 0
	}
	for _, e := range p.staged[:n] {
		e.offset += uint32(g.size)
		p.index.set(e.hash, place{g.number, uint32(len(g.entries))})
		g.entries = append(g.entries, e)
	}
	if g.size += int64(size); g.size >= int64(segmentSlices*slice) {
		g.entries = slices.Clone(g.entries)
		if bulk {
			disk.Uncache(g.file, 0, g.size)
		}
		g.writeTable()
		p.active = staging
	}
	if p.restage(p.staged[n:]); len(p.staged) == 0 {
		for _, g := range p.segments {
			g.copying = false
		}
	}
	return size
}

// append writes at the end of the active segment. It syncs a part at a time,
// since one big sync would hold up those of the log.
func (p *pieces) append(data []byte, part int) (*segment, error) {
	if g := p.segment(p.active); g != nil && !g.unchanged() {
		p.rescan(g.number)
	}
	g, err := p.activeSegment()
	if err != nil {
		return nil, err
	}
	for at := 0; at < len(data) && err == nil; at += part {
		if _, err = g.file.WriteAt(data[at:min(at+part, len(data))], g.size+int64(at)); err == nil {
			err = g.file.Sync()
		}
	}
	if err != nil {
		// The next try writes every byte again, so it does not matter what a
		// failed sync left in the page cache. If this fails, that try rescans.
		g.cut()
		if errors.Is(err, disk.ErrFull) {
			p.removeSpares(p.spares())
		} else if len(g.entries) > 0 {
			p.active = staging
		}
	}
	g.version = g.file.Version()
	return g, err
}

func (p *pieces) activeSegment() (*segment, error) {
	if g := p.segment(p.active); g != nil {
		return g, nil
	}
	number := uint32(staging)
	if n := len(p.segments); n > 0 {
		number = p.segments[n-1].number
	}
	for {
		number++
		i, taken := p.search(number)
		if taken || number == staging {
			continue
		}
		stale := p.reuse(number)
		file, err := p.dir.Create(segmentName(number))
		if err != nil {
			return nil, err
		}
		g := &segment{number: number, file: file, stale: stale}
		p.segments = slices.Insert(p.segments, i, g)
		if size, err := file.Size(); err != nil {
			return nil, err
		} else if size == stale {
			p.active = number
			return g, nil
		}
		p.rescan(number) // a file that was not known
	}
}
