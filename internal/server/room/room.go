// Package room tells a restore how much the replicas' disks can take.
package room

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Path gives a replica's [Report], in JSON, on its client port.
const Path = "/keelhaul/room"

// A Report is of the file system that has a replica's data directory.
type Report struct {
	// Site is the id that tells the replica's group from every other, and Name its seat.
	Site uint64 `json:"site"`
	Name string `json:"name"`
	// Disk is the same for the replicas that share the file system.
	Disk string `json:"disk"`
	// FreeBytes is what an unprivileged process may still use.
	FreeBytes uint64 `json:"free_bytes"`
	// OwnBytes is what its log and its checkpoints take.
	OwnBytes uint64 `json:"own_bytes"`
}

// Taken returns the room that the files of some flat directories take. What cannot be read counts for nothing.
func Taken(dirs ...string) (bytes uint64) {
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			var file syscall.Stat_t
			if syscall.Stat(filepath.Join(dir, entry.Name()), &file) == nil {
				bytes += uint64(file.Blocks) * 512
			}
		}
	}
	return bytes
}

// At reports on the file system of a path, on a machine with some id of its boot.
// A deleted data directory will be made again, so its nearest existing parent counts.
func At(path, boot string) (Report, error) {
	var system syscall.Statfs_t
	var file syscall.Stat_t
	err := errors.Join(syscall.Statfs(path, &system), syscall.Stat(path, &file))
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return At(parent, boot)
	}
	if err == nil && system.Blocks == 0 {
		err = errors.New("the file system does not give its size")
	}
	return Report{Disk: fmt.Sprint(boot, file.Dev), FreeBytes: system.Bavail * uint64(system.Bsize)}, err
}
