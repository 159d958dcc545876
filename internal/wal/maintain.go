package wal

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/disk"
)

// Maintain does one small piece of housekeeping, if there is any: it gives up
// a segment whose records are all dropped, or fills part of a new one with
// zeros, since a write into blocks that exist needs no update of the file
// system's own journal. Call it every few tens of milliseconds. A full disk
// is no error here.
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
			return l.directory.Remove(segmentName(s.number))
		}
		if !s.retired {
			return l.retire(s)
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

// retire spares the next Open the dropped records of s.
func (l *Log) retire(s *segment) error {
	l.tail = newTail(l.tail.segment, l.tail.offset, l.tail.generation+1)
	raw := l.scratch(l.codec.padded(headerSize))
	clear(raw)
	l.codec.encode(raw, 0, frame{kind: kindRetired, generation: l.tail.generation})
	s.retired = true // worth one try only
	return s.write(raw, 0)
}

func (l *Log) extend(s *segment, from int) error {
	from = l.codec.padded(from)
	zeros := l.scratch(l.codec.padded(max(0, min(l.options.Slice, l.options.Segment-from))))
	clear(zeros)
	return s.write(zeros, from)
}
