package etcdapi

import (
	"go/build"
	"slices"
	"testing"
)

func TestNoRegularExpressionJudgesARequest(t *testing.T) {
	if slices.Contains(must(build.ImportDir(".", 0)).Imports, "regexp") {
		t.Error("a compiled expression lies in memory that nothing checks")
	}
}

func TestRoundedNumbersAreFound(t *testing.T) {
	for text, want := range map[string]string{
		`[2.0,"11.5E+014"]`: "1.5E+014", `..1.1e18`: "1.1e18", `1.5e13`: "", `1.5e19`: "", `1.5e140`: "", `1.5e-15`: "", `1e15`: "", `1.e15`: "", `.5e15`: "", `a.5e15`: "", `1.`: "",
	} {
		if got := findRounded([]byte(text)); string(got) != want {
			t.Errorf("in %s it finds %q", text, got)
		}
	}
}
