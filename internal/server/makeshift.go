package server

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// makeshift keeps the files of a replica that has given up a volume within its reach, when that volume is mounted over them.
// The replica goes on with them for as long as no majority serves without it.
//
// Invariant: the doors are to the directories that the replica last used.
// Restored: each review drops them if the volumes are in order, and a path leads elsewhere.
type makeshift struct {
	directories []disk.Dir
	check       func() error

	once sync.Once
	mu   sync.RWMutex
	// doors has one for each directory, or is nil.
	doors []*disk.Door
	// dropped keeps the paths of former doors from being given out again.
	dropped []*disk.Door
	shut    bool
}

// begin makes the doors. No file may be open yet, or it would seem deleted once it is hidden.
func (m *makeshift) begin() {
	var doors []*disk.Door
	for _, directory := range m.directories {
		door, err := disk.NewDoor(directory)
		if err != nil {
			return // the replica then waits once its files are hidden
		}
		doors = append(doors, door)
	}
	if m.check() != nil { // the volume has come meanwhile
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.doors = doors
}

// guard adds a directory, and returns it as the actors are to use it.
func (m *makeshift) guard(directory disk.Dir) disk.Dir {
	i := len(m.directories)
	m.directories = append(m.directories, directory)
	return disk.Guarded(directory, func(use func(disk.Dir) error) error {
		if !m.inUse() {
			if err := m.check(); err != nil {
				return err
			}
		}
		m.mu.RLock()
		defer m.mu.RUnlock()
		switch {
		case m.doors == nil:
			return use(directory)
		case m.shut:
			return volumes.ErrMissing
		}
		return use(m.doors[i])
	})
}

func (m *makeshift) inUse() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.doors != nil && !m.shut
}

// review shuts the doors while the files are hidden and not needed. It reports whether they were in use until now.
func (m *makeshift) review(hidden, needed bool) (used bool) {
	m.mu.RLock()
	none := m.doors == nil
	m.mu.RUnlock()
	if none { // so that no ordinary replica waits for the lock
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	used = !m.shut
	replaced := !hidden && !slices.EqualFunc(m.doors, m.directories, (*disk.Door).IsTo)
	m.shut = replaced || hidden && !needed
	for _, door := range m.doors {
		if door.Swing(!m.shut) != nil {
			m.shut = true
			return true
		}
	}
	if replaced {
		m.doors, m.dropped = nil, m.doors
	}
	return used
}
