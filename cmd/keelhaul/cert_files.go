package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// mostShown bounds a list of files in a message.
const mostShown = 20

// faults are those of some files.
type faults []error

func (f *faults) add(path string, err error) {
	if err != nil {
		*f = append(*f, fmt.Errorf("%q: %w", path, err))
	}
}

func (f *faults) err() error {
	if len(*f) <= mostShown {
		return errors.Join(*f...)
	}
	return fmt.Errorf("%w\nand %d more", errors.Join((*f)[:mostShown]...), len(*f)-mostShown)
}

// eachIn uses all that some files hold, and those with an extension in some directories. "-" is standard input.
// It names a directory's other files, and fails if one holds what it looks for.
func eachIn[T any](r *certRun, paths []string, extension string, parse func([]byte) ([]T, error), use func(path string, found T) error) error {
	var failures faults
	for _, path := range paths {
		files, others, err := filesIn(path, extension)
		failures.add(path, err)
		for _, file := range files {
			content, err := r.read(file)
			var all []T
			if err == nil {
				all, err = parse(content)
			}
			failures.add(file, err)
			for _, found := range all {
				failures.add(file, use(file, found))
			}
		}
		for _, other := range others {
			if found, _ := parse(peek(other)); len(found) > 0 {
				failures.add(other, fmt.Errorf("only *%s files are taken from a directory; rename it, or move it away if it is not meant", extension))
			}
		}
		if len(others) > 0 && len(failures) == 0 {
			fmt.Fprintf(r.notes, "Left out %d that are not *%s files, such as %q.\n", len(others), extension, others[:min(len(others), mostShown)])
		}
	}
	return failures.err()
}

// filesIn returns a directory's files that have an extension, and the rest of it. Any other path stands for itself.
func filesIn(path, extension string) (files, others []string, _ error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, nil, nil
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if name := entry.Name(); strings.EqualFold(filepath.Ext(name), extension) && !strings.HasPrefix(name, ".") {
			files = append(files, filepath.Join(path, name))
		} else {
			others = append(others, filepath.Join(path, name))
		}
	}
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("it has no *%s file", extension)
	}
	return files, others, err
}

// peek reads a file that nobody has asked for, if it is plain and small.
func peek(path string) (content []byte) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() <= 1<<20 {
		content, _ = os.ReadFile(path) // it is named as left out in any case
	}
	return content
}

func (r *certRun) read(path string) ([]byte, error) {
	if path == "-" {
		return io.ReadAll(r.in)
	}
	content, err := os.ReadFile(path)
	return content, errors.Unwrap(err) // without the path
}
