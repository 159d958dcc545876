package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// A link is a path, with no scheme, and perhaps a heading.
	link        = regexp.MustCompile(`\]\(([\w./@-]*)(?:#([\w-]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestLinksLeadSomewhere(t *testing.T) {
	links := 0
	err := filepath.WalkDir(root, func(document string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(document, ".md") {
			return err
		}
		for _, found := range link.FindAllStringSubmatch(read(t, document), -1) {
			links++
			target := document
			if found[1] != "" {
				target = filepath.Join(filepath.Dir(document), found[1])
			}
			if _, err := os.Stat(target); err != nil || found[2] != "" && !slices.Contains(anchors(t, target), found[2]) {
				t.Errorf("%s has the link %s", document, found[0][1:])
			}
		}
		return nil
	})
	if err != nil || links == 0 {
		t.Fatalf("%d links: %v", links, err)
	}
}

func anchors(t *testing.T, document string) (names []string) {
	for _, found := range heading.FindAllStringSubmatch(read(t, document), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return names
}

func TestTheJournalsIndexHasEveryPage(t *testing.T) {
	index := read(t, root+"/journal/README.md")
	for _, page := range decisions(t) {
		name := filepath.Base(filepath.Dir(page)) + "/" + filepath.Base(page)
		if !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md lacks %s", name)
		}
	}
}

func TestTheIndexOfResultsHasEveryPage(t *testing.T) {
	index := read(t, root+"/journal/results/README.md")
	pages, err := filepath.Glob(root + "/journal/results/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("%d pages: %v", len(pages), err)
	}
	for _, page := range pages {
		if name := filepath.Base(page); name != "README.md" && !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/results/README.md lacks %s", name)
		}
	}
}

func TestEveryJournalPageOpensWithItsDateAndSummary(t *testing.T) {
	opening := regexp.MustCompile(`(?s)\A# [^\n]+\n\n\d{4}-\d\d-\d\d\b.*\n\*\*Problem\.\*\*.*\n\*\*How we knew\.\*\*` +
		`.*\n\*\*Options\.\*\*.*\n\*\*Choice\.\*\*.*\n\*\*Wrong guesses\.\*\*`)
	for _, page := range decisions(t) {
		beforeDetails, _, _ := strings.Cut(read(t, page), "\n## ")
		if !opening.MatchString(beforeDetails) {
			t.Errorf("%s does not open as journal/README.md says", page)
		}
	}
}

func TestEveryBugsPageOpensWithItsDateAndSummary(t *testing.T) {
	opening := regexp.MustCompile(`(?s)\A# [^\n]+\n\n\d{4}-\d\d-\d\d\b.*\n\*\*How it showed\.\*\*` +
		`.*\n\*\*Cause\.\*\*.*\n\*\*Fix\.\*\*.*\n\*\*Test\.\*\*`)
	for _, page := range bugs(t) {
		if !opening.MatchString(read(t, page)) {
			t.Errorf("%s does not open as journal/bugs/README.md says", page)
		}
	}
}

// decisions returns the journal's pages, but for those on bugs, results and what has no fix.
func decisions(t *testing.T) []string {
	pages, err := filepath.Glob(root + "/journal/*/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("%d pages: %v", len(pages), err)
	}
	return slices.DeleteFunc(pages, func(page string) bool {
		folder := filepath.Base(filepath.Dir(page))
		return folder == "bugs" || folder == "results" || folder == "impossible"
	})
}

func bugs(t *testing.T) []string {
	pages, err := filepath.Glob(root + "/journal/bugs/*.md")
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(pages, func(page string) bool { return filepath.Base(page) == "README.md" })
}
