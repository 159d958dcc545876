package blobs

import (
	"slices"
	"strings"
)

// A segment that has been emptied becomes a spare, and a later one is written over
// it. To delete it would have the device discard its blocks, which holds up the log's
// writes for ten milliseconds. Only the directory knows which spares there are.
const sparePrefix = "spare-"

func (p *Set) spares() []string {
	names, _ := p.dir.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, sparePrefix) })
}

// discard gives up a segment. If its file stays, the next Open finds it.
func (p *Set) discard(g *segment) {
	p.forget(g)
	name, spares, maxSpares := segmentName(g.number), p.spares(), len(p.segments)/16+2 // a Save may begin two at once
	if p.writeErr != nil {
		maxSpares = 0
	}
	full := int64(segmentSlices * p.slice)
	if len(spares) >= maxSpares || g.size < full || g.size > 2*full || p.dir.Rename(name, sparePrefix+name) != nil {
		_ = p.dir.Remove(name)
	}
	p.removeSpares(spares[min(maxSpares, len(spares)):])
}

func (p *Set) removeSpares(names []string) {
	for _, name := range names {
		_ = p.dir.Remove(name) // it is listed again next time
	}
}

// reuse gives a spare a segment's name, and returns its length, or zero if there is none.
func (p *Set) reuse(number uint32) (length int64) {
	spares := p.spares()
	if len(spares) == 0 {
		return 0
	}
	if length = p.spoilTable(spares[0]); length == 0 || p.dir.Rename(spares[0], segmentName(number)) != nil {
		p.removeSpares(spares[:1])
		return 0
	}
	return length
}

// spoilTable keeps a file's old table from vouching for what is about to be written
// over. Its old frames may stay, since each proves itself.
func (p *Set) spoilTable(name string) (length int64) {
	file, err := p.dir.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	if length, err = file.Size(); err != nil || length < endSize || length > maxSegment {
		return 0
	}
	if _, err := file.WriteAt(make([]byte, endSize), length-endSize); err != nil || file.Sync() != nil {
		return 0
	}
	return length
}
