// Package volumes tells a replica's own files from whatever else its paths may lead to. A volume that is not mounted holds
// the same bytes as one that is empty, so a replica keeps a record beside its keys of how its files were mounted, and a
// copy of that with the files. It stores nothing before it has a record.
//
//	at a path there is                                    which means         a replica that starts
//	the directory on record, or a whole file system       wiped, or replaced  goes on
//	its files, with a copy of the latest record           moved               goes on
//	its files, copied before its last start or stop       a stale copy        gives [ErrHidden]
//	anything, and the path is not the one on record       configured anew     goes on
//	a directory that may lie under the mount on record    not mounted         gives [ErrMissing]
//	any other mount                                       mounted over        gives [ErrHidden]
//
// A process keeps the directories that it began with: see [Watch]. To go on with another volume is a boot.
package volumes

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var (
	// ErrMissing is wrapped by the error for files that may be whole, and are out of reach.
	ErrMissing = errors.New("its files are elsewhere")
	// ErrHidden is the ErrMissing for files in whose place there is another volume, which the replica could take.
	ErrHidden = fmt.Errorf("%w: another volume hides them", ErrMissing)
)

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
	// Covers is how many other volumes are mounted at Point, below this one.
	Covers int `json:",omitzero"`
}

// replaceable leaves out the ID of a file system that is mounted whole, since a new disk must heal unaided.
func (m mount) replaceable() mount {
	if len(m.Root) <= len("/") {
		m.FileSystem = [2]int32{}
	}
	return m
}

// liesUnder reports whether m may be what is left when another mount is gone. The root of a file system cannot be that.
func (m mount) liesUnder(other mount) bool {
	anotherDirectory := m.Root != "/" && other.Root != "" && (m.Root != other.Root || m.FileSystem != other.FileSystem)
	return depth(m.Point) < depth(other.Point) || other.Point != "" && m.Point == other.Point && (m.Depth > other.Depth || anotherDirectory || m.Covers < other.Covers)
}

func depth(path string) int { return strings.Count(strings.TrimSuffix(path, "/"), "/") }

type place struct {
	Path  string
	Mount mount
	// Contested is set once the path is known to lead to two sets of files. The replica's are on Only, and nothing
	// stands in for that. Format 6 wrote the same for files below a mount point whose volume it had given up.
	Contested bool  `json:"GivenUp,omitempty"`
	Only      mount `json:"Instead,omitzero"`
	// Presumed is set if the replica had no record, and found files here while it waited for a volume. Any other files stand in for those.
	Presumed bool `json:",omitzero"`
}

// lacks returns why a mount is not this place, and the point at which that was mounted.
func (p place) lacks(found mount) (point string, err error) {
	switch {
	case p.Contested && (found == p.Only || found.replaceable() == p.Only):
		return "", nil
	case p.Contested && depth(found.Point) < depth(p.Only.Point):
		return p.Only.Point, ErrMissing
	case !p.Contested && found.replaceable().liesUnder(p.Mount):
		return p.Mount.Point, ErrMissing
	case p.Contested || found.Point != p.Mount.Point || found.Covers > p.Mount.Covers:
		return found.Point, ErrHidden
	}
	return "", nil
}

// record has a place for each path that could go missing: the mark's, the data directory's, and those of the directories in it.
//
// Invariant: it names the places that the replica last used.
// Restored: one that fails its checksums is none, and [Watch.Renew] writes it again. A false one that passes
// them is like a volume that never comes back.
type record []place

// survey is the record and its copies, and what they should be if the replica goes on here.
type survey struct {
	kept, byMark, byData file
	// found is how each path is mounted, and volumes is the same without the mounts that cannot go missing.
	found, volumes []mount
	now            record
	missing        error
	// stint is what all three files should have.
	stint uint64
}

