// Package volumes tells a volume that is not mounted from one that is empty. The two hold the same bytes, so a
// replica keeps a record beside its keys of how its files were mounted, and a copy of that with the files.
//
//	at a path there is                                   which means         the replica
//	a volume mounted as on record, whatever it holds     wiped, or replaced  goes on
//	its files, with a copy of the latest record          moved               goes on
//	anything, and the path is not the one on record      configured anew     goes on
//	the directory that lies under the mount on record    not mounted         waits
package volumes

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/config"
)

// ErrMissing is wrapped by the error for files that may be whole, and are out of reach.
var ErrMissing = errors.New("its files are elsewhere")

// copyName is the name of the record's copy in the data directory, and the extension of that beside the mark.
const copyName = "volumes"

// mount is how a path is mounted.
type mount struct {
	// Point is empty if the path is on no volume of its own, or if the system does not say.
	Point string
	// Depth is how many directories lie above the path in its file system. In a container Point is always mounted,
	// and only this shows that the host has given it a bare mount point.
	Depth int
}

// liesUnder reports whether m may be what is left when another mount is gone.
func (m mount) liesUnder(other mount) bool {
	return other.Point != "" && (depth(m.Point) < depth(other.Point) || m.Depth > other.Depth)
}

func depth(path string) int { return strings.Count(strings.TrimSuffix(path, "/"), "/") }

type place struct {
	Path  string
	Mount mount
	// GivenUp is set while the replica goes on in the directory under that mount.
	GivenUp bool `json:",omitempty"`
	// Stale is set from the return of a volume that was given up, which is an old disk, until [Watch.CaughtUp].
	Stale bool `json:",omitempty"`
}

func (p place) covers(path string, found mount) bool {
	return p.Path == path && found.liesUnder(p.Mount)
}

// record has a place for each path that could go missing: the mark's, the data directory's, and those of the directories in it.
type record []place

// Watch follows the volumes of one replica. It is safe for concurrent use.
//
// Invariant: the record names the places that the replica last used.
// Restored: one that fails its checksums is none, and [Watch.Renew] writes it again. A false one that passes
// them is like a volume that never comes back: see [Watch.GiveUp].
type Watch struct {
	config *config.Config
	paths  []string
	locate func(path string) mount

	// unsaved stands in for a record with a volume given up, if that could not be written.
	unsaved   atomic.Pointer[record]
	displaced atomic.Bool

	mu sync.Mutex
	// passed is what was at each path when the check last passed.
	passed []fs.FileInfo
}

// New returns a watch of a replica's mark and data directory, and of some directories in that.
func New(c *config.Config, directories ...string) *Watch {
	w := &Watch{config: c, paths: []string{c.Mark, c.DataDir}, locate: locate}
	for _, name := range directories {
		w.paths = append(w.paths, filepath.Join(c.DataDir, name))
	}
	return w
}

// Check returns an error that wraps [ErrMissing], or nil. It is quick while each path leads where it did.
func (w *Watch) Check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	found := make([]fs.FileInfo, len(w.paths))
	for i, path := range w.paths {
		found[i], _ = os.Stat(nearest(path))
	}
	if slices.EqualFunc(found, w.passed, os.SameFile) {
		return nil
	}
	err := w.missing(w.survey())
	if w.passed = nil; err == nil {
		w.passed = found
	}
	return err
}

// Renew brings the record and its copies up to date, unless a volume is missing.
func (w *Watch) Renew() error {
	s := w.survey()
	if err := w.missing(s); err != nil {
		return err
	}
	return w.save(s)
}

// GiveUp goes on without the missing volumes. They become old disks, so others must have their data.
func (w *Watch) GiveUp() {
	s := w.survey()
	for i := range w.paths {
		if w.isMissing(s, i) {
			s.now[i] = s.kept.record[i]
			s.now[i].GivenUp = true
		}
	}
	if w.save(s) != nil {
		w.unsaved.Store(&s.now)
	}
}

