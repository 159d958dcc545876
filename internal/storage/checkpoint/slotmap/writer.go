package slotmap

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// The records are folded into a new file when they have come to the size of the rest, but no
// sooner and no later than after so many slices. A start reads them all.
const minRecordSlices, maxRecordSlices = 1, 48

var errDamaged = errors.New("the map is damaged")

// Writer keeps a directory's map up to date. After any error it has no map, until [Writer.Begin].
//
// Invariant: the file ends where tail says, in a record with that signature.
// Restored: it need not be. Records that do not follow are not read, and the next rewrite gives the map up.
type Writer struct {
	dir     disk.Dir
	key     checksum.Key
	slice   int
	current *output // nil while there is no map
	next    *rewrite
	// unused is above the number of every file that has been seen, since a crash may bring one back.
	unused uint32
}

// output is a file that is being written.
type output struct {
	disk.File
	tail
	version int64
}

// NewWriter returns a Writer that has no map. A slice is about how many bytes it writes in a step.
func NewWriter(dir disk.Dir, key checksum.Key, slice int) *Writer {
	return &Writer{dir: dir, key: key, slice: slice}
}

// Active reports whether there is a map, or will be one.
func (w *Writer) Active() bool { return w.current != nil || w.next != nil }

// Continue appends to a map that has been read.
func (w *Writer) Continue(m *Map) {
	if file, err := w.dir.Open(fileName(m.tail.number)); err == nil {
		w.current = &output{file, m.tail, file.Version()}
		w.removeOthers()
	}
}

// Begin replaces the map by one of whole changes, whose chunks must be on disk. Steps write it.
func (w *Writer) Begin(summary Summary, whole *merkle.Changes, place func(checksum.Hash) blobs.Place) {
	w.Drop()
	w.check(w.beginRewrite(&listing{whole, place}, Record{Summary: summary, Links: whole.Links}))
}

// Append makes a record durable, and returns its length. The chunks that it names must be durable already.
func (w *Writer) Append(r *Record) (written int) {
	s := r.sections()
	body := s.body()
	if w.next != nil {
		w.next.later, w.next.laterSize = append(w.next.later, body), w.next.laterSize+len(body)
	}
	switch o := w.current; {
	case w.next != nil && w.next.laterSize > maxRecords/2, o != nil && o.end-o.top+int64(len(body)) > maxRecords:
		w.Drop()
	case o != nil:
		w.check(errors.Join(o.append(&w.key, body), o.sync()))
	}
	return len(body)
}

func (o *output) append(key *checksum.Key, body []byte) error {
	o.signature = sign(key, o.signature, body)
	return o.write(slices.Concat(le.AppendUint32(nil, uint32(len(body))), body, o.signature[:]))
}

func (o *output) write(data []byte) error {
	if o.Version() != o.version || o.end < 0 {
		return errDamaged
	}
	if size, err := o.Size(); err != nil || o.end > size+int64(headerSize) {
		return errors.Join(errDamaged, err)
	}
	err := disk.WriteGently(o.File, data, o.end)
	o.end, o.version = o.end+int64(len(data)), o.Version()
	return err
}

func (o *output) sync() error {
	if o.Detached() {
		return errDamaged
	}
	return o.Sync()
}

// Step does a slice of the work on a new file, and returns the bytes that it wrote.
func (w *Writer) Step() (written int) {
	if o := w.current; w.next == nil && o != nil {
		if o.end-o.top < min(max(o.top, int64(minRecordSlices*w.slice)), int64(maxRecordSlices*w.slice)) {
			return 0
		}
		w.check(w.beginFolding())
	}
	if w.next == nil {
		return 0
	}
	written, done, err := w.next.step(&w.key, w.slice)
	if w.check(err); done && err == nil {
		if w.current != nil {
			_ = w.current.Close()
		}
		w.next.source.Close()
		w.current, w.next = w.next.to, nil
		w.removeOthers()
	}
	return written
}

// beginFolding reads the map back, as a start would.
func (w *Writer) beginFolding() error {
	m := open(w.dir, w.key, w.current.number)
	if m == nil {
		return errDamaged
	}
	if m.tail != w.current.tail {
		m.Close()
		return errDamaged
	}
	return w.beginRewrite(m, Record{Summary: m.Summary})
}

func (w *Writer) beginRewrite(from source, top Record) error {
	w.removeOthers()
	number := w.unused
	file, err := w.dir.Create(fileName(number))
	if err != nil {
		from.Close()
		return err
	}
	err = file.Truncate(0)
	w.next = &rewrite{source: from, top: top, to: &output{file, tail{number: number, end: int64(headerSize)}, file.Version()}}
	return err
}

func (w *Writer) check(err error) {
	if err != nil {
		w.Drop()
	}
}

// Drop deletes the map. If a crash brings it back, it is that of an older state.
func (w *Writer) Drop() {
	w.Close()
	w.removeOthers()
}

func (w *Writer) removeOthers() {
	for _, number := range fileNumbers(w.dir) {
		if w.unused = max(w.unused, number+1); w.current == nil || number != w.current.number {
			_ = w.dir.Remove(fileName(number)) // the next rewrite tries again
		}
	}
}

// Close closes the files, and leaves the map on disk.
func (w *Writer) Close() {
	current, next := w.current, w.next
	if w.current, w.next = nil, nil; current != nil {
		_ = current.Close()
	}
	if next != nil {
		_ = next.to.Close()
		next.source.Close()
	}
}
