package config

import (
	"bytes"
	"math/bits"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"
)

var replicaBlock = []byte("[[replicas]]")

// minRetypedBytes is the length from which a run of random bytes is rarely all text: 1 in 130 is.
const minRetypedBytes = 5

// isEdit reports whether an operator changed a configuration from accepted to text.
// Any other change is damage. valid says whether text passes every check of parse.
//
// A person adds and removes characters, retypes a word, or changes a number. Damage leaves
// bytes that are not text, cuts the end off, or alters a few bytes and moves nothing.
// The two overlap where an edit is tiny, as from "8GiB" to "9GiB", which is one bit. That
// counts as damage, because the alarm tells the operator how to insist, whereas
// nobody would learn of damage that was taken for an edit.
func isEdit(accepted, text []byte, valid bool) bool {
	common := min(len(accepted), len(text))
	switch {
	case !isText(text) || !bytes.Contains(text, []byte("replicas")):
		return false
	case len(text) == len(accepted):
		return valid && settingsRetyped(accepted, text)
	case valid && !bytes.HasPrefix(accepted, text), len(text) >= len(accepted)+minRetypedBytes:
		return true
	case bytes.Contains(text, replicaBlock) && bytes.HasPrefix(bytes.TrimSpace(accepted[common:]), replicaBlock):
		return true // the last replicas were removed, which only looks like a cut
	}
	return settingsRetyped(accepted[:common], text[:common])
}

// smallEdit matches what people change by a character or two: a number with its
// unit, and the sign that makes a line a comment.
var smallEdit = regexp.MustCompile(`[0-9]+([KMG]iB|[smh])?\b|^[# ]`)

// settingsRetyped compares two texts of one length. It reports whether a line that is not a
// comment differs in minRetypedBytes, or by a smallEdit of more than one bit, or whether two
// such lines differ in the same way, as after a search and replace. Damage rarely does any of that.
func settingsRetyped(before, after []byte) bool {
	replacedIn := map[[2]byte]int{} // a line, by the length of what follows it
	for old := range bytes.Lines(before) {
		line := after[:len(old)]
		if after = after[len(old):]; old[0] == '#' && line[0] == '#' && bytes.IndexByte(line, '\n') == len(line)-1 {
			continue
		}
		changed := 0
		for i := range old {
			if pair := [2]byte{old[i], line[i]}; old[i] != line[i] {
				if changed++; changed >= minRetypedBytes || replacedIn[pair] > len(after) {
					return true
				}
				replacedIn[pair] = len(after)
			}
		}
		if bitsApart(old, line) > 1 && bytes.Equal(smallEdit.ReplaceAll(old, []byte{0}), smallEdit.ReplaceAll(line, []byte{0})) {
			return true
		}
	}
	return false
}

// undoFlip is for a file that was both edited and damaged since it was last accepted.
// It returns each text in which one new line is replaced by an accepted line that has
// gone, and differs from it by a single bit. Those in which the line has moved least come first.
func undoFlip(accepted, text []byte) [][]byte {
	oldLines, newLines := slices.Collect(bytes.Lines(accepted)), slices.Collect(bytes.Lines(text))
	surplus := map[string]int{}
	for _, line := range newLines {
		surplus[string(line)]++
	}
	for _, line := range oldLines {
		surplus[string(line)]--
	}
	byDistance, offset := make([][][]byte, len(oldLines)+len(newLines)), 0
	for i, line := range newLines {
		// The flip may have made or removed a line break, so the comparison runs past the line.
		before, rest := text[:offset], text[offset:]
		if offset += len(line); surplus[string(line)] <= 0 {
			continue
		}
		for j, old := range oldLines {
			if surplus[string(old)] < 0 && len(old) <= len(rest) && bitsApart(old, rest) == 1 {
				distance := max(i-j, j-i)
				byDistance[distance] = append(byDistance[distance], slices.Concat(before, old, rest[len(old):]))
			}
		}
	}
	return slices.Concat(byDistance...)
}

// bitsApart compares a with the start of b.
func bitsApart(a, b []byte) (count int) {
	for i := range a {
		count += bits.OnesCount8(a[i] ^ b[i])
	}
	return count
}

func isText(text []byte) bool {
	return utf8.Valid(text) && !bytes.ContainsFunc(text, func(r rune) bool {
		return unicode.IsControl(r) && r != '\n' && r != '\r' && r != '\t'
	})
}

// firstDifference returns the number of the first line in which two texts differ.
func firstDifference(a, b []byte) int {
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	return 1 + bytes.Count(a[:same], []byte("\n"))
}

var pathSetting = regexp.MustCompile(`(?m)^[ \t]*(data_dir|mark|keys)[ \t]*=[ \t]*["']([^"'\n]*)["']`)

// salvageSetting reads one of the paths from a configuration that may not parse.
func salvageSetting(text []byte, name string) string {
	for _, match := range pathSetting.FindAllSubmatch(text, -1) {
		if string(match[1]) == name {
			return string(match[2])
		}
	}
	return ""
}
