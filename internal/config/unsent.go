package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A client's revocation is unsent from when it is signed until the group is seen to have it. Meanwhile only this
// copy of the directory knows of the era that it begins, so no other copy could revoke a certificate of that era.

func (a *Authority) unsentDir() string { return filepath.Join(a.dir, "authority", "unsent") }

// unsentFile has a suffix, since a name may end like the file that a writer leaves in a crash.
func (a *Authority) unsentFile(name string) string { return filepath.Join(a.unsentDir(), name+".mark") }

// Unsent reports whether the group may lack this directory's revocation of a client.
func (a *Authority) Unsent(name string) bool {
	_, err := os.Stat(a.unsentFile(name))
	return err == nil
}

// MarkUnsent comes before a client's revocation is signed.
func (a *Authority) MarkUnsent(name string) error {
	var w writer
	w.write(a.unsentFile(name), nil, 0o644)
	return w.sync()
}

// MarkLearned comes before a list that the group may lack is added to this directory's own.
func (a *Authority) MarkLearned(own, list *rights.Revocations) error {
	var last string
	err := os.MkdirAll(a.unsentDir(), 0o700)
	for name := range list.Below {
		if isClient := clientName.MatchString(name); err == nil && isClient && !own.CoversName(list, name) {
			last, err = name, os.WriteFile(a.unsentFile(name), nil, 0o644)
		}
	}
	if err != nil || last == "" {
		return err
	}
	return a.MarkUnsent(last) // which syncs the directory, once for what may be thousands
}

// Settle takes the group's list, and unmarks the revocations that it has. None is ever dropped for another
// copy's revocation of the same name: lists have no order in time, so that one may be from before the theft.
func (a *Authority) Settle(theirs *rights.Revocations) error {
	own, err := a.Revocations()
	entries, failure := os.ReadDir(a.unsentDir())
	if errors.Is(failure, fs.ErrNotExist) {
		return err
	} else if err = errors.Join(err, failure); err != nil {
		return err
	}
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), ".mark"); found && theirs.CoversName(own, name) {
			err = errors.Join(err, os.Remove(a.unsentFile(name)))
		}
	}
	return err
}