// survey fails if it cannot tell what is mounted. It reads the files before the mounts, so that no
// copy is written under a volume that goes meanwhile.
func (w *Watch) survey() (*survey, error) {
	c := w.config
	s := &survey{kept: read(c.VolumesRecord()), byMark: read(c.Mark + "." + copyName), byData: read(filepath.Join(c.DataDir, copyName))}
	if len(s.kept.record) != len(w.paths) {
		s.kept.record = nil
	}
	found, err := w.locate(append([]string{s.kept.path}, w.paths...))
	if err != nil {
		return nil, w.unsure("it cannot read the table of mounts", err)
	}
	home := found[0].Point
	s.stint = max(s.kept.stint, s.byMark.stint, s.byData.stint)
	s.found = found[1:]
	for i, at := range s.found {
		// The record's own volume cannot go without it, nor a directory's without the data directory that shares it.
		if depth(at.Point) == 0 || at.Point == home || i > 1 && at.Point == s.volumes[1].Point {
			at = mount{}
		}
		s.volumes, s.now = append(s.volumes, at), append(s.now, place{Path: w.paths[i], Mount: at.replaceable()})
	}

	expected, lastResort := s.kept.record, s.lastResort()
	if s.kept.err != nil {
		// Only the record could tell whether a mark or a log that is not there has been wiped.
		if slices.ContainsFunc(w.paths[:min(len(w.paths), 3)], func(path string) bool { return nearest(path) != path }) {
			return nil, w.unsure("it cannot read the record of its volumes; mend that, or if all are mounted, "+lastResort, s.kept.err)
		}
		if len(s.byData.record) == len(w.paths) {
			expected = s.byData.record
		}
	}
	s.expect(w, expected, lastResort)
	// A volume that has never been seen may be late on its first day.
	if !slices.ContainsFunc(expected, func(p place) bool { return p.Mount.Point != "" && !p.Presumed || p.Contested }) {
		listed, err := w.listed(s.found)
		if err != nil && (expected == nil || expected[0].Presumed) {
			return nil, w.unsure("it has no record of its volumes, and cannot read the system's list", err)
		}
		s.expect(w, listed, "take it out of "+w.fstab)
	}
	return s, nil
}

func (s *survey) lastResort() string { return "delete " + s.kept.path }

// expect notes the first of some places that is not there.
func (s *survey) expect(w *Watch, expected record, lastResort string) {
	for i, was := range expected {
		at := s.volumes[i]
		if was.Only != (mount{}) { // which may be the record's own volume
			at = s.found[i]
		}
		point, err := was.lacks(at)
		if err == nil || was.Path != w.paths[i] || was.Presumed && w.mayHaveLog() {
			continue
		}
		cure := "mount the volume that was at %s, or if it is gone for good"
		switch moved, stale := s.moved(i, was); {
		case moved && !stale && !w.sawStale:
			continue
		case moved:
			w.sawStale = true
			err, cure = ErrHidden, "the copy at %s is from before this replica last stopped; stop it, copy the files again and start it, or wait until a majority serves without it, or to give up what the copy lacks"
		case err == ErrHidden:
			cure = "unmount the volume at %s, or wait until a majority serves without this replica, or to give the hidden files up"
		case !slices.Contains(s.kept.record, was) && mayHaveFiles(was.Path):
			cure = "perhaps, since it has files below %s, which is not mounted; a mount would hide them, so if they are its latest, copy them to the volume first, or else"
		}
		// No volume is taken while another is missing.
		if s.missing == nil || errors.Is(s.missing, ErrHidden) && err != ErrHidden {
			s.missing = &fs.PathError{Op: "open", Path: was.Path, Err: fmt.Errorf("%w: "+cure+", %s", err, cmp.Or(point, was.Path), lastResort)}
		}
	}
}

// unsure is the error of a replica that cannot tell whether its files are within reach.
func (w *Watch) unsure(why string, cause error) error {
	return &fs.PathError{Op: "open", Path: w.config.DataDir, Err: fmt.Errorf("%w: perhaps, since %s (%v)", ErrMissing, why, cause)} //nolint:errorlint // the cause is of another file
}

// moved reports whether the files of one place on record are seen to have come along to another mount, and
// whether the replica has started or stopped since they were copied.
func (s *survey) moved(i int, was place) (moved, stale bool) {
	if copies := []file{s.byMark, s.byData}; i < len(copies) {
		return slices.Contains(copies[i].record, was) && nearest(was.Path) == was.Path, copies[i].stint < s.kept.stint
	}
	// No copy lies on the volume of a directory within the data directory. But some file systems get another ID at a boot.
	files, _ := os.ReadDir(was.Path)
	to := s.now[i].Mount
	to.FileSystem = was.Mount.FileSystem
	return !was.Contested && to == was.Mount && len(files) > 0, false
}

// mayBeAnother reports whether the replica may last have run on other volumes. With no record, any sign of a volume
// says so, as does a wait that has ended with the record.
func (s *survey) mayBeAnother(waited bool) bool {
	if s.kept.record == nil {
		return waited || slices.ContainsFunc(slices.Concat(s.now, s.byMark.record, s.byData.record), func(p place) bool { return p.Mount != mount{} })
	}
	for i, was := range s.kept.record {
		if was.Contested {
			was.Mount = was.Only.replaceable()
		}
		was.Mount.Covers = s.now[i].Mount.Covers // format 6 did not count them
		// What was mounted within a former data directory says nothing of this one.
		if now := s.now[i]; was.Mount != now.Mount && (i < 2 || was.Path == now.Path) {
			return true
		}
	}
	return false
}

// nearest returns a path, or else the nearest above it that exists.
func nearest(path string) string {
	if _, err := os.Stat(path); err != nil && filepath.Dir(path) != path {
		return nearest(filepath.Dir(path))
	}
	return path
}
