package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Door is a second way to a directory, which still leads there after something is mounted over it. It needs /proc.
// While it is shut it leads nowhere, and the files that were opened through it are detached.
// Only the collector closes it, since its path must lead to nothing else while a file or an actor knows it.
type Door struct {
	Dir
	target, way *os.File
}

// NewDoor makes a directory if need be, and returns an open door to it.
func NewDoor(dir Dir) (*Door, error) {
	real, ok := unwrapped(dir).(osDir)
	if !ok {
		return nil, fs.ErrInvalid
	}
	if err := MakeDirectory(real.location()); err != nil {
		return nil, err
	}
	target, err := os.Open(real.location())
	if err != nil {
		return nil, err
	}
	way, err := os.Open(descriptorPath(target))
	if err != nil {
		return nil, errors.Join(err, target.Close())
	}
	return &Door{atPath(dir, descriptorPath(way)), target, way}, nil
}

func descriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func atPath(dir Dir, path string) Dir {
	if outer, ok := dir.(wrappedDir); ok {
		return wrappedDir{atPath(outer.Dir, path), outer.wrap}
	}
	real, _ := unwrapped(dir).(osDir)
	real.path = path
	return real
}

// IsTo reports whether it is a door to what a directory's path leads to now.
func (d *Door) IsTo(dir Dir) bool {
	path, _ := pathOf(dir)
	there, _ := os.Stat(path)
	here, _ := d.target.Stat()
	return os.SameFile(there, here)
}

// Swing opens or shuts it.
func (d *Door) Swing(open bool) error {
	to := d.target
	if !open {
		nowhere, err := os.Open(os.DevNull)
		if err != nil {
			return err
		}
		defer nowhere.Close()
		to = nowhere
	}
	defer unix.CloseOnExec(int(d.way.Fd()))
	return unix.Dup2(int(to.Fd()), int(d.way.Fd()))
}
