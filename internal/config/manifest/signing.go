package manifest

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A manifest's text has a line of JSON, a line with the authority's signature, and for members a line with the secrets.
// A proposal has the first two, and is signed for another purpose, so that no replica obeys it.
const (
	forManifest = "keelhaul manifest\n"
	forProposal = "keelhaul proposal\n"
	secretBytes = 32

	// MaxBytes bounds the text of a manifest with [protocol.MaxManifests] steps.
	MaxBytes = 1 << 20
)

// ErrUnsigned refuses a text that is damaged, forged, or another group's.
var ErrUnsigned = errors.New("it is no manifest that the authority has signed for this group")

// Open verifies a manifest's text.
func Open(text []byte, group string, authority *ecdsa.PublicKey) (*Manifest, error) {
	return open(forManifest, text, group, authority)
}

func open(purpose string, text []byte, group string, authority *ecdsa.PublicKey) (*Manifest, error) {
	lines := append(bytes.SplitN(text, []byte("\n"), 4), nil, nil)
	signature, _ := hex.DecodeString(string(lines[1])) // what is left does not verify
	m := new(Manifest)
	if !ecdsa.VerifyASN1(authority, digest(purpose, lines[0]), signature) || json.Unmarshal(lines[0], m) != nil || m.Group != group {
		return nil, ErrUnsigned
	}
	m.public = fmt.Appendf(nil, "%s\n%x\n", lines[0], signature)
	if secrets, _ := hex.DecodeString(string(lines[2])); fingerprint(secrets) == m.Fingerprint {
		m.secrets = secrets
	}
	return m, nil
}

func digest(purpose string, body []byte) []byte {
	sum := sha256.Sum256(append([]byte(purpose), body...))
	return sum[:]
}

// Public returns the text without the secrets. Manifest 0 has none.
func (m *Manifest) Public() []byte { return m.public }

// TextFor returns the text for a replica, which has the secrets only if that is a member.
func (m *Manifest) TextFor(seat protocol.Seat, tenure Tenure) []byte {
	if len(m.secrets) == 0 || !m.Lists(seat, tenure) {
		return m.public
	}
	return fmt.Appendf(slices.Clip(m.public), "%x\n", m.secrets)
}

// Suffices reports whether a replica can obey the manifest. A member cannot without the secrets.
func (m *Manifest) Suffices(seat protocol.Seat, tenure Tenure) bool {
	return fingerprint(m.secrets) == m.Fingerprint || !m.Lists(seat, tenure)
}

// Authority makes manifests. All that it makes follows from its key, so every copy of it makes the same.
type Authority struct{ Key *ecdsa.PrivateKey }

// Propose returns the text with which a manifest is recorded in the group's log.
func (a Authority) Propose(m *Manifest) ([]byte, error) { return a.sign(forProposal, m) }

// Proposed returns the manifest in a record, if the authority has proposed it to follow this one, and else nil.
func (m *Manifest) Proposed(record []byte, authority *ecdsa.PublicKey) *Manifest {
	if next, err := open(forProposal, record, m.Group, authority); err == nil && next.Follows(m) {
		return next
	}
	return nil
}

// FirstProposal returns the first of some texts that the authority has proposed to follow this manifest, or nil.
// It is spelled as the authority spells it, whatever damage the signature has outlived, so that bytes can be compared.
func (m *Manifest) FirstProposal(authority *ecdsa.PublicKey, texts ...[]byte) []byte {
	for _, text := range texts {
		if len(text) == 0 {
			continue
		}
		if next := m.Proposed(text, authority); next != nil {
			return next.public
		}
	}
	return nil
}

// Sign returns a manifest with its signature and its secrets.
func (a Authority) Sign(m *Manifest) (*Manifest, error) {
	key, err := a.Key.Bytes()
	if err != nil {
		return nil, err
	}
	signed := &Manifest{Group: m.Group, Founders: m.Founders, Members: m.Members, Steps: m.Steps, Epoch: m.Epoch}
	for _, step := range m.Steps {
		if step.NewSecret {
			secret, err := hkdf.Key(sha256.New, key, nil, "keelhaul secret "+step.ID, secretBytes)
			if err != nil {
				return nil, err
			}
			signed.secrets = append(signed.secrets, secret...)
		}
	}
	signed.Fingerprint = fingerprint(signed.secrets)
	signed.public, err = a.sign(forManifest, signed)
	return signed, err
}

func (a Authority) sign(purpose string, m *Manifest) ([]byte, error) {
	if m.Number() > protocol.MaxManifests {
		return nil, fmt.Errorf("the group has had %d manifests, which is the most; restore a backup into a new group", protocol.MaxManifests)
	}
	body := asJSON(m)
	signature, err := a.Key.Sign(nil, digest(purpose, body), crypto.SHA256)
	return fmt.Appendf(body, "\n%x\n", signature), err
}
