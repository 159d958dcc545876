// Package disk is the file system interface of a replica, with an implementation on the operating
// system and another in memory. The log and the checkpoints use only this interface, so the
// simulator runs the production recovery code on a disk that tears writes, loses unsynced data and
// fills up.
package disk

import (
	"errors"
	"io"
)

// ErrFull is wrapped by every error that means the device has no room.
var ErrFull = errors.New("disk is full")

// Dir is one flat directory. Anything may happen to it from outside at any
// time: files may change, shrink or vanish, and so may the directory itself.
// An error other than fs.ErrNotExist says nothing of what a file holds, and may
// pass; see [Rescue]. A Dir is safe for concurrent use.
type Dir interface {
	// Create opens a file, and makes it (and the directory) if it is missing.
	// The name is durable when Create returns.
	Create(name string) (File, error)
	// Open opens a file that exists, or fails with fs.ErrNotExist.
	Open(name string) (File, error)
	// List returns the names of the files in order; none if the directory is missing.
	List() ([]string, error)
	// Remove deletes a file. A crash may bring it back.
	Remove(name string) error
	// Rename gives a closed file a name that is free, which is durable when it returns.
	Rename(from, to string) error
	// Supplant gives a closed file's name to another, and gives that file a name that is free. The
	// first name leads to one of the two throughout, and all is durable when Supplant returns.
	Supplant(name, by, aside string) error
}

// File is an open file. Until Sync returns, a crash may keep any part of a
// write and lose the rest. Reads are safe beside a write to other bytes.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	Size() (int64, error)
	Truncate(size int64) error
	// Detached reports that the name no longer leads to this file, so that
	// what is written here will not be found after a restart.
	Detached() bool
	// Version changes when anybody writes to the file, but not when the device
	// is corrupted. It tells a scrubber where to look first, and proves nothing.
	Version() int64
}
