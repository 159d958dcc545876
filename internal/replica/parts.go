package replica

import (
	"bufio"
	"encoding/binary"
	"io"
)

// Join appends parts to data, each prefixed with its length, so that [Split] can separate them.
func Join(data []byte, parts ...[]byte) []byte {
	for _, part := range parts {
		data = append(binary.AppendUvarint(data, uint64(len(part))), part...)
	}
	return data
}

// Split returns the parts that [Join] appended. It stops at the first malformed part.
func Split(data []byte) (parts [][]byte) {
	for {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return parts
		}
		end := n + int(size)
		parts, data = append(parts, data[n:end:end]), data[end:]
	}
}

// nextPart reads one of the parts that [Join] appended, or as much of it as there is.
func nextPart(in *bufio.Reader) []byte {
	const longest = 1 << 26
	size, _ := binary.ReadUvarint(in) // after an error the part is empty, or fails its checksum
	part, _ := io.ReadAll(io.LimitReader(in, int64(min(size, longest))))
	return part
}
