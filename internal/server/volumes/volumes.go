// Package volumes tells a volume that is not mounted from one that is empty. The two hold the same bytes, so a
// replica keeps a record beside its keys of how its files were mounted, and a copy of that with the files.
//
//	at a path there is                                    which means         the replica
//	the directory on record, or a whole file system       wiped, or replaced  goes on
//	its files, with a copy of the latest record           moved               goes on
//	anything, and the path is not the one on record       configured anew     goes on
//	a directory that may lie under the mount on record    not mounted         waits
//	anything but what it took in place of a lost volume   mounted over        waits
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
	// Depth is how many directories lie above the path in its file system, Root is the one of them that is mounted, and
	// FileSystem is the ID of that. In a container Point is always mounted, and only these show that the host may have
	// given it a bare mount point. Records of format 4 have only Depth.
	Depth      int
	Root       string
	FileSystem [2]int32
	// Fleeting is set if its files may end with a boot, or with a container.
	Fleeting bool `json:",omitempty"`
}

// liesUnder reports whether m may be what is left when another mount is gone. The root of a file system cannot be that.
func (m mount) liesUnder(other mount) bool {
	anotherDirectory := m.Point == other.Point && m.Root != "/" && other.Root != "" && (m.Root != other.Root || m.FileSystem != other.FileSystem)
	return other.Point != "" && (depth(m.Point) < depth(other.Point) || m.Depth > other.Depth || anotherDirectory)
}

func depth(path string) int { return strings.Count(strings.TrimSuffix(path, "/"), "/") }

type place struct {
	Path  string
	Mount mount
	// GivenUp is set while the replica does without that mount, and keeps its files in Instead.
	GivenUp bool  `json:",omitempty"`
	Instead mount `json:",omitzero"`
}

func (p place) covers(path string, found mount) bool {
	return p.Path == path && found.liesUnder(p.Mount)
}

// record has a place for each path that could go missing: the mark's, the data directory's, and those of the directories in it.
type record []place

func (r record) displaced() bool {
	return slices.ContainsFunc(r, func(p place) bool { return p.GivenUp })
}

// Watch follows the volumes of one replica. It is safe for concurrent use.
//
// Invariant: the record names the places that the replica last used.
// Restored: one that fails its checksums is none, and [Watch.Renew] writes it again. A false one that passes
// them is like a volume that never comes back: see [Watch.GiveUp].
type Watch struct {
	// Outruns, if set, reports whether the running replica has all that the files at its paths hold. They are then an older
	// copy, and a start on them would give up the later writes.
	Outruns func() bool

	config *config.Config
	paths  []string
	locate func(path string) mount
	fstab  string

	mu sync.Mutex
	// passed is what was at each path when the check last passed.
	passed []fs.FileInfo
	// used is the volume of each path at that time.
	used []volume
	// ended is set once it has given [ErrChanged].
	ended bool
}

// New returns a watch of a replica's mark and data directory, and of some directories in that.
func New(c *config.Config, directories ...string) *Watch {
	w := &Watch{config: c, paths: []string{c.Mark, c.DataDir}, locate: locate, fstab: "/etc/fstab"}
	for _, name := range directories {
		w.paths = append(w.paths, filepath.Join(c.DataDir, name))
	}
	return w
}

// Check returns an error that wraps [ErrMissing] or is [ErrChanged], or nil. It is quick while each path leads where it did.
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
	w.passed = nil
	if err := w.survey().missing; err != nil {
		return err
	}
	var now []volume
	var changed bool
	for i, path := range w.paths {
		if now = append(now, w.volumeAt(path, found[i])); i < len(w.used) && now[i].differsFrom(w.used[i]) && mayHaveFiles(path) {
			changed = true
		}
	}
	if w.ended = w.ended || changed && (w.Outruns == nil || !w.Outruns()); w.ended {
		return ErrChanged
	}
	w.passed, w.used = found, now
	return nil
}

// Renew brings the record and its copies up to date, unless a volume is missing. It reports whether the
// replica does without a volume, which may hide its files at any time by coming back.
func (w *Watch) Renew() (displaced bool, err error) {
	s := w.survey()
	if s.missing != nil {
		return s.kept.record.displaced(), s.missing
	}
	return s.now.displaced(), s.save()
}

// Displaced reports whether the record says that the replica does without a volume.
func (w *Watch) Displaced() bool { return read(w.config.VolumesRecord()).record.displaced() }

// GiveUp takes whatever the paths lead to now, unless the record cannot be written. That is an old or an empty
// disk, so others must have all that the replica stored. None of its files may be open.
func (w *Watch) GiveUp() error { return w.survey().save() }

