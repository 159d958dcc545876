package config

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// ManifestFile is the name of the manifest in a keys directory and in the data directory. A group has none until its members change.
const ManifestFile = "manifest"

// keeper has the manifest that a replica obeys. Replicas that went back to an earlier one could revive the group as it
// then was, beside the real one. So a copy lies with the credentials, which outlive the data and the mark.
//
// Invariant: memory and each copy have the latest manifest that the replica has seen.
// Restored: each review verifies them all, and writes the latest over the rest. If none is left, the replica
// is no member until a peer brings one.
type keeper struct {
	now     atomic.Pointer[inForce]
	writing sync.Mutex
	changed chan struct{}
}

type inForce struct {
	manifest *manifest.Manifest
	signer   *protocol.Signer
	// lost is set if there was a manifest, and no copy is both intact and sure to be the latest.
	lost bool
	// lasting is set if the manifest lies with the credentials.
	lasting bool
}

func (c *Config) inForce() *inForce {
	if c.keeper == nil {
		return c.putInForce(c.founding(), false, true)
	}
	return c.keeper.now.Load()
}

func (c *Config) putInForce(m *manifest.Manifest, lost, lasting bool) *inForce {
	return &inForce{m, m.Signer(c.Secret[:], protocol.Seat(c.Seat)), lost, lasting}
}

// Manifest returns the latest manifest that is known.
func (c *Config) Manifest() *manifest.Manifest { return c.inForce().manifest }

// Signer returns this replica's signer under that manifest.
func (c *Config) Signer() *protocol.Signer { return c.inForce().signer }

// ManifestLasts reports whether that manifest would outlive the data directory and the mark.
func (c *Config) ManifestLasts() bool { return c.inForce().lasting }

// ManifestLost reports whether the replica has had a manifest, and has no copy left.
func (c *Config) ManifestLost() bool { return c.inForce().lost }

// ManifestChanged is signalled, for one listener, after each change of the manifest.
func (c *Config) ManifestChanged() <-chan struct{} { return c.keeper.changed }

// The authority writes the installed manifest, as it does the other credentials. While that is out
// of date, the replica keeps the latest in a directory beside them.
func (c *Config) installedManifest() string { return filepath.Join(c.Dir, ManifestFile) }
func (c *Config) keptManifest() string      { return c.kept(ManifestFile) }

func (c *Config) kept(file string) string {
	return filepath.Join(c.Dir+KeptSuffix, c.SiteName()+"."+file)
}

// KeptSuffix makes the name of that directory from the name of the keys directory.
const KeptSuffix = ".kept"

func (c *Config) spareManifests() []string {
	return []string{c.Mark + "." + ManifestFile, filepath.Join(c.DataDir, ManifestFile)}
}

// loadManifest reads the copies, and any further files. It writes nothing.
func (c *Config) loadManifest(more ...string) {
	var texts [][]byte
	for _, path := range more {
		text, _ := readFile(path)
		texts = append(texts, text)
	}
	latest, lost := c.latestManifest(texts...)
	c.keeper = &keeper{changed: make(chan struct{}, 1)}
	c.keeper.now.Store(c.putInForce(latest, lost, latest.Number() == 0))
}

// latestManifest returns the latest of the copies on disk and some other texts. The installed one may
// be out of date, so it cannot stand in for a copy that cannot be read.
func (c *Config) latestManifest(texts ...[]byte) (latest *manifest.Manifest, lost bool) {
	installed, err := readFile(c.installedManifest())
	existed, unread := err == nil || unreadable(c.installedManifest(), err), false
	for i, path := range append([]string{c.keptManifest()}, c.spareManifests()...) {
		text, err := readFile(path)
		texts, existed, unread = append(texts, text), existed || i == 0 && err == nil, unread || unreadable(path, err)
	}
	// If not even its name can be read, there may never have been one, and then no peer would end the wait.
	// So only a founder waits that could revive the first group alone.
	if _, err := os.Lstat(c.keptManifest()); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		unread = unread || c.founding().Founders == 1 && c.identity != identity{}
	}
	if unread && c.latestOf(texts).Number() == 0 {
		return c.founding(), true
	}
	latest = c.latestOf(append(texts, installed))
	return latest, existed && latest.Number() == 0
}

// unreadable reports whether an error of readFile hides what a file holds.
func unreadable(path string, err error) bool {
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return false
	}
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type()&^fs.ModeSymlink == 0
}

func (c *Config) latestOf(texts [][]byte) *manifest.Manifest {
	latest := c.founding()
	for _, text := range slices.CompactFunc(slices.SortedFunc(slices.Values(texts), bytes.Compare), bytes.Equal) {
		if m := c.openManifest(text); m != nil && m.Compare(latest) > 0 {
			latest = m
		}
	}
	return latest
}

// openManifest returns nil unless a text is a manifest that this replica could obey.
func (c *Config) openManifest(text []byte) *manifest.Manifest {
	if len(text) == 0 || c.AuthorityKey == nil {
		return nil
	}
	m, err := manifest.Open(userfile.Lines(text), c.SiteName(), c.AuthorityKey)
	if isReplica := c.identity != (identity{}); err != nil || isReplica && !m.Suffices(protocol.Seat(c.Seat), c.Tenure) {
		return nil
	}
	return m
}

// Adopt obeys a manifest if it is later than the present one, once it has been written to disk.
// Any manifest prompts a review if none has yet found that the present one lasts.
func (c *Config) Adopt(text []byte) {
	if m := c.openManifest(text); m != nil && (m.Compare(c.Manifest()) > 0 || !c.ManifestLasts()) {
		c.ReviewManifest(text)
	}
}

// ReviewManifest obeys the latest of the copies and the offered texts, mends the copies, and returns those that it cannot mend.
func (c *Config) ReviewManifest(offered ...[]byte) (damage []Damage) {
	c.keeper.writing.Lock()
	defer c.keeper.writing.Unlock()
	before, seat := c.inForce(), protocol.Seat(c.Seat)
	latest, lost := c.latestManifest(append(offered, before.manifest.TextFor(seat, c.Tenure))...)
	text, err := readFile(c.installedManifest())
	installed := c.openManifest(text)
	if installed == nil && !errors.Is(err, fs.ErrNotExist) {
		damage = append(damage, Damage{c.installedManifest(), "it is unreadable, or not what the authority signed"})
	}
	var unkept error
	if text = latest.TextFor(seat, c.Tenure); latest.Number() > 0 {
		if kept, _ := readFile(c.keptManifest()); !bytes.Equal(kept, text) && (kept != nil || installed == nil || installed.Compare(latest) < 0) {
			var w writer
			w.write(c.keptManifest(), text, 0o600)
			unkept = w.sync()
		}
		keepCopies(c.spareManifests(), text)
	}
	if unkept != nil {
		damage = append(damage, Damage{c.installedManifest(), "it is out of date, and the replica cannot keep the latest: " + unkept.Error()})
	}
	if now := c.putInForce(latest, lost, unkept == nil); !reflect.DeepEqual(now, before) {
		c.keeper.now.Store(now)
		select {
		case c.keeper.changed <- struct{}{}:
		default:
		}
	}
	return damage
}
