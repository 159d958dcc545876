package blobs

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A stream is the blobs that go to one segment at a time. Blobs that die together should lie together,
// so that their files need no cleaning.
type stream uint8

const (
	// fresh is whole blobs when they are new. Most are history or nodes, and die soon.
	fresh stream = iota
	// lasting is what has outlived its file, and the changes of chunks that seldom change.
	lasting
	// busy is the changes of the other chunks.
	busy
	// copies is second copies, which must not share a file with the first.
	copies
	streams
)

// staged is a blob that waits for a flush.
type staged struct {
	entry
	stream   stream
	proposal *proposal
}

// Add stages a blob unless it is here, and reports whether it did. The blob can be
// read and pinned at once, and is durable after a Flush.
func (p *Set) Add(hash checksum.Hash, height int, blob []byte) bool {
	if p.Has(hash) {
		return false
	}
	p.stage(staged{entry: entry{hash: hash, shape: shapeOf(height, len(blob))}}, blob)
	return true
}

// AddCopy stages a blob even if it is here, and then for another file. If one copy is lost, Reopen finds the other.
func (p *Set) AddCopy(hash checksum.Hash, height int, blob []byte) {
	s := staged{entry: entry{hash: hash, shape: shapeOf(height, len(blob))}}
	if old := p.find(hash); old != nil {
		s.pins, s.under, s.stream = old.pins, old.under, copies
	}
	p.stage(s, blob)
}

func (p *Set) stage(s staged, blob []byte) {
	s.offset = uint32(len(p.buffer))
	p.index.set(s.hash, place{none, uint32(len(p.staged))})
	p.staged, p.buffer = append(p.staged, s), appendFrame(&p.key, p.buffer, s.entry, blob)
	if s.proposal != nil {
		p.spared += s.span() - len(s.proposal.body) - patchOverhead
	}
}

// restage leaves staged only those of these blobs that are intact.
func (p *Set) restage(list []staged) {
	old, buffer := p.staged, p.buffer
	p.staged, p.buffer, p.spared = p.staged[:0], p.buffer[:0], 0
	for _, s := range list {
		if blob := s.in(&p.key, buffer, 0); blob != nil {
			p.stage(s, blob)
		} else {
			p.passPins(s.entry)
		}
	}
	clear(old[min(len(p.staged), len(old)):])
}

// Backlog reports whether so many slices wait to be written, or far more wait to be written as patches.
func (p *Set) Backlog(count int) bool {
	return len(p.buffer)-min(max(p.spared, 0), segmentSlices*p.slice, len(p.buffer)) >= count*p.slice
}

// Flushed reports whether nothing is staged.
func (p *Set) Flushed() bool { return len(p.staged) == 0 }

// Durable reports whether no piece of a blob that has one of these pins is staged.
func (p *Set) Durable(pins Pins) bool {
	return !slices.ContainsFunc(p.staged, func(s staged) bool { return s.users()&pins != 0 })
}

// WriteErr is why the last write failed, if it did. It is tried again each tick.
func (p *Set) WriteErr() error { return p.writeErr }

// Inflow is how much is on its way here from peers.
type Inflow uint8

// The inflows.
const (
	Dry     Inflow = iota
	Trickle        // staged blobs wait a little for it, since a sync costs more than their bytes
	Flood          // a refill, which is also on its way into the store
)

// Flush makes staged blobs durable if it is time, up to a segment's worth of each stream, and
// returns their size. If it cannot, they stay staged.
func (p *Set) Flush(inflow Inflow) (written int) {
	if !p.due && (p.writeErr != nil || inflow != Dry && !p.Backlog(1)) {
		return 0
	}
	if p.due = false; p.Flushed() {
		p.writeErr = nil
		return 0
	}
	done, ok := make([]bool, len(p.staged)), true
	for to := fresh; to < streams && ok; to++ {
		if slices.ContainsFunc(p.staged, func(s staged) bool { return s.stream%streams == to }) {
			var size int
			size, ok = p.flush(to, inflow, done)
			written += size
		}
	}
	if written == 0 && p.writeErr != nil {
		return 0
	}
	var rest []staged
	for i := range p.staged {
		if !done[i] {
			rest = append(rest, p.staged[i])
		}
	}
	if p.restage(rest); p.Flushed() {
		p.bodies = p.bodies[:0]
		for _, g := range p.segments {
			g.copying = false
		}
	}
	return written
}

// flush is Flush for one stream, and notes which of the staged blobs are done.
func (p *Set) flush(to stream, inflow Inflow, done []bool) (written int, ok bool) {
	// Looking at the file may lose the pieces below a patch, so it comes first.
	g, err := p.activeSegment(to)
	if p.writeErr = err; err != nil {
		return 0, false
	}
	b, ok := p.gather(to)
	if p.outgoing = b; !ok || len(b.entries) == 0 {
		return 0, ok
	}
	trailer, trailing := p.trailer(b.data)
	if p.writeErr = p.append(g, b.data, trailer, inflow); p.writeErr != nil {
		return 0, false
	}
	if to == lasting {
		p.pace(b.patches)
	}
	p.enter(g, append(b.entries, trailing...), b.patches)
	if g.size += int64(len(b.data) + len(trailer)); g.size >= int64(segmentSlices*p.slice) {
		if inflow == Flood {
			disk.Uncache(g.file, 0, g.size) // the store has it, so the page cache need not
		}
		p.lists[to] = g.patches[:0]
		g.entries, g.patches = slices.Clone(g.entries), append([]patch(nil), g.patches...)
		g.writeTable(&p.key)
		p.deactivate(g)
	}
	for _, i := range b.taken {
		done[i] = true
	}
	return len(b.data), true
}

