package wal

import (
	"errors"
	"slices"
	"sort"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// patrolCalls is how many calls of Scrub it takes to probe every file, which is one patrol.
	patrolCalls = 16
	// hurryFactor multiplies the budget for one whole pass after damage was seen.
	hurryFactor = 16
	// changedFactor multiplies the budget for files that have been written to.
	changedFactor = 4
	// tailPatrols is how many patrols pass between two readings of the segment that is being
	// appended to, because that file's version changes all the time.
	tailPatrols = 25
)

// scrubber is the progress of Scrub. It needs no checksum, since Scrub can continue from any value.
type scrubber struct {
	calls   uint
	segment uint // the cursor: an index into the segments, and an offset there
	offset  int
	hurry   uint // segments still to be read in a hurry
	lost    []checksum.Hash
}

// Scrub rereads about budget bytes of records from the device, and more once it has seen damage.
// Within 16 calls it also notices any file that was deleted, replaced, truncated or written to,
// reads that file first, and rewrites the mark and its copy if they are damaged. It returns the
// names of the records that were lost, even together with an error. The caller may append those
// records again.
func (l *Log) Scrub(budget int) (lost []checksum.Hash, err error) {
	if err := l.check(); err != nil {
		return nil, err
	}
	err = errors.Join(l.patrol(), l.reread(changedFactor*budget), l.sweep(budget))
	if err == nil && !l.broken {
		err = l.restoreMarks()
	}
	if l.scrubber.calls%patrolCalls == 0 && !l.broken {
		err = errors.Join(err, l.scrubInMemory())
	}
	if l.broken {
		err = ErrReopen
	}
	lost, l.scrubber.lost = slices.DeleteFunc(l.scrubber.lost, l.Has), nil
	return lost, err
}

func (l *Log) restoreMarks() error {
	if l.marks.image != nil && (l.marks.suspect || l.scrubber.calls%patrolCalls == 0) {
		if err := l.marks.repair(); err != nil {
			return err
		}
	}
	if l.copyAt != nil || !l.copy.exists() {
		return nil
	}
	if !l.copy.intact() {
		l.broken = true
		return ErrReopen
	}
	copied := l.copy
	return l.write(nil, &copied)
}

