package core

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/format"
	"github.com/keelhaul/keelhaul/internal/format/golden"
)

// Every field has a value of its own, so two cannot change places unseen.
func TestGoldenMessages(t *testing.T) {
	var text []byte
	for _, message := range encodable() {
		text = fmt.Appendf(text, "%T %x\n", message, Encode(nil, filled(message, 1)))
	}
	notary, seal := NewNotary(testSecret, 9, 2), filled(new(Seal), 1)
	notary.Confirm(seal)
	text = fmt.Appendf(text, "signed %x %x\n", Encode(nil, new(Found(testSecret, 9, 2))), seal.Signatures[2])
	golden.Same(t, fmt.Sprintf("wire-%d.txt", format.Wire), text)
}
