package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Block is the alignment that lets a write to a Direct file skip the page cache.
const Block = 4096

// OS returns the directory at path, which need not exist yet.
func OS(path string) Dir { return newOSDir(path, false, nil) }

// Direct is like OS, but a write of whole Blocks goes straight to the device
// and is durable when it returns, which leaves Sync nothing to do. Other
// writes, and all writes where the file system cannot do this, work as in OS.
func Direct(path string) Dir { return newOSDir(path, true, nil) }

type osDir struct {
	path     string
	direct   bool
	readOnly bool
	pacer    *Pacer // or nil
}

func newOSDir(path string, direct bool, pacer *Pacer) Dir {
	return osDir{path: filepath.Clean(path), direct: direct, pacer: pacer}
}

// file returns the path that is in use for a file.
func (d osDir) file(name string) string { return inUse(filepath.Join(d.path, name)) }

func (d osDir) Create(name string) (File, error) {
	d.path = inUse(d.path)
	if err := MakeDirectory(d.path); err != nil {
		return nil, classify(err)
	}
	path := d.file(name)
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() || errors.Is(err, syscall.ELOOP) {
		if _, err := ClearAway(path); err != nil {
			return nil, classify(err)
		}
	}
	file, err := d.open(path, os.O_CREATE)
	if err != nil {
		return nil, cmp.Or(brokenLink(path), d.blame(err))
	}
	// Even a name that was already there may not be durable yet.
	if err := syncDirectory(d.path); err != nil {
		file.Close()
		return nil, classify(err)
	}
	return file, nil
}

