package disk

import (
	"sync/atomic"
	"time"
)

// Timed returns a directory that reports how long each sync of a file took. That includes the
// writes before it, since a direct write does the sync's work.
func Timed(dir Dir, synced func(time.Duration)) Dir {
	return wrappedDir{dir, func(file File) File { return &timedFile{File: file, synced: synced} }}
}

type timedFile struct {
	File
	synced  func(time.Duration)
	writing atomic.Int64
}

func (f *timedFile) WriteAt(p []byte, offset int64) (int, error) {
	began := time.Now()
	n, err := f.File.WriteAt(p, offset)
	f.writing.Add(int64(time.Since(began)))
	return n, err
}

func (f *timedFile) Sync() error {
	began := time.Now()
	err := f.File.Sync()
	f.synced(time.Since(began) + time.Duration(f.writing.Swap(0)))
	return err
}
