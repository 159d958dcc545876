package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func TestAnythingInADirectorysPlaceIsMovedAside(t *testing.T) {
	for name, put := range map[string]func(string) error{
		"pipe": func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"loop": func(path string) error { return os.Symlink(path, path) },
	} {
		for _, below := range []string{"", "log"} {
			path := filepath.Join(t.TempDir(), "data")
			must(0, put(path))
			file, err := OS(filepath.Join(path, below)).Create("f")
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			file.Close()
			must(os.Lstat(path + ".junk"))
		}
	}
}

func TestALinkThatLeadsNowhereIsNoEmptyDirectory(t *testing.T) {
	link := filepath.Join(t.TempDir(), "data")
	must(0, os.Symlink(link+".volume/r1", link))
	dir := OS(filepath.Join(link, "log"))
	_, listErr := dir.List()
	_, openErr := dir.Open("f")
	_, createErr := dir.Create("f")
	_, markErr := OS(filepath.Dir(link)).Open("data")
	errs := []error{listErr, openErr, createErr, markErr}
	for _, scope := range []Scope{Blocks, Files, Directories} {
		_, err := Rescue(dir, "f", scope)
		errs = append(errs, err)
	}
	for i, err := range errs {
		if _, unreadable := Unreadable(err); !unreadable || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	must(0, os.MkdirAll(link+".volume/r1", 0o700))
	must(dir.Create("f")).Close()
	must(os.Stat(link + ".volume/r1/log/f"))
}

// refusing is a directory that blames itself, as one with a foreign owner does.
type refusing struct{ osDir }

func (d refusing) List() ([]string, error) { return nil, d.blame(fs.ErrPermission) }

func TestALinkToAVolumeIsNeverRenamed(t *testing.T) {
	volume, home := t.TempDir(), t.TempDir()
	must(0, os.Symlink(volume, home+"/log"))
	must(0, os.Symlink(volume+"/away/mark", home+"/mark"))
	_, dirErr := Rescue(refusing{osDir{path: home + "/log"}}, "f", Directories)
	_, markErr := Rescue(OS(home), "mark", Directories)
	if renameErr := OS(home).Rename("mark", "mark.junk"); dirErr == nil || markErr == nil || renameErr == nil {
		t.Error(dirErr, markErr, renameErr)
	}
	must(os.Readlink(home + "/log"))
	must(os.Readlink(home + "/mark"))
}

// A link that damage has bent looks the same as one whose volume is late.
func TestKnownBugALinkThatLeadsNowhereNeedsAnOperator(t *testing.T) {
	link := filepath.Join(t.TempDir(), "data")
	must(0, os.Symlink(link+".nowhere/r1", link))
	_, err := Rescue(OS(link), "f", Directories)
	knownbug.Shows(t, err)
}

// Root may ignore modes, so the test also asks for the mending itself.
func TestModesAreMended(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	dir, paths := OS(data+"/log"), []string{data + "/log/f", data + "/log", data}
	must(dir.Create("f")).Close()
	for _, path := range paths {
		must(0, os.Chmod(path, 0))
	}
	must(dir.List())
	must(dir.Open("f")).Close()
	MendModes(paths[0])
	for _, path := range paths {
		if mode := must(os.Stat(path)).Mode().Perm(); mode != 0o600 && mode != 0o700 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
}

func TestAShelfIsTakenBackUnderNewNamesOrGivenUp(t *testing.T) {
	dir := osDir{path: filepath.Join(t.TempDir(), "checkpoints")}
	shelve := func() {
		must(dir.Create("a")).Close()
		if Shelve(dir) != "" || Shelve(refusing{dir}) != dir.path+ShelfExtension {
			t.Fatal("exactly the directory that cannot be read must be shelved")
		}
	}
	shelve()
	must(dir.Create("a")).Close()
	name := ""
	moved := must(TakeBack(Observed(dir, nil), func(string) bool { return true }, func() string { name += "a"; return name }))
	if names := must(dir.List()); !moved || !slices.Equal(names, []string{"a", "aa"}) || exists(dir.path+ShelfExtension) {
		t.Errorf("the directory has %q", names)
	}

	shelve()
	if must(Rescue(dir, "checkpoints.unread", Files)) != "" {
		t.Error("the shelf was given up beyond the scope")
	}
	must(os.Stat(filepath.Join(must(Rescue(dir, "checkpoints.unread", Directories)), "aa")))
}

// badInode is a directory in which one name can be neither opened nor renamed, as on ext4.
type badInode struct {
	osDir
	name string
}

func (d badInode) Open(name string) (File, error) {
	if name == d.name {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EBADMSG}
	}
	return d.osDir.Open(name)
}

func (d badInode) Rename(from, to string) error {
	if from == d.name {
		return d.blame(syscall.EBADMSG)
	}
	return d.osDir.Rename(from, to)
}

func TestOneBadInodeDoesNotCostItsNeighbours(t *testing.T) {
	dir := badInode{osDir{path: filepath.Join(t.TempDir(), "checkpoints")}, "bad"}
	for _, name := range []string{"a", "bad", "c"} {
		must(dir.Create(name)).Close()
	}
	aside := must(Rescue(dir, "bad", Directories))
	if names := must(dir.List()); !slices.Equal(names, []string{"a", "c"}) {
		t.Errorf("%q are left", names)
	}
	must(os.Stat(filepath.Join(aside, "bad")))
}

// The mark's directory is not the replica's own, so its scope is Files. The same holds one level above
// the log's and the checkpoints' directories.
func TestKnownBugANameThatCannotBeRenamedNeedsAnOperator(t *testing.T) {
	dir := badInode{osDir{path: t.TempDir()}, "mark"}
	must(dir.Create("mark")).Close()
	_, err := Rescue(dir, "mark", Files)
	knownbug.Shows(t, err)
}
