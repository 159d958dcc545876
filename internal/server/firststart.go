package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/config"
)

// A ticket is an empty file which proves that a seat has never run. Only with a majority of them does a
// new group stay in epoch 1. It lies in the default run directory, so no image of the replica's disks has it. It is
// good for one boot, and the seat's first start deletes it. Losing one costs only a roll call's epoch.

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
			if !isRecent(other) {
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
	recent := isRecent(path)
	return os.Remove(path) == nil && recent
}

func ticketPath(c *config.Config) (string, error) {
	boot, err := bootID()
	dir := DefaultRunDirectory()
	return filepath.Join(dir, fmt.Sprintf("%x-%x%s", c.Binding(), xxh3.HashString(boot), ticketSuffix)), errors.Join(err, makePrivate(dir))
}

func isRecent(ticket string) bool {
	info, err := os.Lstat(ticket)
	return err == nil && time.Since(info.ModTime()) < ticketLife
}
