package volumes

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/config"
)

// A file is the record, or one of its copies.
type file struct {
	path   string
	record record
	// stint rises whenever a process ends, or begins on a volume. Files that were copied before that have a lower one than the record.
	//
	// Invariant: the copies with the replica's own files have at least the record's.
	// Restored: [Watch.Renew] gives all three the highest.
	stint  uint64
	intact bool
	err    error
}

// A line is how a place is stored.
type line struct {
	place
	Stint uint64 `json:",omitzero"`
}

func read(path string) file {
	lines, intact, err := config.ReadRecord[[]line](path)
	f := file{path: path, intact: intact, err: err}
	for _, l := range lines {
		f.record, f.stint = append(f.record, l.place), l.Stint
	}
	return f
}

func (f *file) update(to record, stint uint64) error {
	if f.intact && f.stint == stint && slices.Equal(f.record, to) {
		return nil
	}
	var lines []line
	for _, p := range to {
		lines = append(lines, line{p, stint})
	}
	return config.WriteRecord(f.path, lines)
}

// beginStint does not delay the start of a replica that has no volumes.
func (s *survey) beginStint() {
	if slices.ContainsFunc(s.now, func(p place) bool { return p.Mount != mount{} }) {
		s.stint++
	}
}

// save writes new places to the record first: a copy that was ahead of it would vouch for nothing. It writes a new stint there
// last, so that no copy of the replica's own is left behind. It reports whether the record holds.
func (s *survey) save() (recorded bool, err error) {
	recorded = slices.Equal(s.kept.record, s.now)
	if err := s.kept.update(s.now, s.kept.stint); err != nil {
		return recorded, err
	}
	for _, f := range []file{s.byMark, s.byData, {path: s.kept.path, record: s.now, stint: s.kept.stint, intact: true}} {
		if err := f.update(s.now, s.stint); err != nil {
			return true, err
		}
	}
	return true, nil
}
