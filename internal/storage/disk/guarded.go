package disk

// Guarded returns a directory that fails with a check's error, for as long as there is one. It is for a
// directory whose path may lead to another than it should, which must be neither believed nor written.
func Guarded(dir Dir, check func() error) Dir { return guardedDir{dir, check} }

type guardedDir struct {
	Dir
	check func() error
}

func (d guardedDir) Create(name string) (File, error) { return d.file(d.Dir.Create, name) }
func (d guardedDir) Open(name string) (File, error)   { return d.file(d.Dir.Open, name) }

func (d guardedDir) file(open func(string) (File, error), name string) (File, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return open(name)
}

func (d guardedDir) List() ([]string, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return d.Dir.List()
}

func (d guardedDir) Remove(name string) error {
	return d.change(func() error { return d.Dir.Remove(name) })
}

func (d guardedDir) Rename(from, to string) error {
	return d.change(func() error { return d.Dir.Rename(from, to) })
}

func (d guardedDir) Supplant(name, by, aside string) error {
	return d.change(func() error { return d.Dir.Supplant(name, by, aside) })
}

func (d guardedDir) change(do func() error) error {
	if err := d.check(); err != nil {
		return err
	}
	return do()
}
