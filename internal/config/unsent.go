package config

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A client's revocation is unsent from when it is signed until the group is seen to have it. Meanwhile only this
// copy of the directory knows of the era that it begins, so no other copy could revoke a certificate of that era.
// The file that marks it holds the name's earlier lines.

func (a *Authority) unsentDir() string { return filepath.Join(a.dir, "authority", "unsent") }

// unsentFile has a suffix, since a name may end like the file that a writer leaves in a crash.
func (a *Authority) unsentFile(name string) string { return filepath.Join(a.unsentDir(), name+".json") }

// Unsent reports whether the group may lack this directory's revocation of a client.
func (a *Authority) Unsent(name string) bool {
	_, err := os.Stat(a.unsentFile(name))
	return err == nil
}

// MarkUnsent comes before a client's revocation is signed.
func (a *Authority) MarkUnsent(name string) error {
	list, err := a.Revocations()
	if err != nil || a.Unsent(name) {
		return err
	}
	earlier, err := json.Marshal(list.Lines(name))
	w := writer{err: err}
	w.write(a.unsentFile(name), earlier, 0o644)
	return w.sync()
}

// Settle takes the group's list, and unmarks the revocations that it has. It also drops those of clients that
// another copy of the directory has revoked instead, and returns their names. They would withdraw what that
// copy has issued since.
func (a *Authority) Settle(theirs *rights.Revocations) (dropped []string, err error) {
	own, err := a.Revocations()
	entries, failure := os.ReadDir(a.unsentDir())
	if errors.Is(failure, fs.ErrNotExist) {
		return nil, err
	} else if err = errors.Join(err, failure); err != nil {
		return nil, err
	}
	var settled []string
	below := maps.Clone(own.Below)
	for _, entry := range entries {
		name, found := strings.CutSuffix(entry.Name(), ".json")
		if !found {
			continue
		}
		if theirs.CoversName(own, name) {
			settled = append(settled, name)
		} else if a.doneInstead(name, own, theirs) {
			theirs.Lines(name).Put(below, name)
			settled, dropped = append(settled, name), append(dropped, name)
		}
	}
	if len(dropped) > 0 {
		if _, err := a.replaceList(below); err != nil {
			return nil, err
		}
	}
	for _, name := range settled {
		err = errors.Join(err, os.Remove(a.unsentFile(name)))
	}
	return dropped, err
}

// doneInstead reports whether the group has a new revocation of a client that does the job of the unsent one.
// If a file cannot be read, it has not.
func (a *Authority) doneInstead(name string, own, theirs *rights.Revocations) bool {
	var earlier rights.Lines
	text, _ := os.ReadFile(a.unsentFile(name))
	issued, err := a.Issued(name)
	if err != nil || json.Unmarshal(text, &earlier) != nil {
		return false
	}
	now := theirs.Lines(name)
	missed := func(id rights.Identity) bool { return own.Revokes(&id) && !theirs.Revokes(&id) }
	return now.Below > earlier.Below && now.Spared >= earlier.Spared &&
		(now.Outright() || !own.Lines(name).Outright()) && !slices.ContainsFunc(issued, missed)
}
