package config

import (
	"bytes"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

var replicaBlock = []byte("[[replicas]]")

// minRetypedBytes is the length from which a run of random bytes is rarely all text: 1 in 130 is.
const minRetypedBytes = 5

// isEdit reports whether an operator changed a configuration from accepted to content, both as
// they are on disk. Any other change is damage. valid says whether content passes every check of parse.
//
// Damage leaves bytes that are not text, cuts the end off, or alters bytes and moves nothing.
// The last may be all that an edit does, as from "8GiB" to "1GiB". So a change that keeps the
// length is damage, unless it is beyond chance. The alarm tells the operator to add an empty
// line, whereas nobody would learn of damage that was taken for an edit.
func isEdit(accepted, content []byte, valid bool) bool {
	old, text := userfile.Text(accepted), userfile.Text(content)
	switch {
	case !isText(text) || !bytes.Contains(text, []byte("replicas")):
		return false
	case len(content) == len(accepted):
		// The empty line may have made up for an edit that took a character away. And a file that lies
		// beside another group's keys must be refused, not replaced by the copy among those keys.
		otherGroup := retyped([]byte(salvageSetting(old, "group")), []byte(salvageSetting(text, "group")))
		return valid && (endingLines(text) > endingLines(old) || otherGroup || beyondChance(old, text))
	case bytes.HasPrefix(accepted, content):
		// To remove the last replicas only looks like a cut.
		rest, _ := bytes.CutPrefix(old, text)
		return bytes.Contains(text, replicaBlock) && bytes.HasPrefix(bytes.TrimSpace(rest), replicaBlock)
	}
	return valid || retyped(old, text)
}

// quantity matches a line that sets a size, a time or an address, and its value. A search and replace changes comments too.
var quantity = regexp.MustCompile(`(?m)^[# \t]*(?:quota|history|connection_memory|give_up_after|client|peer|http)[ \t]*=[ \t]*["']([^"'\n]*)`)

// beyondChance reports whether two texts differ only in the digits and units of such values, and in too many for
// random bytes to have kept each a digit or a unit. Each value that differs must do so in a unit and a digit, in four
// digits, or just as two others do, as after a search and replace. So damage to one does not pass with an edit of another.
func beyondChance(before, after []byte) bool {
	if len(before) != len(after) || bytes.Equal(before, after) {
		return false
	}
	// small counts the values that have each lesser change.
	rest, small := bytes.Clone(after), map[string]int{}
	for _, match := range quantity.FindAllSubmatchIndex(before, -1) {
		digits, units, change := 0, 0, ""
		for i := match[2]; i < match[3]; i++ {
			pair := string([]byte{before[i], after[i]})
			switch {
			case before[i] == after[i]:
				continue
			case strings.Trim(pair, "0123456789") == "":
				digits++
			case strings.Trim(pair, "KMG") == "" && bytes.HasPrefix(before[i+1:], []byte("iB")):
				units++
			default:
				return false
			}
			rest[i], change = before[i], change+pair
		}
		if large := units > 0 && digits > 0 || digits >= 4; !large && change != "" {
			small[change]++
		}
	}
	for _, values := range small {
		if values < 3 {
			return false
		}
	}
	return bytes.Equal(before, rest)
}

// endingLines counts the line breaks after the last word.
func endingLines(text []byte) int {
	return bytes.Count(text[len(bytes.TrimRight(text, "\r\n")):], []byte("\n"))
}

// retyped tells a mistake, which is refused, from damage that has changed the length too. It reports
// whether minRetypedBytes were added, or differ within one line, as they do once the text has moved.
func retyped(before, after []byte) bool {
	changed := 0
	for i := range min(len(before), len(after)) {
		if before[i] != after[i] {
			changed++
		}
		if changed >= minRetypedBytes {
			return true
		} else if before[i] == '\n' {
			changed = 0
		}
	}
	return len(after) >= len(before)+minRetypedBytes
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

var salvageable = regexp.MustCompile(`(?m)^[ \t]*(data_dir|mark|keys|group)[ \t]*=[ \t]*["']([^"'\n]*)["']`)

// salvageSetting reads one of the paths, or the group, from a configuration that may not parse.
func salvageSetting(text []byte, name string) string {
	for _, match := range salvageable.FindAllSubmatch(userfile.Text(text), -1) {
		if string(match[1]) == name {
			return string(match[2])
		}
	}
	return ""
}
