package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/zeebo/xxh3"
)

// A frame travels after its size (4 bytes) and checksum (8). TLS guards the
// wire; the checksum guards the queue and the buffers on either side of TLS.
// An empty frame is a ping.
const headerSize = 12

var errBadFrame = errors.New("damaged frame")

// summed is a frame with the checksum that it had when it was sent.
type summed struct {
	frame []byte
	sum   uint64
}

func withSum(frame []byte) summed { return summed{frame, xxh3.Hash(frame)} }

func (s summed) same(other summed) bool { return s.sum == other.sum }

func (s summed) appendHeader(to []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(to, uint32(len(s.frame))), s.sum)
}

// writeTo leaves any error in w, for Flush to report.
func (s summed) writeTo(w *bufio.Writer) {
	_, _ = w.Write(s.appendHeader(w.AvailableBuffer()))
	_, _ = w.Write(s.frame)
}

// frameReader is a frame that has partly arrived.
type frameReader struct {
	header [headerSize]byte
	frame  []byte // nil until the header is whole
	filled int    // of the header, or else of the frame
	inflow *inflow
}

// read delivers frames until the stream fails. After a temporary error it can go on.
func (f *frameReader) read(r io.Reader, deliver func([]byte)) error {
	for {
		if f.frame == nil {
			if err := f.fill(r, f.header[:]); err != nil {
				return err
			}
			size := binary.LittleEndian.Uint32(f.header[:])
			if size > LargestFrame {
				return errBadFrame
			}
			f.frame = make([]byte, size)
		}
		frame := f.frame
		if err := f.fill(r, frame); err != nil {
			return err
		}
		if f.frame = nil; xxh3.Hash(frame) != binary.LittleEndian.Uint64(f.header[4:]) {
			return errBadFrame
		}
		if len(frame) > 0 {
			deliver(frame)
		}
	}
}

func (f *frameReader) fill(r io.Reader, part []byte) error {
	huge := len(part) > hugeFrame
	if huge {
		defer f.inflow.last.Store(nil)
	}
	for uint(f.filled) < uint(len(part)) {
		if huge {
			f.inflow.last.Store(new(time.Now()))
		}
		n, err := io.ReadFull(r, part[f.filled:min(f.filled+pieceBytes, len(part))])
		if f.filled += n; err != nil {
			return err
		}
	}
	f.filled = 0
	return nil
}
