package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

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

// writeTo leaves any error in w, for Flush to report.
func (s summed) writeTo(w *bufio.Writer) {
	header := binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(s.frame)))
	_, _ = w.Write(binary.LittleEndian.AppendUint64(header, s.sum))
	_, _ = w.Write(s.frame)
}

// readFrames delivers frames until the stream fails.
func readFrames(r io.Reader, a *inflow, deliver func([]byte)) error {
	header := make([]byte, headerSize)
	for {
		if _, err := io.ReadFull(r, header); err != nil {
			return err
		}
		size := binary.LittleEndian.Uint32(header)
		if size > LargestFrame {
			return errBadFrame
		}
		frame := make([]byte, size)
		if err := a.readFull(r, frame); err != nil {
			return err
		}
		if xxh3.Hash(frame) != binary.LittleEndian.Uint64(header[4:]) {
			return errBadFrame
		}
		if size > 0 {
			deliver(frame)
		}
	}
}
