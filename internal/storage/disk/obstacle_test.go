package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
func TestOnlyTheReplicasOwnBrokenLinksAreRescued(t *testing.T) {
	for _, c := range []struct {
		link, dir string
		own, want bool
	}{
		{"data", "data/log", true, true}, {"log", "log", true, true}, {"f", ".", false, true},
		{"mount", "mount/data/log", true, false}, {"marks", "marks", false, false},
	} {
		home := t.TempDir()
		link, dir := filepath.Join(home, c.link), OS(filepath.Join(home, c.dir))
		must(0, os.Symlink(home+"/nowhere/r1", link))
		if aside := must(RescueLink(dir, "f", c.own)); (aside != "") != c.want {
			t.Errorf("the link %s became %q", c.link, aside)
		} else if c.want {
			must(os.Readlink(aside))
			must(dir.Create("f")).Close()
		}
	}
	volume, home := t.TempDir(), t.TempDir()
	must(0, os.Symlink(volume, home+"/log"))
	if must(RescueLink(OS(home+"/log"), "f", true)) != "" {
		t.Error("a link that works was renamed")
	}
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

// The mark's directory is not the replica's own, so its scope is Files.
func TestANameThatCannotBeRenamedGetsAStandIn(t *testing.T) {
	dir := badInode{osDir{path: t.TempDir()}, "mark"}
	must(0, os.WriteFile(dir.path+"/mark", []byte("old"), 0o600))
	must(Rescue(dir, "mark", Files))
	file := must(dir.osDir.Create("mark"))
	defer file.Close()
	must(file.WriteAt([]byte("new"), 0))
	if old := must(os.ReadFile(dir.path + "/mark")); string(old) != "old" || file.Detached() {
		t.Errorf("the old mark has become %q", old)
	}
}

// sealed is a directory that takes no new file until it has been replaced.
type sealed struct{ Dir }

func (d sealed) location() string { path, _ := pathOf(d.Dir); return path }

func (d sealed) Create(string) (File, error) { return nil, obstacle{d.location(), syscall.EPERM} }

func TestADirectoryThatTakesNoFileIsRelocatedOnlyWithAllItsFiles(t *testing.T) {
	dir := osDir{path: filepath.Join(t.TempDir(), "log")}
	must(0, MakeDirectory(dir.path))
	if Relocate(sealed{dir}, Files) != "" {
		t.Error("what may be a mount point was replaced")
	}
	must(dir.Create("a")).Close()
	must(dir.Create("b")).Close()
	if Relocate(dir, Directories) != "" || Relocate(sealed{badInode{dir, "b"}}, Directories) != "" {
		t.Error("it was replaced though it works, or without one of its files")
	}
	if aside := Relocate(sealed{dir}, Blocks); aside == "" || !slices.Equal(must(dir.List()), []string{"a", "b"}) {
		t.Errorf("it is now %q, and has %q", aside, must(dir.List()))
	}
}

func TestAShelfThatStaysInItsPlaceIsTakenBack(t *testing.T) {
	dir := osDir{path: filepath.Join(t.TempDir(), "checkpoints")}
	must(dir.Create("a")).Close()
	if shelveInPlace(dir.path) == "" || len(must(dir.List())) > 0 {
		t.Fatal("there is no stand-in")
	}
	must(TakeBack(dir, func(string) bool { return true }, func() string { return "b" }))
	if names := must(dir.List()); !slices.Equal(names, []string{"b"}) {
		t.Errorf("it has %q", names)
	}
}

func TestAReadOnlyDirectoryLendsTheFilesOnItsShelf(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoints")
	must(0, MakeDirectory(path))
	must(0, os.WriteFile(path+"/1", []byte("old"), 0o400))
	shelveInPlace(path)
	must(OS(path).Create("1")).Close()
	dir, number := ReadOnly(OS(path)), 0
	must(TakeBack(dir, func(string) bool { return true }, func() string { number++; return strconv.Itoa(number) }))
	if names := must(dir.List()); !slices.Equal(names, []string{"1", "2"}) {
		t.Fatalf("it has %q", names)
	}
	file := must(dir.Open("2"))
	defer file.Close()
	if _, err := file.(readOnlyFile).File.WriteAt([]byte("new"), 0); err == nil || must(file.Size()) != 3 || !exists(path+"/1") {
		t.Error("the file was opened for writing, or is another, or was moved")
	}
}

// This is also what a crash leaves just after a new directory has taken over.
func TestADirectorysStandInIsUsedInItsPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	dir := OS(path)
	must(dir.Create("old")).Close()
	must(OS(path + standInExtension).Create("a")).Close()
	must(dir.Create("b")).Close()
	must(0, dir.Rename("b", "c"))
	must(dir.Open("a")).Close()
	if names := must(dir.List()); !slices.Equal(names, []string{"a", "c"}) {
		t.Errorf("it has %q", names)
	}
}

