package merkle

import "golang.org/x/sys/unix"

// mapMemory returns zeroed memory outside the heap, or on it if the system has
// no mapping to spare.
func mapMemory(size int, huge bool) (data []byte, mapped bool) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return make([]byte, size), false
	}
	mappedBytes.Add(int64(size))
	if huge {
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // only a matter of speed
	}
	return data, true
}

// unmapMemory ignores a slice that mapMemory did not return.
func unmapMemory(data []byte) {
	if unix.Munmap(data) == nil {
		mappedBytes.Add(-int64(len(data)))
	}
}
