package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// A table is a small file that lists the records of a segment which is no longer written to, with
// the summary of each record. Open reads the table in place of the segment. A spare's table is empty.
//
// Tables only save time: Open searches any segment that lacks a valid table. Three rules keep a
// table from hiding a record, or from listing a record that is known to be bad:
//
//   - The table is erased, durably, before its segment is written to, and when a record is dropped
//     or found damaged. Trim leaves the table alone.
//   - The table is named by a fingerprint of its segment, so a segment that another process has
//     written to, replaced or truncated is searched.
//   - The segment with the newest copy of the mark has no table.
//
// The file is one frame, whose generation is at least that of every frame in the segment. Its body
// has a row for each record: name, offset, size, length of the summary, summary.
const rowHeaderSize = 16 + 4 + 4 + 4

// tableState is what is known of a segment's table. A corrupt value can at worst leave a stale
// table, which the fingerprint still rejects.
type tableState byte

const (
	tableUnknown tableState = iota // there may be a file, which is not trusted
	tableErased
	tableWritten // or the write was tried
)

func tableName(number uint64) string { return fmt.Sprintf("table-%04d", number) }

// fingerprint identifies the content of a segment without reading more than its first frame's header.
func (s *segment) fingerprint() (name checksum.Hash, err error) {
	size, err := s.file.Size()
	if err != nil {
		return name, err
	}
	first := make([]byte, headerSize)
	err = readFully(s.file, first, 0)
	order.PutUint64(name[:], checksum.OfNumbers(s.number, uint64(size), uint64(s.file.Version())))
	order.PutUint64(name[8:], xxh3.Hash(first))
	return name, err
}

// needsTable reports whether a table can be written for s, and has not been. After damage no table
// is written until the scrubber has passed over all segments.
func (l *Log) needsTable(s *segment) bool {
	return l.options.Summary != nil && s.table != tableWritten && s != l.tail.segment && l.scrubber.hurry == 0 &&
		(l.copyAt == nil || l.copyAt.segment != s) && (len(s.entries) == 0 || s.entries[0].summary != nil)
}

// writeTable writes the table of s, and frees the summaries in memory.
func (l *Log) writeTable(s *segment) error {
	var rows []byte
	for _, e := range s.entries {
		if !e.intact() || e.segment != s {
			l.broken = true
			return ErrReopen
		}
		rows = append(rows, e.name[:]...)
		for _, number := range []int{e.offset, e.size, len(e.summary)} {
			rows = order.AppendUint32(rows, uint32(number))
		}
		rows = append(rows, e.summary...)
		*e = *newEntry(e.name, e.position, s, e.offset, e.size, nil)
	}
	s.table = tableWritten
	name, err := s.fingerprint()
	if err != nil || len(rows) > largestRecord {
		return err
	}
	f := frame{kind: kindTable, generation: l.tail.generation, name: name, body: rows}.compress(new([]byte))
	raw := l.scratch(l.codec.padded(f.size()))
	clear(raw)
	l.codec.encode(raw, 0, f)
	file, err := l.directory.Create(tableName(s.number))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(raw, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// eraseTable makes sure that s has no valid table, even after a power cut. It overwrites the
// table's header, which needs no room on the disk.
func (l *Log) eraseTable(s *segment) error {
	if s.table == tableErased {
		return nil
	}
	file, err := l.directory.Open(tableName(s.number))
	if err == nil {
		var size int64
		if size, err = file.Size(); err == nil {
			_, err = file.WriteAt(l.codec.allocate(int(min(size, int64(l.codec.padded(headerSize))))), 0)
		}
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.table = tableErased
	return nil
}

// EraseTables makes the next Open search every segment, and reports whether it erased any table.
// The owner calls it if Open did not find a record that the mark requires.
func (l *Log) EraseTables() (erased bool) {
	for _, s := range l.segments {
		if s.table == tableWritten && l.eraseTable(s) == nil {
			erased = true
		}
	}
	return erased
}

// readTable returns the table of s, if s has a valid table.
func (l *Log) readTable(s *segment) (frame, bool) {
	file, err := l.directory.Open(tableName(s.number))
	if err != nil {
		return frame{}, false
	}
	defer file.Close()
	raw := make([]byte, headerSize)
	name, err := s.fingerprint()
	if err != nil || readFully(file, raw, 0) != nil || checksum.Hash(raw[24:]) != name {
		return frame{}, false
	}
	raw = make([]byte, headerSize+min(order.Uint32(raw[4:]), largestRecord))
	if readFully(file, raw, 0) != nil {
		return frame{}, false
	}
	f, ok := l.codec.decode(raw, 0)
	if !ok || f.kind != kindTable || f.foreign {
		return frame{}, false
	}
	f.body, ok = f.data()
	return f, ok
}

// loadTable visits the records that the table of s lists, and returns the table's generation. If s
// has no valid table, it visits nothing and returns false.
func (l *Log) loadTable(s *segment, visit Visit) (generation uint64, ok bool) {
	if l.options.Summary == nil {
		return 0, false
	}
	f, ok := l.readTable(s)
	if !ok {
		return 0, false
	}
	var listed []entry
	for rows, end := f.body, 0; len(rows) > 0; {
		if len(rows) < rowHeaderSize {
			return 0, false
		}
		e := entry{name: checksum.Hash(rows), offset: int(order.Uint32(rows[16:])), size: int(order.Uint32(rows[20:]))}
		length := uint(order.Uint32(rows[24:]))
		if rows = rows[rowHeaderSize:]; length > uint(len(rows)) || e.offset < end || e.size < headerSize || e.size > s.size-e.offset {
			return 0, false
		}
		e.summary, rows, end = rows[:length:length], rows[length:], e.end()
		listed = append(listed, e)
	}
	for _, e := range listed {
		if l.Has(e.name) {
			continue
		}
		if position, keep := visit(e.name, e.summary); keep {
			l.remember(newEntry(e.name, position, s, e.offset, e.size, nil))
		}
	}
	s.table, s.retired = tableWritten, len(listed) == 0
	return f.generation, true
}
