package disk

import (
	"errors"
	"io/fs"
	"syscall"
)

// ReadOnly returns a directory that refuses every change. Its bad blocks read as zeros, since
// whoever takes them for damage can do no harm.
func ReadOnly(dir Dir) Dir { return readOnlyDir{dir} }

type (
	readOnlyDir  struct{ Dir }
	readOnlyFile struct{ File }
)

func (d readOnlyDir) Open(name string) (File, error) {
	file, err := d.Dir.Open(name)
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
