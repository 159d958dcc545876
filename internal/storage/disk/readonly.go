package disk

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"syscall"
)

// ReadOnly returns a directory that refuses every change. Its bad blocks read as zeros, since
// whoever takes them for damage can do no harm. It needs no right to write the files.
func ReadOnly(dir Dir) Dir {
	if real, ok := dir.(osDir); ok {
		dir = osDir{path: real.path, readOnly: true}
	}
	return readOnlyDir{dir, map[string]string{}}
}

type (
	readOnlyDir struct {
		Dir
		// lent has the names on the shelf of the files that [TakeBack] has named anew, since it cannot move them.
		lent map[string]string
	}
	readOnlyFile struct{ File }
)

func (d readOnlyDir) shelf() osDir {
	path, _ := pathOf(d.Dir)
	return osDir{path: path + ShelfExtension, readOnly: true}
}

// borrow is TakeBack. What cannot be read is left out, as if it were damaged.
func (d readOnlyDir) borrow(wanted func(name string) bool, newName func() string) {
	clear(d.lent)
	if _, real := pathOf(d.Dir); !real {
		return
	}
	taken, _ := d.Dir.List()
	names, _ := d.shelf().List()
	for _, name := range names {
		if wanted(name) && opens(d.shelf(), name) {
			to := newName()
			for slices.Contains(taken, to) {
				to = newName()
			}
			d.lent[to] = name
		}
	}
}

func (d readOnlyDir) List() ([]string, error) {
	names, err := d.Dir.List()
	names = slices.AppendSeq(names, maps.Keys(d.lent))
	slices.Sort(names)
	return slices.Compact(names), err
}

func (d readOnlyDir) Open(name string) (File, error) {
	dir := d.Dir
	if shelved, ok := d.lent[name]; ok {
		dir, name = d.shelf(), shelved
	}
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file}, nil
}

func (f readOnlyFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, syscall.EIO) {
		_, _ = readAround(f.File, p, offset)
		return len(p), nil
	}
	return n, err
}

func (readOnlyDir) Create(string) (File, error)         { return nil, fs.ErrPermission }
func (readOnlyDir) Remove(string) error                 { return fs.ErrPermission }
func (readOnlyDir) Rename(_, _ string) error            { return fs.ErrPermission }
func (readOnlyDir) Supplant(_, _, _ string) error       { return fs.ErrPermission }
func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (readOnlyFile) Truncate(int64) error               { return fs.ErrPermission }
func (readOnlyFile) Sync() error                        { return nil }
