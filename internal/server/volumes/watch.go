package volumes

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ErrChanged ends a watch whose files have been hidden. The replica can now start on what its paths lead to.
var ErrChanged = errors.New("the mounts have changed")

// Watch follows the volumes of one process. It is safe for concurrent use.
//
// From [Watch.Renew] on, the process keeps the directories that it began with. Files on another volume may be an old copy, or
// hold a last one. So once a path leads to such files, the record says that they are not the replica's, and no check passes again.
type Watch struct {
	config  *config.Config
	runFile string
	paths   []string
	locate  func(paths []string) ([]mount, error)
	fstab   string

	mu sync.Mutex
	// passed is what was at each path when the check last passed, or nil if it has failed since.
	passed []fs.FileInfo
	// own is nil until the process has begun, and stays as it is once contested is set.
	own       *own
	contested bool
	taken     bool
	// replaced is set if the watch has ended on other files, though the record has nothing against them.
	replaced bool
	waited   bool
	// sawStale keeps a process off a stale copy for good. The small files of the next copy may come long before its log.
	sawStale bool
}

// own is the files that a process uses.
type own struct {
	*survey
	infos []fs.FileInfo
	// directories are the mark's and the data's, or nil. They lead there even after something is mounted over them.
	directories [2]*os.File
}

// New returns a watch of a replica's mark and data directory, and of some directories in that. Without
// the run file a start counts as a boot.
func New(c *config.Config, runFile string, directories ...string) *Watch {
	w := &Watch{config: c, runFile: runFile, paths: []string{c.Mark, c.DataDir}, locate: locate, fstab: "/etc/fstab"}
	for _, name := range directories {
		w.paths = append(w.paths, filepath.Join(c.DataDir, name))
	}
	return w
}

// Check returns an error that wraps [ErrMissing] or is [ErrChanged], or nil. It is quick while each path leads where it did.
func (w *Watch) Check() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.EqualFunc(w.look(), w.passed, os.SameFile) {
		return nil
	}
	_, err := w.check()
	return err
}

func (w *Watch) look() []fs.FileInfo {
	infos := make([]fs.FileInfo, len(w.paths))
	for i, path := range w.paths {
		infos[i], _ = os.Stat(nearest(path))
	}
	return infos
}

func (w *Watch) check() (*survey, error) {
	infos := w.look()
	s, err := w.survey()
	for try := 0; try < 3 && !slices.EqualFunc(infos, w.look(), os.SameFile); try++ { // a mount may have come between two paths
		infos = w.look()
		s, err = w.survey()
	}
	if err != nil {
		return nil, err
	}
	w.passed = nil
	other := w.own != nil && w.leadsElsewhere(s, infos)
	if w.own != nil && !w.contested && !other && slices.Equal(s.found, w.own.found) {
		s.missing = nil // the process knows better than a record
	}
	// Only an operator deletes the record. One that says anything else is damaged.
	if _, err := os.Lstat(s.kept.path); other && !w.taken && (!w.contested || !os.IsNotExist(err)) {
		if err := w.contest(s); err != nil {
			return nil, w.unsure("another volume has been mounted, and it cannot record that", err)
		}
	}
	switch {
	case s.missing != nil:
		w.waited = true
		w.presume(s)
		return s, s.missing
	case w.contested:
		w.replaced = other
		return nil, ErrChanged
	}
	if w.passed = infos; w.own != nil {
		w.keep(s)
	}
	return s, nil
}

// presume records the files below a mount point that is awaited, so that an empty volume does not pass for their wipe.
func (w *Watch) presume(s *survey) {
	if _, err := os.Lstat(s.kept.path); os.IsNotExist(err) && w.mayHaveLog() {
		presumed := slices.Clone(s.now)
		for i := range presumed {
			presumed[i].Presumed = true
		}
		_ = config.WriteRecord(s.kept.path, presumed) // the next check tries again
	}
}

func (w *Watch) mayHaveLog() bool { return len(w.paths) > 2 && mayHaveFiles(w.paths[2]) }

// contest records that only the files which the process began with are the replica's.
func (w *Watch) contest(s *survey) error {
	contested := slices.Clone(w.own.now)
	for i := range contested {
		contested[i].Contested, contested[i].Only = true, w.own.volumes[i]
		if i < 2 && s.volumes[i] == w.own.volumes[i] && s.found[i] != w.own.found[i] { // the record's own volume has changed too
			contested[i].Only = w.own.found[i]
		}
	}
	if !slices.Equal(s.kept.record, contested) {
		if err := config.WriteRecord(s.kept.path, contested); err != nil {
			return err
		}
	}
	w.contested, s.kept.record, s.missing = true, contested, nil
	s.expect(w, contested, s.lastResort())
	return nil
}

