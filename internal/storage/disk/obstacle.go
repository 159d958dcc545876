package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// obstacle is an error that would end if the directory at a path were moved aside.
type obstacle struct {
	path string
	error
}

func (o obstacle) Unwrap() error { return o.error }

// blame takes an error for the directory's own, if it is of a kind that does not pass by itself.
func (d osDir) blame(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errUnclean) {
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

// isLink reports whether a path is a link. One that may lead to a volume is never renamed: the replica
// would go on elsewhere, and the volume would become an old disk that can come back at any time.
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

// replaceDirectory moves a directory aside, and takes back each of its files that opens, since they may
// be the last copies. What cannot be taken back stays aside.
func replaceDirectory(dir Dir, path string) (aside string, err error) {
	names, _ := dir.List()
	names = slices.DeleteFunc(names, func(name string) bool { return !opens(dir, name) })
	if aside, err = ClearAway(path); err != nil || len(names) == 0 || MakeDirectory(path) != nil {
		return aside, err
	}
	for _, name := range names {
		if to := filepath.Join(path, name); !exists(to) {
			_ = os.Rename(filepath.Join(aside, name), to)
		}
	}
	_, _ = syncDirectory(path), syncDirectory(aside)
	return aside, nil
}
