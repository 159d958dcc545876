package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// mark is one version of the mark. The zero value means that there is no mark.
type mark struct {
	sequence uint64
	body     []byte
	checksum uint64
	// version is the format of the slot from which the mark was read, or zero. The slot must keep its
	// bytes, or [markFile.repair] would write all four at once, and a power cut could tear them all.
	version byte
}

func newMarkAt(sequence uint64, body []byte) mark {
	body = append([]byte{}, body...)
	return mark{sequence: sequence, body: body, checksum: xxh3.HashSeed(body, sequence)}
}

func markOf(f frame) mark { return newMarkAt(order.Uint64(f.name[:]), f.body) }

func (m mark) exists() bool { return m.body != nil }

func (m mark) intact() bool { return m.checksum == xxh3.HashSeed(m.body, m.sequence) }

func (m mark) frame(k kind) frame {
	f := frame{version: m.version, kind: k, body: m.body}
	order.PutUint64(f.name[:], m.sequence)
	return f
}

// markFile is the mark's own file, which has two pairs of slots. A new mark is written to both
// slots of the pair that holds the older mark. A torn write then leaves the other pair intact, and
// one bad sector leaves the other slot intact.
type markFile struct {
	directory disk.Dir
	name      string
	codec     codec
	slot      int
	file      disk.File

	sequence uint64 // of the newest mark
	image    []byte // what the file should hold; nil while there is no mark
	checksum uint64
	suspect  bool // the file may differ from the image
}

const slots = 4

func newMarkFile(directory disk.Dir, name string, c codec, options *Options) markFile {
	return markFile{directory: directory, name: name, codec: c, slot: c.padded(headerSize + options.LargestMark)}
}

func (m *markFile) sum() uint64 {
	return checksum.OfNumbers(xxh3.Hash(m.image), m.sequence, uint64(m.slot), xxh3.HashString(m.name))
}

func (m *markFile) intact() bool { return m.checksum == m.sum() }

// recover returns the current mark, given the newest copy in the log. It never returns a mark that
// an unreadable pair may have superseded. By sequence number:
//
//	newest in the file   other pair   log's copy   result
//	n                    n-1          any          n
//	n                    unreadable   n+1          the copy: the pair was torn, or was the newest
//	n                    unreadable   other        none: the pair may have held n+1
//	none                 -            any          none
func (m *markFile) recover(copied mark) ([]byte, error) {
	found, err := m.load()
	if err != nil {
		return nil, fmt.Errorf("read the mark: %w", err)
	}
	previous, newest := lastTwo(found)
	if newest.exists() && !previous.exists() && copied.exists() && copied.sequence == newest.sequence+1 {
		previous, newest = newest, copied
	}
	if !previous.exists() {
		// Skip sequence numbers, so that a leftover slot cannot pass for the next mark's
		// predecessor.
		m.sequence = newest.sequence + 2
		m.checksum = m.sum()
		return nil, nil
	}
	m.adopt(previous, newest)
	if err := m.repair(); err != nil && !errors.Is(err, disk.ErrFull) {
		return nil, err
	}
	return newest.body, nil
}

// lastTwo returns the newest mark, and the one just before it if that is there.
func lastTwo(found []mark) (previous, newest mark) {
	for _, candidate := range found {
		if !newest.exists() || precedes(newest.sequence, candidate.sequence) {
			newest = candidate
		}
	}
	for _, candidate := range found {
		if candidate.sequence+1 == newest.sequence {
			previous = candidate
		}
	}
	return previous, newest
}

// PeekMark returns the mark without opening the log, or nil if its file alone does not prove which
// mark was the last. It changes nothing.
func PeekMark(marks disk.Dir, markName string, binding [16]byte, options Options) []byte {
	options.complete()
	m := newMarkFile(marks, markName, newCodec(binding, options), &options)
	defer m.close()
	found, _ := m.load() // Open reports the error
	if previous, newest := lastTwo(found); previous.exists() {
		return newest.body
	}
	return nil
}

// load returns the marks that verify in the file.
func (m *markFile) load() ([]mark, error) {
	file, err := m.directory.Open(m.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	m.file = file
	raw := make([]byte, slots*m.slot)
	if err := readFully(file, raw, 0); err != nil {
		return nil, err
	}
	var found []mark
	for offset := 0; offset < len(raw); offset += m.slot {
		if f, ok := m.codec.decode(raw[offset:][:m.slot], offset); ok && f.kind == kindMark && !f.foreign {
			stored := markOf(f)
			stored.version = f.version
			found = append(found, stored)
		}
	}
	return found, nil
}

// adopt encodes marks, given oldest first, into the image. It returns the pair of slots that holds
// the last mark, and the pair's offset.
func (m *markFile) adopt(marks ...mark) (pair []byte, offset int) {
	if m.image == nil {
		m.image = m.codec.allocate(slots * m.slot)
	}
	for _, version := range marks {
		offset = int(version.sequence%2) * 2 * m.slot
		pair = m.image[offset:][:2*m.slot]
		clear(pair)
		m.codec.encode(pair, offset, version.frame(kindMark))
		m.codec.encode(pair[m.slot:], offset+m.slot, version.frame(kindMark))
		m.sequence = version.sequence
	}
	m.checksum = m.sum()
	return pair, offset
}

// write makes next the current mark. If the write fails, repair keeps trying to write next. That is
// safe because the log already holds every record that next names.
func (m *markFile) write(next mark) error {
	if !next.intact() {
		return ErrReopen
	}
	if m.image == nil {
		m.adopt(newMarkAt(next.sequence-1, next.body), next)
		return m.repair()
	}
	pair, offset := m.adopt(next)
	m.suspect = true
	if _, err := m.file.WriteAt(pair, int64(offset)); err != nil {
		return m.repair()
	}
	if err := m.file.Sync(); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	if size, err := m.file.Size(); err != nil || size != int64(len(m.image)) || m.file.Detached() {
		return m.repair()
	}
	m.suspect = false
	return nil
}

// repair makes the file match the image. It does not rewrite good slots, since a torn write could
// destroy the last good slot.
func (m *markFile) repair() error {
	m.suspect = true
	if err := m.rewrite(); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	m.suspect = false
	return nil
}

func (m *markFile) rewrite() error {
	if m.file == nil || m.file.Detached() {
		file, err := m.directory.Create(m.name)
		if err != nil {
			return err
		}
		_ = m.close() // nothing in it is needed
		m.file = file
	}
	size, err := m.file.Size()
	if err != nil {
		return err
	}
	if size > int64(len(m.image)) {
		if err := m.file.Truncate(int64(len(m.image))); err != nil {
			return err
		}
	}
	actual := make([]byte, len(m.image))
	disk.Uncache(m.file, 0, int64(len(actual)))
	for offset := 0; offset < len(actual); offset += m.slot {
		// A slot that cannot be read is written too, since the image is at least as new.
		slot, found := m.image[offset:][:m.slot], actual[offset:][:m.slot]
		if size >= int64(offset+m.slot) && readFully(m.file, found, offset) == nil && bytes.Equal(slot, found) {
			continue
		}
		if _, err := m.file.WriteAt(slot, int64(offset)); err != nil {
			return err
		}
	}
	return m.file.Sync()
}

func (m *markFile) close() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
