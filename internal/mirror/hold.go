package mirror

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Files are dropped in order. So a lock on the first of a chain keeps them all.

var errHeld = errors.New("a reader holds it")

// Hold keeps a running mirror from dropping the cut's files, until the result is closed. Check the cut only afterwards.
func (m *Moment) Hold() (*os.File, error) {
	first, err := os.Open(m.files[0].path)
	if err == nil {
		_ = unix.Flock(int(first.Fd()), unix.LOCK_SH) // A file system may have no locks.
	}
	return first, err
}

// drop removes a file, unless a reader holds it.
func drop(from volume, f file) error {
	if opened, err := os.Open(f.path); err == nil {
		defer opened.Close()
		if errors.Is(unix.Flock(int(opened.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
			return errHeld
		}
	}
	return from.remove(f.path)
}
