package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/keelhaul/keelhaul/internal/config"
)

// The places of deploy/keelhaul@.service.
const (
	configDir = "/etc/keelhaul"
	dataDir   = "/var/lib/keelhaul"
	markDir   = "/var/lib/keelhaul-mark"
	runDir    = "/run/keelhaul"
)

// Machine is where a seat is put.
type Machine struct {
	// Root is "/", or where the machine's files are mounted.
	Root string
	// User and Group are those of the account that runs the replica.
	User, Group int
}

// Check reports whether the bundle's configuration and credentials are whole, and belong together.
func (b *Bundle) Check() error {
	scratch, err := os.MkdirTemp("", "keelhaul")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := (Machine{scratch, os.Getuid(), os.Getgid()}).placeFiles(b); err != nil {
		return err
	}
	if b.Gateway {
		err = b.checkGateway(filepath.Join(scratch, configDir))
	} else {
		_, err = b.load(filepath.Join(scratch, configDir))
	}
	if err != nil {
		return fmt.Errorf("the bundle is not sound; make it again: %w", err)
	}
	return nil
}

// Place puts a seat's files where the unit looks for them, and reports whether it used the
// bundle's mark. It replaces nothing, and can be repeated if it was interrupted.
func (m Machine) Place(b *Bundle, now time.Time) (founds bool, err error) {
	for name, content := range b.files {
		path := filepath.Join(m.Root, configDir, name)
		if found, err := os.ReadFile(path); err == nil && filepath.Base(path) == config.ManifestFile {
			b.files[name] = found // either may be the later, and the replica gets the latest from its peers
		} else if err == nil && !bytes.Equal(found, content) {
			return false, fmt.Errorf("%s is there already, and differs from the bundle's; to replace it, stop %s and remove %s and %s from %s",
				path, b.Unit(), b.configName(), b.keysName(), configDir)
		}
	}
	if b.Gateway {
		return false, m.placeFiles(b)
	}
	for _, dir := range []string{markDir, dataDir, filepath.Join(dataDir, b.Name)} {
		if err := m.makeDir(dir, 0o700, m.User); err != nil {
			return false, err
		}
	}
	// A replica that has run here has left a log, even if its mark is lost.
	mark := filepath.Join(markDir, b.markName())
	if founds = b.Founds(now) && m.lacks(mark) && m.lacks(filepath.Join(dataDir, b.Name, "log")); founds {
		if err := m.write(mark, b.mark, 0o600, m.User); err != nil {
			return false, err
		}
	}
	if err := m.placeFiles(b); err != nil {
		return false, err
	}
	if err := m.makeDir(filepath.Join(configDir, b.keysName()+config.KeptSuffix), 0o700, m.User); err != nil || !founds {
		return founds, err
	}
	return true, m.noteFounding(b)
}

// noteFounding leaves [config.Config.FoundedApartNote], if that is true.
func (m Machine) noteFounding(b *Bundle) error {
	c, err := b.load(filepath.Join(m.Root, configDir))
	if err != nil || !c.IsSpreadOut() {
		return err
	}
	return m.write(filepath.Join(configDir, b.keysName()+config.KeptSuffix, filepath.Base(c.FoundedApartNote())), nil, 0o600, m.User)
}

// placeFiles leaves the files to their present owner, so that the replica can read them but not change them.
func (m Machine) placeFiles(b *Bundle) error {
	const keepOwner = -1
	err := errors.Join(
		m.makeDir(configDir, 0o755, keepOwner),
		m.makeDir(filepath.Join(configDir, "keys"), 0o750, keepOwner),
		m.makeDir(filepath.Join(configDir, b.keysName()), fs.ModeSetgid|0o750, keepOwner), // so that it can read what root copies there later
	)
	for _, name := range slices.Sorted(maps.Keys(b.files)) {
		mode := fs.FileMode(0o640)
		if name == b.configName() {
			mode = 0o644
		}
		if err == nil {
			err = m.write(filepath.Join(configDir, name), b.files[name], mode, keepOwner)
		}
	}
	return err
}

func (m Machine) lacks(path string) bool {
	_, err := os.Lstat(filepath.Join(m.Root, path))
	return errors.Is(err, fs.ErrNotExist)
}

func (m Machine) makeDir(path string, mode fs.FileMode, owner int) error {
	path = filepath.Join(m.Root, path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return errors.Join(os.Chmod(path, mode), os.Chown(path, owner, m.Group), syncDir(filepath.Dir(path)))
}

func (m Machine) write(path string, content []byte, mode fs.FileMode, owner int) error {
	path = filepath.Join(m.Root, path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it has nothing to do once the file is in place
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chown(owner, m.Group), file.Chmod(mode)); err != nil {
		return err
	}
	return errors.Join(file.CloseAtomicallyReplace(), syncDir(filepath.Dir(path)))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
