package main

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/keelhaul/keelhaul/internal/lab/sim"
)

//go:embed patches/*.txt
var patches embed.FS

// mutant is one wrong rule. Its file has a title, prose, fields and hunks:
//
//	Acknowledgements count by the roster alone.
//
//	What it changes, and why that is the rule.
//
//	class: plots
//	expect: the log forks
//
//	@@ internal/consensus/election.go
//	-text that occurs in that file exactly once
//	+what takes its place
type mutant struct {
	name, title string
	// class, if set, spares the runner the seeds of other classes.
	class sim.Class
	// firstSeed is added to every seed. The field "seeds: mixed" sets it.
	firstSeed uint64
	// blunt excuses it, for the reason given, from passing the seeds without faults.
	blunt bool
	// test names a package whose tests are to fail, in place of the simulator.
	test string
	// expect matches a failure that is for the rule's own reason. Others do not count.
	expect *regexp.Regexp
	hunks  []hunk
}

type hunk struct {
	file     string
	old, new []string
}

func loadMutants() (mutants []*mutant, err error) {
	names, err := fs.Glob(patches, "patches/*.txt")
	for _, name := range names {
		text, _ := patches.ReadFile(name) // it was just listed
		m, problem := parse(strings.TrimSuffix(path.Base(name), ".txt"), string(text))
		mutants, err = append(mutants, m), errors.Join(err, problem)
	}
	return mutants, err
}

func parse(name, text string) (m *mutant, err error) {
	m = &mutant{name: name}
	m.title, text, _ = strings.Cut(text, "\n")
	for line := range strings.SplitSeq(text, "\n") {
		switch word, rest, _ := strings.Cut(line, " "); {
		case word == "class:":
			m.class = sim.Class(rest)
		case line == "seeds: mixed":
			m.firstSeed = sim.FirstMixed
		case word == "blunt:":
			m.blunt = true
		case word == "test:":
			m.test = rest
		case word == "expect:":
			if m.expect, err = regexp.Compile(rest); err != nil {
				return m, fmt.Errorf("%s: %w", name, err)
			}
		case word == "@@":
			m.hunks = append(m.hunks, hunk{file: rest})
		case len(m.hunks) == 0 || line == "":
		case line[0] == '-':
			h := &m.hunks[len(m.hunks)-1]
			h.old = append(h.old, line[1:])
		case line[0] == '+':
			h := &m.hunks[len(m.hunks)-1]
			h.new = append(h.new, line[1:])
		default:
			return m, fmt.Errorf("%s: a stray line among the hunks: %q", name, line)
		}
	}
	if m.expect == nil || len(m.hunks) == 0 {
		return m, fmt.Errorf("%s: it needs an expect field and a hunk", name)
	}
	return m, nil
}

// apply returns the new content of the files that the mutant changes, by path.
func (m *mutant) apply(root string) (map[string]string, error) {
	files := map[string]string{}
	for _, h := range m.hunks {
		name := filepath.Join(root, h.file)
		if _, ok := files[name]; !ok {
			content, err := os.ReadFile(name)
			if err != nil {
				return nil, err
			}
			files[name] = string(content)
		}
		old := strings.Join(h.old, "\n")
		if count := strings.Count(files[name], old); count != 1 {
			return nil, fmt.Errorf("%s has %q %d times", h.file, old, count)
		}
		files[name] = strings.Replace(files[name], old, strings.Join(h.new, "\n"), 1)
	}
	return files, nil
}
