package mirror

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// A kind is the ending of a file's name, and says what its first frame is.
type kind string

const (
	// opensBase is a cut with whole lists, after which the parts of a base begin.
	opensBase kind = "base"
	// closesBase is the first cut after the last part of a base.
	closesBase kind = "whole"
	goesOn     kind = "cuts"
)

// A file only grows, and is never opened for writing again.
type file struct {
	path   string
	number uint64
	// began is the time of its first frame. That of every other is within fileAge of it, either way.
	began time.Time
	kind  kind
	size  int64
}

// A folder has the files of one run, between two losses. A run is all that mirrors have written to one directory.
// It is named for its first file, for the epoch of that, and at random, so that no copy of another run's lands in it.
type folder struct {
	path          string
	number, epoch uint64
	files         []file
	// mingled says that its path has the files of other runs too.
	mingled bool
}

const timeInName = "20060102T150405.000Z"

var (
	folderName = regexp.MustCompile(`^(\d{10})-epoch-(\d+)(-[0-9a-f]{16})?$`)
	fileName   = regexp.MustCompile(`^(\d{10})-(\d{8}T\d{6}\.\d{3}Z)\.(base|whole|cuts)$`)
)

func nameFolder(number, epoch uint64) string {
	return fmt.Sprintf("%010d-epoch-%d-%016x", number, epoch, rand.Uint64())
}

func nameFile(number uint64, began time.Time, k kind) string {
	return fmt.Sprintf("%010d-%s.%s", number, began.UTC().Format(timeInName), k)
}

// list returns the folders that have files, in the order of the group's stamps. It ignores all other names.
func list(dir string) (folders []folder, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		parts := folderName.FindStringSubmatch(entry.Name())
		if parts == nil {
			continue
		}
		f := folder{path: filepath.Join(dir, entry.Name())}
		f.number, _ = strconv.ParseUint(parts[1], 10, 64)
		f.epoch, _ = strconv.ParseUint(parts[2], 10, 64)
		if f.files, err = listFiles(f.path); err != nil && !os.IsNotExist(err) {
			return nil, err
		}
		if len(f.files) > 0 {
			folders = append(folders, f.runs()...)
		}
	}
	sortByStamps(folders)
	return folders, nil
}

func listFiles(dir string) (files []file, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		parts := fileName.FindStringSubmatch(entry.Name())
		if parts == nil {
			continue
		}
		f := file{path: filepath.Join(dir, entry.Name()), kind: kind(parts[3])}
		f.number, _ = strconv.ParseUint(parts[1], 10, 64)
		f.began, _ = time.Parse(timeInName, parts[2])
		if info, err := os.Stat(f.path); err == nil { // Otherwise its reader will say why.
			f.size = info.Size()
		}
		files = append(files, f)
	}
	return files, err
}

// listSome is list for a reader, to whom an empty directory is a mistake.
func listSome(dir string) ([]folder, error) {
	folders, err := list(dir)
	if err != nil || len(folders) > 0 {
		return folders, err
	}
	if files, _ := listFiles(dir); len(files) > 0 {
		return nil, fmt.Errorf("%s is one folder of a mirror; give the directory above it", dir)
	}
	return nil, fmt.Errorf("%s has no files of a mirror", dir)
}

// A base is two places among a folder's files: where it opens, and where it closes.
type base struct{ opens, closes int }

// bases returns those that were finished, oldest first. Files may be missing, so only reading one proves it.
func (f folder) bases() (all []base) {
	opens := -1
	for i, one := range f.files {
		if one.kind == opensBase {
			opens = i
		} else if one.kind == closesBase && opens >= 0 {
			all, opens = append(all, base{opens, i}), -1
		}
	}
	return all
}

// from returns the files from a number on.
func (f folder) from(number uint64) []file {
	i, _ := slices.BinarySearchFunc(f.files, number, func(one file, n uint64) int { return cmp.Compare(one.number, n) })
	return f.files[i:]
}

func sizeOf(files []file) (total int64) {
	for _, f := range files {
		total += f.size
	}
	return total
}
