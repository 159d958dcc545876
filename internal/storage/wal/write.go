package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// tail is where the next frame is written. It is always on a block boundary, so a torn write cannot
// damage an earlier write.
//
// The generation rises whenever writing moves to another segment or retries a failed write. So the
// newer of two frames has the later generation or, within one generation, the greater offset. That
// is how Open recognises stale frames in a reused segment.
type tail struct {
	segment    *segment // nil: take a spare
	offset     int
	generation uint64
	checksum   uint64
}

func newTail(s *segment, offset int, generation uint64) tail {
	t := tail{segment: s, offset: offset, generation: generation}
	t.checksum = t.sum()
	return t
}

func (t tail) sum() uint64 {
	if t.segment == nil {
		return checksum.OfNumbers(t.generation)
	}
	return checksum.OfNumbers(t.generation, t.segment.number, uint64(t.offset))
}

func (t tail) intact() bool { return t.checksum == t.sum() }

// leave makes sure that nothing more is added to s.
func (l *Log) leave(s *segment) {
	if l.tail.segment == s && l.tail.intact() {
		l.tail = newTail(nil, 0, l.tail.generation)
	}
}

var errDetached = errors.New("the log's files keep vanishing")

// write adds the records that the log lacks, and after them a copy of a mark.
func (l *Log) write(records []Record, copied *mark) (err error) {
	for range 3 {
		if err = l.writeOnce(records, copied); err != errDetached {
			break
		}
		// Probably the whole directory was deleted, including records that writeOnce skipped as
		// present.
		for _, s := range slices.Clone(l.segments) {
			if _, err := l.dropIfDetached(s); err != nil {
				return err
			}
		}
	}
	return err
}

// maxKept bounds each buffer that is kept for the next write.
const maxKept = 4 << 20

// pending is a frame that is about to be written.
type pending struct {
	frame
	position uint64
	summary  []byte
}

func (l *Log) writeOnce(records []Record, copied *mark) error {
	queue := make([]pending, 0, len(records)+1)
	packed := l.packed[:0]
	for _, r := range records {
		if !l.Has(r.Name) {
			queue = append(queue, pending{frame{kind: kindRecord, name: r.Name, body: r.Data}.compress(&packed), r.Position, l.summarize(r.Data)})
		}
	}
	if cap(packed) <= maxKept {
		l.packed = packed
	}
	if copied != nil {
		queue = append(queue, pending{frame: copied.frame(kindCopy)})
	}
	if l.broken {
		return ErrReopen
	}
	for len(queue) > 0 {
		count, size := l.fit(queue)
		var err error
		if count == 0 {
			err = l.roll()
		} else {
			err = l.put(queue[:count], size)
		}
		if err != nil {
			return err
		}
		queue = queue[count:]
	}
	return nil
}

// fit returns how many queued frames fit in the tail's segment, and their size. An empty segment
// accepts one frame of any size.
func (l *Log) fit(queue []pending) (count, size int) {
	if l.tail.segment == nil {
		return 0, 0
	}
	for _, p := range queue {
		if used := l.tail.offset + size; used > 0 && used+p.size() > l.options.Segment {
			break
		}
		count, size = count+1, size+p.size()
	}
	return count, size
}

func (l *Log) put(queue []pending, size int) error {
	at := l.tail
	raw := l.scratch(l.codec.padded(size))
	used := 0
	for _, p := range queue {
		p.generation = at.generation
		l.codec.encode(raw[used:], at.offset+used, p.frame)
		used += p.size()
	}
	clear(raw[used:])

	if err := l.writeSegment(at.segment, raw, at.offset); err != nil {
		l.tail = newTail(at.segment, at.offset, at.generation+1)
		if !errors.Is(err, disk.ErrFull) {
			l.leave(at.segment)
		}
		return err
	}
	l.tail = newTail(at.segment, at.offset+len(raw), at.generation)
	if at.segment.file.Detached() {
		return errDetached
	}
	for _, p := range queue {
		e := newEntry(p.name, p.position, at.segment, at.offset, p.size(), p.summary)
		if p.kind == kindCopy {
			l.copy, l.copyAt = markOf(p.frame), e
		} else if !l.Has(p.name) {
			l.remember(e)
		}
		at.offset += p.size()
	}
	return nil
}

// roll moves the tail to the start of the best spare.
func (l *Log) roll() error {
	l.leave(l.tail.segment)
	next, err := l.bestSpare()
	if err != nil {
		return fmt.Errorf("extend the log: %w", err)
	}
	next.retired = false
	l.tail = newTail(next, 0, l.tail.generation+1)
	return nil
}

// bestSpare returns the largest spare, or else a new segment.
func (l *Log) bestSpare() (*segment, error) {
	if best := l.largestSpare(); best != nil {
		return best, nil
	}
	return l.addSegment()
}

func (l *Log) largestSpare() (best *segment) {
	for _, s := range l.segments {
		if l.isSpare(s) && !s.failing && (best == nil || s.size > best.size) {
			best = s
		}
	}
	return best
}

// scratch returns a buffer that is good until the next call.
func (l *Log) scratch(size int) []byte {
	if size > maxKept {
		return l.codec.allocate(size)
	}
	if size > len(l.buffer) {
		l.buffer = l.codec.allocate(min(2*size, maxKept))
	}
	return l.buffer[:size]
}
