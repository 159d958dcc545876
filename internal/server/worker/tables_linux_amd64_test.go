package worker

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// The table is not exported, so the test looks for it on the heap, near one that was made with it.
func TestFlippedBitInATableOfCRCsChangesAnAnswer(t *testing.T) {
	if !cpu.X86.HasSSE42 {
		t.Skip("package crc32 makes these tables only with SSE 4.2")
	}
	memory, err := os.OpenFile("/proc/self/mem", os.O_RDWR, 0)
	must(t, err)
	defer memory.Close()
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	sound, err := answers(nil)
	must(t, err)
	for _, run := range []int{168, 1344} {
		// The table fills a page. The test's own copies begin at odd addresses, so that they are not taken for it.
		const pageSize, reach = 4096, 32 << 20
		buffer, zeros := make([]byte, 1+2*pageSize), make([]byte, run)
		page, wanted := buffer[1:1+pageSize], buffer[1+pageSize:]
		for i := range uint32(pageSize / 4) {
			binary.LittleEndian.PutUint32(wanted[4*i:], ^crc32.Update(^(i%256<<(i/256*8)), castagnoli, zeros))
		}
		table, near := int64(0), int64(uintptr(unsafe.Pointer(castagnoli)))&^(pageSize-1)
		for at := near - reach; at < near+reach && table == 0; at += pageSize {
			if _, err := memory.ReadAt(page, at); err == nil && bytes.Equal(page, wanted) {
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
