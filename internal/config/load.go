package config

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// source says where a replica's files are.
type source struct {
	path          string // of the configuration; absolute
	dataDir, mark string // if they override the configuration's
	accepted      []byte // an encoded spare copy of what was last loaded, if anything was
}

func (s source) resolve(path string) string { return resolve(filepath.Dir(s.path), path) }

// Damage is a file that a replica does not use, because it is damaged or wrong.
type Damage struct {
	Path, Reason string
}

// Load reads and checks a replica's configuration and credentials. It replaces what is
// damaged from a spare copy, returns an error for a mistake, and writes nothing.
func Load(path string) (*Config, error) { return LoadAt(path, "", "") }

// LoadAt is Load with another data directory and mark. An empty path changes nothing.
func LoadAt(path, dataDir, mark string) (*Config, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	c, err := source{path: path, dataDir: dataDir, mark: mark}.load()
	if err != nil {
		return nil, err
	}
	// A copy, so that callers may change their Config.
	first := *c
	first.Replicas = append([]Replica(nil), c.Replicas...)
	c.loaded, c.latest = first.Replicas, new(atomic.Pointer[Config])
	c.latest.Store(&first)
	return c, nil
}

// LoadPublic is Load without the credentials, for tools that only need addresses.
func LoadPublic(path string) (*Config, error) { return loadPublic(path) }

func loadPublic(path string, manifests ...string) (*Config, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	c, _, _, err := source{path: path}.loadSettings()
	if err != nil {
		return nil, err
	}
	c.source.path = path
	for _, dir := range []string{c.source.resolve("authority"), c.Dir} {
		if authority, err := readKeys(dir).signedCertificate("ca.crt"); err == nil {
			c.AuthorityKey, _ = authority.PublicKey.(*ecdsa.PublicKey)
		}
	}
	c.loadManifest(manifests...)
	return c, nil
}

// loadSettings returns the settings, the text that they came from, and the spare copy if there is one.
func (s source) loadSettings() (c *Config, text []byte, good *spare, err error) {
	if text, err = readFile(s.path); err != nil {
		err = fmt.Errorf("%w (`keelhaul init` makes configurations)", err)
	} else if c, err = parse(text, filepath.Dir(s.path)); err != nil {
		err = fmt.Errorf("%s: %w", s.path, err)
	}
	good = s.findSpare(text)
	// Only a file that would be refused is repaired, so a valid edit is never altered.
	if good != nil && err != nil && len(text) <= 2*len(good.Config) {
		for _, repaired := range undoFlip(good.Config, text) {
			if c, failure := parse(repaired, filepath.Dir(s.path)); failure == nil && isEdit(good.Config, repaired, true) {
				c.Damage = []Damage{{s.path, err.Error()}}
				return c, repaired, good, nil
			}
		}
	}
	if good == nil || bytes.Equal(text, good.Config) || isEdit(good.Config, text, err == nil) || err == nil && s.movedWith(good, text) {
		return c, text, good, err
	}
	why := cmp.Or(err, fmt.Errorf("line %d differs from the spare copy in a file that has kept its length or lost its end, so this counts as damage and the old settings apply; "+
		"if you changed it, add an empty line at its end to confirm that", firstDifference(text, good.Config)))
	if c, err = parse(good.Config, filepath.Dir(s.path)); err != nil {
		return nil, nil, nil, errors.Join(why, err)
	}
	c.Damage = []Damage{{s.path, why.Error()}}
	return c, good.Config, good, nil
}

