package volumes

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ErrChanged says that a path leads to another volume than when the check last passed, and that this has files. They may hold
// a last copy, which only a start sets aside. A replica that runs would take them for its own, damaged.
var ErrChanged = errors.New("another volume has been mounted")

// volume tells mounts apart for as long as a process runs. A part that is not known is zero.
type volume struct {
	point, root string
	device      uint64
}

func (v volume) differsFrom(other volume) bool {
	moved := v.point != "" && other.point != "" && (v.point != other.point || v.root != other.root)
	return moved || v.device != 0 && other.device != 0 && v.device != other.device
}

func (w *Watch) volumeAt(path string, info fs.FileInfo) volume {
	at := w.locate(path)
	v := volume{point: at.Point, root: at.Root}
	if info != nil && (info.IsDir() || info.Mode().IsRegular()) {
		v.device = uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:unconvert // its type differs by system
	}
	return v
}

// mayHaveFiles is false of an empty volume. That is no reason for a start, which would cost the state in memory.
func mayHaveFiles(path string) bool {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return true
	}
	names, err := disk.ReadOnly(disk.OS(path)).List()
	return err != nil || len(names) > 0
}
