package wal

import (
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/format"
)

// Version returns the latest format in which a program of this group wrote the
// mark or the log, or else format.Disk. It changes nothing.
//
// Only a frame's keyed checksum makes its version believed. That is seeded with
// the version, so not even a flip just before it was computed can raise one.
func Version(data, marks disk.Dir, markName string, secret []byte) int {
	c, latest := newCodec([16]byte{}, Options{Secret: secret}), format.Disk
	start := make([]byte, 64<<10)
	look := func(directory disk.Dir, name string) {
		file, err := directory.Open(name)
		if err != nil {
			return // Open will say so
		}
		defer file.Close()
		n, _ := file.ReadAt(start, 0)
		for offset := 0; offset+headerSize <= n; offset++ {
			if header := start[offset:]; header[0] == magic[0] && header[1] == magic[1] &&
				order.Uint64(header[48:]) == c.headerSum(header, offset, header[2]) {
				latest = max(latest, int(header[2]))
			}
		}
	}
	look(marks, markName)
	names, _ := data.List()
	for _, name := range names {
		look(data, name)
	}
	return latest
}
