package server

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"
	"unsafe"
)

// The table is not exported, so the test looks for it on the heap, near one that was made with it.
func TestFlippedBitInATableOfCRCsChangesAnAnswer(t *testing.T) {
	memory, err := os.OpenFile("/proc/self/mem", os.O_RDWR, 0)
	must(t, err)
	defer memory.Close()
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	sound, err := answers(nil)
	must(t, err)
	for _, run := range []int{168, 1344} {
		var beginning []byte
		for i := range uint32(16) {
			beginning = binary.LittleEndian.AppendUint32(beginning, ^crc32.Update(^i, castagnoli, make([]byte, run)))
		}
		// An object of this size has a page to itself.
		const pageSize, reach = 4096, 32 << 20
		table, page, near := int64(0), make([]byte, pageSize), int64(uintptr(unsafe.Pointer(castagnoli)))&^(pageSize-1)
		for at := near - reach; at < near+reach && table == 0; at += pageSize {
			if _, err := memory.ReadAt(page, at); err == nil && bytes.HasPrefix(page, beginning) && !bytes.Equal(page[1024:2048], make([]byte, 1024)) {
				table = at
			}
		}
		if table == 0 {
			t.Fatalf("package crc32 has no table for runs of %d bytes any more: see what crcSums has to ask now", run)
		}
		for place := int64(0); place < pageSize; place += 4 * 37 {
			_, err := memory.WriteAt([]byte{page[place] ^ 1}, table+place)
			must(t, err)
			damaged, _ := answers(nil)
			_, err = memory.WriteAt(page[place:place+1], table+place)
			if must(t, err); damaged == sound {
				t.Errorf("a flip in entry %d for runs of %d bytes is not seen", place/4, run)
			}
		}
	}
}
