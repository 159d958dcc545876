package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// SpareFile is the name of a spare copy in the keys directory and in the data
// directory. The copy beside the mark has the mark's name and this extension.
const SpareFile = "spare"

// spare is a checksummed copy of a configuration and its credentials, as they were
// when they were last accepted. The authority writes one among the credentials, so
// that a new machine has a copy before its first start. A running replica keeps one
// in its data directory and one beside its mark, and a third beside its keys if either has moved.
type spare struct {
	// Serial rises with each accepted change. It is 0 in the authority's copy.
	Serial uint64
	// Host and Path say where the configuration was read.
	Host, Path string
	Config     []byte
	Keys       keyFiles
}

func (s *spare) encode() []byte { return encodeRecord(s) }

func decodeSpare(text []byte) *spare { return decodeRecord[spare](text) }

func readSpare(path string) *spare {
	text, _ := readFile(path)
	return decodeSpare(text)
}

// maxFileBytes bounds what is read of any file, since damage can give it any size.
const maxFileBytes = 16 << 20

func readFile(path string) ([]byte, error) {
	// To open a pipe would block.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// name is the replica's name as far as the path of its configuration tells.
func (s source) name() string { return strings.TrimSuffix(filepath.Base(s.path), ".toml") }

// findSpare returns the newest intact copy that belongs to this replica, or nil.
//
// The configuration says where the copies are, and may itself be damaged. So this
// looks at the places given on the command line, at those that can still be read
// in the text, and at those that Init chooses.
func (s source) findSpare(text []byte) (newest *spare) {
	name := s.name()
	places := func(flag, setting, usual string) []string {
		if flag != "" {
			return []string{flag}
		}
		return []string{s.resolve(salvageSetting(text, setting)), s.resolve(usual)}
	}
	found := [][]byte{s.accepted}
	look := func(path string) { // the copies are usually alike, and decoding costs more than reading
		if text, _ := readFile(path); !slices.ContainsFunc(found, func(other []byte) bool { return bytes.Equal(other, text) }) {
			found = append(found, text)
		}
	}
	for _, mark := range places(s.mark, "mark", name+".mark") {
		look(mark + "." + SpareFile)
	}
	keys := places("", "keys", filepath.Join("keys", name))
	for _, dir := range append(places(s.dataDir, "data_dir", name), keys...) {
		look(filepath.Join(dir, SpareFile))
	}
	for _, dir := range keys {
		look(filepath.Join(dir+KeptSuffix, SpareFile))
	}
	for _, encoded := range found {
		if candidate := decodeSpare(encoded); candidate != nil && (newest == nil || candidate.Serial > newest.Serial) && s.owns(candidate, text, keys) {
			newest = candidate
		}
	}
	return newest
}

// owns reports whether a copy is this replica's. Disks get swapped between machines,
// so a copy cannot vouch for itself. The keys directory decides, if it still shows
// any identity. Otherwise the copy must have been made from this very file.
func (s source) owns(candidate *spare, text []byte, keys []string) bool {
	if filepath.Base(candidate.Path) != filepath.Base(s.path) {
		return false
	}
	sameFile := candidate.Host == hostname() && candidate.Path == s.path || bytes.Equal(candidate.Config, text)
	dir := s.resolve(salvageSetting(candidate.Config, "keys"))
	if !sameFile && dir != keys[0] && dir != keys[1] {
		return false
	}
	installed, err := readKeys(dir).signedIdentity()
	if original := readSpare(filepath.Join(dir, SpareFile)); err != nil && original != nil {
		installed, err = original.Keys.signedIdentity()
	}
	if err != nil {
		return sameFile
	}
	copied, err := candidate.Keys.signedIdentity()
	return err == nil && copied.group == installed.group && copied.seat == installed.seat && copied.tenure == installed.tenure
}

// movedWith reports whether text gives the data directory or the mark a new path, at which a copy
// of the accepted configuration already lies. Then somebody has moved the files, and the change
// is an edit however small it is, such as from sdb to sdc.
func (s source) movedWith(accepted *spare, text []byte) bool {
	for setting, suffix := range map[string]string{"data_dir": "/" + SpareFile, "mark": "." + SpareFile} {
		path := s.resolve(salvageSetting(text, setting))
		if path == s.resolve(salvageSetting(accepted.Config, setting)) {
			continue
		}
		if found := readSpare(path + suffix); found != nil && bytes.Equal(found.Config, accepted.Config) {
			return true
		}
	}
	return false
}

func hostname() string {
	name, _ := os.Hostname() // without one, only the path counts
	return name
}

// SparePaths returns where the replica itself keeps spare copies.
func (c *Config) SparePaths() []string {
	return []string{c.Mark + "." + SpareFile, filepath.Join(c.DataDir, SpareFile)}
}

// ForeignGroup returns the group whose spare copy lies in the data directory, if that is another group.
// The error is that of reading the copy.
func (c *Config) ForeignGroup() (group [16]byte, foreign bool, err error) {
	text, err := readFile(filepath.Join(c.DataDir, SpareFile))
	found := decodeSpare(text)
	if found == nil {
		return group, false, err
	}
	id, err := found.Keys.signedIdentity()
	return id.group, err == nil && id.group != c.Group, nil
}

// SaveSpares writes each of the replica's copies that is missing, damaged, out of date
// or another replica's. One is synced before the next is touched.
func (c *Config) SaveSpares() (err error) {
	want := c.latest.Load().source.accepted
	if decodeSpare(want) == nil {
		return nil // damaged in memory; the next Review replaces it
	}
	for _, path := range c.SparePaths() {
		if found, _ := readFile(path); !bytes.Equal(found, want) {
			err = errors.Join(err, overwrite(path, want))
		}
	}
	c.keepSpare(want)
	return err
}

// keepSpare puts a copy beside the keys if only the configuration says where the other copies are.
func (c *Config) keepSpare(want []byte) {
	s, path := c.source, filepath.Join(c.Dir+KeptSuffix, SpareFile)
	moved := s.dataDir == "" && c.DataDir != s.resolve(s.name()) || s.mark == "" && c.Mark != s.resolve(s.name()+".mark")
	if found, err := readFile(path); (moved || err == nil) && !bytes.Equal(found, want) {
		_ = overwrite(path, want) // that place may be read-only
	}
}

func overwrite(path string, content []byte) error {
	// The content is secret, so it must not go through a link, or into a file that others can read.
	if info, err := os.Lstat(path); err == nil && !info.IsDir() && info.Mode() != 0o600 {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	file, err := disk.OS(filepath.Dir(path)).Create(filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err == nil {
		err = errors.Join(file.Truncate(int64(len(content))), file.Sync())
	}
	return errors.Join(err, file.Close())
}
