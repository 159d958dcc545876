package config

import (
	"crypto/x509"
	_ "embed"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// writer writes files, and keeps the first error.
type writer struct {
	err   error
	paths []string // to be synced: credentials cannot be made again
}

func (w *writer) keepError(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *writer) write(path string, content []byte, mode fs.FileMode) {
	w.keepError(os.MkdirAll(filepath.Dir(path), 0o700))
	path, err := userfile.Target(path)
	if w.keepError(err); err != nil {
		return
	}
	// Whoever is reading the file meanwhile gets all of the old one or all of the new.
	w.keepError(os.WriteFile(path+".new", content, mode))
	if w.keepError(syncPath(path + ".new")); w.err == nil {
		w.keepError(os.Rename(path+".new", path))
	}
	w.paths = append(w.paths, filepath.Dir(path), filepath.Dir(filepath.Dir(path)))
}

func (w *writer) sync() error {
	slices.Sort(w.paths)
	for _, path := range slices.Compact(w.paths) {
		w.keepError(syncPath(path))
	}
	w.paths = nil
	return w.err
}

func (w *writer) issue(stem string, authority issued, template *x509.Certificate) issued {
	made, err := issue(authority, template)
	if w.keepError(err); err != nil {
		return issued{}
	}
	w.save(stem, made)
	return made
}

func (w *writer) save(stem string, made issued) {
	key, err := made.keyPEM()
	w.keepError(err)
	w.write(stem+".crt", made.certificatePEM(), 0o644)
	w.write(stem+".key", key, 0o600)
}

// saveSpare adds a spare copy to a replica's credentials, once the others are written.
func (w *writer) saveSpare(keys, configPath string, config []byte) {
	if w.err == nil {
		original := spare{Path: filepath.Base(configPath), Config: config, Keys: readKeys(keys)}
		w.write(filepath.Join(keys, SpareFile), original.encode(), 0o600)
	}
}

func syncPath(path string) error {
	opened, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil // a parent that we may not read is not one that we made
	}
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}
