package main

import (
	"go/parser"
	"go/token"
	"testing"
)

// A change to the core that leaves a mutant behind is noticed here, long before
// the hunt is next run.
func TestEveryPatchApplies(t *testing.T) {
	mutants, err := loadMutants()
	if err != nil || len(mutants) == 0 {
		t.Fatalf("%d mutants: %v", len(mutants), err)
	}
	for _, m := range mutants {
		files, err := m.apply("../../..")
		if err != nil {
			t.Errorf("patches/%s.txt: %v", m.name, err)
		}
		for name, content := range files {
			if _, err := parser.ParseFile(token.NewFileSet(), name, content, parser.SkipObjectResolution); err != nil {
				t.Errorf("patches/%s.txt: %v", m.name, err)
			}
		}
	}
}