// batch is the frames of one flush. Its offsets are in data.
type batch struct {
	data    []byte
	entries []entry
	patches []patch
	taken   []int // which of the staged blobs those are
}

// gather lays out the staged blobs of a stream: whole ones, and then packs. It fails if one is corrupt.
func (p *Set) gather(to stream) (b batch, ok bool) {
	b = batch{p.outgoing.data[:0], p.outgoing.entries[:0], p.outgoing.patches[:0], p.outgoing.taken[:0]}
	packed := p.packing[:0]
	for i := range p.staged {
		if i%Abreast == 0 {
			p.prefetchBelow(p.staged[i:min(i+Abreast, len(p.staged))], to)
		}
		s := &p.staged[i]
		fate, below := later, piece{}
		if s.stream%streams == to && len(b.data)+len(packed) < segmentSlices*p.slice {
			fate, below = p.fateOf(s)
		}
		switch e := s.entry; fate {
		case later:
			continue
		case asPatch:
			o := s.proposal
			b.patches = append(b.patches, patch{e, o.below, uint32(placeSize + len(o.body)), o.memo})
			packed = appendPatch(packed, &e, o.below, below.place(), o.body)
		default:
			if e.end() > int64(len(p.buffer)) {
				return b, false
			}
			e.offset, b.data = uint32(len(b.data)), append(b.data, p.buffer[e.offset:e.end()]...)
			if b.entries = append(b.entries, e); !e.framed(&p.key, b.data, 0) {
				return b, false
			}
		}
		b.taken = append(b.taken, i)
	}
	p.packing = packed
	for patches := b.patches; len(patches) > 0; {
		size := 0
		for ; len(patches) > 0 && size < min(packSize, p.slice/16+1); patches = patches[1:] {
			patches[0].offset = uint32(len(b.data) + frameSize + size)
			size += patches[0].header().span()
		}
		e := entry{hash: p.key.Of(packed[:size]), offset: uint32(len(b.data)), shape: shapeOf(packHeight, size)}
		b.entries, b.data, packed = append(b.entries, e), appendFrame(&p.key, b.data, e, packed[:size]), packed[size:]
	}
	return b, true
}

func (p *Set) prefetchBelow(list []staged, to stream) {
	hashes := make([]checksum.Hash, 0, Abreast)
	for i := range list {
		if s := &list[i]; s.stream == to && s.proposal != nil {
			hashes = append(hashes, s.proposal.below)
		}
	}
	p.Prefetch(len(hashes), func(i int) checksum.Hash { return hashes[i] })
}

// enter adds to a segment what has been written at its end.
func (p *Set) enter(g *segment, entries []entry, patches []patch) {
	for i, e := range entries {
		p.prefetchRows(i, len(entries), func(j int) checksum.Hash { return entries[j].hash })
		e.offset += uint32(g.size)
		p.index.set(e.hash, place{g.number, uint32(len(g.entries))})
		g.entries = append(g.entries, e)
		g.sums.entries += weight(&e.hash)
	}
	for i, q := range patches {
		p.prefetchRows(i, len(patches), func(j int) checksum.Hash { return patches[j].hash })
		q.offset += uint32(g.size)
		p.index.set(q.hash, place{g.number, uint32(len(g.patches)) | inPatches})
		g.patches = append(g.patches, q)
		g.sums.patches += q.weight()
	}
}

func (p *Set) isActive(g *segment) bool { return slices.Contains(p.active[:], g.number) }

func (p *Set) deactivate(g *segment) {
	for to, number := range p.active {
		if number == g.number {
			p.active[to] = none
		}
	}
}

// append writes data and a short trailer at the end of an active segment.
func (p *Set) append(g *segment, data, trailer []byte, inflow Inflow) (err error) {
	if inflow == Flood { // nobody waits for the log of a replica that is being refilled
		_, err = g.file.WriteAt(data, g.size)
	} else {
		err = disk.WriteGently(g.file, data, g.size)
	}
	if err == nil {
		_, err = g.file.WriteAt(trailer, g.size+int64(len(data)))
	}
	if err == nil {
		err = g.file.Sync()
	}
	if err != nil {
		// The next try writes every byte again, so it does not matter what a
		// failed sync left in the page cache. If this fails, that try rescans.
		g.cut()
		if errors.Is(err, disk.ErrFull) {
			p.removeSpares(p.spares())
		} else if len(g.entries) > 0 {
			p.deactivate(g)
		}
	}
	g.version = g.file.Version()
	return err
}

// activeSegment begins one if there is none.
func (p *Set) activeSegment(to stream) (*segment, error) {
	if g := p.segment(p.active[to]); g != nil && !g.unchanged() {
		p.rescan(g.number)
	}
	if g := p.segment(p.active[to]); g != nil && g.endsInAFrame() {
		return g, nil
	}
	number := uint32(none)
	if n := len(p.segments); n > 0 {
		number = p.segments[n-1].number
	}
	for {
		number++
		i, taken := p.search(number)
		if taken || number == none || slices.Contains(p.unread.numbers, number) {
			continue
		}
		stale := p.reuse(number)
		file, err := p.dir.Create(segmentName(number))
		if err != nil {
			return nil, err
		}
		g := &segment{number: number, file: file, stale: stale, busy: to == busy}
		p.insert(i, g)
		if size, err := file.Size(); err != nil {
			return nil, err
		} else if size == stale {
			p.active[to], g.patches, p.lists[to] = number, p.lists[to][:0], nil
			return g, nil
		}
		if p.rescan(number); p.readErr != nil { // a file that was not known
			return nil, p.readErr
		}
	}
}
