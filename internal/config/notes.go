package config

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"
)

// A note is an empty file beside the keys. It says something of the group that must outlive the replica's data.

func (c *Config) longRevisionsNote() string { return c.kept("long-revisions") }

// NoteLongRevisions records that the group has had revisions of 16 digits, whatever ShortRevisions says.
func (c *Config) NoteLongRevisions() error {
	var w writer
	w.write(c.longRevisionsNote(), nil, 0o600)
	return w.sync()
}

// MayHaveLongRevisions reports whether the setting or the note says so, or it cannot tell.
func (c *Config) MayHaveLongRevisions() bool {
	_, err := os.Lstat(c.longRevisionsNote())
	return !c.ShortRevisions || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// FoundedApartNote returns the path of the note that no machine had most of the founders. Such a group has never served in epoch 1.
func (c *Config) FoundedApartNote() string { return c.kept("founded-apart") }

// FoundedApart reports whether that note is there.
func (c *Config) FoundedApart() bool {
	_, err := os.Lstat(c.FoundedApartNote())
	return err == nil
}

// IsSpreadOut reports whether no host has a majority of the replicas.
func (c *Config) IsSpreadOut() bool {
	seats := map[string]int{}
	for _, r := range c.Replicas {
		host, _, _ := net.SplitHostPort(r.Peer)
		if net.ParseIP(host).IsLoopback() {
			host = "localhost"
		}
		if seats[host]++; 2*seats[host] > len(c.Replicas) {
			return false
		}
	}
	return true
}
