package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// encodeRecord repeats one checksummed line, so that a few flipped bits leave a line intact.
func encodeRecord(value any) []byte {
	body, _ := json.Marshal(value) // these types cannot fail
	return bytes.Repeat(fmt.Appendf(nil, "%x %s\n", sha256.Sum256(body), body), 3)
}

// decodeRecord returns nil if no line is intact.
func decodeRecord[T any](text []byte) *T {
	for line := range bytes.SplitSeq(userfile.Lines(text), []byte("\n")) {
		checksum, body, _ := bytes.Cut(line, []byte(" "))
		if value := new(T); string(checksum) == fmt.Sprintf("%x", sha256.Sum256(body)) && json.Unmarshal(body, value) == nil {
			return value
		}
	}
	return nil
}

// ReadRecord returns what [WriteRecord] wrote, or the zero value, and whether all of the file is intact.
// It fails if there may be such a file, and it cannot be read.
func ReadRecord[T any](path string) (value T, intact bool, err error) {
	text, err := readFile(path)
	if found := decodeRecord[T](text); found != nil {
		return *found, bytes.Equal(text, encodeRecord(found)), nil
	}
	if code, ok := errors.AsType[syscall.Errno](err); !ok || code == syscall.ENOENT || code == syscall.ENOTDIR || code == syscall.ELOOP {
		err = nil
	}
	return value, false, err
}

// WriteRecord stores a value durably, as JSON with checksums.
func WriteRecord(path string, value any) error { return overwrite(path, encodeRecord(value)) }

// VolumesRecord returns the path of the record of where the replica's files are.
func (c *Config) VolumesRecord() string { return c.kept("volumes") }
