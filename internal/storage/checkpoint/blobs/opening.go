package blobs

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Opening is [Open] in steps, for an owner that has other work meanwhile. It gives up at the first
// error, which Open would meet too and report.
type Opening struct {
	set     *Set
	numbers []uint32 // of the files that are left
	scratch []byte
	index   *indexing // once the tables have been read
}

// BeginOpen returns nil if the directory cannot be read.
func BeginOpen(dir disk.Dir, key checksum.Key, slice int, workers uint8) *Opening {
	p := newSet(dir, key, slice, workers, false)
	_, shelfErr := p.takeBack()
	names, err := dir.List()
	if err != nil || shelfErr != nil {
		return nil
	}
	o := &Opening{set: p}
	for _, name := range names {
		if number, ok := segmentNumber(name); ok {
			o.numbers = append(o.numbers, number)
		}
	}
	return o
}

// Step reads or indexes one file's table. After the last it returns the Set.
func (o *Opening) Step() (*Set, error) {
	p := o.set
	if len(o.numbers) == 0 {
		if o.index == nil {
			o.index = p.beginIndex()
		}
		if o.index.step(p) {
			return nil, nil
		}
		p.hurryScrub()
		return p, nil
	}
	g, err := p.open(o.numbers[0], true, &o.scratch)
	if o.numbers = o.numbers[1:]; g != nil {
		p.insert(len(p.segments), g)
	}
	return nil, err
}

// Close gives up.
func (o *Opening) Close() { o.set.Close() }

// indexing builds the index in passes over the segments: first their entries, and then their patches. A chunk
// may have several patches, and which of them is complete shows only once those below are known.
type indexing struct {
	pass, next int
	took       bool // a patch, in this pass
}

func (p *Set) beginIndex() *indexing {
	count := 0
	for _, g := range p.segments {
		count += len(g.entries) + len(g.patches)
	}
	p.index = newIndex(count)
	return new(indexing)
}

func (x *indexing) step(p *Set) (more bool) {
	if x.next >= len(p.segments) {
		more = x.pass == 0 || x.took && x.pass <= maxChain
		*x = indexing{pass: max(x.pass, 0) + 1}
		return more
	}
	g := p.segments[x.next]
	g.readAt(nil, 0) // for whoever observes the file, since a large index takes many seconds
	if x.next++; x.pass != 0 {
		x.took = p.adoptPatches(x.pass == 1, g) || x.took
		return true
	}
	p.prefetchEntries(g.entries)
	for i, e := range g.entries {
		p.index.set(e.hash, place{g.number, uint32(i)})
	}
	return true
}