// leadsElsewhere reports whether a path leads to other files than the process began with. An empty file system
// in place of a volume is only a wiped disk, and a new start would cost the state in memory.
func (w *Watch) leadsElsewhere(s *survey, infos []fs.FileInfo) bool {
	for i, now := range s.found {
		was := w.own.found[i]
		other := now.Point != was.Point || now.Root != was.Root || now.Covers > was.Covers || onOtherDevices(infos[i], w.own.infos[i])
		if other && (mayHaveFiles(w.paths[i]) || errors.Is(s.missing, ErrHidden)) {
			return true
		}
	}
	return false
}

// onOtherDevices is false of a pipe or the like, which is damage.
func onOtherDevices(a, b fs.FileInfo) bool {
	known := func(info fs.FileInfo) bool { return info != nil && (info.IsDir() || info.Mode().IsRegular()) }
	return known(a) && known(b) && a.Sys().(*syscall.Stat_t).Dev != b.Sys().(*syscall.Stat_t).Dev
}

func mayHaveFiles(path string) bool {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return true
	}
	names, err := disk.ReadOnly(disk.OS(path)).List()
	return err != nil || len(names) > 0
}

func (w *Watch) keep(s *survey) {
	w.release()
	w.own = &own{survey: s, infos: w.passed}
	for i, path := range []string{filepath.Dir(w.config.Mark), w.config.DataDir} {
		w.own.directories[i], _ = os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0) // without it, hidden files are out of reach
	}
}

func (w *Watch) release() {
	if w.own != nil {
		_, _ = w.own.directories[0].Close(), w.own.directories[1].Close() // they were not written
	}
}

// Close lets go of the directories. No file may be open.
func (w *Watch) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endStint()
	if w.release(); w.replaced {
		_ = w.boot() // the next start tries again, if the record shows the change
	}
}

// endStint writes nothing unless the paths still lead to the process's own files.
func (w *Watch) endStint() {
	if w.own == nil || w.contested {
		return
	}
	infos := w.look()
	if s, err := w.survey(); err == nil && s.missing == nil && slices.Equal(s.found, w.own.found) && slices.EqualFunc(infos, w.own.infos, os.SameFile) && slices.Equal(s.kept.record, s.now) {
		s.stint++
		_, _ = s.save() // then it is as after a kill
	}
}

// Renew brings the record and its copies up to date, and must be called before anything is stored. If the error is
// none that [Watch.Check] could give, the replica may go on.
func (w *Watch) Renew() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, err := w.check()
	if err != nil {
		return err
	}
	if w.own != nil {
		w.label(s)
		_, err = s.save()
		return err
	}
	if w.needsBoot(s) {
		if err := w.boot(); err != nil {
			return w.unsure("its volumes have changed", err)
		}
	}
	s.beginStint()
	recorded, err := s.save()
	if !recorded {
		return w.unsure("it cannot record its volumes; let it write in "+filepath.Dir(s.kept.path), err)
	}
	w.keep(s)
	return err
}

// Take gives hidden files up for those that hide them, as a boot. Those are an old or an empty disk, so others must
// have all that the replica stored. No file may be open.
func (w *Watch) Take() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, err := w.check()
	if !errors.Is(err, ErrHidden) {
		return cmp.Or(err, ErrChanged)
	}
	w.contested = true
	if err = w.boot(); err == nil {
		err = config.WriteRecord(s.kept.path, s.now)
	}
	w.taken = err == nil
	return err
}

// Hidden returns other paths to the mark and the data directory that the process began with, if a volume has been mounted
// over them. It fails if there is no way to all of them.
func (w *Watch) Hidden() (mark, dataDir string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.contested || w.own == nil {
		return "", "", ErrHidden
	}
	way := func(i int) string { return fmt.Sprint("/proc/self/fd/", w.own.directories[i].Fd()) }
	mark, dataDir = filepath.Join(way(0), filepath.Base(w.config.Mark)), way(1)
	for i, path := range w.paths {
		was := w.own.infos[i]
		switch {
		case i == 0:
			path = mark
		case i == 1:
			path = dataDir
		case os.SameFile(was, w.own.infos[1]): // it did not exist
			continue
		default:
			path = filepath.Join(dataDir, filepath.Base(path))
		}
		if now, err := os.Stat(path); err != nil || !os.SameFile(now, was) {
			return "", "", &fs.PathError{Op: "open", Path: w.paths[i], Err: ErrHidden}
		}
	}
	return mark, dataDir, nil
}
