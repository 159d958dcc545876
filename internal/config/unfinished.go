package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A revocation that has failed may still take effect, through a replica that it reached. It would then withdraw a
// certificate that was issued meanwhile too. So the directory remembers it, though it never passes it on unasked.

func (a *Authority) unfinishedPath() string { return filepath.Join(a.dir, "authority", "unfinished") }

// Unfinished returns the lines of such revocations.
func (a *Authority) Unfinished() (*rights.Revocations, error) {
	signed, err := os.ReadFile(a.unfinishedPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return a.Verify(signed)
}

// SetUnfinished replaces them by those of some lines that a list lacks.
func (a *Authority) SetUnfinished(lines map[string]uint64, stored *rights.Revocations) error {
	left := map[string]uint64{}
	for line, number := range lines {
		if number > stored.Below[line] {
			left[line] = number
		}
	}
	if len(left) == 0 {
		return os.RemoveAll(a.unfinishedPath())
	}
	list, err := a.SignList(left)
	if err != nil {
		return err
	}
	var w writer
	w.write(a.unfinishedPath(), list.Signed, 0o644)
	return w.sync()
}

// stolenFile exists from the revocation of a replica until the group has a secret that its thief lacks.
const stolenFile = "secret-stolen"

func (a *Authority) stolenPath() string { return filepath.Join(a.dir, "authority", stolenFile) }

// SecretIsStolen reports what SetSecretStolen was last told.
func (a *Authority) SecretIsStolen() bool {
	_, err := os.Stat(a.stolenPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// SetSecretStolen keeps that for a later command.
func (a *Authority) SetSecretStolen(stolen bool) error {
	if !stolen {
		return os.RemoveAll(a.stolenPath())
	}
	var w writer
	w.write(a.stolenPath(), nil, 0o644)
	return w.sync()
}
