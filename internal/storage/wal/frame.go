package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A frame is self-contained, so that it can be found even if its neighbours are damaged:
//
//	 0  magic       2 bytes
//	 2  version     1   format.Disk, when the frame was written. No later one may move this, or the header sum.
//	 3  kind        1   the high bit is set if the body is compressed
//	 4  body size   4
//	 8  generation  8   orders the frames of one seat
//	16  owner       8   the binding's checksum
//	24  name       16   for a mark, its sequence number
//	40  body sum    8
//	48  header sum  8   keyed by the secret, the version and the frame's offset in its file
//	56  body
const (
	magic      = "\xf7K"
	headerSize = 56
)

type kind byte

const (
	kindRecord  kind = 'r'
	kindCopy    kind = 'c' // the mark, in the log
	kindMark    kind = 'm' // the mark, in its own file
	kindBoot    kind = 'b' // the mark, in memory; its generation names the boot
	kindRetired kind = 'x' // opens a segment whose other frames are all stale
	kindTable   kind = 't' // lists a segment's records; its name is the segment's fingerprint

	compressedBit = 0x80
)

// minCompressed is the size from which a body is compressed. A smaller record shares one block with
// the mark's copy, so compressing it would save nothing.
const minCompressed = 2 << 10

type frame struct {
	version    byte // zero stands for format.Disk
	kind       kind
	compressed bool
	generation uint64
	foreign    bool // another seat of the group wrote it
	name       checksum.Hash
	body       []byte
}

func (f frame) size() int { return headerSize + len(f.body) }

// compress returns the frame with its body compressed, if that saves a sixteenth or more. It appends that body to a buffer.
func (f frame) compress(buffer *[]byte) frame {
	if len(f.body) >= minCompressed {
		used := len(*buffer)
		*buffer = slices.Grow(*buffer, s2.MaxEncodedLen(len(f.body)))
		if body := s2.EncodeSnappy((*buffer)[used:cap(*buffer)], f.body); len(body) <= len(f.body)*15/16 {
			f.body, f.compressed, *buffer = body, true, (*buffer)[:used+len(body)]
		}
	}
	return f
}

// data returns the body as it was before compression.
func (f frame) data() ([]byte, bool) {
	if !f.compressed {
		return f.body, true
	}
	if size, err := s2.DecodedLen(f.body); err != nil || size > largestRecord {
		return nil, false
	}
	data, err := s2.Decode(nil, f.body)
	return data, err == nil
}

var order = binary.LittleEndian

type codec struct {
	key, owner uint64
	block      int
}

func newCodec(binding [16]byte, options Options) codec {
	return codec{key: xxh3.Hash(options.Secret), owner: xxh3.Hash(binding[:]), block: options.Block}
}

// encode fills the start of to with a frame that will lie at offset in its file.
func (c codec) encode(to []byte, offset int, f frame) {
	copy(to, magic)
	to[2], to[3] = cmp.Or(f.version, format.Disk), byte(f.kind)
	if f.compressed {
		to[3] |= compressedBit
	}
	order.PutUint32(to[4:], uint32(len(f.body)))
	order.PutUint64(to[8:], f.generation)
	order.PutUint64(to[16:], c.owner)
	copy(to[24:], f.name[:])
	order.PutUint64(to[40:], xxh3.Hash(f.body))
	order.PutUint64(to[48:], c.headerSum(to, offset, cmp.Or(f.version, format.Disk)))
	copy(to[headerSize:], f.body)
}

func (c codec) headerSum(header []byte, offset int, version byte) uint64 {
	return xxh3.HashSeed(header[:48], c.key+uint64(offset)+uint64(version)<<56)
}

// decode verifies the frame at the start of raw, which was read at offset.
func (c codec) decode(raw []byte, offset int) (frame, bool) {
	if len(raw) < headerSize || !format.Opens(int(raw[2])) || order.Uint64(raw[48:]) != c.headerSum(raw, offset, raw[2]) {
		return frame{}, false
	}
	size := uint64(order.Uint32(raw[4:]))
	if size > uint64(min(len(raw)-headerSize, largestRecord)) {
		return frame{}, false
	}
	f := frame{
		version:    raw[2],
		kind:       kind(raw[3] &^ compressedBit),
		compressed: raw[3]&compressedBit != 0,
		generation: order.Uint64(raw[8:]),
		foreign:    order.Uint64(raw[16:]) != c.owner,
		name:       checksum.Hash(raw[24:]),
		body:       raw[headerSize:][:size:size],
	}
	return f, order.Uint64(raw[40:]) == xxh3.Hash(f.body)
}

// frames yields each frame that verifies in a file's content, with its offset.
func (c codec) frames(content []byte) iter.Seq2[int, frame] {
	return func(yield func(int, frame) bool) {
		for offset := 0; ; {
			skip := bytes.Index(content[offset:], []byte(magic))
			if skip < 0 {
				return
			}
			offset += skip
			f, ok := c.decode(content[offset:], offset)
			if !ok {
				offset++
				continue
			}
			if !yield(offset, f) {
				return
			}
			offset += f.size()
		}
	}
}

// padded rounds up to whole blocks.
func (c codec) padded(size int) int { return (size + c.block - 1) / c.block * c.block }

func (c codec) allocate(size int) []byte {
	if c.block%disk.Block == 0 {
		return disk.Aligned(size)
	}
	return make([]byte, size)
}

// precedes compares counters modulo 2^64, so that even a corrupt, huge counter has a successor.
func precedes(a, b uint64) bool { return int64(b-a) > 0 }
