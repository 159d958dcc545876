package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrPowerCut is what a Memory answers between CutPowerAt's moment and Crash.
var ErrPowerCut = errors.New("the power is off")

// Memory is the simulator's Dir. It is deterministic, and as unkind as the
// contracts of Dir and File allow.
type Memory struct {
	mutex    sync.Mutex
	files    map[string]*inode
	removed  []*inode // a crash may bring these back
	capacity int64
	boots    int // a handle dies with the boot that opened it
	fuse     int // changes until the power goes; zero if it is not lit
	off      atomic.Bool
}

const (
	maxRevivable = 8
	largestFile  = 1 << 31
)

// NewMemory returns an empty directory with room for capacity bytes; zero
// means no limit.
func NewMemory(capacity int64) *Memory {
	return &Memory{files: map[string]*inode{}, capacity: capacity}
}

// SetCapacity changes the room. Below what is used, files merely cannot grow.
func (m *Memory) SetCapacity(capacity int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacity
}

// Used returns the size of all files together.
func (m *Memory) Used() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.used()
}

func (m *Memory) used() (total int64) {
	for _, node := range m.files {
		total += int64(len(node.data))
	}
	return total
}

// CutPowerAt makes the nth next change (Create, Remove, WriteAt, Truncate or
// Sync; 1 is the next) fail with ErrPowerCut, and all later ones until Crash.
// A write that is cut may still land in part. Zero calls it off.
func (m *Memory) CutPowerAt(n int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fuse = n
}

// PowerIsOff reports whether CutPowerAt's moment has come.
func (m *Memory) PowerIsOff() bool { return m.off.Load() }

// change counts one step towards a power cut.
func (m *Memory) change() error {
	if m.fuse > 0 {
		if m.fuse--; m.fuse == 0 {
			m.off.Store(true)
		}
	}
	if m.off.Load() {
		return ErrPowerCut
	}
	return nil
}

// Crash is a power cut and the power's return: any part of what was not synced
// is lost, removed files may be back, and every open File is closed.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.removed {
		if m.files[node.name] == nil && random.IntN(2) == 0 {
			m.files[node.name] = node
		}
	}
	for _, name := range m.names() {
		m.files[name].tear(random)
	}
	m.removed, m.fuse = nil, 0
	m.off.Store(false)
	m.boots++
}

// Clone returns an independent copy of the files as they read now, all durable.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory(m.capacity)
	for name, node := range m.files {
		clone.files[name] = newInode(name, node.data)
	}
	return clone
}

// Restore replaces every file by a copy of another directory's, as if from
// outside: open files are Detached. With an empty one it wipes the directory.
func (m *Memory) Restore(from *Memory) {
	files := from.Clone().files
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files, m.removed = files, nil
}

// Bytes returns a file's own bytes, or nil: to change them is to make it corruption.
// They are good until the file's size next changes.
func (m *Memory) Bytes(name string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if node := m.files[name]; node != nil {
		return node.data
	}
	return nil
}

// Overwrite durably sets a file's content and size from outside. Open files see it.
func (m *Memory) Overwrite(name string, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		m.files[name] = new(inode)
	}
	version := m.files[name].version
	*m.files[name] = *newInode(name, data)
	m.files[name].version = version + 1
}

// Replace durably puts a new file under name from outside. Open files are Detached.
func (m *Memory) Replace(name string, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.files[name] = newInode(name, data)
}

// Delete durably removes a file from outside. Open files are Detached.
func (m *Memory) Delete(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.files, name)
	m.forgetRemoved(name)
}

func (m *Memory) forgetRemoved(name string) {
	m.removed = slices.DeleteFunc(m.removed, func(node *inode) bool { return node.name == name })
}

// Create implements Dir.
func (m *Memory) Create(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.change(); err != nil {
		return nil, err
	}
	if m.files[name] == nil {
		m.files[name] = newInode(name, nil)
		m.forgetRemoved(name)
	}
	return &memoryFile{disk: m, node: m.files[name], boot: m.boots}, nil
}

// Open implements Dir.
func (m *Memory) Open(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.files[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &memoryFile{disk: m, node: m.files[name], boot: m.boots}, nil
}

// List implements Dir.
func (m *Memory) List() ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.names(), nil
}

func (m *Memory) names() []string { return slices.Sorted(maps.Keys(m.files)) }

// Remove implements Dir. To remove what is not there is no error.
func (m *Memory) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	if node := m.files[name]; node != nil {
		delete(m.files, name)
		m.removed = append(m.removed, node)
		m.removed = slices.Delete(m.removed, 0, max(0, len(m.removed)-maxRevivable))
	}
	return nil
}

// Rename implements Dir.
func (m *Memory) Rename(from, to string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	return m.rename(from, to)
}

// Supplant implements Dir.
func (m *Memory) Supplant(name, by, aside string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.change(); err != nil {
		return err
	}
	if m.files[by] == nil {
		return &fs.PathError{Op: "rename", Path: by, Err: fs.ErrNotExist}
	}
	if err := m.rename(name, aside); err != nil {
		return err
	}
	return m.rename(by, name)
}

func (m *Memory) rename(from, to string) error {
	switch {
	case m.files[from] == nil:
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	case m.files[to] != nil:
		return &fs.PathError{Op: "rename", Path: to, Err: fs.ErrExist}
	}
	m.files[to] = m.files[from]
	m.files[to].name = to
	delete(m.files, from)
	m.forgetRemoved(to)
	return nil
}

type memoryFile struct {
	disk   *Memory
	node   *inode
	boot   int
	closed bool
}

// with runs step under the directory's lock if the file is still open.
func (f *memoryFile) with(step func() error) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.closed || f.boot != f.disk.boots {
		return fs.ErrClosed
	}
	return step()
}

// room returns how large the file may become.
func (f *memoryFile) room() int64 {
	if f.disk.capacity <= 0 {
		return largestFile
	}
	return int64(len(f.node.data)) + max(0, f.disk.capacity-f.disk.used())
}

func (f *memoryFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.with(func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if n = copy(p, f.node.data[min(offset, int64(len(f.node.data))):]); n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *memoryFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.with(func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		if f.disk.off.Load() {
			return ErrPowerCut
		}
		if n = int(min(int64(len(p)), max(0, f.room()-offset))); n > 0 {
			f.node.write(p[:n], int(offset))
		}
		if err := f.disk.change(); err != nil || n == len(p) {
			return err
		}
		return ErrFull
	})
	return n, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.with(func() error {
		if err := f.disk.change(); err != nil {
			return err
		}
		if size < 0 {
			return fs.ErrInvalid
		}
		if size > f.room() {
			return ErrFull
		}
		f.node.truncate(int(size))
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.with(func() error {
		err := f.disk.change()
		if err == nil {
			f.node.settle()
		}
		return err
	})
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.with(func() error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}

func (f *memoryFile) Detached() bool {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.disk.files[f.node.name] != f.node
}

func (f *memoryFile) Version() int64 {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.node.version
}

func (f *memoryFile) Close() error {
	return f.with(func() error {
		f.closed = true
		return nil
	})
}
