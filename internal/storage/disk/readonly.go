package disk

import "io/fs"

// ReadOnly returns a directory that refuses every change.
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

func (readOnlyDir) Create(string) (File, error)         { return nil, fs.ErrPermission }
func (readOnlyDir) Remove(string) error                 { return fs.ErrPermission }
func (readOnlyDir) Rename(_, _ string) error            { return fs.ErrPermission }
func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (readOnlyFile) Truncate(int64) error               { return fs.ErrPermission }
func (readOnlyFile) Sync() error                        { return nil }
