// Package userfiletest saves text as people's editors do.
package userfiletest

import (
	"bytes"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// Editors has, by name, the ways in which a text may be saved on Windows.
var Editors = map[string]func(text []byte) []byte{
	"CRLF":                   saver(unicode.UTF8, "\r\n"),
	"UTF-8 with a mark":      saver(unicode.UTF8BOM, "\n"),
	"UTF-8 with both":        saver(unicode.UTF8BOM, "\r\n"),
	"UTF-16, little-endian":  saver(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "\r\n"),
	"UTF-16, big-endian, LF": saver(unicode.UTF16(unicode.BigEndian, unicode.UseBOM), "\n"),
}

func saver(as encoding.Encoding, lineEnd string) func([]byte) []byte {
	return func(text []byte) []byte {
		saved, _ := as.NewEncoder().Bytes(bytes.ReplaceAll(text, []byte("\n"), []byte(lineEnd))) // these encode any text
		return saved
	}
}
