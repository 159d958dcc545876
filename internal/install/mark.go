package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server/supervisor"
)

// seatState is a seat's mark and data, by their paths in the group's directory. A directory's content is nil.
type seatState map[string][]byte

// walkState visits the seat's mark and data, but for the spare copy of its configuration.
func (b *Bundle) walkState(dir string, visit func(name string, entry fs.DirEntry) error) (err error) {
	for _, root := range []string{b.markName(), b.Name} {
		err = errors.Join(err, fs.WalkDir(os.DirFS(dir), root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || name == path.Join(b.Name, config.SpareFile) {
				return unlessAbsent(err)
			}
			return visit(name, entry)
		}))
	}
	return err
}

// collectMark adds the mark, if the seat is seen never to have run in dir.
// Its age counts from when it was written, since dir may be an old copy.
func (b *Bundle) collectMark(dir string, c *config.Config, format func(*config.Config) error) error {
	info, err := os.Stat(filepath.Join(dir, b.markName()))
	if err != nil || b.made.Sub(info.ModTime()) >= markKeeps {
		return unlessAbsent(err)
	}
	if info.ModTime().Before(b.made) {
		b.made = info.ModTime()
	}
	scratch, err := os.MkdirTemp("", "keelhaul")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := c.SetPaths(filepath.Join(scratch, b.Name), filepath.Join(scratch, b.markName())); err != nil {
		return err
	}
	if err := format(c); err != nil {
		return err
	}
	b.unused = seatState{}
	err = b.walkState(scratch, func(name string, entry fs.DirEntry) (err error) {
		if b.unused[name] = nil; !entry.IsDir() {
			b.unused[name], err = os.ReadFile(filepath.Join(scratch, name))
		}
		return err
	})
	if err != nil {
		return err
	}
	if err = b.whileUnused(dir, func() error { return nil }); err == nil {
		b.mark = b.unused[b.markName()]
	} else if errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// whileUnused runs work if no replica runs on the seat in dir, and each of its files there is as it was made.
func (b *Bundle) whileUnused(dir string, work func() error) error {
	return supervisor.WhileIdle(filepath.Join(dir, b.Name), nil, func() error {
		err := b.walkState(dir, func(name string, entry fs.DirEntry) error {
			want, same := b.unused[name]
			info, err := entry.Info()
			if err == nil && same && !entry.IsDir() {
				if same = info.Mode().IsRegular() && info.Size() == int64(len(want)); same {
					var found []byte
					found, err = os.ReadFile(filepath.Join(dir, name))
					same = bytes.Equal(found, want)
				}
			}
			if err == nil && !same {
				err = fmt.Errorf("%s is not as `keelhaul init` left it", filepath.Join(dir, name))
			}
			return err
		})
		if err != nil {
			return err
		}
		return work()
	})
}

// TakeMark has the bundle delivered, and then removes its mark from the group's directory, with the data that it names.
// It looks at them again first, and keeps any replica or other bundle from using them meanwhile.
func (b *Bundle) TakeMark(dir string, deliver func() error) error {
	if b.mark == nil {
		return deliver()
	}
	names := append(slices.Sorted(maps.Keys(b.unused)), path.Join(b.Name, config.SpareFile), b.markName()+"."+config.SpareFile)
	return b.whileUnused(dir, func() error {
		mark := filepath.Join(dir, b.markName())
		if _, err := os.Stat(mark); err != nil {
			return fmt.Errorf("another bundle has just taken the mark: %w", err)
		}
		if err := deliver(); err != nil {
			return fmt.Errorf("%w; the seat keeps its mark, so run this again", err)
		}
		if err := os.Remove(mark); err != nil {
			return fmt.Errorf("do not use this bundle, since its mark could not be taken: %w", err)
		}
		for _, name := range slices.Backward(names) {
			// The data directory itself may be a mount point.
			if err := unlessAbsent(os.Remove(filepath.Join(dir, name))); err != nil && name != b.Name {
				return err
			}
		}
		return syncDir(dir)
	})
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
