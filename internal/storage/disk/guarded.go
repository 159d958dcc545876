package disk

// Guarded returns a directory whose path may lead to another than it should, which must be neither believed nor written.
// Each use goes through a guard, which may fail, or pass on another way to the right one.
func Guarded(dir Dir, guard func(use func(Dir) error) error) Dir { return guardedDir{dir, guard} }

type guardedDir struct {
	Dir
	use func(func(Dir) error) error
}

func (d guardedDir) Create(name string) (file File, err error) {
	err = d.use(func(dir Dir) error { file, err = dir.Create(name); return err })
	return file, err
}

func (d guardedDir) Open(name string) (file File, err error) {
	err = d.use(func(dir Dir) error { file, err = dir.Open(name); return err })
	return file, err
}

func (d guardedDir) List() (names []string, err error) {
	err = d.use(func(dir Dir) error { names, err = dir.List(); return err })
	return names, err
}

func (d guardedDir) Remove(name string) error {
	return d.use(func(dir Dir) error { return dir.Remove(name) })
}

func (d guardedDir) Rename(from, to string) error {
	return d.use(func(dir Dir) error { return dir.Rename(from, to) })
}

func (d guardedDir) Supplant(name, by, aside string) error {
	return d.use(func(dir Dir) error { return dir.Supplant(name, by, aside) })
}
