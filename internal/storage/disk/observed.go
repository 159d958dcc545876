package disk

// Observed returns a directory that calls read after each read of its files.
func Observed(dir Dir, read func()) Dir { return observedDir{dir, read} }

type observedDir struct {
	Dir
	read func()
}

type observedFile struct {
	File
	read func()
}

func (d observedDir) Create(name string) (File, error) { return d.observe(d.Dir.Create(name)) }
func (d observedDir) Open(name string) (File, error)   { return d.observe(d.Dir.Open(name)) }

func (d observedDir) observe(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return observedFile{file, d.read}, nil
}

func (f observedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.read()
	return f.File.ReadAt(p, offset)
}
