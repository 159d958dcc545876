package slotmap

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Package checkpoint tests maps together with the files that they describe.

var testKey = checksum.NewKey([32]byte{1})

// Whatever a record says under a good signature, reading the map does not panic, and gives no page that differs from its hash.
func FuzzSignedRecord(f *testing.F) {
	state := merkle.New(merkle.Options{Key: testKey, ChunkSize: 64})
	fill := func(count int) {
		for i := range count {
			state.Put(fmt.Append(nil, i*7919%1000), []byte("a value of some length"))
		}
	}
	fill(100)
	written := disk.NewMemory(0)
	w := NewWriter(written, testKey, 4096)
	for w.Begin(Summary{}, state.Cut(true, 0), func(checksum.Hash) blobs.Place { return 1 }); w.next != nil; {
		w.Step()
	}
	fill(110)
	changes := state.Cut(false, 0)
	r := Record{Pages: changes.Pages, Slots: changes.Slots, Places: make([]blobs.Place, len(changes.Slots)), Links: changes.Links, Moves: []blobs.Move{{From: 1, To: 1}}}
	s, top := r.sections(), Open(written, testKey).records
	f.Add(s.body(), false)
	f.Add(top[4:len(top)-hashSize], true)

	f.Fuzz(func(t *testing.T, body []byte, asTop bool) {
		dir := written.Clone()
		file, _ := dir.Open(fileName(0))
		o := output{file, w.current.tail, file.Version()}
		if asTop {
			o.end, o.signature = o.top, checksum.Hash(header(&testKey, o.top)[8:])
		}
		if err := o.append(&testKey, body); err != nil {
			t.Fatal(err)
		}
		m := Open(dir, testKey)
		if m == nil {
			return
		}
		for number, hash := range m.Outline.Pages[:min(len(m.Outline.Pages), 64)] {
			if page := m.Page(uint32(number)); page != nil && page.Hashes.Hash(&testKey) != hash {
				t.Errorf("page %d is not the outline's", number)
			}
		}
		for number := range m.Outline.Firsts {
			m.Links(uint32(number))
		}
	})
}

func TestADamagedPageNumberMakesNoLongFile(t *testing.T) {
	for _, number := range []uint32{1000, merkle.MaxPages, 1 << 31} {
		state := merkle.New(merkle.Options{Key: testKey, ChunkSize: 64})
		state.Put([]byte("key"), []byte("value"))
		dir, whole := disk.NewMemory(0), state.Cut(true, 0)
		w := NewWriter(dir, testKey, 4096)
		w.Begin(Summary{}, whole, func(checksum.Hash) blobs.Place { return 1 })
		whole.Pages[0].Number = number
		for range 100 {
			w.Step()
		}
		if w.Active() || dir.Used() != 0 {
			t.Errorf("page %d: the map is kept, with %d bytes", number, dir.Used())
		}
	}
}