// Nothing outside the data directory is the replica's own, so there is no place for a stand-in.
func TestKnownBugADataDirectoryThatCannotBeUsedNeedsAnOperator(t *testing.T) {
	dir := refusing{osDir{path: "/proc/self/log"}} // not even root can write there
	_, err := Rescue(dir, "f", Directories)
	knownbug.Shows(t, knownbug.Only(t, err, "mkdir /proc/self/log"))
}

// badBlock is a directory in which the first block of the file "f" cannot be read.
type badBlock struct{ Dir }

type badBlockFile struct{ File }

func (d badBlock) Open(name string) (File, error) {
	file, err := d.Dir.Open(name)
	return badBlockFile{file}, err
}

func (f badBlockFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < Block {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestAPowerCutInARescueLeavesTheFileOrItsCopy(t *testing.T) {
	content := bytes.Repeat([]byte("x"), 2*Block)
	for cut := 1; cut < 12; cut++ {
		dir := NewMemory(0)
		dir.Overwrite("f", content)
		dir.CutPowerAt(cut)
		_, _ = Rescue(badBlock{dir}, "f", Blocks)
		if dir.Crash(rand.New(rand.NewPCG(1, 1))); !bytes.HasSuffix(dir.Bytes("f"), content[Block:]) {
			t.Errorf("a power cut at change %d costs the good block", cut)
		}
	}
	path := t.TempDir()
	must(0, os.WriteFile(path+"/f", content, 0o600))
	must(0, os.WriteFile(path+"/f.junk", nil, 0o600))
	aside := must(Rescue(badBlock{OS(path)}, "f", Blocks))
	if copied := must(os.ReadFile(path + "/f")); copied[0] != 0 || copied[Block] != 'x' || !bytes.Equal(must(os.ReadFile(path+"/"+aside)), content) {
		t.Error("the copy has not taken the place of the file")
	}
}

// Files is the widest scope that a replica has while no majority serves without it.
func TestKnownBugASealedDirectoryThatIsEmptyOrPartlyUnreadableNeedsAMajority(t *testing.T) {
	for name, files := range map[string][]string{"empty": nil, "one file does not open": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			plain := osDir{path: filepath.Join(t.TempDir(), "log")}
			must(0, MakeDirectory(plain.path))
			for _, file := range files {
				must(plain.Create(file)).Close()
			}
			dir := sealed{badInode{plain, "b"}}
			var wrong error
			if aside, _ := Rescue(dir, "b", Files); aside == "" && Relocate(dir, Files) == "" {
				wrong = errors.New("the directory takes no new file, and stays in use")
			}
			knownbug.Shows(t, wrong)
		})
	}
}

func TestAVolumeThatArrivesDuringALookNeverSeemsEmpty(t *testing.T) {
	root := t.TempDir()
	link, volume, away := filepath.Join(root, "link"), filepath.Join(root, "volume"), filepath.Join(root, "away")
	if err := errors.Join(os.Mkdir(away, 0o700), os.WriteFile(filepath.Join(away, "file"), nil, 0o600), os.Symlink(volume, link)); err != nil {
		t.Fatal(err)
	}
	for name, look := range map[string]func() (bool, error){
		"List": func() (bool, error) { names, err := OS(link).List(); return len(names) == 1, err },
		"Open": func() (bool, error) {
			file, err := OS(link).Open("file")
			return err == nil && file.Close() == nil, err
		},
	} {
		for range 300 {
			arrived := make(chan error, 1)
			go func() { arrived <- os.Rename(away, volume) }()
			found, err := look()
			for errors.Is(err, ErrNowhere) {
				found, err = look()
			}
			if moved := errors.Join(<-arrived, os.Rename(volume, away)); !found || moved != nil {
				t.Fatalf("%s finds no file: %v, %v", name, err, moved)
			}
		}
	}
}
