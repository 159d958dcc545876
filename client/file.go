package client

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2/maybe"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// replaceFile leaves the old content or the new after a power cut. It follows a link, and spares a device.
func replaceFile(path string, content []byte) error {
	target, err := userfile.Target(path)
	if err != nil {
		return err
	}
	return maybe.WriteFile(target, content, 0o600)
}

// absolute makes a path outlast a change of directory. Unlike [filepath.Abs], it leaves ".." after a link to the system.
func absolute(path string) string {
	dir, err := os.Getwd()
	if err != nil || path == "" || filepath.IsAbs(path) {
		return path
	}
	return dir + string(filepath.Separator) + path
}
