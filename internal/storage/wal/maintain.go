package wal

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Maintain does one small step of housekeeping, if any is due. It retires or removes a segment
// whose records are all dropped, writes a segment's table, or fills part of a new segment with zeros,
// because a write into allocated blocks needs no update of the file system's own journal. Call
// Maintain every few tens of milliseconds. It ignores a full disk.
func (l *Log) Maintain() error {
	if err := l.check(); err != nil {
		return err
	}
	if err := l.maintain(); !errors.Is(err, disk.ErrFull) {
		return err
	}
	return nil
}

func (l *Log) maintain() error {
	spares := 0
	for _, s := range l.segments {
		if !l.isSpare(s) {
			continue
		}
		spares++
		if spares > l.options.Spares || s.failing || s.size > l.codec.padded(l.options.Segment) {
			l.release(s)
			return errors.Join(l.directory.Remove(tableName(s.number)), l.directory.Remove(segmentName(s.number)))
		}
		if !s.retired {
			return l.retire(s)
		}
	}
	next := l.largestSpare()
	for _, s := range l.segments {
		if growing := s == next && s.size < l.options.Segment; !growing && l.needsTable(s) {
			return l.writeTable(s)
		}
	}
	if s := l.tail.segment; s != nil && max(s.size, l.tail.offset) < l.options.Segment {
		return l.extend(s, max(s.size, l.tail.offset))
	}
	s, err := l.bestSpare()
	if err != nil || s.size >= l.options.Segment {
		return err
	}
	return l.extend(s, max(s.size, 0))
}

// retire marks s as stale, so that the next Open skips its dropped records.
func (l *Log) retire(s *segment) error {
	l.tail = newTail(l.tail.segment, l.tail.offset, l.tail.generation+1)
	raw := l.scratch(l.codec.padded(headerSize))
	clear(raw)
	l.codec.encode(raw, 0, frame{kind: kindRetired, generation: l.tail.generation})
	s.retired = true // worth one try only
	return l.writeSegment(s, raw, 0)
}

func (l *Log) extend(s *segment, from int) error {
	from = l.codec.padded(from)
	zeros := l.scratch(l.codec.padded(max(0, min(l.options.Slice, l.options.Segment-from))))
	clear(zeros)
	return l.writeSegment(s, zeros, from)
}
