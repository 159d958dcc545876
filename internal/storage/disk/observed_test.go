package disk

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

// A reset waits for a replica only while its reads are seen to get on, and a start reads files of 16 MiB whole.
func TestALongReadIsObservedAsItGoes(t *testing.T) {
	const size, offset = 4<<20 + 1000, 3
	path, content := t.TempDir(), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(filepath.Join(path, "file"), content, 0o600); err != nil {
		t.Fatal(err)
	}
	reads := 0
	file := must(Observed(OS(path), func() { reads++ }).Open("file"))
	defer file.Close()
	for name, read := range map[string]func() []byte{
		"past the end": func() []byte {
			data := make([]byte, 2*size)
			n, err := file.ReadAt(data, offset)
			if !errors.Is(err, io.EOF) {
				t.Errorf("a read past the end gives %v", err)
			}
			return data[:n]
		},
		"from the cache":  func() []byte { return ReadBulk(file, new([]byte), offset, size-offset, false) },
		"from the device": func() []byte { return ReadBulk(file, new([]byte), offset, size-offset, true) },
	} {
		reads = 0
		if data := read(); !bytes.Equal(data, content[offset:]) || reads < 16 {
			t.Errorf("%s: %d bytes were read, and that was observed %d times", name, len(data), reads)
		}
	}
}
