package mirror

import (
	"io"
	"os"
)

// A volume takes every change that a mirror makes to its directory, so that a test can cut the power at any of them.
type volume interface {
	mkdir(path string) error
	// create makes an empty file, in place of any that has the name.
	create(path string) (growing, error)
	rename(from, to string) error
	remove(path string) error
	// syncNames makes the changes to a directory's names last.
	syncNames(dir string) error
}

// A growing file is open for appending.
type growing interface {
	io.WriteCloser
	Sync() error
}

// system is the operating system's volume.
type system struct{}

func (system) mkdir(path string) error      { return os.MkdirAll(path, 0o700) }
func (system) rename(from, to string) error { return os.Rename(from, to) }
func (system) remove(path string) error     { return os.Remove(path) }

func (system) create(path string) (growing, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (system) syncNames(dir string) error {
	opened, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer opened.Close()
	return opened.Sync()
}
