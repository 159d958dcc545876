package mirror

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A simulated volume has the simulator's disk decide what a power cut leaves of each file. That has no folders, and
// its names last at once, so the changes of names that may be undone are kept here. Readers find a copy in a real directory.
type simulated struct {
	*disk.Memory
	mutex sync.Mutex
	// names has the name in Memory of each path that was made since the last boot.
	names    map[string]string
	made     int
	unsynced []renaming
}

type renaming struct {
	dir  string
	undo func()
}

func newSimulated() *simulated {
	return &simulated{Memory: disk.NewMemory(0), names: map[string]string{}}
}

// change makes one to the names, unless the power is off.
func (v *simulated) change(do func() error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.Remove("nothing"); err != nil {
		return err
	}
	return do()
}

func (v *simulated) mayUndo(path string, undo func()) {
	v.unsynced = append(v.unsynced, renaming{filepath.Dir(path), undo})
}

func (v *simulated) mkdir(path string) error {
	return v.change(func() error {
		if _, err := os.Stat(path); err != nil {
			v.mayUndo(path, func() { must(0, os.RemoveAll(path)) })
		}
		return os.MkdirAll(path, 0o700)
	})
}

func (v *simulated) create(path string) (made growing, err error) {
	err = v.change(func() error {
		v.made++
		v.names[path] = fmt.Sprint(v.made)
		file, err := v.Create(v.names[path])
		if err == nil {
			made = &simulatedFile{File: file, copy: must(os.Create(path))}
		}
		return err
	})
	return made, err
}

func (v *simulated) rename(from, to string) error {
	return v.change(func() error {
		v.names[to] = v.names[from]
		delete(v.names, from)
		v.mayUndo(to, func() { os.Remove(to) })
		return os.Rename(from, to)
	})
}

func (v *simulated) remove(path string) error {
	return v.change(func() error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		v.Delete(v.names[path])
		delete(v.names, path)
		v.mayUndo(path, func() { _ = os.WriteFile(path, content, 0o600) }) // Its folder may be gone.
		return os.Remove(path)
	})
}

func (v *simulated) syncNames(dir string) error {
	return v.change(func() error {
		v.unsynced = slices.DeleteFunc(v.unsynced, func(r renaming) bool { return r.dir == dir })
		return nil
	})
}

// boot leaves in the directory what a power cut might. No mirror may be running.
func (v *simulated) boot(random *rand.Rand) {
	v.Crash(random)
	for path, name := range v.names {
		must(0, os.WriteFile(path, v.Bytes(name), 0o600))
	}
	for _, r := range slices.Backward(v.unsynced) {
		if random.IntN(2) == 0 {
			r.undo()
		}
	}
	v.Memory, v.names, v.unsynced = disk.NewMemory(0), map[string]string{}, nil
}

type simulatedFile struct {
	disk.File
	copy *os.File
	size int64
}

func (f *simulatedFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.size)
	f.size += int64(must(f.copy.Write(data[:n])))
	return n, err
}

func (f *simulatedFile) Close() error {
	f.copy.Close()
	return f.File.Close()
}

// contents returns the files of a directory, by their names within it.
func contents(dir string) map[string][]byte {
	all := map[string][]byte{}
	for _, name := range must(fs.Glob(os.DirFS(dir), "*/*")) {
		if content, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			all[name] = content
		}
	}
	return all
}

func describe(dir string) string {
	var text strings.Builder
	all := contents(dir)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintln(&text, " ", name, len(all[name]))
	}
	return text.String()
}
