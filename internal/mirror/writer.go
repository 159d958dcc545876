package mirror

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A file is closed at this age or size, so that a tool which copies only files at rest is not far behind.
const fileAge, fileBytes = time.Minute, 64 << 20

// writer appends frames to a directory.
type writer struct {
	volume      volume
	dir, folder string
	// number is that of the last file, and last its last frame.
	number uint64
	last   *frame

	open  growing
	began time.Time
	size  int
}

// claim makes a directory, and keeps other mirrors out of it until the result is closed.
func claim(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	opened, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = unix.Access(dir, unix.W_OK); err != nil {
		err = fmt.Errorf("%s cannot be written: %w", dir, err)
	} else if errors.Is(unix.Flock(int(opened.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		err = fmt.Errorf("another mirror is writing to %s", dir)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// newFolder makes the next file the first of a folder.
func (w *writer) newFolder(epoch uint64) {
	w.close()
	w.folder = filepath.Join(w.dir, nameFolder(w.number+1, epoch))
}

// append returns once a frame is on the disk. After an error it may be there or not.
func (w *writer) append(f *frame, encoded []byte, k kind) (err error) {
	if w.open == nil || k != goesOn || w.size >= fileBytes || f.time().Sub(w.began).Abs() >= fileAge {
		err = w.create(f.time(), k, encoded)
	} else {
		err = w.write(encoded)
	}
	if err != nil {
		w.close()
		return err
	}
	w.last = f
	return nil
}

func (w *writer) write(data []byte) error {
	w.size += len(data)
	if _, err := w.open.Write(data); err != nil {
		return err
	}
	return w.open.Sync()
}

// create gives a file its name only when it has its first frame.
func (w *writer) create(began time.Time, k kind, first []byte) (err error) {
	w.close()
	if err := w.volume.mkdir(w.folder); err != nil {
		return err
	}
	unnamed := filepath.Join(w.dir, ".new")
	if w.open, err = w.volume.create(unnamed); err != nil {
		return err
	}
	if err := w.write(append([]byte(title), first...)); err != nil {
		return err
	}
	if err := w.volume.rename(unnamed, filepath.Join(w.folder, nameFile(w.number+1, began, k))); err != nil {
		return err
	}
	w.number, w.began = w.number+1, began
	return errors.Join(w.volume.syncNames(w.folder), w.volume.syncNames(w.dir))
}

func (w *writer) close() {
	if w.open != nil {
		w.open.Close() // All that was written has been synced.
	}
	w.open, w.size = nil, 0
}
