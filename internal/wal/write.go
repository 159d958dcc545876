package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// tail is where the next frame goes. It is always on a block's edge, so a torn
// write cannot touch an earlier one.
//
// The generation rises whenever writing starts at another place or starts
// over. So of two frames the newer has the later generation or, within one,
// the greater offset; and what is left in a reused segment is known as stale.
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
		return sum.OfNumbers(t.generation)
	}
	return sum.OfNumbers(t.generation, t.segment.number, uint64(t.offset))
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
		// Probably the whole directory went, with records that we skipped.
		for _, s := range slices.Clone(l.segments) {
			l.dropIfDetached(s)
		}
	}
	return err
}

// pending is a frame that is about to be written.
type pending struct {
	frame
	position uint64
}

func (l *Log) writeOnce(records []Record, copied *mark) error {
	queue := make([]pending, 0, len(records)+1)
	for _, r := range records {
		if !l.Has(r.Name) {
			queue = append(queue, pending{frame{kind: kindRecord, name: r.Name, body: r.Data}, r.Position})
		}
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

// fit returns how much of the queue goes in the tail's segment. An empty one
// takes a frame of any size.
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

	if err := at.segment.write(raw, at.offset); err != nil {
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
		e := newEntry(p.name, p.position, at.segment, at.offset, p.size())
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

func (l *Log) bestSpare() (*segment, error) {
	var best *segment
	for _, s := range l.segments {
		if l.isSpare(s) && !s.failing && (best == nil || s.size > best.size) {
			best = s
		}
	}
	if best == nil {
		return l.addSegment()
	}
	return best, nil
}

// scratch returns a buffer that is good until the next call.
func (l *Log) scratch(size int) []byte {
	const mostKept = 4 << 20
	if size > mostKept {
		return l.codec.allocate(size)
	}
	if size > len(l.buffer) {
		l.buffer = l.codec.allocate(min(2*size, mostKept))
	}
	return l.buffer[:size]
}
