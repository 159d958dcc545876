// Package userfile reads and replaces the files that people keep: they save them with any
// editor, and put links in their place.
package userfile

import (
	"bytes"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a file's content as UTF-8. A byte order mark selects the encoding, and is
// dropped. Without one the content is unchanged, even if it is not valid.
func Text(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // it replaces what it cannot decode
	return text
}

// Lines undoes what an editor does to a file that is pasted into it: another encoding, other
// line ends, and blank space around the lines. No flipped bit does any of that.
func Lines(content []byte) (text []byte) {
	for line := range bytes.FieldsFuncSeq(Text(content), func(r rune) bool { return r == '\n' || r == '\r' }) {
		if line = bytes.Trim(line, " \t"); len(line) > 0 {
			text = append(append(text, line...), '\n')
		}
	}
	return text
}

// ReadText is [os.ReadFile] followed by [Text].
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return Text(content), err
}
