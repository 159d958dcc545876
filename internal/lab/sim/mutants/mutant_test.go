package main

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A change that leaves a mutant behind is noticed here, long before the next hunt.
func TestEveryPatchAppliesAndCompiles(t *testing.T) {
	mutants, err := loadMutants()
	if err != nil || len(mutants) == 0 {
		t.Fatalf("%d mutants: %v", len(mutants), err)
	}
	set := token.NewFileSet()
	config := &types.Config{Importer: compiledPackages(t, set)}
	for _, m := range mutants {
		files, err := m.apply("../../../..")
		for name := range files {
			if err == nil {
				err = typeCheck(config, set, filepath.Dir(name), files)
			}
		}
		if err != nil {
			t.Errorf("patches/%s.txt: %v", m.name, err)
		}
	}
}

func TestEveryWrongRuleOfTheModelHasAMutant(t *testing.T) {
	runs, err := os.ReadFile("../../../../spec/runs.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(runs)) {
		run, mutant, _ := strings.Cut(line, "#")
		if fields := strings.Fields(run); len(fields) > 0 && fields[2] != "pass" && !strings.HasPrefix(fields[1], "limit-") {
			if names, _ := filepath.Glob("patches/" + strings.TrimSpace(mutant) + "-*"); len(names) != 1 {
				t.Errorf("the mutants of %s are %q", fields[1], names)
			}
		}
	}
}

// compiledPackages imports all that this test was built from, and what the other packages with mutants need.
func compiledPackages(t *testing.T, set *token.FileSet) types.Importer {
	out, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", ".", "../../../config", "../../../frontend/queue", "../../../frontend/dock", "../../../frontend/remote").Output()
	if err != nil {
		t.Fatal(err)
	}
	archives := map[string]string{}
	for line := range strings.SplitSeq(string(out), "\n") {
		path, archive, _ := strings.Cut(line, " ")
		archives[path] = archive
	}
	return importer.ForCompiler(set, "gc", func(path string) (io.ReadCloser, error) { return os.Open(archives[path]) })
}

func typeCheck(config *types.Config, set *token.FileSet, directory string, changed map[string]string) error {
	listed, err := build.ImportDir(directory, 0)
	if err != nil {
		return err
	}
	var files []*ast.File
	for _, name := range listed.GoFiles {
		var source any
		name = filepath.Join(directory, name)
		if content, ok := changed[name]; ok {
			source = content
		}
		file, err := parser.ParseFile(set, name, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	_, err = config.Check(listed.Name, set, files, nil)
	return err
}
