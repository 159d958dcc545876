package httpapi

import (
	"testing"
	_ "unsafe"

	"github.com/go-json-experiment/json/jsontext"
)

//go:linkname jsonEscapes github.com/go-json-experiment/json/internal/jsonwire.escapeASCII
var jsonEscapes [128]uint8

// The table is the whole process's, so this test must not run in parallel.
func TestAFlipInTheTableOfEscapesChangesNoValue(t *testing.T) {
	jsonEscapes['\\'] ^= 1
	defer func() { jsonEscapes['\\'] ^= 1 }()
	if got := string(object("{").bytes("value", []byte(`C:\temp`))); got != `{"value":"C:\\temp"` {
		t.Error(got)
	}
}

func TestTextIsQuotedAsTheLibraryDoes(t *testing.T) {
	for pair := range 1 << 16 {
		value := string([]byte{byte(pair >> 8), byte(pair)}) + "\xa8\x80\u2028\ufffd"
		want, _ := jsontext.AppendQuote([]byte(`{"a":`), value)
		if got := object("{").text("a", value); string(got) != string(want) {
			t.Fatalf("%q gives %q, and not %q", value, got, want)
		}
	}
}
