package config

import (
	"bytes"
	"path/filepath"
)

// A replica keeps the signed list of revocations beside its mark and in its data directory. The group's
// state is not enough: a new epoch may lose the list there, and this replica's state is then superseded.
func (c *Config) revokedPaths() []string {
	return []string{c.Mark + "." + revokedFile, filepath.Join(c.DataDir, revokedFile)}
}

// KeptRevocations returns what is in each copy, unverified.
func (c *Config) KeptRevocations() (copies [][]byte) {
	for _, path := range c.revokedPaths() {
		signed, _ := readFile(path)
		copies = append(copies, signed)
	}
	return copies
}

// KeepRevocations writes each copy that differs. One is synced before the next is touched.
func (c *Config) KeepRevocations(signed []byte) {
	for _, path := range c.revokedPaths() {
		if found, _ := readFile(path); !bytes.Equal(found, signed) {
			_ = overwrite(path, signed) // It is tried again, and the spare copies report a bad disk.
		}
	}
}
