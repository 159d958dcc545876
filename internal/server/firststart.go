package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/config"
)

// A ticket is an empty file which proves that a seat has never run. Only with a majority of them does a
// new group begin at revision 1. It lies in the default run directory, so no image of the replica's disks has it. It is
// good for one boot, and the seat's first start deletes it. Losing one costs only longer revisions.

const (
	ticketSuffix = ".new"
	// ticketLife ends a ticket whose seat has gone to run where it cannot be seen.
	ticketLife = 10 * time.Minute
)

// Found is [Format] for a seat of a group whose keys have only just been made. It leaves the seat a ticket.
func Found(c *config.Config) error {
	if path, err := ticketPath(c); err == nil {
		others, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*"+ticketSuffix))
		for _, other := range others {
			if !isGood(other, time.Now()) {
				_ = os.Remove(other) // it is void anyway
			}
		}
		_ = os.WriteFile(path, nil, 0o600)
	}
	return Format(c)
}

// spendTicket deletes a seat's ticket, and reports whether that was good.
func spendTicket(c *config.Config) bool {
	path, err := ticketPath(c)
	if err != nil {
		return false
	}
	good := isGood(path, time.Now())
	return os.Remove(path) == nil && good
}

func ticketPath(c *config.Config) (string, error) {
	boot, err := bootID()
	dir := DefaultRunDirectory()
	return filepath.Join(dir, fmt.Sprintf("%x-%x%s", c.Binding(), xxh3.HashString(boot), ticketSuffix)), errors.Join(err, makePrivate(dir))
}

// isGood reports whether a ticket is recent, and the very file that was issued. One that comes back with the
// image of a container has its old time of modification, but a new time of change, which no program can set.
func isGood(ticket string, now time.Time) bool {
	var info unix.Stat_t
	return unix.Lstat(ticket, &info) == nil && info.Ctim == info.Mtim && now.Sub(time.Unix(info.Mtim.Unix())) < ticketLife
}