// patrol probes this call's share of the segments.
func (l *Log) patrol() error {
	l.scrubber.calls++
	for _, s := range slices.Clone(l.segments) {
		if uint(s.number%patrolCalls) != l.scrubber.calls%patrolCalls {
			continue
		}
		dropped, err := l.dropIfDetached(s)
		if err == nil && !dropped {
			err = l.probe(s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropIfDetached gives up a segment whose file is gone, unless the whole directory is out of reach.
func (l *Log) dropIfDetached(s *segment) (dropped bool, err error) {
	if !s.file.Detached() {
		return false, nil
	}
	if _, err := l.directory.List(); err != nil {
		return false, err
	}
	l.lose(s, func(*entry) bool { return true })
	l.leave(s)
	l.release(s)
	return true, nil
}

// probe checks a segment's size, its first record and its last, and the mark's copy.
func (l *Log) probe(s *segment) error {
	size, err := s.file.Size()
	if err != nil {
		return err
	}
	if s.size = l.usable(size); l.lose(s, func(e *entry) bool { return e.end() > s.size }) {
		l.recordDamage(s)
	}
	// The log's own writes cannot be told from another process's, so every changed file is read
	// back.
	resting := s == l.tail.segment && l.scrubber.calls/patrolCalls%tailPatrols != 0
	if version := s.file.Version(); version != s.version && s.unread <= 0 && !resting {
		s.version, s.unread = version, s.size
	}
	var samples []*entry
	if n := len(s.entries); n > 0 {
		samples = slices.Compact([]*entry{s.entries[0], s.entries[n-1]})
	}
	if l.copyAt != nil && l.copyAt.segment == s {
		samples = append(samples, l.copyAt)
	}
	for i := range samples {
		if err := l.verify(s, samples[i:i+1], fromCache); err != nil {
			return err
		}
	}
	return nil
}

// reread continues to verify a file that has changed, from its end to its start.
func (l *Log) reread(budget int) error {
	for _, s := range l.segments {
		if s.unread <= 0 {
			continue
		}
		end := s.search(s.unread)
		if end == 0 {
			s.unread = 0
			continue
		}
		start := min(s.search(s.entries[end-1].end()-budget), end-1)
		s.unread = s.entries[start].offset
		return l.verify(s, s.entries[start:end], fromCache)
	}
	return nil
}

// search returns the first entry that begins at or after an offset.
func (s *segment) search(offset int) int {
	return sort.Search(len(s.entries), func(i int) bool { return s.entries[i].offset >= offset })
}

// sweep verifies the records at the cursor, at least one if there is any.
func (l *Log) sweep(budget int) error {
	cursor := &l.scrubber
	cursor.hurry = min(cursor.hurry, uint(len(l.segments)))
	if cursor.hurry > 0 {
		budget *= hurryFactor
	}
	for visits := len(l.segments); visits > 0 && budget > 0 && !l.broken; visits-- {
		cursor.segment %= uint(len(l.segments))
		s := l.segments[cursor.segment]
		rest := s.entries[s.search(cursor.offset):]
		count := 0
		for count < len(rest) && rest[count].offset-rest[0].offset < budget {
			count++
		}
		if count < len(rest) {
			cursor.offset = rest[count].offset
			budget = 0
		} else {
			cursor.segment, cursor.offset, cursor.hurry = cursor.segment+1, 0, max(cursor.hurry, 1)-1
		}
		if count > 0 {
			budget -= rest[count-1].end() - rest[0].offset
			if err := l.verify(s, rest[:count], fromDevice); err != nil {
				return err
			}
		}
	}
	return nil
}

// source says whether a read may come from the page cache, which can hide corruption.
type source bool

const fromCache, fromDevice source = false, true

// verify reads neighbouring entries with one read, and records the damaged entries as lost.
func (l *Log) verify(s *segment, entries []*entry, from source) error {
	start, end := entries[0].offset, 0
	for _, e := range entries {
		if !e.intact() || e.segment != s || e.offset < end || e != l.copyAt && l.index[e.name] != e {
			l.broken = true
			return ErrReopen
		}
		end = e.end()
	}
	var raw []byte
	if from == fromDevice {
		raw = disk.ReadBulk(s.file, &l.buffer, int64(start), end-start, true)
	}
	if len(raw) < end-start {
		raw = l.scratch(end - start)
		if err := readFully(s.file, raw, start); err != nil {
			return err
		}
	}
	bad := map[*entry]bool{}
	for _, e := range entries {
		if _, ok := l.verified(e, raw[e.offset-start:][:e.size]); !ok {
			bad[e] = true
		}
	}
	if len(bad) > 0 {
		l.lose(s, func(e *entry) bool { return bad[e] })
		l.recordDamage(s)
	}
	return nil
}

// lose removes the damaged frames of s from the index, for Scrub to report, and returns whether
// there were any.
func (l *Log) lose(s *segment, damaged func(*entry) bool) (found bool) {
	if l.copyAt != nil && l.copyAt.segment == s && damaged(l.copyAt) {
		l.copyAt, found = nil, true
	}
	l.forget(s, func(e *entry) bool {
		if !damaged(e) {
			return false
		}
		l.scrubber.lost, found = append(l.scrubber.lost, e.name), true
		return true
	})
	return found
}

// recordDamage stops appending to s. Damage is seldom isolated, so the scrubber then makes one fast
// pass over all segments, starting with s.
func (l *Log) recordDamage(s *segment) {
	l.leave(s)
	_ = l.eraseTable(s) // after a failure the next Open lists the damaged record, and the scrub finds it again
	if l.scrubber.hurry == 0 {
		l.scrubber.segment, l.scrubber.offset = uint(max(0, slices.Index(l.segments, s))), 0
	}
	l.scrubber.hurry = uint(len(l.segments))
}
