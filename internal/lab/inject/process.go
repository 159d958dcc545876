package inject

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"slices"
)

// region is a run of a process's resident, writable pages.
type region struct{ start, size int64 }

// The parts of a process's memory.
const (
	// Heap is Go's heap, its goroutines' stacks, and the program's globals.
	Heap = "heap"
	// Chunks is the store's memory outside the heap.
	Chunks = "chunks"
	// Runtime is the rest: the allocator's and collector's tables, and threads' stacks.
	Runtime = "runtime"
)

const slabSize = 2 << 20

// part tells the parts apart by where they lie, since the kernel need not name
// them. Go puts its heap far below where mmap(2) puts things. Up there, only the
// store fills whole slabs from their start; one that it has barely begun is
// taken for the runtime's.
func (r region) part() string {
	mmapArea := int64(0x7000 << 32)
	if bits.UintSize == 32 {
		mmapArea = 1 << 31
	}
	switch {
	case r.start < mmapArea:
		return Heap
	case r.size >= slabSize/2 || r.start%slabSize == 0 && r.size >= slabSize/32:
		return Chunks
	}
	return Runtime
}

// memory is another process's address space.
type memory struct {
	*os.File
	regions []region
}

func openMemory(pid int) (*memory, error) {
	regions, err := resident(pid)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("%w (this takes the right to trace the process: be its ancestor, or root)", err)
	}
	return &memory{file, regions}, nil
}

// resident leaves out pages that were never touched, which are most of a Go
// process's address space and would soak up the damage.
func resident(pid int) ([]region, error) {
	maps, err := os.Open(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return nil, err
	}
	defer maps.Close()
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()

	var regions []region
	page, lines := int64(os.Getpagesize()), bufio.NewScanner(maps)
	for lines.Scan() {
		var start, end int64
		var mode string
		// Shared mappings are skipped: writing to one is writing to a file.
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x %s", &start, &end, &mode); err != nil || mode != "rw-p" {
			continue
		}
		entries := make([]byte, (end-start)/page*8)
		if _, err := pagemap.ReadAt(entries, start/page*8); err != nil {
			return nil, err
		}
		for at := start; at < end; at, entries = at+page, entries[8:] {
			if present := binary.NativeEndian.Uint64(entries)>>63 == 1; !present {
				continue
			}
			if last := len(regions) - 1; at > start && last >= 0 && regions[last].start+regions[last].size == at {
				regions[last].size += page
			} else {
				regions = append(regions, region{at, page})
			}
		}
	}
	return regions, lines.Err()
}

// image is a copy of one region.
type image struct {
	start int64
	data  []byte
}

// copyHeap skips what has been unmapped meanwhile.
func (m *memory) copyHeap() []image {
	var images []image
	for _, r := range m.regions {
		if r.part() == Heap {
			data := make([]byte, r.size)
			if _, err := m.ReadAt(data, r.start); err == nil {
				images = append(images, image{r.start, data})
			}
		}
	}
	return images
}

// maps reports that a word may be a pointer.
func (m *memory) maps(word uint64) bool {
	return slices.ContainsFunc(m.regions, func(r region) bool { return word-uint64(r.start) < uint64(r.size) })
}
