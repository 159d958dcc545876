package manifest

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func founding() (Authority, *Manifest) {
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32))
	return Authority{key}, &Manifest{Group: "g", Founders: 2, Members: []Member{{Seat: 0}, {Seat: 1}}}
}

func TestLongestManifestFitsAndTheNextIsRefused(t *testing.T) {
	authority, m := founding()
	for m.Number() < protocol.MaxManifests {
		m = m.Add(Member{Seat: 11, Tenure: Tenure(fmt.Sprintf("%016d", m.Number()))}).Remove(11, true)
	}
	signed, err := authority.Sign(m)
	if text := signed.TextFor(0, ""); err != nil || len(text) > MaxBytes {
		t.Fatal(len(text), err)
	}
	if _, err := authority.Propose(m.Remove(1, false)); err == nil {
		t.Fatal("there is no limit")
	}
}

func FuzzOpen(f *testing.F) {
	authority, m := founding()
	signed, _ := authority.Sign(m.Remove(1, true))
	f.Add(signed.TextFor(0, ""))
	f.Fuzz(func(t *testing.T, text []byte) {
		if opened, err := Open(text, "g", &authority.Key.PublicKey); err == nil && opened.Compare(signed) != 0 {
			t.Fatalf("it opens %s", text)
		}
	})
}
