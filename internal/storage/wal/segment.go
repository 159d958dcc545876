package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// segment is one file of the log. Its number says nothing of its age.
type segment struct {
	number   uint64
	checksum uint64 // of number, by which its file is deleted
	file     disk.File
	size     int
	entries  []*entry // its records, by offset
	retired  bool     // Open would find nothing in it
	failing  bool     // a write failed for another reason than room: never reuse it
	table    tableState

	// version is the file's version when a change was last noticed. The scrubber then rereads the
	// file backwards from its end, and unread is the offset that it has reached.
	version int64
	unread  int
}

func segmentName(number uint64) string { return fmt.Sprintf("log-%04d", number) }

func parseSegmentName(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(name, "log-"), 10, 64)
	return number, err == nil && name == segmentName(number)
}

// entry is the location of a frame.
type entry struct {
	name         checksum.Hash
	position     uint64
	segment      *segment
	offset, size int
	summary      []byte // of a record, until the segment's table is written
	checksum     uint64
}

func newEntry(name checksum.Hash, position uint64, s *segment, offset, size int, summary []byte) *entry {
	e := &entry{name: name, position: position, segment: s, offset: offset, size: size, summary: summary}
	e.checksum = e.sum()
	return e
}

func (e *entry) sum() uint64 {
	return checksum.OfNumbers(order.Uint64(e.name[:]), order.Uint64(e.name[8:]), e.position, e.segment.number, uint64(e.offset), uint64(e.size), xxh3.Hash(e.summary))
}

func (e *entry) intact() bool { return e != nil && e.segment != nil && e.checksum == e.sum() }

func (e *entry) end() int { return e.offset + e.size }

func (l *Log) remember(e *entry) {
	l.index[e.name] = e
	e.segment.entries = append(e.segment.entries, e)
}

func (l *Log) find(name checksum.Hash) *entry {
	e, found := l.index[name]
	if found && (!e.intact() || e.name != name) {
		l.broken = true
		return nil
	}
	return e
}

func (l *Log) forget(s *segment, doomed func(*entry) bool) {
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
		if !e.intact() {
			l.broken = true
			return false
		}
		if !doomed(e) {
			return false
		}
		delete(l.index, e.name)
		return true
	})
}

// summarize returns what a table is to list for a record.
func (l *Log) summarize(data []byte) []byte {
	if l.options.Summary == nil {
		return nil
	}
	return append([]byte{}, l.options.Summary(data)...)
}

// verified decodes raw, and reports whether raw is the frame that e names.
func (l *Log) verified(e *entry, raw []byte) (frame, bool) {
	f, ok := l.codec.decode(raw, e.offset)
	return f, ok && f.name == e.name && f.size() == e.size
}

// isSpare reports that nothing in s is needed.
func (l *Log) isSpare(s *segment) bool {
	return len(s.entries) == 0 && s != l.tail.segment && (l.copyAt == nil || l.copyAt.segment != s)
}

// usable bounds a file's size. No frame ends beyond the bound, whatever size the file has been given.
func (l *Log) usable(size int64) int {
	return int(min(size, int64(l.codec.padded(l.options.Segment+headerSize+largestRecord))))
}

// addSegment creates a segment under the lowest free number. A file of that name came after Open,
// as when a volume is mounted late. If it has any frame, it must be searched before it is reused.
func (l *Log) addSegment() (*segment, error) {
	number := uint64(1)
	for slices.ContainsFunc(l.segments, func(s *segment) bool { return s.number == number }) {
		number++
	}
	file, err := l.directory.Create(segmentName(number))
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	content := make([]byte, min(size, int64(l.options.Segment)))
	if err == nil {
		err = readFully(file, content, 0)
	}
	for range l.codec.frames(content) {
		l.broken, err = true, ErrReopen
		break
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &segment{number: number, checksum: checksum.OfNumbers(number), file: file, size: l.usable(size), retired: size == 0}
	l.segments = append(l.segments, s)
	return s, nil
}

// release closes a segment that holds nothing that is needed.
func (l *Log) release(s *segment) {
	_ = s.file.Close() // nothing in it is needed
	l.segments = slices.DeleteFunc(l.segments, func(other *segment) bool { return other == s })
}

func (l *Log) writeSegment(s *segment, raw []byte, offset int) error {
	err := l.eraseTable(s)
	if err == nil {
		_, err = s.file.WriteAt(raw, int64(offset))
	}
	if err == nil {
		err = s.file.Sync()
	}
	if err != nil {
		s.failing = s.failing || !errors.Is(err, disk.ErrFull)
		return fmt.Errorf("write the log: %w", err)
	}
	s.size = max(s.size, offset+len(raw))
	return nil
}

// readFully fills raw. What lies past the file's end reads as zeros. A failure of the device is an
// error and not damage, since it may pass.
func readFully(file io.ReaderAt, raw []byte, offset int) error {
	n, err := file.ReadAt(raw, int64(offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(raw[n:])
	return nil
}
