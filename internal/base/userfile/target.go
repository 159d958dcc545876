package userfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Target returns the name to rename a new file to, so that it is found at path. A rename
// replaces a link, a pipe or a device, and leaves alone what that leads to. So Target follows
// links, and refuses what is not a plain file.
//
// It also refuses a link that leads nowhere, which may be to a volume that is not mounted.
func Target(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return "", fmt.Errorf("%s is a link to a file that does not exist; create that file, or give its own path", path)
	case err != nil:
		return "", err
	case !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a plain file", path)
	}
	return filepath.EvalSymlinks(path)
}
