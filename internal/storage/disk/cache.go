package disk

import "os"

// These steer a real file's bytes through the page cache or past it. Any other File is just read or written.

// bulk is the size from which a read keeps a device busy by itself.
const bulk = 128 << 10

// Expect says that a range will soon be read. Small ones are asked
// of the device at once, so that it can work on many together.
func Expect(file File, offset int64, size int) {
	if real, ok := underlying(file); ok && size > 0 && size < bulk {
		readAhead(real.file, offset, int64(size))
	}
}

// ReadBulk returns as much of a range as there is, in the scratch buffer. What is
// not in the page cache is read past it: to fill a cache with gigabytes that are
// read once costs more than reading them, and takes the memory from somebody.
// A scrubber asks for it fromDevice, since a good copy in the cache would hide corruption.
func ReadBulk(file File, scratch *[]byte, offset int64, size int, fromDevice bool) []byte {
	// The buffer is kept, so a corrupt size must not make it large.
	if size > max(cap(*scratch), 1<<20) {
		if length, err := file.Size(); err == nil {
			size = int(min(int64(size), max(length-offset, 0)))
		}
	}
	skip := int(offset % Block)
	whole := (skip + size + Block - 1) / Block * Block
	if cap(*scratch) < whole || misalignment(*scratch) != 0 {
		*scratch = Aligned(whole + whole/4)
	}
	data := (*scratch)[:whole]
	if real, ok := underlying(file); ok && (fromDevice || size >= bulk && !resident(real.file, offset, int64(size))) {
		if direct := reopenDirect(real.file, real.identity); direct != nil {
			defer direct.Close()
			progress := func() { _, _ = file.ReadAt(nil, offset) } // for whoever observes the file
			if n, _ := readInPieces(direct, data, offset-int64(skip), progress); n >= skip+size {
				return data[skip : skip+size]
			}
		}
	}
	if fromDevice {
		Uncache(file, offset, int64(size))
	}
	n, _ := file.ReadAt(data[:size], offset)
	return data[:n]
}

// Uncache advises the page cache to let go of part of a file, so that the next
// read shows what the device holds.
func Uncache(file File, offset, length int64) {
	if real, ok := underlying(file); ok && length > 0 {
		evict(real.file, offset, length)
	}
}

// Cached reports whether a byte of a file is in the page cache, if that can be known.
func Cached(file File, offset int64) (cached, known bool) {
	real, ok := underlying(file)
	return ok && resident(real.file, offset, 1), ok
}

func underlying(file File) (*osFile, bool) {
	switch wrapped := file.(type) {
	case observedFile:
		return underlying(wrapped.File)
	case *timedFile:
		return underlying(wrapped.File)
	}
	real, ok := file.(*osFile)
	return real, ok
}

// UncachePath is Uncache for the whole of a file that may be read-only or missing.
func UncachePath(path string) {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return
	}
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		evict(file, 0, (info.Size()+Block-1)/Block*Block)
	}
}