func (d osDir) Open(name string) (File, error) {
	d.path = inUse(d.path)
	path := d.file(name)
	info, err := os.Stat(path)
	if isAbsent(err) {
		if err := cmp.Or(brokenLink(d.path), brokenLinkToFile(path)); err != nil {
			return nil, err
		}
		info, err = os.Stat(path) // a link's volume may have come meanwhile
	}
	if isAbsent(err) || err == nil && !info.Mode().IsRegular() {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return d.open(path, 0)
}

func (d osDir) open(path string, flags int) (File, error) {
	if !d.readOnly {
		flags |= os.O_RDWR
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if errors.Is(err, fs.ErrPermission) && MendModes(path) {
		file, err = os.OpenFile(path, flags, 0o600)
	}
	if err != nil {
		return nil, classify(err)
	}
	identity, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	opened := &osFile{file: file, identity: identity, tryDirect: d.direct, pacer: d.pacer, urgent: d.direct}
	// An earlier process may have left writes in the page cache.
	opened.dirty.Store(true)
	return opened, nil
}

func (d osDir) List() ([]string, error) {
	d.path = inUse(d.path)
	entries, err := os.ReadDir(d.path)
	if errors.Is(err, fs.ErrPermission) && MendModes(d.path) {
		entries, err = os.ReadDir(d.path)
	}
	if isAbsent(err) {
		if err := brokenLink(d.path); err != nil {
			return nil, err
		}
		entries, err = os.ReadDir(d.path) // a link's volume may have come meanwhile
	}
	if isAbsent(err) {
		return nil, nil
	}
	var names []string
	for _, entry := range entries {
		// Open follows a link, so List must too.
		link := entry.Type() == fs.ModeSymlink && filepath.Ext(entry.Name()) != JunkExtension
		if entry.Type().IsRegular() || link && isFile(filepath.Join(d.path, entry.Name())) {
			names = append(names, entry.Name())
		}
	}
	return names, d.blame(err)
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func (d osDir) Remove(name string) error {
	d.path = inUse(d.path)
	if err := os.Remove(d.file(name)); !isAbsent(err) {
		return err
	}
	return nil
}

func (d osDir) Rename(from, to string) error {
	d.path = inUse(d.path)
	to = filepath.Join(d.path, to)
	if _, err := os.Lstat(to); err == nil {
		return &fs.PathError{Op: "rename", Path: to, Err: fs.ErrExist}
	}
	if from = d.file(from); isLink(from) {
		return fmt.Errorf("%s is a link, and is not renamed", from)
	}
	if err := os.Rename(from, to); err != nil {
		return d.blame(classify(err))
	}
	return classify(syncDirectory(d.path))
}

func (d osDir) Supplant(name, by, aside string) error {
	d.path = inUse(d.path)
	path := d.file(name)
	if isLink(path) {
		return fmt.Errorf("%s is a link, and is not renamed", path)
	}
	err := os.Link(path, filepath.Join(d.path, aside))
	linked := err == nil
	if !linked { // perhaps the file system has no links, and then there is only the way with a gap
		err = d.Rename(name, aside)
	}
	if err == nil {
		err = syncDirectory(d.path)
	}
	if err == nil {
		err = os.Rename(filepath.Join(d.path, by), path)
	}
	if err == nil {
		return classify(syncDirectory(d.path))
	}
	if linked {
		_ = os.Remove(filepath.Join(d.path, aside)) // or each attempt would add a name
	}
	return classify(err)
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

// MakeDirectory durably makes path a directory, whatever is there now. But it fails on a link that
// leads nowhere, since the link's volume may be yet to come.
func MakeDirectory(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrPermission) && MendModes(path) {
		info, err = os.Stat(path)
	}
	switch {
	case err == nil && info.IsDir():
		return nil
	case err == nil, errors.Is(err, syscall.ELOOP) && exists(path):
		_, err = ClearAway(path)
	case isAbsent(err) && filepath.Dir(path) != path:
		if err = brokenLink(path); err == nil {
			err = MakeDirectory(filepath.Dir(path))
		}
	}
	if err != nil {
		return err
	}
	if err = os.Mkdir(path, 0o700); errors.Is(err, fs.ErrPermission) && MendModes(filepath.Dir(path)) {
		err = os.Mkdir(path, 0o700)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) && MendModes(path) {
		directory, err = os.Open(path)
	}
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

func classify(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

type osFile struct {
	file     *os.File
	identity fs.FileInfo
	dirty    atomic.Bool // the page cache may hold writes
	syncing  sync.Mutex
	pacer    *Pacer
	urgent   bool // requests wait for its writes

	mutex     sync.Mutex // guards the rest
	tryDirect bool
	direct    *os.File // opened at the first aligned write
	bounce    []byte
}

func (f *osFile) ReadAt(p []byte, offset int64) (int, error) { return f.file.ReadAt(p, offset) }

func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	if len(p) > 0 && f.urgent {
		f.pacer.charge(len(p), true)
	}
	if len(p) > 0 && len(p)%Block == 0 && offset%Block == 0 {
		if n, err := f.writeDirect(p, offset); !errors.Is(err, errors.ErrUnsupported) {
			return n, classify(err)
		}
	}
	defer f.dirty.Store(true)
	n, err := f.file.WriteAt(p, offset)
	return n, classify(err)
}

func (f *osFile) writeDirect(p []byte, offset int64) (written int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.tryDirect && f.direct == nil {
		f.direct = reopenDirect(f.file, f.identity)
		f.tryDirect = f.direct != nil
	}
	if !f.tryDirect {
		return 0, errors.ErrUnsupported
	}
	for written < len(p) && err == nil {
		part := p[written:]
		if misalignment(part) != 0 {
			const maxBounced = 1 << 20
			size := min(len(part), maxBounced)
			if len(f.bounce) < size {
				f.bounce = Aligned(size)
			}
			part = f.bounce[:copy(f.bounce, part)]
		}
		var n int
		n, err = f.direct.WriteAt(part, offset+int64(written))
		written += n
	}
	if errors.Is(err, syscall.EINVAL) {
		f.tryDirect = false
		return 0, errors.ErrUnsupported
	}
	return written, err
}

func (f *osFile) Sync() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if !f.dirty.Swap(false) {
		return nil
	}
	err := syncData(f.file)
	if err != nil {
		f.dirty.Store(true)
	}
	return classify(err)
}

func (f *osFile) Size() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Truncate(size int64) error {
	defer f.dirty.Store(true)
	return classify(f.file.Truncate(size))
}

func (f *osFile) Detached() bool {
	info, err := os.Stat(f.file.Name())
	return isAbsent(err) || err == nil && !os.SameFile(info, f.identity)
}

func (f *osFile) Version() int64 { return changeTime(f.file) }

func (f *osFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.direct != nil {
		f.direct.Close()
	}
	f.tryDirect, f.direct = false, nil
	return f.file.Close()
}

// Aligned returns size zero bytes that a Direct file can write without a copy.
func Aligned(size int) []byte {
	buffer := make([]byte, size+Block)
	skip := (Block - misalignment(buffer)) % Block
	return buffer[skip : skip+size : skip+size]
}

func misalignment(p []byte) int { return int(uintptr(unsafe.Pointer(unsafe.SliceData(p))) % Block) }
