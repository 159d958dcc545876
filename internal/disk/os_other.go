//go:build !linux

package disk

import (
	"io/fs"
	"os"
)

func reopenDirect(*os.File, fs.FileInfo) *os.File { return nil }

func syncData(file *os.File) error { return file.Sync() }

func evict(*os.File, int64, int64) {}
