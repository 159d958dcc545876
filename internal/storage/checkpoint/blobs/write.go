package blobs

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Add stages a blob unless it is here, and reports whether it did. The blob can be
// read and pinned at once, and is durable after a Flush.
func (p *Set) Add(hash checksum.Hash, height int, blob []byte) bool {
	if p.Has(hash) {
		return false
	}
	p.stage(hash, height, blob, 0)
	return true
}

// AddCopy stages a blob even if it is here. If one copy is lost, Reopen finds the other.
func (p *Set) AddCopy(hash checksum.Hash, height int, blob []byte) {
	var pins Pins
	if e := p.find(hash); e != nil {
		pins = e.pins
	}
	p.stage(hash, height, blob, pins)
}

func (p *Set) stage(hash checksum.Hash, height int, blob []byte, pins Pins) {
	e := entry{hash: hash, offset: uint32(len(p.buffer)), shape: shapeOf(height, len(blob)), pins: pins}
	p.index.set(hash, place{none, uint32(len(p.staged))})
	p.staged, p.buffer = append(p.staged, e), appendFrame(&p.key, p.buffer, e, blob)
}

// restage leaves staged only those of these entries that are intact.
func (p *Set) restage(entries []entry) {
	buffer := p.buffer
	p.staged, p.buffer = p.staged[:0], p.buffer[:0]
	for _, e := range entries {
		if blob := e.in(&p.key, buffer, 0); blob != nil {
			p.stage(e.hash, e.height(), blob, e.pins)
		} else {
			p.passPins(e)
		}
	}
}

// Backlog reports whether so many slices wait to be written.
func (p *Set) Backlog(count int) bool { return len(p.buffer) >= count*p.slice }

// Flushed reports whether nothing is staged.
func (p *Set) Flushed() bool { return len(p.staged) == 0 }

// Durable reports whether nothing that has one of these pins is staged.
func (p *Set) Durable(pins Pins) bool { return !anyPinned(p.staged, pins) }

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

// Flush makes staged blobs durable if it is time, up to a segment's worth, and
// returns their size. If it cannot, they stay staged.
func (p *Set) Flush(inflow Inflow) (written int) {
	if !p.due && (p.writeErr != nil || inflow != Dry && !p.Backlog(1)) {
		return 0
	}
	p.due = false
	n, size := 0, 0
	for ; n < len(p.staged) && size < segmentSlices*p.slice; n++ {
		e := p.staged[n]
		if int(e.offset) != size || !e.framed(&p.key, p.buffer, 0) {
			p.restage(p.staged)
			return 0
		}
		size += e.span()
	}
	if n == 0 {
		p.writeErr = nil
		return 0
	}
	part := p.slice + p.slice/2
	if inflow == Flood {
		part = 4 * p.slice // nobody waits for the log of a replica that is being refilled
	}
	trailer, trailing := p.trailer(p.buffer[:size])
	g, err := p.append(p.buffer[:size], trailer, part)
	if p.writeErr = err; err != nil {
		return 0
	}
	for _, e := range append(p.staged[:n:n], trailing...) {
		e.offset += uint32(g.size)
		p.index.set(e.hash, place{g.number, uint32(len(g.entries))})
		g.entries = append(g.entries, e)
	}
	if g.size += int64(size + len(trailer)); g.size >= int64(segmentSlices*p.slice) {
		g.entries = slices.Clone(g.entries)
		if inflow == Flood {
			disk.Uncache(g.file, 0, g.size) // the store has it, so the page cache need not
		}
		g.writeTable(&p.key)
		p.active = none
	}
	if p.restage(p.staged[n:]); p.Flushed() {
		for _, g := range p.segments {
			g.copying = false
		}
	}
	return size
}

// append writes data and a short trailer at the end of the active segment. It syncs a part at a time,
// since one big sync would hold up those of the log.
func (p *Set) append(data, trailer []byte, part int) (*segment, error) {
	if g := p.segment(p.active); g != nil && !g.unchanged() {
		p.rescan(g.number)
	}
	g, err := p.activeSegment()
	if err != nil {
		return nil, err
	}
	for at := 0; at < len(data) && err == nil; at += part {
		_, err = g.file.WriteAt(data[at:min(at+part, len(data))], g.size+int64(at))
		if err == nil && at+part >= len(data) {
			_, err = g.file.WriteAt(trailer, g.size+int64(len(data)))
		}
		if err == nil {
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
			p.active = none
		}
	}
	g.version = g.file.Version()
	return g, err
}

// activeSegment begins one if there is none.
func (p *Set) activeSegment() (*segment, error) {
	if g := p.segment(p.active); g != nil && g.endsInAFrame() {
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
		g := &segment{number: number, file: file, stale: stale}
		p.segments = slices.Insert(p.segments, i, g)
		if size, err := file.Size(); err != nil {
			return nil, err
		} else if size == stale {
			p.active = number
			return g, nil
		}
		if p.rescan(number); p.readErr != nil { // a file that was not known
			return nil, p.readErr
		}
	}
}
