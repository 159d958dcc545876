package queue

import (
	"go/build"
	"regexp"
	"slices"
	"testing"
)

func TestNoCompiledPatternDecidesWhatAKeyIs(t *testing.T) {
	if p, err := build.ImportDir(".", 0); err != nil || slices.Contains(p.Imports, "regexp") {
		t.Error("nothing would heal a flipped bit in one:", err)
	}
}

func TestTheFormsOfKeys(t *testing.T) {
	parts := []string{"", "/", "-", "g", "7", "0123456789", "0123456789a", "0123456789abcdef", "-0123456789abcdef"}
	keys := []string{""}
	for range 4 {
		var longer []string
		for _, key := range keys {
			for _, part := range parts {
				longer = append(longer, key+part)
			}
		}
		keys = longer
	}
	for form, is := range map[string]func([]byte) bool{
		`-?[0-9a-f]{1,16}`: isLease, `[0-9a-f]{11,16}`: isGranted, `-[0-9a-f]{16}`: isNonce, `-?[0-9a-f]{1,16}-[0-9a-f]{16}|[0-9a-f]{11,16}`: isHold,
	} {
		pattern := regexp.MustCompile(`/(` + form + `)$`)
		for _, key := range keys {
			if _, end := cutName([]byte(key)); is(end) != pattern.MatchString(key) {
				t.Fatalf("%q is misjudged as to %s", key, form)
			}
		}
	}
}
