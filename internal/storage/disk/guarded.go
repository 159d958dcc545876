package disk

// Guarded returns a directory whose path may lead to another than it should, which must be neither believed nor written.
// Each use fails for as long as a check does.
func Guarded(dir Dir, check func() error) Dir { return guardedDir{dir, check} }

type guardedDir struct {
	Dir
	check func() error
}

func (d guardedDir) Create(name string) (File, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return d.Dir.Create(name)
}

func (d guardedDir) Open(name string) (File, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return d.Dir.Open(name)
}

func (d guardedDir) List() ([]string, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return d.Dir.List()
}

func (d guardedDir) Remove(name string) error {
	if err := d.check(); err != nil {
		return err
	}
	return d.Dir.Remove(name)
}

func (d guardedDir) Rename(from, to string) error {
	if err := d.check(); err != nil {
		return err
	}
	return d.Dir.Rename(from, to)
}

func (d guardedDir) Supplant(name, by, aside string) error {
	if err := d.check(); err != nil {
		return err
	}
	return d.Dir.Supplant(name, by, aside)
}
