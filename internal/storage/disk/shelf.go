package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// ShelfExtension ends the name of a directory's shelf. That is the directory's former self, of which
// nothing could be read. Unlike junk it is not given up: it was moved only so that new files can be
// written, and [TakeBack] keeps trying it. [Rescue] gives it up, as it does a file.
const ShelfExtension = ".unread"

// pathOf returns where a directory is, if it is real and may be changed.
func pathOf(dir Dir) (path string, ok bool) {
	real, ok := unwrapped(dir).(interface{ location() string })
	if !ok {
		return "", false
	}
	return real.location(), true
}

func (d osDir) location() string { return inUse(d.path) }

func opens(dir Dir, name string) bool {
	file, err := dir.Open(name)
	return err == nil && file.Close() == nil
}

// Shelve makes a directory its own shelf, if none of its files opens and it takes no new one. It
// returns the shelf's path if it did.
func Shelve(dir Dir) (shelf string) {
	names, err := dir.List()
	empty := err == nil && len(names) == 0
	if err == nil && !slices.ContainsFunc(names, func(name string) bool { return opens(dir, name) }) {
		err = tryNewFile(dir)
	}
	blocked := obstacle{}
	if !errors.As(err, &blocked) || isLink(blocked.path) {
		return ""
	}
	if shelf = blocked.path + ShelfExtension; exists(shelf) {
		return ""
	}
	switch err = os.Rename(blocked.path, shelf); {
	case err == nil:
		return shelf // making the new directory syncs their parent
	case lasts(err) && !empty: // for an empty one, see Relocate
		return shelveInPlace(blocked.path)
	}
	return ""
}

// shelveInPlace gives a directory that cannot be renamed a stand-in, whose shelf is a link to it.
func shelveInPlace(path string) (shelf string) {
	standIn := path + standInExtension
	shelf = standIn + ShelfExtension
	_ = os.Symlink(filepath.Base(path), shelf) // it may be there from an attempt that was cut short
	if !isLink(shelf) || syncDirectory(filepath.Dir(path)) != nil || MakeDirectory(standIn) != nil {
		return ""
	}
	return shelf
}

// TakeBack moves the wanted files that open from a directory's shelf into the directory, each under the
// first new name that is free. It fails as long as a wanted file may be left on the shelf.
func TakeBack(dir Dir, wanted func(name string) bool, newName func() string) (moved bool, err error) {
	if readOnly, ok := dir.(readOnlyDir); ok {
		readOnly.borrow(wanted, newName)
		return false, nil
	}
	path, ok := pathOf(dir)
	shelf := osDir{path: path + ShelfExtension}
	if !ok || !exists(shelf.path) {
		return false, nil
	}
	names, err := shelf.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }) {
		file, failure := shelf.Open(name)
		if failure == nil {
			failure = errors.Join(file.Close(), MakeDirectory(path))
		}
		if failure == nil {
			to := filepath.Join(path, newName())
			for exists(to) {
				to = filepath.Join(path, newName())
			}
			failure = os.Rename(filepath.Join(shelf.path, name), to)
		}
		moved, err = moved || failure == nil, cmp.Or(err, failure)
	}
	if moved {
		err = cmp.Or(syncDirectory(path), syncDirectory(shelf.path), err)
	}
	if err != nil {
		return moved, &fs.PathError{Op: "take back", Path: shelf.path, Err: err}
	}
	if os.Remove(shelf.path) != nil {
		_, _ = ClearAway(shelf.path) // if it stays, it has nothing that is wanted
	}
	return moved, nil
}

// rescueShelf gives up a directory's shelf, if that is what a name stands for.
func rescueShelf(dir Dir, name string) (aside string, err error) {
	path, ok := pathOf(dir)
	if shelf := path + ShelfExtension; ok && name == filepath.Base(shelf) && exists(shelf) {
		return ClearAway(shelf)
	}
	return "", nil
}
