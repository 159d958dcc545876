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
		text = fmt.Appendf(text, "%T %x\n", message, Encode(nil, filledWithOneRollCall(message)))
	}
	signer, seal := NewSigner(testSecret, 9, 2), filled(new(Seal), 1)
	seal.Ballot.Manifest = 0
	signer.Confirm(seal)
	text = fmt.Appendf(text, "signed %x %x\n", Encode(nil, new(FirstMark(testSecret, 9, 2))), seal.Signatures[2])
	golden.Same(t, fmt.Sprintf("wire-%d.txt", format.Wire), text)
}

// filledWithOneRollCall gives a landmark its short form.
func filledWithOneRollCall(message Message) Message {
	filledWhere(message, 1, func(path string) bool {
		_, field, listed := strings.Cut(path, ".Resumed[")
		return !listed || strings.HasPrefix(field, "0].") && field != "0].Epoch"
	})
	landmark, _ := message.(*Landmark)
	if heartbeat, ok := message.(*Heartbeat); ok {
		landmark = &heartbeat.Status.Landmark
	}
	if landmark != nil {
		landmark.Resumed[0].Epoch = landmark.Seal.Epoch
	}
	return message
}

func TestGoldenLandmarkOfSeveralRollCalls(t *testing.T) {
	golden.Same(t, fmt.Sprintf("landmark-%d.txt", format.Wire), fmt.Appendf(nil, "%x\n", Encode(nil, filled(new(Landmark), 1))))
}

// The golden file changes with every new field, even one that costs no bytes. These
// never do: what earlier formats store, and the seals that clients keep, must still be read.
func TestWhatEarlierFormatsStoreSurvivesTheCodec(t *testing.T) {
	var text []byte
	for version := format.OldestDisk; version < format.Disk; version++ {
		stored, err := os.ReadFile(fmt.Sprintf("testdata/stored-%d.txt", version))
		if err != nil {
			t.Fatal(err)
		}
		text = append(text, stored...)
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
