package backup

import (
	"bufio"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

// Unpacked returns a file as it was written, and whether gzip has compressed it since.
func Unpacked(file io.Reader) (content io.Reader, compressed bool, _ error) {
	buffered := bufio.NewReader(file)
	if magic, err := buffered.Peek(2); err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	} else if string(magic) != "\x1f\x8b" {
		return buffered, false, nil
	}
	unpacker, err := gzip.NewReader(buffered)
	if err != nil {
		return nil, true, fmt.Errorf("%w: its header for gzip: %w", ErrDamaged, err)
	}
	return gzipped{unpacker}, true, nil
}

// gzipped tells damage from a file that cannot be read.
type gzipped struct{ io.Reader }

func (g gzipped) Read(into []byte) (int, error) {
	n, err := g.Reader.Read(into)
	if _, corrupt := errors.AsType[flate.CorruptInputError](err); corrupt || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, gzip.ErrHeader) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return n, err
}
