package disk

import "io"

// A read of over longRead, as of a whole file at a start, goes a piece at a time. On a slow
// disk it would otherwise look like a hang, and a reset would go on without this replica.
const longRead, piece = 2 << 20, 256 << 10

// Observed returns a directory that calls read after each read of its files, and during a long one.
func Observed(dir Dir, read func()) Dir {
	return wrappedDir{dir, func(file File) File { return observedFile{file, read} }}
}

type wrappedDir struct {
	Dir
	wrap func(File) File
}

func unwrapped(dir Dir) Dir {
	switch outer := dir.(type) {
	case wrappedDir:
		return unwrapped(outer.Dir)
	case guardedDir:
		return unwrapped(outer.Dir)
	}
	return dir
}

type observedFile struct {
	File
	read func()
}

func (d wrappedDir) Create(name string) (File, error) { return d.wrapped(d.Dir.Create(name)) }
func (d wrappedDir) Open(name string) (File, error)   { return d.wrapped(d.Dir.Open(name)) }

func (d wrappedDir) wrapped(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return d.wrap(file), nil
}

func (f observedFile) ReadAt(p []byte, offset int64) (int, error) {
	return readInPieces(f.File, p, offset, f.read)
}

// readInPieces is ReadAt, with a call of progress after each piece.
func readInPieces(file io.ReaderAt, p []byte, offset int64, progress func()) (n int, err error) {
	size := len(p)
	if size > longRead {
		size = piece
	}
	for more := true; more; {
		part := p[n:min(n+size, len(p))]
		var got int
		got, err = file.ReadAt(part, offset+int64(n))
		progress()
		n += got
		more = err == nil && got == len(part) && n < len(p)
	}
	return n, err
}
