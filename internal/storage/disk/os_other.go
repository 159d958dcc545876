//go:build !linux

package disk

import (
	"io/fs"
	"os"
	"syscall"
)

// errUnclean is how a file system says that its own structures are corrupt.
const errUnclean = syscall.EBADMSG

func reopenDirect(*os.File, fs.FileInfo) *os.File { return nil }

func syncData(file *os.File) error { return file.Sync() }

func writeOut(*os.File, int64, int64) error { return nil }

func evict(*os.File, int64, int64) {}

func readAhead(*os.File, int64, int64) {}

func changeTime(file *os.File) int64 {
	info, err := file.Stat()
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}

func resident(*os.File, int64, int64) bool { return false }

func surelyAbsent(*os.File, int64, int64) bool { return false }

func readAbreast([]deviceRead) (misaligned bool) { return false }

// BytesRead returns zero, since it cannot be known how much the process has had read from devices.
func BytesRead() int64 { return 0 }
