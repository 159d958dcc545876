package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/client"
)

// entryJSON shows a key and a value as text, or in base64 if they are not UTF-8.
type entryJSON struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	Created     uint64  `json:"created,omitempty"`
	Modified    uint64  `json:"modified,omitempty"`
	Version     int64   `json:"version,omitempty"`
	Lease       string  `json:"lease,omitempty"`
}

func jsonOf(entry client.Entry, withValue bool) entryJSON {
	e := entryJSON{Created: entry.Created, Modified: entry.Modified, Version: entry.Version}
	e.Key, e.KeyBase64 = textOrBytes([]byte(entry.Key))
	if withValue {
		e.Value, e.ValueBase64 = textOrBytes(entry.Value)
	}
	if entry.Lease != 0 {
		e.Lease = entry.Lease.String()
	}
	return e
}

func textOrBytes(data []byte) (*string, []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}

// show quotes what could break a line in two, or play tricks on a terminal.
func show[T string | []byte](data T) string {
	text := string(data)
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// showLines is show for a value that has the terminal to itself, and so may have lines, tabs and quotation marks.
func showLines(data []byte) string {
	if text := string(data); utf8.Valid(data) && !strings.ContainsFunc(text, isTrick) {
		return text
	}
	return strconv.Quote(string(data))
}

func isTrick(r rune) bool { return !unicode.IsGraphic(r) && r != '\n' && r != '\t' }

// writeJSON writes a line. Package json escapes only ASCII's controls, and a terminal obeys others too.
func writeJSON(out io.Writer, object any) error {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(object); err != nil {
		return err
	}
	line := make([]byte, 0, text.Len())
	for _, r := range text.String() {
		if !isTrick(r) {
			line = utf8.AppendRune(line, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			line = fmt.Appendf(line, `\u%04x`, unit)
		}
	}
	_, err := out.Write(line)
	return err
}

func spanOf(key string, prefix bool) client.Span {
	if prefix {
		return client.Prefix(key)
	}
	return client.Key(key)
}

func parseLease(text string) (client.LeaseID, error) {
	id, err := strconv.ParseInt(text, 16, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf(`%q is not a lease; give the hexadecimal number that "keelhaul lease grant" printed`, text)
	}
	return client.LeaseID(id), nil
}
