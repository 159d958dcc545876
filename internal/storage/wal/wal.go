// Package wal stores a replica's log and its mark (Raft's hard state, kept apart from the log). It
// treats both as opaque bytes.
//
// The log is a set of records in the data directory, each named by a hash. Records are only added
// and dropped; the caller decides which records form a chain. The mark is one small value in a file
// outside the data directory, with a copy in the log. A third copy, in a directory in memory,
// distinguishes a restarted process from a rebooted machine. Each full segment of the log has a
// table of its records, which lets a start skip the segment.
//
// The owner calls [Open] to recover whatever is intact, [Log.Append] to make records and a mark
// durable, and [Log.Trim] to drop old records. It also calls [Log.Maintain] and [Log.Scrub]
// periodically, to prepare files and to detect damage. A Log is not safe for concurrent use, reads
// no clock and starts no goroutines.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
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
	// ErrReopen means that the Log's own memory is damaged, or does not describe its
	// directory. It writes nothing more; Close it and Open it again.
	ErrReopen = corrupt.MemoryError("the log's memory is damaged")
)

// Options must be the same each time the files are opened. Zero sizes mean the
// defaults, which suit a disk.Direct directory.
type Options struct {
	// Secret is the group's. It keys the frames' checksums, so that a client
	// cannot store a value that would pass for a frame.
	Secret []byte
	// Block is the unit of damage from a torn write, which may destroy the whole blocks that it
	// touches. Default 4 KiB.
	Block int
	// Segment is the size of one file of the log. Default 16 MiB.
	Segment int
	// Spares is how many empty segments are kept for reuse. Default 16.
	Spares int
	// Slice is the most that one call of Maintain writes. Default 512 KiB.
	Slice int
	// LargestMark bounds a mark. Default 3 KiB.
	LargestMark int
	// Summary, if set, returns the small part of a record's data that the owner needs at a start.
	// Open may then visit a record with its summary alone, and without having read the record.
	Summary func(data []byte) []byte
	// Run, if set, is a directory in memory that outlives the process, and Boot names the
	// machine's present boot. They may differ from one Open to the next.
	Run  disk.Dir
	Boot uint64
}

// complete fills in the defaults.
func (o *Options) complete() {
	o.Block = cmp.Or(o.Block, disk.Block)
	o.Segment = cmp.Or(o.Segment, 16<<20)
	o.Spares = cmp.Or(o.Spares, 16)
	o.Slice = cmp.Or(o.Slice, 512<<10)
	o.LargestMark = cmp.Or(o.LargestMark, 3<<10)
}

func (o *Options) sum() uint64 {
	return checksum.OfNumbers(uint64(o.Block), uint64(o.Segment), uint64(o.Spares), uint64(o.Slice), uint64(o.LargestMark), o.Boot)
}

// Record is one named item of the log. Only Trim uses its position.
type Record struct {
	Name     checksum.Hash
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
	index    map[checksum.Hash]*entry
	tail     tail

	copy   mark   // the newest mark written to the log, if any
	copyAt *entry // where it lies; nil while it has to be written again

	inMemory bootCopy

	scrubber scrubber
	buffer   []byte
	packed   []byte // for compressed bodies
	broken   bool
}

// Append makes the records durable, then makes the mark durable, and then updates the boot copy. It
// skips records that the log already has, and leaves the mark unchanged if newMark is nil. After an
// error the mark is either the old or the new, and the call may be repeated.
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
	// While a pair of slots in the mark's file is torn, recovery relies on the log's copy instead.
	// So that copy must not be superseded, perhaps by another torn write, until the pair is
	// repaired.
	if l.marks.suspect {
		if err := l.marks.repair(); err != nil {
			return err
		}
	}
	next := newMarkAt(l.marks.sequence+1, newMark)
	if err := l.write(records, &next); err != nil {
		return err
	}
	if err := l.marks.write(next); err != nil {
		return err
	}
	return l.keepInMemory(next)
}

// Has reports whether the log holds a record, as far as it knows.
func (l *Log) Has(name checksum.Hash) bool { return l.find(name) != nil }

// Err returns ErrReopen once the Log has found its own memory damaged. From then on, a record that
// the Log reports as missing may well be on the disk.
func (l *Log) Err() error { return l.check() }

// Expect hints that a record will soon be read, so that the device can fetch many records at once.
func (l *Log) Expect(name checksum.Hash) {
	if found := l.find(name); found != nil {
		disk.Expect(found.segment.file, int64(found.offset), found.size)
	}
}

// Read returns a record's verified data, which the caller may keep.
func (l *Log) Read(name checksum.Hash) ([]byte, error) {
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
	if f, ok := l.verified(found, raw); ok {
		if data, ok := f.data(); ok {
			return data, nil
		}
	}
	l.Drop(name)
	l.recordDamage(found.segment)
	return nil, ErrDamaged
}

// Trim drops every record whose position is below the given one.
func (l *Log) Trim(below uint64) {
	for _, s := range l.segments {
		l.forget(s, func(e *entry) bool { return e.position < below })
	}
}

// Drop drops records by name. Dropping is not durable: until a record's segment has been retired,
// the next Open may find the record again.
func (l *Log) Drop(names ...checksum.Hash) {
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
		_ = l.eraseTable(s) // after a failure the next Open lists the record, which is allowed
	}
}

// Close closes the files. There is nothing to flush.
func (l *Log) Close() error {
	err := errors.Join(l.marks.close(), l.inMemory.close())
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
		l.broken = l.broken || s.checksum != checksum.OfNumbers(s.number)
	}
	// A segment that is not in the list would never be scrubbed, and its file could be reused as a
	// new segment.
	unlisted := func(s *segment) bool { return s != nil && !slices.Contains(l.segments, s) }
	if listed != len(l.index) || !l.tail.intact() || unlisted(l.tail.segment) || !l.marks.intact() || l.codec != l.marks.codec ||
		l.options.sum() != l.checksum || l.copyAt != nil && (!l.copyAt.intact() || unlisted(l.copyAt.segment)) {
		l.broken = true
	}
	if l.broken {
		return ErrReopen
	}
	return nil
}
