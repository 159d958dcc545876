package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Recovered is what Open found besides the records.
type Recovered struct {
	// Mark is the mark, or nil if its file is missing, belongs to another seat, or is too damaged
	// to prove which mark was written last. Only InMemory can reveal that an intact file is stale.
	Mark []byte
	// Copy is this seat's newest mark in the data directory, or nil. The copy is written together
	// with its records, so after a crash it may be one step ahead of Mark and name records that
	// were torn. That is normal, and is not corruption.
	Copy []byte
	// InMemory is the mark of the last Append that returned since the machine booted, or nil. Mark
	// may be one version newer, if the process was killed during Append. Any other difference means
	// that Mark is stale.
	InMemory []byte
	// Behind is set in place of InMemory if Mark is at least two versions newer than the copy in
	// memory. Either the copy was not kept up to date, or the mark's file is not the file that the
	// copy was made from.
	Behind []byte
}

// Visit is called for each record that Open finds, in no particular order. Once Visit keeps a
// record, duplicates of that name are skipped. The data is the record's, or only its summary if
// [Options.Summary] is set, and is valid only during the call. The records may include dropped
// records, and records written by another seat of the group. A record that is visited by its summary
// has not been verified yet: Read or Scrub may find it damaged.
type Visit func(name checksum.Hash, data []byte) (position uint64, keep bool)

// Open recovers whatever is intact of a log and its mark. The binding identifies the group and the
// seat. An error means that the files could not be accessed, never that their content is damaged,
// and no data has been discarded. Files of a format that this program does not open are refused with [ErrFormat].
func Open(data, marks disk.Dir, markName string, binding [16]byte, options Options, visit Visit) (*Log, Recovered, error) {
	options.complete()
	c, secret := newCodec(binding, options), options.Secret
	options.Secret = nil // only the codec needs it
	l := &Log{
		directory: data,
		options:   options,
		checksum:  options.sum(),
		codec:     c,
		marks:     newMarkFile(marks, markName, c, &options),
		index:     map[checksum.Hash]*entry{},
	}
	if err := l.scan(visit); err != nil {
		return nil, Recovered{}, errors.Join(fmt.Errorf("read the log: %w", err), l.Close())
	}
	recovered := Recovered{Copy: slices.Clone(l.copy.body)}
	var err error
	if recovered.Mark, err = l.marks.recover(l.copy); err != nil {
		return nil, Recovered{}, errors.Join(err, l.Close())
	}
	// Frames of another format look like damage, so a log or a mark that seems to be lost is looked at again.
	if recovered.Mark == nil || recovered.Copy == nil {
		if !format.Opens(Inspect(data, marks, markName, secret).Version) {
			return nil, Recovered{}, errors.Join(ErrFormat, l.Close())
		}
	}
	if err = l.recoverFromMemory(&recovered); err != nil {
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
	version    byte // of the format
	resume     tail // where appending to its segment may resume, if anywhere
	copy       mark // the last copy of the mark in the run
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
		s := &segment{number: number, checksum: checksum.OfNumbers(number), file: file, version: file.Version()}
		l.segments = append(l.segments, s)
		size, err := file.Size()
		if err != nil {
			return err
		}
		s.size = l.usable(size)
		if generation, ok := l.loadTable(s, visit); ok {
			runs = append(runs, run{generation: generation})
			continue
		}
		content = slices.Grow(content[:0], s.size)[:s.size]
		if err := readFully(file, content, 0); err != nil {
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
	if s := l.tail.segment; s != nil && !l.mayFollow(runs[slices.IndexFunc(runs, func(r run) bool { return r.resume.segment == s })]) {
		l.leave(s)
	}
	return nil
}

// mayFollow reports whether new frames may go into the segment that begins with a run. The next Open ignores
// frames that are older than the first. And an earlier program looks for a later format only at the start
// of a file, and would take the new frames for damage.
func (l *Log) mayFollow(first run) bool {
	return precedes(first.generation, l.tail.generation) && first.version == format.Disk
}

func (l *Log) scanSegment(s *segment, content []byte, visit Visit) (runs []run) {
	end := 0
	for offset, f := range l.codec.frames(content) {
		if !f.foreign {
			// A reused segment is overwritten from its start, so a frame older than the first is
			// stale.
			if len(runs) > 0 && precedes(f.generation, runs[0].generation) {
				continue
			}
			if len(runs) == 0 || runs[len(runs)-1].generation != f.generation {
				runs = append(runs, run{generation: f.generation, version: f.version})
			}
		}
		switch {
		case f.kind == kindRetired:
			continue
		case f.kind == kindCopy && !f.foreign && len(f.body) <= l.options.LargestMark:
			last := &runs[len(runs)-1]
			last.copy, last.copyAt = markOf(f), newEntry(f.name, 0, s, offset, f.size(), nil)
		case f.kind == kindRecord && !l.Has(f.name):
			data, ok := f.data()
			if !ok {
				continue
			}
			if position, keep := visit(f.name, data); keep {
				l.remember(newEntry(f.name, position, s, offset, f.size(), l.summarize(data)))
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

// oldestFirst sorts runs by generation, modulo 2^64. The run before the widest gap counts as the
// newest, so there are always unused generations after it.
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
