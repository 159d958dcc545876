package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/volumes"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// DefaultRunDirectory returns a directory that needs no root, and is in memory if the system has
// /dev/shm.
func DefaultRunDirectory() string {
	parent := "/dev/shm"
	if _, err := os.Stat(parent); err != nil {
		parent = os.TempDir()
	}
	return filepath.Join(parent, fmt.Sprint("keelhaul-", os.Getuid()))
}

// RunFile returns the path of the copy of the mark in a replica's run directory.
func RunFile(c *config.Config) string {
	return filepath.Join(cmp.Or(c.RunDir, DefaultRunDirectory()), wal.BootCopyName(c.Binding()))
}

// RemoveRunFiles removes all that a replica keeps in its run directory.
func RemoveRunFiles(c *config.Config) error {
	return errors.Join(os.RemoveAll(RunFile(c)), os.RemoveAll(volumes.Label(RunFile(c))))
}

// RunDirectory returns the directory for the copy of the mark that a boot destroys, and a
// number that names this boot, in case that directory does outlive it. Without both it
// returns nil, and every start counts as a boot: that costs availability, but never a write.
func RunDirectory(path string) (disk.Dir, uint64) {
	boot, err := bootID()
	if path == "" {
		path = DefaultRunDirectory()
		err = errors.Join(err, makePrivate(path))
	}
	if err != nil {
		slog.Warn("has no run directory, so every restart will count as a boot", "event", kindTrouble, "error", err)
		return nil, 0
	}
	return disk.OS(path), xxh3.HashString(boot)
}

// makePrivate creates a directory, and checks that no other user can write to it. The parent is
// shared, so another user could have created the directory first.
func makePrivate(path string) error {
	if err := disk.MakeDirectory(path); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err == nil && (!info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() || info.Mode().Perm()&0o022 != 0) {
		return fmt.Errorf("other users can write to %s; choose another directory with --run-dir", path)
	}
	return err
}

// SayLastWords is [replica.SayLastWords] for the replica that a configuration describes. The caller must hold its data directory.
func SayLastWords(c *config.Config) error {
	files := ReplicaConfig(c)
	files.WAL.Run, files.WAL.Boot = RunDirectory(c.RunDir)
	files.Claim = watchVolumes(c).Check
	return replica.SayLastWords(files)
}
