package wal

import (
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Version returns the latest format in which a program of this group wrote the
// mark or the log, or else format.Disk. It changes nothing.
//
// A frame's version is trusted only if its keyed checksum verifies. The checksum is seeded with the
// version, so not even a bit that flips just before the checksum is computed can raise the version.
func Version(data, marks disk.Dir, markName string, secret []byte) int {
	c, latest := newCodec([16]byte{}, Options{Secret: secret}), format.Disk
	var scratch []byte
	look := func(directory disk.Dir, name string) {
		file, err := directory.Open(name)
		if err != nil {
			return // Open will say so
		}
		defer file.Close()
		start := disk.ReadBulk(file, &scratch, 0, 64<<10, true) // past the cache, which would read far ahead
		for offset := 0; offset+headerSize <= len(start); offset++ {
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
