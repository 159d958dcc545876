// Package golden lets a test compare encoded bytes with a file in its testdata, so that a format
// cannot change unnoticed.
package golden

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"
)

var update = flag.Bool("update", false, "write the golden files anew")

// Advice ends the message of a test that finds a format changed.
const Advice = `
A file that is on the main branch never changes. If the change is meant, raise the format's version, and then run:
    go test ./internal/{consensus/protocol,kv,kv/backup,replica,storage/checkpoint} -run Golden -update`

// File returns a golden file, which with -update it first makes.
func File(t *testing.T, name string, content func() []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	if *update {
		_ = os.Mkdir("testdata", 0o755) // the write will tell
		if err := os.WriteFile(path, content(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err, Advice)
	}
	return data
}

// Same fails a test unless the golden file has these bytes.
func Same(t *testing.T, name string, got []byte) {
	t.Helper()
	if !bytes.Equal(got, File(t, name, func() []byte { return got })) {
		t.Errorf("%s is no longer what this program writes.%s", name, Advice)
	}
}
