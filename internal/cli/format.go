package cli

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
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
