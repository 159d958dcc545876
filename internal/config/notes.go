package config

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"syscall"
)

// LandmarkFile returns the path of the file that has the group's last epoch, and outlives the replica's data.
func (c *Config) LandmarkFile() string { return c.kept("epoch") }

// A note is an empty file beside the keys. It says something of the group that must outlive the replica's data.

// MayHaveLongRevisions reports whether the group may have had revisions of 16 digits: the setting says so, or
// the note that format 6 left in place of a landmark does, or it cannot tell.
func (c *Config) MayHaveLongRevisions() bool {
	_, err := os.Lstat(c.kept("long-revisions"))
	return !c.ShortRevisions || !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// FoundedApartNote returns the path of the note that no machine had most of the founders. Such a group has never had small revisions.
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
