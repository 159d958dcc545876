package protocol

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/format/golden"
)

// Every field has a value of its own, so two cannot change places unseen.
func TestGoldenMessages(t *testing.T) {
	var text []byte
	for _, message := range encodable() {
		text = fmt.Appendf(text, "%T %x\n", message, Encode(nil, filled(message, 1)))
	}
	signer, seal := NewSigner(testSecret, 9, 2), filled(new(Seal), 1)
	seal.Ballot.Manifest = 0
	signer.Confirm(seal)
	text = fmt.Appendf(text, "signed %x %x\n", Encode(nil, new(FirstMark(testSecret, 9, 2))), seal.Signatures[2])
	golden.Same(t, fmt.Sprintf("wire-%d.txt", format.Wire), text)
}

// The golden file changes with every new field, even one that costs no bytes. This one
// never does: what the oldest format stores, and the seals that clients keep, must still be read.
func TestWhatTheOldestFormatStoresSurvivesTheCodec(t *testing.T) {
	text, err := os.ReadFile(fmt.Sprintf("testdata/stored-%d.txt", format.OldestDisk))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		written, _ := hex.DecodeString(digits)
		if !slices.ContainsFunc(encodable(), func(m Message) bool {
			return fmt.Sprintf("%T", m) == name && Decode(written, m) == nil && bytes.Equal(Encode(nil, m), written)
		}) {
			t.Errorf("an early %s is no longer read as it was written", name)
		}
	}
}