// CaughtUp records that the volumes which came back have all that the replica has.
func (w *Watch) CaughtUp() {
	s := w.survey()
	for i := range s.now {
		s.now[i].Stale = false
	}
	if w.missing(s) == nil {
		_ = w.save(s) // they then stay stale
	}
}

// IsStale reports whether a volume has come back, and awaits [Watch.CaughtUp].
func (w *Watch) IsStale() bool {
	return w.Displaced() && slices.ContainsFunc(w.survey().now, func(p place) bool { return p.Stale })
}

// Displaced reports whether a volume has been given up, and has neither caught up again nor been struck from the record.
// What the replica stores meanwhile may be hidden by a mount at any time.
func (w *Watch) Displaced() bool { return w.displaced.Load() }

// survey is the record and its copies, and what they should be.
type survey struct {
	kept, byMark, byData file
	now                  record
}

type file struct {
	path   string
	record record
	intact bool
}

func read(path string) file {
	found, intact := config.ReadRecord[record](path)
	return file{path, found, intact}
}

// survey reads the files before the mounts, so that no copy is written under a volume that goes meanwhile.
func (w *Watch) survey() survey {
	c := w.config
	s := survey{kept: read(c.VolumesRecord()), byMark: read(c.Mark + "." + copyName), byData: read(filepath.Join(c.DataDir, copyName))}
	if unsaved := w.unsaved.Load(); unsaved != nil && s.kept.record != nil {
		s.kept.record, s.kept.intact = *unsaved, false
	}
	if len(s.kept.record) != len(w.paths) {
		s.kept.record = nil
	}
	home := w.locate(s.kept.path).Point
	for i, path := range w.paths {
		// The record's own volume cannot go without it, nor a directory's without the data directory that shares it.
		at := place{Path: path, Mount: w.locate(path)}
		if point := at.Mount.Point; depth(point) == 0 || point == home || i > 1 && point == s.now[1].Mount.Point {
			at = place{}
		}
		if s.kept.record != nil {
			was := s.kept.record[i]
			if at.Stale = was.GivenUp || was.Stale; was.GivenUp && was.covers(path, at.Mount) {
				at = was
			}
		}
		s.now = append(s.now, at)
	}
	return s
}

func (w *Watch) missing(s survey) error {
	for i, path := range w.paths {
		if w.isMissing(s, i) {
			err := fmt.Errorf("%w: mount the volume that was at %s, or if it is gone for good, delete %s", ErrMissing, s.kept.record[i].Mount.Point, s.kept.path)
			return &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
	return nil
}

func (w *Watch) isMissing(s survey, i int) bool {
	if s.kept.record == nil {
		return false
	}
	was, path := s.kept.record[i], w.paths[i]
	// No copy lies on the volume of a directory within the data directory, so nothing shows that its files were moved.
	moved := i == 0 && slices.Contains(s.byMark.record, was) || i == 1 && slices.Contains(s.byData.record, was)
	return !was.GivenUp && was.covers(path, s.now[i].Mount) && (!moved || nearest(path) != path)
}

// save writes the record first: a copy that was ahead of it would vouch for nothing.
func (w *Watch) save(s survey) error {
	w.displaced.Store(slices.ContainsFunc(s.now, func(p place) bool { return p.GivenUp || p.Stale }))
	if s.kept.record == nil && !slices.ContainsFunc(s.now, func(p place) bool { return p.Path != "" }) {
		return nil
	}
	for _, f := range []file{s.kept, s.byMark, s.byData} {
		if !f.intact || !slices.Equal(f.record, s.now) {
			if err := config.WriteRecord(f.path, s.now); err != nil {
				return err
			}
		}
	}
	w.unsaved.Store(nil)
	return nil
}

// nearest returns a path, or else the nearest above it that exists.
func nearest(path string) string {
	if _, err := os.Stat(path); err != nil && filepath.Dir(path) != path {
		return nearest(filepath.Dir(path))
	}
	return path
}