func (s source) load() (*Config, error) {
	c, text, good, err := s.loadSettings()
	if err != nil {
		return nil, err
	}
	originalPath := filepath.Join(c.Dir, SpareFile)
	encoded, _ := readFile(originalPath)
	original := decodeSpare(encoded)
	if original == nil || !bytes.Equal(userfile.Lines(encoded), original.encode()) {
		c.Damage = append(c.Damage, Damage{originalPath, "it is missing, or fails its checksum"})
	}
	// A copy of other keys than those now named must not hide a wrong path.
	var goodKeys keyFiles
	if good != nil && s.resolve(salvageSetting(good.Config, "keys")) == s.resolve(salvageSetting(text, "keys")) {
		goodKeys = good.Keys
	} else if original != nil {
		goodKeys = original.Keys
	}
	// The copy on an old disk may have keys that have since been replaced and revoked.
	if original != nil && !bytes.Equal(original.Keys["peer.crt"], goodKeys["peer.crt"]) && original.supersedes(&spare{Keys: goodKeys}, c.Seat) {
		goodKeys = original.Keys
	}
	keys, err := c.loadCredentials(goodKeys)
	if errors.Is(err, errEarlierKeys) {
		return nil, fmt.Errorf("%s: keys in %s: %w", s.path, c.Dir, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: keys in %s: %w; copy keys/%s from where `keelhaul init` made this group", s.path, c.Dir, err, c.Name)
	}
	if err := c.identity.check(c); err != nil {
		return nil, fmt.Errorf("%s: %w", s.path, err)
	}
	c.spareListed = original.revocations(c.AuthorityKey)
	accepted := spare{Serial: 1, Host: hostname(), Path: s.path, Config: text, Keys: keys}
	if good != nil {
		accepted.Serial = max(good.Serial, 1)
		if !bytes.Equal(text, good.Config) || !maps.EqualFunc(keys, good.Keys, bytes.Equal) {
			accepted.Serial++
		}
	}
	c.source, c.source.accepted = s, accepted.encode()
	if err := c.SetPaths(s.dataDir, s.mark); err != nil {
		return nil, err
	}
	for _, path := range append(c.readOnlyFiles(), c.Dir) {
		if path == c.DataDir || path == c.Mark {
			return nil, fmt.Errorf("%s holds this replica's configuration or keys, so it cannot be its data directory or its mark", path)
		}
	}
	if c.loadManifest(); c.Manifest().Number() == 0 && c.IsMember() {
		if err := c.checkOldDisks(len(c.Replicas)); err != nil {
			return nil, fmt.Errorf("%s: %w", s.path, err)
		}
	}
	return c, nil
}

// readOnlyFiles returns the paths of the configuration and the credentials.
func (c *Config) readOnlyFiles() []string {
	paths := []string{c.source.path, filepath.Join(c.Dir, SpareFile)}
	for _, name := range keyNames {
		paths = append(paths, filepath.Join(c.Dir, name))
	}
	return paths
}

// Review reads a running replica's files again, as its next start would, and returns
// those that it cannot use. Edited addresses and renewed certificates take effect.
func (c *Config) Review() []Damage {
	s := c.latest.Load().source
	s.dataDir, s.mark = c.DataDir, c.Mark
	now, err := s.load()
	if err != nil {
		return []Damage{{s.path, "the next start will be refused: " + err.Error()}}
	}
	if now.identity != c.identity || !now.AuthorityKey.Equal(c.AuthorityKey) {
		return []Damage{{s.path, "it now describes another replica or group than the one that is running"}}
	}
	c.latest.Store(now)
	return now.Damage
}

// Stamp returns a text that changes when the configuration or a credential is written.
func (c *Config) Stamp() string {
	var stamp []byte
	for _, path := range c.latest.Load().readOnlyFiles() {
		if info, err := os.Stat(path); err == nil {
			stamp = fmt.Appendln(stamp, path, info.Size(), info.ModTime().UnixNano())
		}
	}
	return string(stamp)
}

// Uncache makes the next Review read from the disk, where the page cache would hide damage.
func (c *Config) Uncache() {
	for _, path := range slices.Concat(c.SparePaths(), c.latest.Load().readOnlyFiles(), c.spareManifests(), []string{c.installedManifest(), c.keptManifest()}) {
		disk.UncachePath(path)
	}
}
