package inject

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/server"
)

type file struct {
	path string
	size int64
}

// roots yields the places that the job is aimed at, by their names in a saved copy.
func (j *job) roots(yield func(name, path string) bool) {
	spares := j.SparePaths()
	switch j.In {
	case Config:
		yield(Config, j.ConfigPath())
	case Keys:
		yield(Keys, j.Dir)
	case Spares:
		_ = yield("spare-of-mark", spares[0]) && yield("spare-of-data", spares[1])
	case Mark:
		yield(Mark, j.Mark)
	case Run:
		yield(Run, server.RunFile(j.Config))
	case "":
		_ = yield(Data, j.DataDir) && yield(Mark, j.Mark)
	default:
		yield(Data, j.DataDir)
	}
}

// files returns the files with something in them that the job is aimed at.
func (j *job) files() []file {
	var files []file
	for name, root := range j.roots {
		// A running replica deletes files, so errors here only shorten the list.
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			info, err := os.Stat(path)
			named := j.In == "" || j.In == name || strings.Contains(strings.TrimPrefix(path, root), j.In)
			if slices.Contains(j.SparePaths(), path) {
				named = j.In == Spares
			}
			if err == nil && named && info.Mode().IsRegular() && info.Size() > 0 {
				files = append(files, file{path, info.Size()})
			}
			return nil
		})
	}
	return files
}

// edit changes a file in place, so that a replica that has it open is hurt too.
func edit(path string, change func(*os.File) error) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		err = errors.Join(change(f), f.Close())
	}
	return unlessGone(err)
}

// unlessGone forgives a file for having been deleted or cut short by its replica.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func scribbleFiles(j *job) error {
	files := j.files()
	sizes := make([]int64, len(files))
	for i, f := range files {
		sizes[i] = f.size
	}
	return j.scatter(sizes, func(i int, offset int64) error {
		return edit(files[i].path, func(f *os.File) error {
			what, err := j.damage(f, offset, sizes[i]-offset)
			j.say("%s, offset %d: %s", files[i].path, offset, what)
			return err
		})
	})
}

// onFiles applies a fault to Count of the files.
func onFiles(fault func(*job, file) error) func(*job) error {
	return func(j *job) error {
		files := j.files()
		if len(files) == 0 {
			return fmt.Errorf("%w: no such files", ErrNoTarget)
		}
		for _, i := range j.some(len(files)) {
			if err := fault(j, files[i]); err != nil {
				return err
			}
		}
		return nil
	}
}

func overwrite(target file, from io.Reader) error {
	return edit(target.path, func(f *os.File) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{f}, io.LimitReader(from, target.size), make([]byte, 1<<20))
		return err
	})
}

func garble(j *job, f file) error {
	j.say("%s: all %d bytes are random", f.path, f.size)
	return overwrite(f, j.noise)
}

func zero(j *job, f file) error {
	j.say("%s: all %d bytes are zero", f.path, f.size)
	return edit(f.path, func(open *os.File) error { return errors.Join(open.Truncate(0), open.Truncate(f.size)) })
}

func truncate(j *job, f file) error {
	size := j.random.Int64N(f.size)
	j.say("%s: cut from %d bytes to %d", f.path, f.size, size)
	return unlessGone(os.Truncate(f.path, size))
}

func remove(j *job, f file) error {
	j.say("%s: deleted", f.path)
	return unlessGone(os.Remove(f.path))
}

func swap(j *job, f file) error {
	files := j.files()
	for _, i := range j.random.Perm(len(files)) {
		if other := files[i].path; other != f.path {
			j.say("%s: swapped with %s", f.path, other)
			// Copied, not renamed, because the mark may be on another device.
			a, errA := os.ReadFile(f.path)
			b, errB := os.ReadFile(other)
			if err := errors.Join(errA, errB); err != nil {
				return unlessGone(err)
			}
			return unlessGone(errors.Join(os.WriteFile(f.path, b, 0o600), os.WriteFile(other, a, 0o600)))
		}
	}
	return fmt.Errorf("%w: there is only one file", ErrNoTarget)
}

func destroy(j *job) error {
	j.Count = All
	return onFiles(garble)(j)
}

func wipe(j *job) error {
	for _, root := range j.roots {
		j.say("%s: gone", root)
		// A running replica may be making new files already.
		if err := os.RemoveAll(root); err != nil && !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	if j.In == "" || j.In == Data || j.In == Mark {
		return reboot(j)
	}
	return nil
}

// reboot spares the directory itself, which other replicas may share.
func reboot(j *job) error { return remove(j, file{path: server.RunFile(j.Config)}) }

func save(j *job) error {
	return j.transfer(func(own, saved string) error {
		j.say("%s: saved as %s", own, saved)
		return replace(saved, own)
	})
}

func restore(j *job) error {
	if _, err := os.Stat(j.Copy); err != nil {
		return err
	}
	return j.transfer(func(own, saved string) error {
		if own == j.DataDir && j.In != "" && j.In != Data {
			return j.restoreSome(saved)
		}
		j.say("%s: replaced by %s", own, saved)
		return replace(own, saved)
	})
}

// restoreSome replaces only the data files that the job names, so the rest stay current.
func (j *job) restoreSome(saved string) error {
	for _, f := range j.files() {
		j.say("%s: deleted", f.path)
		if err := unlessGone(os.Remove(f.path)); err != nil {
			return err
		}
	}
	return filepath.WalkDir(saved, func(path string, entry fs.DirEntry, err error) error {
		name := strings.TrimPrefix(path, saved)
		if err != nil || !entry.Type().IsRegular() || !strings.Contains(name, j.In) {
			return err
		}
		j.say("%s: copied from %s", j.DataDir+name, path)
		return replace(j.DataDir+name, path)
	})
}

func (j *job) transfer(move func(own, saved string) error) error {
	if j.Copy == "" {
		return errors.New("name the directory that holds the copy")
	}
	for name, root := range j.roots {
		if err := move(root, filepath.Join(j.Copy, name)); err != nil {
			return err
		}
	}
	return nil
}

// replace makes a file or a tree a copy of another, which may be changing.
func replace(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return unlessGone(err)
		}
		source, err := os.Open(path)
		if err != nil {
			return unlessGone(err)
		}
		defer source.Close()
		path = to + strings.TrimPrefix(path, from)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		target, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(target, source)
		return errors.Join(err, target.Close())
	})
}
