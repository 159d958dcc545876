// Package wal keeps a replica's log and its mark, knowing nothing of what
// they say.
//
// The log is a set of named records in the data directory. Records are only
// added and dropped; which of them form a chain is the caller's business. The
// mark is one small value in a file elsewhere, with a copy in the log.
//
//	write.go     appending; maintain.go keeps files ready for that
//	mark.go      the mark's file, and which mark survives a torn write
//	open.go      finding both again
//	scrub.go     noticing damage while running
//	frame.go     the bytes on disk; segment.go is what memory holds of them
//
// A Log has one owner, no clock and no goroutines.
package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// largestRecord bounds a record's data.
const largestRecord = 16 << 20

var (
	// ErrMissing means that the log holds no record of that name.
	ErrMissing = errors.New("record is not in the log")
	// ErrDamaged means that a record's bytes did not verify. It is forgotten.
	ErrDamaged = errors.New("record is damaged")
	// errTooLarge refuses a record or a mark that is over its bound.
	errTooLarge = errors.New("record or mark is too large")
	// ErrReopen means that the Log's own memory is damaged. It writes nothing
	// more; Close it and Open it again.
	ErrReopen = errors.New("the log's memory is damaged")
)

// Options must be the same each time the files are opened. Zero sizes mean the
// defaults, which suit a disk.Direct directory.
type Options struct {
	// Secret is the group's. It keys the frames' checksums, so that a client
	// cannot store a value that would pass for a frame.
	Secret []byte
	// Block is the most that a torn write damages around itself. Default 4 KiB.
	Block int
	// Segment is the size of one file of the log. Default 16 MiB.
	Segment int
	// Spares is how many empty segments are kept for reuse. Default 16.
	Spares int
	// Slice is the most that one call of Maintain writes. Default 512 KiB.
	Slice int
	// LargestMark bounds a mark. Default 3 KiB.
	LargestMark int
}

func (o *Options) sum() uint64 {
	return sum.OfNumbers(uint64(o.Block), uint64(o.Segment), uint64(o.Spares), uint64(o.Slice), uint64(o.LargestMark))
}

// Record is one named piece of the log. Its position matters only to Trim.
type Record struct {
	Name     sum.Hash
	Position uint64
	Data     []byte
}

// Log is an open log and its mark.
type Log struct {
	directory disk.Dir
	options   Options
	checksum  uint64 // of the options
	codec     codec
	marks     markFile

	segments []*segment
	index    map[sum.Hash]*entry
	tail     tail

	copy   mark   // the newest mark written to the log, if any
	copyAt *entry // where it lies; nil while it has to be written again

	scrubber scrubber
	buffer   []byte
	broken   bool
}

// Append makes records durable, and then the mark. It skips records that the
// log has, and leaves the mark as it is if newMark is nil. After an error the
// mark is the old one or the new, and the call may be repeated.
func (l *Log) Append(records []Record, newMark []byte) error {
	if err := l.check(); err != nil {
		return err
	}
	if len(newMark) > l.options.LargestMark ||
		slices.ContainsFunc(records, func(r Record) bool { return len(r.Data) > largestRecord }) {
		return errTooLarge
	}
	if newMark == nil {
		return l.write(records, nil)
	}
	// While a pair is torn, the log's copy stands in for it. So that copy must
	// not be superseded, perhaps by a torn write, until the pair is mended.
	if l.marks.suspect {
		if err := l.marks.mend(); err != nil {
			return err
		}
	}
	next := newMarkAt(l.marks.sequence+1, newMark)
	if err := l.write(records, &next); err != nil {
		return err
	}
	return l.marks.write(next)
}

// Has reports whether the log holds a record, as far as it knows.
func (l *Log) Has(name sum.Hash) bool { return l.find(name) != nil }

// Err returns ErrReopen once the Log has found its own memory damaged. What it
// then says that it lacks may well be on the disk.
func (l *Log) Err() error { return l.check() }

// Expect says that a record will soon be read, so that the device can find many at once.
func (l *Log) Expect(name sum.Hash) {
	if found := l.find(name); found != nil {
		disk.Expect(found.segment.file, int64(found.offset), found.size)
	}
}

// Read returns a record's verified data, which the caller may keep.
func (l *Log) Read(name sum.Hash) ([]byte, error) {
	found := l.find(name)
	if l.broken {
		return nil, ErrReopen
	}
	if found == nil {
		return nil, ErrMissing
	}
	raw := make([]byte, found.size)
	if err := readFully(found.segment.file, raw, found.offset); err != nil {
		return nil, fmt.Errorf("read the log: %w", err)
	}
	if !l.verifies(found, raw) {
		l.Drop(name)
		l.noteDamage(found.segment)
		return nil, ErrDamaged
	}
	return raw[headerSize:], nil
}

// Trim drops every record whose position is below the given one.
func (l *Log) Trim(below uint64) {
	for _, s := range l.segments {
		l.forget(s, func(e *entry) bool { return e.position < below })
	}
}

// Drop drops records by name. Dropping is not durable: until its segment has
// been given up, the next Open offers a dropped record again.
func (l *Log) Drop(names ...sum.Hash) {
	var touched []*segment
	doomed := make(map[*entry]bool, len(names))
	for _, name := range names {
		if e := l.find(name); e != nil {
			doomed[e] = true
			if !slices.Contains(touched, e.segment) {
				touched = append(touched, e.segment)
			}
		}
	}
	for _, s := range touched {
		l.forget(s, func(e *entry) bool { return doomed[e] })
	}
}

// Close closes the files. There is nothing to flush.
func (l *Log) Close() error {
	err := l.marks.close()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments, l.index, l.broken = nil, nil, true
	return err
}

// check verifies everything in memory that decides where bytes are written.
func (l *Log) check() error {
	listed := 0
	for _, s := range l.segments {
		listed += len(s.entries)
		l.broken = l.broken || s.checksum != sum.OfNumbers(s.number)
	}
	// Nothing watches a file that is not listed, or stops its being taken for a new one.
	stray := func(s *segment) bool { return s != nil && !slices.Contains(l.segments, s) }
	if listed != len(l.index) || !l.tail.intact() || stray(l.tail.segment) || !l.marks.intact() || l.codec != l.marks.codec ||
		l.options.sum() != l.checksum || l.copyAt != nil && (!l.copyAt.intact() || stray(l.copyAt.segment)) {
		l.broken = true
	}
	if l.broken {
		return ErrReopen
	}
	return nil
}
