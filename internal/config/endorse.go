package config

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A seal is made with the group's secret, which a revoked replica still has. So once any replica has
// been revoked, a seal that a client brings counts only if a replica that is not revoked has endorsed it:
//
//	endorsedTag, length, signature, length, peer certificate, seal
//
// A seal begins with its kind of message, and none is of this kind.
const endorsedTag = 0xff

// secretIsOut reports whether a list has revoked any keys of a replica.
func (c *Config) secretIsOut(list *rights.Revocations) bool {
	for seat := 0; len(list.Below) > 0 && seat < len(c.Replicas); seat++ {
		if list.Below[PeerName(seat)] > 0 {
			return true
		}
	}
	return false
}

func sealDigest(seal []byte) []byte {
	digest := sha256.Sum256(append([]byte("keelhaul seal 1\n"), seal...))
	return digest[:]
}

// Endorse returns a seal as clients are to keep it.
func (c *Config) Endorse(seal []byte, list *rights.Revocations) []byte {
	if !c.secretIsOut(list) {
		return seal
	}
	own := &c.latest.Load().PeerCertificate
	signature, err := ecdsa.SignASN1(rand.Reader, own.PrivateKey.(*ecdsa.PrivateKey), sealDigest(seal))
	if err != nil {
		return nil // The key is corrupt until Review reads it again, and clients keep the seals that they have.
	}
	endorsed := []byte{endorsedTag}
	for _, field := range [][]byte{signature, own.Leaf.Raw} {
		endorsed = append(binary.BigEndian.AppendUint16(endorsed, uint16(len(field))), field...)
	}
	return append(endorsed, seal...)
}

// Credit returns the seal in what a client has brought, or nil if a revoked replica could have made it.
func (c *Config) Credit(brought []byte, list *rights.Revocations) []byte {
	var signature, raw []byte
	seal := brought
	if len(brought) > 0 && brought[0] == endorsedTag {
		signature, seal = cutField(brought[1:])
		raw, seal = cutField(seal)
	}
	if !c.secretIsOut(list) {
		return seal
	}
	certificate, err := x509.ParseCertificate(raw)
	if err != nil {
		return nil
	}
	endorser, digest := rights.Of(certificate), sha256.Sum256(certificate.RawTBSCertificate)
	key, _ := certificate.PublicKey.(*ecdsa.PublicKey)
	if key == nil || !strings.HasSuffix(endorser.Name, rights.PeerSuffix) || list.Revokes(&endorser) ||
		!ecdsa.VerifyASN1(c.latest.Load().AuthorityKey, digest[:], certificate.Signature) || !ecdsa.VerifyASN1(key, sealDigest(seal), signature) {
		return nil
	}
	return seal
}

func cutField(data []byte) (field, rest []byte) {
	if len(data) < 2 || int(binary.BigEndian.Uint16(data)) > len(data)-2 {
		return nil, nil
	}
	end := 2 + int(binary.BigEndian.Uint16(data))
	return data[2:end], data[end:]
}
