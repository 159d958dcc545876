package vetted

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The values touch pages that may not be read, since assembly has no bounds checks.
func TestBase64IsTheStandardOneAndStaysWithinItsValue(t *testing.T) {
	page := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	middle := pages[page : 2*page]
	if err := unix.Mprotect(middle, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	rand.Read(middle)
	for size := range 2 * vectorBytes {
		for _, value := range [][]byte{middle[:size], middle[page-size:]} {
			if !bytes.Equal(AppendBase64([]byte(`"`), value), base64.StdEncoding.AppendEncode([]byte(`"`), value)) {
				t.Fatalf("%d bytes are encoded wrongly", size)
			}
		}
	}
}
