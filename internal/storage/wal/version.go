package wal

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Version returns the format in which a program of this group wrote the files, or format.Disk if
// they do not show one. A later format counts wherever it is found. An earlier one counts only
// until the log has a frame of this format. It changes nothing.
//
// A frame's version is trusted only if its keyed checksum verifies. The checksum is seeded with the
// version, so not even a bit that flips just before the checksum is computed can change the version.
func Version(data, marks disk.Dir, markName string, secret []byte) int {
	c := newCodec([16]byte{}, Options{Secret: secret})
	latest := func(directory disk.Dir, names ...string) (version int) {
		for _, name := range names {
			start := startOf(directory, name)
			for offset := 0; offset+headerSize <= len(start); offset++ {
				if header := start[offset:]; header[0] == magic[0] && header[1] == magic[1] &&
					order.Uint64(header[48:]) == c.headerSum(header, offset, header[2]) {
					version = max(version, int(header[2]))
				}
			}
		}
		return version
	}
	names, _ := data.List()
	ofLog, ofMark := latest(data, names...), latest(marks, markName)
	if ofMark > format.Disk {
		return max(ofLog, ofMark)
	}
	return cmp.Or(ofLog, ofMark, format.Disk)
}

// LooksEarlier reports whether a log is of an earlier format, under any group's secret. It goes by
// each file's first frame, which no client can place. That frame's version is under no checksum that
// can be verified here, so every intact first frame must agree.
func LooksEarlier(data disk.Dir) (earlier bool) {
	names, _ := data.List()
	for _, name := range names {
		start := startOf(data, name)
		if len(start) < headerSize || string(start[:2]) != magic[:2] {
			continue
		}
		if start[2] == 0 || start[2] >= format.Disk {
			return false
		}
		body := start[headerSize:][:min(int(order.Uint32(start[4:])), len(start)-headerSize)]
		earlier = earlier || order.Uint64(start[40:]) == xxh3.Hash(body)
	}
	return earlier
}

// startOf returns what can be read of a file's first bytes. If that is nothing, Open will say why.
func startOf(directory disk.Dir, name string) []byte {
	file, err := directory.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	return disk.ReadBulk(file, new([]byte), 0, 64<<10, true) // past the cache, which would read far ahead
}
