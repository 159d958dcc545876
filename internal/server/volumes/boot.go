package volumes

import (
	"os"
	"slices"

	"github.com/keelhaul/keelhaul/internal/config"
)

// The run directory has a copy of the mark, which must meet no other files than it is of. It would hide their
// own mark, and they would be repaired as damaged. So a label beside it says which volumes those files are on.
// The record cannot, since two file systems may look alike in it, and it may be lost, or come with the volume.

// Label returns the path of a run file's label.
func Label(runFile string) string { return runFile + "." + copyName }

// identity tells a volume from any other, until the next boot.
type identity struct {
	Root       string
	FileSystem [2]int32
}

func (s *survey) identities() (all []identity) {
	for _, m := range s.found {
		all = append(all, identity{m.Root, m.FileSystem})
	}
	return all
}

// label brings the label up to date.
//
// Invariant: it names the volumes that the run file is of.
// Restored: at each review. Without one the record decides, and a false one costs at most a boot.
func (w *Watch) label(s *survey) {
	was, _, _ := config.ReadRecord[[]identity](Label(w.runFile))
	if _, err := os.Lstat(w.runFile); err == nil && !slices.Equal(was, s.identities()) {
		_ = config.WriteRecord(Label(w.runFile), s.identities())
	}
}

// needsBoot reports whether the run file may be of other files than a process is about to begin with.
func (w *Watch) needsBoot(s *survey) bool {
	was, _, _ := config.ReadRecord[[]identity](Label(w.runFile))
	now := s.identities()
	for i := range min(len(was), len(now), 3) { // the mark, the data directory and the log
		if was[i] != now[i] && mayHaveFiles(w.paths[i]) { // an empty file system is only a wiped disk
			return true
		}
	}
	return !slices.Equal(was, now) && s.mayBeAnother(w.waited)
}

// boot removes the run file, and its label.
func (w *Watch) boot() error {
	for _, path := range []string{w.runFile, Label(w.runFile)} {
		// If it cannot be seen, no start can read it either.
		if _, err := os.Lstat(path); err == nil {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return nil
}
