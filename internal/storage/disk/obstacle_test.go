package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
	_, rescueErr := Rescue(dir, "f", Blocks)
	for i, err := range []error{listErr, openErr, createErr, markErr, rescueErr} {
		if _, unreadable := Unreadable(err); !unreadable || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	if aside := must(Rescue(dir, "f", Files)); aside != link+".junk" {
		t.Fatalf("moved %q aside", aside)
	}
	must(dir.Create("f")).Close()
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
