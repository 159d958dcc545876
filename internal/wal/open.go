package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Recovered is what Open found besides the records.
type Recovered struct {
	// Mark is the mark, or nil if its file is missing, is another seat's, or is
	// too damaged to show that this is the last one written to it. An intact old
	// file cannot be told from a current one, except by Copy.
	Mark []byte
	// Copy is this seat's newest mark in the data directory, or nil. It is
	// written together with its records, so after a crash it may be one step
	// ahead of Mark and name records that were torn. That is no corruption.
	Copy []byte
}

// Visit is shown each record that Open finds, in no useful order, until it
// keeps one of that name. The data is good only during the call. Records that
// were dropped, and those of another seat of the group, may be among them.
type Visit func(name sum.Hash, data []byte) (position uint64, keep bool)

// Open reads a log and its mark in whatever condition they are. The binding
// names the group and the seat. An error means that the files could not be
// used at all, never that their content is bad; nothing has been given up.
func Open(data, marks disk.Dir, markName string, binding [16]byte, options Options, visit Visit) (*Log, Recovered, error) {
	options.Block = cmp.Or(options.Block, disk.Block)
	options.Segment = cmp.Or(options.Segment, 16<<20)
	options.Spares = cmp.Or(options.Spares, 16)
	options.Slice = cmp.Or(options.Slice, 512<<10)
	options.LargestMark = cmp.Or(options.LargestMark, 3<<10)
	c := newCodec(binding, options)
	options.Secret = nil // only the codec needs it
	l := &Log{
		directory: data,
		options:   options,
		checksum:  options.sum(),
		codec:     c,
		marks:     markFile{directory: marks, name: markName, codec: c, slot: c.padded(headerSize + options.LargestMark)},
		index:     map[sum.Hash]*entry{},
	}
	if err := l.scan(visit); err != nil {
		return nil, Recovered{}, errors.Join(fmt.Errorf("read the log: %w", err), l.Close())
	}
	recovered := Recovered{Copy: slices.Clone(l.copy.body)}
	var err error
	if recovered.Mark, err = l.marks.recover(l.copy); err != nil {
		return nil, Recovered{}, errors.Join(err, l.Close())
	}
	if recovered.Mark != nil && recovered.Copy == nil {
		l.copy = newMarkAt(l.marks.sequence, recovered.Mark)
	}
	return l, recovered, nil
}

// run is a stretch of this seat's frames of one generation in one segment.
type run struct {
	generation uint64
	resume     tail // where its segment may be written on, if it may
	copy       mark // its last
	copyAt     *entry
}

func (l *Log) scan(visit Visit) error {
	names, err := l.directory.List()
	if err != nil {
		return err
	}
	var runs []run
	var content []byte
	for _, name := range names {
		number, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		file, err := l.directory.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
		s := &segment{number: number, checksum: sum.OfNumbers(number), file: file}
		l.segments = append(l.segments, s)
		if content, err = l.load(s, content); err != nil {
			return err
		}
		found := l.scanSegment(s, content, visit)
		// A process that was killed may have left frames that only the page cache holds.
		if len(found)+len(s.entries) > 0 {
			if err := file.Sync(); err != nil {
				return err
			}
		}
		runs = append(runs, found...)
	}

	l.tail = newTail(nil, 0, 0)
	for _, r := range oldestFirst(runs) {
		at := cmp.Or(r.resume, l.tail)
		l.tail = newTail(at.segment, at.offset, r.generation+1)
		if r.copyAt != nil {
			l.copy, l.copyAt = r.copy, r.copyAt
		}
	}
	if l.tail.segment != nil && !precedes(firstGeneration(runs, l.tail.segment), l.tail.generation) {
		l.leave(l.tail.segment)
	}
	return nil
}

// firstGeneration is the one by which the next Open will judge the frames of s.
func firstGeneration(runs []run, s *segment) uint64 {
	return runs[slices.IndexFunc(runs, func(r run) bool { return r.resume.segment == s })].generation
}

func (l *Log) load(s *segment, reuse []byte) ([]byte, error) {
	size, err := s.file.Size()
	if err != nil {
		return nil, err
	}
	// No frame ends beyond this, whatever size the file has been given.
	s.size = int(min(size, int64(l.codec.padded(l.options.Segment+headerSize+largestRecord))))
	content := slices.Grow(reuse[:0], s.size)[:s.size]
	return content, readFully(s.file, content, 0)
}

func (l *Log) scanSegment(s *segment, content []byte, visit Visit) (runs []run) {
	end := 0
	for offset, f := range l.codec.frames(content) {
		if !f.foreign {
			// Reuse starts at the front, so what is older than the front is stale.
			if len(runs) > 0 && precedes(f.generation, runs[0].generation) {
				continue
			}
			if len(runs) == 0 || runs[len(runs)-1].generation != f.generation {
				runs = append(runs, run{generation: f.generation})
			}
		}
		switch {
		case f.kind == kindRetired:
			continue
		case f.kind == kindCopy && !f.foreign && len(f.body) <= l.options.LargestMark:
			last := &runs[len(runs)-1]
			last.copy, last.copyAt = markOf(f), newEntry(f.name, 0, s, offset, f.size())
		case f.kind == kindRecord && !l.Has(f.name):
			if position, keep := visit(f.name, f.body); keep {
				l.remember(newEntry(f.name, position, s, offset, f.size()))
			}
		}
		end = offset + f.size()
	}
	s.retired = end == 0
	for i := range runs {
		if !s.retired {
			runs[i].resume = tail{segment: s, offset: l.codec.padded(end)}
		}
	}
	return runs
}

// oldestFirst orders runs on the circle of generations. The newest is the one
// before the widest gap, so there is always room to count on from it.
func oldestFirst(runs []run) []run {
	runs = slices.Clone(runs)
	slices.SortStableFunc(runs, func(a, b run) int { return cmp.Compare(a.generation, b.generation) })
	oldest, widest := 0, uint64(0)
	for i, r := range runs {
		if gap := r.generation - runs[(i+len(runs)-1)%len(runs)].generation; gap > widest {
			oldest, widest = i, gap
		}
	}
	return slices.Concat(runs[oldest:], runs[:oldest])
}
