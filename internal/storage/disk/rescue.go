package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// Scope is the most that [Rescue] may give up.
type Scope uint8

// The scopes.
const (
	// Blocks are the bad parts of a file of which other parts can be read.
	Blocks Scope = iota
	// Files are also those of which nothing can be read.
	Files
	// Directories are also those that cannot be listed, or from which a file cannot be moved.
	Directories
)

const (
	// scratchName is the file in which Rescue tries the device, and makes its copy.
	scratchName = "rescue"
	// maxRescued is more than any file holds, whatever length it has been given.
	maxRescued = 1 << 26
)

// Unreadable returns the name of the file or directory that an error could not open or read, if any.
func Unreadable(err error) (name string, ok bool) {
	var failed *fs.PathError
	if !errors.As(err, &failed) || failed.Op == "write" || failed.Op == "sync" || errors.Is(err, ErrFull) {
		return "", false
	}
	return filepath.Base(failed.Path), true
}

// Rescue gives up waiting for a file that could not be read. It renames the file, or whatever is in
// the way, and returns the new name. A copy of what can be read takes the file's place. If the file
// is missing or can be read now, Rescue does nothing.
//
// It fails if the fault is beyond the scope, or behind a link. It also fails unless a new file can be written
// and read, since the fault is then the device's or the process's, and would soon claim every file.
func Rescue(dir Dir, name string, scope Scope) (aside string, err error) {
	if scope >= Directories {
		if aside, err = rescueShelf(dir, name); aside != "" {
			return aside, err
		}
		_, err = dir.List()
	}
	if err == nil {
		aside, err = rescueFile(dir, name, scope)
	}
	if blocked := (obstacle{}); scope >= Directories && errors.As(err, &blocked) && !isLink(blocked.path) {
		return replaceDirectory(dir, blocked.path, false)
	}
	return aside, err
}

// Relocate replaces a directory that takes no new file, if the new one can have every file of the
// old. It returns where the old one is if it did. That gives up nothing, and so is within any scope.
// But an empty directory may be a mount point that was sealed on purpose, whose volume is late.
func Relocate(dir Dir, scope Scope) (aside string) {
	path, ok := pathOf(dir)
	if !ok || !exists(path) || isLink(path) || exists(path+ShelfExtension) { // a stand-in would have no shelf
		return ""
	}
	names, err := dir.List()
	if err != nil || len(names) == 0 && scope < Directories || !errors.As(tryNewFile(dir), new(obstacle)) {
		return ""
	}
	aside, _ = replaceDirectory(dir, path, true) // the next call tries again
	return aside
}

// tryNewFile returns the error of making a file in a directory.
func tryNewFile(dir Dir) error {
	_ = dir.Remove(scratchName)   // or its own error would pass for the directory's
	defer dir.Remove(scratchName) //nolint:errcheck // see above
	return writeAndReadBack(dir, scratchName, nil)
}

func rescueFile(dir Dir, name string, scope Scope) (aside string, err error) {
	content, some, err := readWhatIsLeft(dir, name)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	if errors.Is(err, ErrNowhere) || !some && scope < Files {
		return "", err
	}
	scratch := name + "." + scratchName
	defer dir.Remove(scratch) //nolint:errcheck // the next Rescue of this file starts it afresh
	if err := writeAndReadBack(dir, scratch, content); err != nil {
		return "", err
	}
	for n := 1; n == 1 || errors.Is(err, fs.ErrExist); n++ {
		if aside = junkName(name, n); some {
			err = dir.Supplant(name, scratch, aside)
		} else {
			err = dir.Rename(name, aside)
		}
	}
	// Where the directory may be given up, that is the better way, since its files are listed.
	if scope == Files && errors.As(err, new(obstacle)) {
		return standInFor(dir, name, scratch)
	}
	return aside, err
}

// readWhatIsLeft returns a file's content, with zeros for bad blocks, and whether any block was good.
func readWhatIsLeft(dir Dir, name string) (content []byte, some bool, err error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, false, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, false, err
	}
	content = make([]byte, min(size, maxRescued))
	good, err := readAround(file, content, 0)
	if good == 0 {
		content = nil
	}
	return content, good > 0, err
}

// readAround fills data a block at a time, with zeros for each block that fails three times. It
// returns how many blocks did not, and the last error of one that did.
func readAround(file File, data []byte, offset int64) (good int, failure error) {
	for len(data) > 0 {
		block := data[:min(len(data), Block-int(offset%Block))]
		var err error
		for range 3 {
			clear(block)
			if _, err = file.ReadAt(block, offset); err == nil || errors.Is(err, io.EOF) {
				good, err = good+1, nil
				break
			}
		}
		if err != nil {
			failure = err
		}
		data, offset = data[len(block):], offset+int64(len(block))
	}
	return good, failure
}

// writeAndReadBack makes a file with some content, or with one block if there is none.
func writeAndReadBack(dir Dir, name string, content []byte) error {
	if len(content) == 0 {
		content = make([]byte, Block)
	}
	file, err := dir.Create(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.Truncate(int64(len(content))), file.Sync()); err != nil {
		return err
	}
	Uncache(file, 0, int64(len(content)))
	_, err = file.ReadAt(content, 0)
	return err
}
