package client

import (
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
