package wal

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ErrFormat means that the files are in a format that this program does not open.
var ErrFormat = errors.New("the files have another format, and are left alone")

// Origin is what the first bytes of a log's files and of its mark show of the program that wrote them.
type Origin struct {
	// Version is the format in which a program of this group wrote the files, or format.Disk if
	// they do not show one. A later format counts wherever it is found. An earlier one counts only
	// until the log has a frame of a later one.
	//
	// A frame's version is trusted only if its keyed checksum verifies. The checksum is seeded with the
	// version, so not even a bit that flips just before the checksum is computed can change the version.
	Version int
	// Own is set if the log has a frame of this group's.
	Own bool
	// Framed is set if some file of the log begins with an intact frame, under any group's secret. No
	// client can place that frame. Earlier is set if those frames are of a format too old to open. Their versions
	// are under no checksum that can be verified here, so all must agree.
	Framed, Earlier bool
	// Unknown is the error of a file that could not be read, unless the log is Own.
	Unknown error
}

// Inspect returns the origin of a log and its mark. It changes nothing.
func Inspect(data, marks disk.Dir, markName string, secret []byte) (o Origin) {
	c := newCodec([16]byte{}, Options{Secret: secret})
	names, err := data.List()
	ofLog, agree := 0, true
	var buffer []byte
	for _, name := range names {
		if filepath.Ext(name) == disk.JunkExtension {
			continue
		}
		start, failure := startOf(data, name, &buffer)
		if _, needed := parseSegmentName(name); needed {
			err = cmp.Or(err, failure)
		}
		ofLog = max(ofLog, c.latestVersion(start))
		if len(start) >= headerSize && string(start[:2]) == magic {
			body := start[headerSize:][:min(uint(order.Uint32(start[4:])), uint(len(start)-headerSize))]
			o.Framed = o.Framed || order.Uint64(start[40:]) == xxh3.Hash(body)
			agree = agree && start[2] != 0 && start[2] < format.OldestDisk
		}
	}
	start, failure := startOf(marks, markName, &buffer)
	ofMark := c.latestVersion(start)
	if o.Version = cmp.Or(ofLog, ofMark, format.Disk); ofMark > format.Disk {
		o.Version = max(ofLog, ofMark)
	}
	if o.Own, o.Earlier = ofLog != 0, o.Framed && agree; !o.Own {
		o.Unknown = cmp.Or(err, failure)
	}
	return o
}

// latestVersion returns the highest version of the frames that verify in a file's first bytes, or zero.
func (c codec) latestVersion(start []byte) (version int) {
	for offset := 0; ; offset++ {
		skip := bytes.Index(start[offset:], []byte(magic))
		if offset += skip; skip < 0 || offset+headerSize > len(start) {
			return version
		}
		if header := start[offset:]; order.Uint64(header[48:]) == c.headerSum(header, offset, header[2]) {
			version = max(version, int(header[2]))
		}
	}
}

// startOf returns a file's first bytes, which are good until the buffer is used again.
func startOf(directory disk.Dir, name string, buffer *[]byte) ([]byte, error) {
	file, err := directory.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	length := int(min(size, 64<<10))
	start := disk.ReadBulk(file, buffer, 0, length, true) // past the cache, which would read far ahead
	if len(start) < length {
		start = make([]byte, length)
		err = readFully(file, start, 0)
	}
	return start, err
}
