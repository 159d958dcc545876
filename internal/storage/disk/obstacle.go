package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// obstacle is an error that would end if the directory at a path were moved aside.
type obstacle struct {
	path string
	error
}

func (o obstacle) Unwrap() error { return o.error }

// lasts reports whether an error is of a kind that does not pass by itself.
func lasts(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errUnclean)
}

// blame takes an error for the directory's own, if it lasts.
func (d osDir) blame(err error) error {
	if lasts(err) {
		return obstacle{d.path, err}
	}
	return err
}

// ErrNowhere is not fs.ErrNotExist: the link's volume may only be late.
var ErrNowhere = errors.New("the link leads nowhere")

// brokenLink returns an error if a path is missing because of a link that leads nowhere.
func brokenLink(path string) error {
	for !exists(path) && filepath.Dir(path) != path {
		path = filepath.Dir(path)
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return &fs.PathError{Op: "open", Path: path, Err: ErrNowhere}
	}
	return nil
}

// brokenLinkToFile is like brokenLink, but a link into a directory that is there is only a missing file.
func brokenLinkToFile(path string) error {
	target, err := os.Readlink(path)
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	if err != nil || exists(filepath.Dir(target)) {
		return nil
	}
	return brokenLink(path)
}

// isLink reports whether a path is a link. Only [RescueLink] renames one that may lead to a volume: the replica
// goes on elsewhere, and the volume becomes an old disk that can come back at any time.
func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// MendModes gives this user back the use of its own file or directory, and of the two directories
// above it, after a flipped bit or a careless chmod. It reports whether it changed anything.
func MendModes(path string) (changed bool) {
	parent := filepath.Dir(path)
	for _, path := range []string{filepath.Dir(parent), parent, path} {
		info, err := os.Stat(path)
		if err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
			continue
		}
		mode := info.Mode() | 0o600
		if info.IsDir() {
			mode |= 0o700
		}
		changed = mode != info.Mode() && os.Chmod(path, mode) == nil || changed
	}
	return changed
}

// JunkExtension ends the name of whatever has been given up and moved aside.
const JunkExtension = ".junk"

// junkName returns the nth name under which something may be moved aside, counting from 1.
func junkName(name string, n int) string {
	if n == 1 {
		return name + JunkExtension
	}
	return fmt.Sprintf("%s.%d%s", name, n, JunkExtension)
}

// ClearAway frees a name that holds the wrong kind of thing, and returns the new name. That may be
// an operator's slip as well as damage, so it is renamed, not destroyed.
func ClearAway(path string) (aside string, err error) {
	if strings.HasPrefix(path, "/dev/") && !strings.HasPrefix(path, "/dev/shm/") {
		return "", fmt.Errorf("%s is the system's, and is not moved aside", path)
	}
	for n := 1; aside == "" || exists(aside); n++ {
		aside = junkName(path, n)
	}
	return aside, os.Rename(path, aside)
}

// standInExtension ends the name of a stand-in. While that exists, it is used in place of the name
// without the extension. So one rename can replace a directory, or a name that cannot be renamed.
const standInExtension = ".instead"

// inUse returns the path that stands for a path: itself, or its stand-in.
func inUse(path string) string {
	for exists(path + standInExtension) {
		path += standInExtension
	}
	return path
}

// replacing keeps apart two actors that share a directory, each of which would clear the other's new one.
var replacing sync.Mutex

// replaceDirectory puts a new directory in the place of one that is in the way. Each file that opens
// is in the new one before it takes over, since those may be the last copies. The rest stays aside,
// or, if whole is set, makes it fail.
func replaceDirectory(dir Dir, path string, whole bool) (aside string, err error) {
	replacing.Lock()
	defer replacing.Unlock()
	names, err := dir.List()
	listed := len(names)
	names = slices.DeleteFunc(names, func(name string) bool { return !opens(dir, name) })
	if whole && (err != nil || len(names) < listed) {
		return "", cmp.Or(err, fs.ErrPermission)
	}
	fresh, standIn := path+"."+scratchName, path+standInExtension
	_ = os.RemoveAll(fresh) // it has only second names, from an attempt that was cut short
	if err = MakeDirectory(fresh); err != nil {
		return "", err
	}
	for _, name := range names {
		// A file that gets no second name is moved below.
		if err = os.Link(filepath.Join(path, name), filepath.Join(fresh, name)); err != nil && whole {
			return "", errors.Join(err, os.RemoveAll(fresh))
		}
	}
	if err = syncDirectory(fresh); err == nil {
		err = os.Rename(fresh, standIn)
	}
	if err != nil {
		return "", err
	}
	if err = syncDirectory(filepath.Dir(path)); err != nil {
		return path, err
	}
	for _, name := range names {
		if from, to := filepath.Join(path, name), filepath.Join(standIn, name); exists(to) {
			_ = os.Remove(from)
		} else {
			_ = os.Rename(from, to)
		}
	}
	_, _ = syncDirectory(standIn), syncDirectory(path)
	// The rest only tidies up. If it fails, as it does with a bad inode, the stand-in stays in use.
	if aside, err = ClearAway(path); err != nil {
		return path, nil //nolint:nilerr // the directory has been replaced
	}
	if syncDirectory(filepath.Dir(path)) == nil && os.Rename(standIn, path) == nil {
		_ = syncDirectory(filepath.Dir(path))
	}
	return aside, nil
}

// standInFor gives a file that cannot be renamed a stand-in, which is a copy of what could be read of it.
func standInFor(dir Dir, name, copied string) (aside string, err error) {
	path, ok := pathOf(dir)
	if !ok {
		return "", fs.ErrInvalid
	}
	aside = filepath.Base(inUse(filepath.Join(path, name)))
	return aside, dir.Rename(copied, aside+standInExtension)
}

// RescueLink renames a link that leads nowhere, or to something that cannot be read, and returns the new
// name. That is the link to the named file. If ownDirectory is set, it may also be the link to the directory,
// or to the one above. The volume becomes an old disk, so the caller must be sure that others have its data.
func RescueLink(dir Dir, name string, ownDirectory bool) (aside string, err error) {
	path, ok := pathOf(dir)
	if !ok {
		return "", nil
	}
	links := []string{filepath.Join(path, name)}
	if ownDirectory {
		links = append(links, path, filepath.Dir(path))
		_, err = dir.List()
	}
	if err == nil {
		var file File
		if file, err = dir.Open(name); err == nil {
			return "", file.Close()
		}
		links = links[:1]
	}
	if i := slices.IndexFunc(links, isLink); i >= 0 && (errors.Is(err, ErrNowhere) || lasts(err)) {
		if aside, err = ClearAway(links[i]); err != nil {
			return "", err
		}
		return aside, syncDirectory(filepath.Dir(aside))
	}
	return "", nil
}
