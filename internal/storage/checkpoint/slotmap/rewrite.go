package slotmap

import (
	"encoding/binary"
	"errors"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// rangeShare is a slice over the size of a range, which is then about a block of the disk.
const rangeShare = 256

// source is a state to make a file of: a [Map], or a listing.
type source interface {
	counts() (pages, ranges uint32)
	Page(number uint32) *Page
	Links(number uint32) ([]byte, bool)
	Close()
}

func (m *Map) counts() (pages, ranges uint32) { return uint32(len(m.rows)), uint32(len(m.ranges)) }

// listing is whole changes as a source. Its places are looked up as they are written.
type listing struct {
	*merkle.Changes
	place func(checksum.Hash) blobs.Place
}

func (l *listing) counts() (pages, ranges uint32) {
	return min(l.Pages[len(l.Pages)-1].Number+1, merkle.MaxPages), 1
}

// Page returns nil unless the last page is that of the last slot. Either number alone may be damaged, and it sets the file's length.
func (l *listing) Page(number uint32) *Page {
	if len(l.Slots) == 0 || l.Slots[len(l.Slots)-1].Number/merkle.PageSlots != l.Pages[len(l.Pages)-1].Number {
		return nil
	}
	page := new(Page)
	first, _ := merkle.SearchLeaves(l.Slots, number*merkle.PageSlots)
	for _, slot := range l.Slots[first:] {
		if slot.Number/merkle.PageSlots != number {
			break
		}
		i := slot.Number % merkle.PageSlots
		page.Hashes[i], page.Places[i] = slot.Hash, l.place(slot.Hash)
	}
	return page
}

func (l *listing) Links(uint32) ([]byte, bool) { return l.Index, true }
func (l *listing) Close()                      {}

// rewrite makes a new file in steps. It counts as a map only when its header has been written.
type rewrite struct {
	source source
	to     *output
	// top gathers the pages' hashes, and taken and ranges are its other sections.
	top           Record
	taken, ranges []byte
	// later has the bodies of the records that have been appended meanwhile.
	later     [][]byte
	laterSize int

	nextRange uint32
	links     []byte // what is left of the source's range
	// packed is the range that is being gathered, from the key first to the key last.
	packed, first, last []byte
	buffer              []byte
}

func (r *rewrite) step(key *checksum.Key, slice int) (written int, done bool, err error) {
	data := r.buffer[:0]
	pages, ranges := r.source.counts()
	for ok := true; len(data) < slice && !done; {
		switch {
		case len(r.top.Pages) < int(pages):
			data, ok = r.appendPage(data, key)
		case len(r.links) > 0:
			if ok = r.pack(); len(r.packed) >= max(slice/rangeShare, 64) {
				data = r.appendRange(data)
			}
		case r.nextRange < ranges:
			r.links, ok = r.source.Links(r.nextRange)
			r.nextRange++
		default:
			data, done = r.appendRange(data), true
		}
		if !ok {
			return 0, false, errDamaged
		}
	}
	r.buffer = data
	if err = r.to.write(data); err == nil && done {
		return len(data) + r.laterSize, true, r.finish(key)
	}
	return len(data), false, errors.Join(err, r.to.sync())
}

func (r *rewrite) appendPage(data []byte, key *checksum.Key) ([]byte, bool) {
	number := uint32(len(r.top.Pages))
	page := r.source.Page(number)
	if page == nil {
		return data, false
	}
	var taken [merkle.PageSlots / 8]byte
	for i, hash := range page.Hashes {
		if data = le.AppendUint64(append(data, hash[:]...), uint64(page.Places[i])); hash != (checksum.Hash{}) {
			taken[i/8] |= 1 << (i % 8)
		}
	}
	r.top.Pages, r.taken = append(r.top.Pages, merkle.Leaf{Number: number, Hash: page.Hashes.Hash(key)}), append(r.taken, taken[:]...)
	return data, true
}

// pack moves one link into the range that is being gathered.
func (r *rewrite) pack() bool {
	key, slot, size := merkle.FirstLink(r.links)
	if len(r.packed) == 0 {
		r.first, r.last = key, nil
	}
	shared := merkle.CommonPrefix(r.last, key)
	r.packed = merkle.AppendLink(binary.AppendUvarint(r.packed, uint64(shared)), key[shared:], slot)
	r.last, r.links = key, r.links[size:]
	return size > 0
}

func (r *rewrite) appendRange(data []byte) []byte {
	if len(r.packed) > 0 {
		r.ranges = le.AppendUint64(merkle.AppendLink(r.ranges, r.first, uint32(len(r.packed))), checksum.OfBytes(r.packed))
	}
	data, r.packed = append(data, r.packed...), r.packed[:0]
	return data
}

// finish writes the top and the later records, and once they are durable the header.
func (r *rewrite) finish(key *checksum.Key) error {
	o, top := r.to, r.top.sections()
	top[takenSection], top[rangesSection] = r.taken, r.ranges
	first := header(key, o.end)
	o.top, o.signature = o.end, checksum.Hash(first[8:])
	for _, body := range append([][]byte{top.body()}, r.later...) {
		if err := o.append(key, body); err != nil {
			return err
		}
	}
	if err := o.sync(); err != nil {
		return err
	}
	_, err := o.WriteAt(first, 0)
	o.version = o.Version()
	return errors.Join(err, o.sync())
}
