// Package docs checks that the code which the documents name is there.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const root = "../.."

var (
	// A citation is a file, and then any of its declarations: `mark.go` `amend`, `promise`.
	citation = regexp.MustCompile("`([a-z_/]+\\.go)`((?:,?\\s`[A-Za-z]+`)*)")
	test     = regexp.MustCompile("`(?:[a-z]+\\.)?((?:Test|Fuzz)[A-Z]\\w+)`")
	word     = regexp.MustCompile(`\w+`)
)

// The proof is worth little if it cites code that has since moved or gone. The journal is exempt,
// since each of its pages describes its own day.
func TestDocumentsCiteCodeThatExists(t *testing.T) {
	sources := map[string]string{}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") {
			sources[filepath.ToSlash(path)] = read(t, path)
		}
		return err
	})
	documents, _ := filepath.Glob(root + "/docs/*.md")
	if err != nil || len(documents) == 0 {
		t.Fatalf("%d documents: %v", len(documents), err)
	}
	has := func(file, pattern string) bool {
		wanted := regexp.MustCompile(pattern)
		for path, source := range sources {
			if strings.HasSuffix(path, file) && wanted.MatchString(source) {
				return true
			}
		}
		return false
	}
	for _, document := range append(documents, root+"/README.md", root+"/spec/CONVERGENCE.md", root+"/internal/README.md",
		root+"/test/CASES.md", root+"/deploy/REFERENCE.md", root+"/api/DETAILS.md") {
		text := read(t, document)
		for _, cited := range citation.FindAllStringSubmatch(text, -1) {
			if !has("/"+cited[1], "package") {
				t.Errorf("%s cites %s", document, cited[1])
			}
			for _, name := range word.FindAllString(cited[2], -1) {
				if !has("/"+cited[1], `\n(func (\(.*\) )?|type )`+name+`\b`) {
					t.Errorf("%s cites %s in %s", document, name, cited[1])
				}
			}
		}
		for _, cited := range test.FindAllStringSubmatch(text, -1) {
			if !has("_test.go", "func "+cited[1]+`\(`) {
				t.Errorf("%s cites %s", document, cited[1])
			}
		}
	}
}

func read(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestEveryKnownBugIsAmongTheLimits(t *testing.T) {
	limits, known := read(t, root+"/test/CASES.md"), regexp.MustCompile(`(?m)^func (TestKnownBug\w+)`)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			for _, found := range known.FindAllStringSubmatch(read(t, path), -1) {
				if !strings.Contains(limits, "`"+found[1]+"`") {
					t.Errorf("test/CASES.md lacks %s", found[1])
				}
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