// MayGiveUp fails if the replica would confirm writes that a boot undoes, or if it cannot write the record again as it is.
// That takes no new room, since the replica itself may have filled that file system, with files that a volume now hides.
func (w *Watch) MayGiveUp() error {
	if path := w.survey().fleeting; path != "" {
		return fmt.Errorf("without its volume %s is in memory or on an overlay, so it goes on waiting", path)
	}
	if kept := read(w.config.VolumesRecord()); kept.record != nil {
		return config.WriteRecord(kept.path, kept.record)
	}
	return config.WriteRecord(w.config.VolumesRecord(), record(nil))
}

// survey is the record and its copies, and what they should be if the replica goes on here.
type survey struct {
	kept, byMark, byData file
	now                  record
	missing              error
	// fleeting is a path that would lie on such a file system in place of a lasting one.
	fleeting string
}

type file struct {
	path   string
	record record
	intact bool
	err    error
}

func read(path string) file {
	found, intact, err := config.ReadRecord[record](path)
	return file{path, found, intact, err}
}

// survey reads the files before the mounts, so that no copy is written under a volume that goes meanwhile.
func (w *Watch) survey() *survey {
	c := w.config
	s := &survey{kept: read(c.VolumesRecord()), byMark: read(c.Mark + "." + copyName), byData: read(filepath.Join(c.DataDir, copyName))}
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
		s.now = append(s.now, at)
	}
	expected, lastResort := s.kept.record, "delete "+s.kept.path
	if s.kept.err != nil && len(s.byData.record) == len(w.paths) {
		expected = s.byData.record
	}
	// Only the record could tell whether a mark or a log that is not there has been wiped.
	for _, path := range w.paths[:min(len(w.paths), 3)] {
		if s.kept.err != nil && nearest(path) != path {
			s.lack(w, path, mount{}, fmt.Sprintf("perhaps, since it cannot read the record of its volumes (%v); mend that, or if all are mounted, %s", s.kept.err, lastResort))
		}
	}
	if expected == nil {
		expected, lastResort = w.listed(), "take it out of "+w.fstab
	}
	for i, was := range expected {
		path, found := w.paths[i], s.now[i].Mount
		elsewhere, cure := was.covers(path, found), "mount the volume that was at %s, or if it is gone for good"
		if s.kept.record == nil && elsewhere && mayHaveFiles(path) {
			cure = "perhaps, since it has files below %s, which is not mounted; a mount would hide them, so if they are its latest, copy them to the volume first, or else"
		}
		if was.GivenUp {
			elsewhere = was.Path == path && found != was.Instead
			cure = "it last ran without the volume at %s, so bring back what was there instead, as by unmounting that volume, or if those files are gone for good"
		}
		missing := elsewhere && !s.moved(i, was, found)
		if missing {
			s.lack(w, path, was.Mount, fmt.Sprintf(cure+", %s", was.Mount.Point, lastResort))
		}
		if (missing || was.GivenUp) && was.covers(path, found) {
			s.now[i] = place{Path: path, Mount: was.Mount, GivenUp: true, Instead: found}
		}
	}
	return s
}

// lack notes that the files of a path are not there, though they were on some mount.
func (s *survey) lack(w *Watch, path string, was mount, cure string) {
	if s.missing == nil {
		s.missing = &fs.PathError{Op: "open", Path: path, Err: fmt.Errorf("%w: %s", ErrMissing, cure)}
	}
	if w.locate(path).Fleeting && !was.Fleeting {
		s.fleeting = path
	}
}

// moved reports whether the files of one place on record are seen to have come along to another mount.
func (s *survey) moved(i int, was place, to mount) bool {
	if copies := []file{s.byMark, s.byData}; i < len(copies) {
		return slices.Contains(copies[i].record, was) && nearest(was.Path) == was.Path
	}
	// No copy lies on the volume of a directory within the data directory. But some file systems get another ID at a boot.
	files, _ := os.ReadDir(was.Path)
	to.FileSystem = was.Mount.FileSystem
	return !was.GivenUp && to == was.Mount && len(files) > 0
}

// save writes the record first: a copy that was ahead of it would vouch for nothing.
func (s *survey) save() error {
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
	return nil
}

// nearest returns a path, or else the nearest above it that exists.
func nearest(path string) string {
	if _, err := os.Stat(path); err != nil && filepath.Dir(path) != path {
		return nearest(filepath.Dir(path))
	}
	return path
}
