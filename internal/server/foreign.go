package server

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// foreignPrefix begins the name of a directory, inside the data directory, with another group's data.
const foreignPrefix = "foreign-"

// setAsideForeignData moves another group's files out of the way, before the replica would
// overwrite them as damage. The replica then heals as on an empty disk, also if the move fails.
func setAsideForeignData(c *config.Config) {
	group, foreign := c.ForeignGroup()
	names := []string{CheckpointDirectory, CheckpointDirectory + disk.ShelfExtension, SupersededDirectory, LogDirectory, config.SpareFile}
	// A group of disk format 1 kept no spare copy, and is known by its log.
	if _, err := os.Lstat(filepath.Join(c.DataDir, config.SpareFile)); errors.Is(err, fs.ErrNotExist) {
		foreign, names = wal.LooksEarlier(ReplicaConfig(c).Log), names[:len(names)-1]
	}
	// The evidence decides the name and is moved last, so the next start finishes a move that was interrupted.
	evidence, err := os.Stat(filepath.Join(c.DataDir, names[len(names)-1]))
	if !foreign || err != nil {
		return
	}
	target := filepath.Join(c.DataDir, fmt.Sprintf("%s%x-%d", foreignPrefix, group, evidence.ModTime().UnixNano()))
	err = os.MkdirAll(target, 0o700)
	for _, name := range names {
		if failure := os.Rename(filepath.Join(c.DataDir, name), filepath.Join(target, name)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure, syncDirectory(target), syncDirectory(c.DataDir))
		}
	}
	if err != nil {
		slog.Warn("cannot set all of another group's data aside", "event", kindTrouble, "in", target, "error", err)
		return
	}
	slog.Warn("found another group's data, and set it aside", "event", "foreign-data", "in", target)
	pruneForeignData(c.DataDir, target)
}

// pruneForeignData keeps two directories of foreign data: the newest, and the largest of the others.
func pruneForeignData(dataDir, newest string) {
	entries, _ := os.ReadDir(dataDir) // the log writer reports a failing disk
	var kept string
	for _, entry := range entries {
		path := filepath.Join(dataDir, entry.Name())
		if !strings.HasPrefix(entry.Name(), foreignPrefix) || path == newest {
			continue
		}
		if kept == "" || treeSize(path) > treeSize(kept) {
			kept, path = path, kept
		}
		if path != "" {
			slog.Warn("deleted another group's data to make room", "event", "foreign-data", "in", path, "error", os.RemoveAll(path))
		}
	}
}

func treeSize(root string) (size int64) {
	_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil // what cannot be read does not count
	})
	return size
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
