package config

import (
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A client port may serve plain text, so a manifest's secrets cross it only encrypted to the key of the replica's peer certificate.

var sealedFor = []byte("keelhaul manifest for a member")

// Recipient returns the certificate that [Authority.Seal] needs.
func (c *Config) Recipient() []byte { return c.latest.Load().PeerCertificate.Certificate[0] }

// Seal encrypts a text for a member, given the certificate that somebody has shown in its name.
func (a *Authority) Seal(text []byte, to manifest.Member, recipient []byte) ([]byte, error) {
	shown, err := x509.ParseCertificate(recipient)
	revoked, failure := a.Revocations()
	if err = errors.Join(err, failure); err != nil {
		return nil, err
	}
	id, err := identityIn(shown)
	key, isOurs := shown.PublicKey.(*ecdsa.PublicKey)
	if err != nil || !isOurs || shown.CheckSignatureFrom(a.self.certificate) != nil ||
		id.group != a.Group.Group || id.seat != int(to.Seat) || id.tenure != to.Tenure || revoked.Revokes(new(rights.Of(shown))) {
		return nil, fmt.Errorf("its peer certificate is revoked, or is not that of %v", to.Seat)
	}
	point, err := key.ECDH()
	if err != nil {
		return nil, err
	}
	public, err := hpke.NewDHKEMPublicKey(point)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), sealedFor, text)
}

// Unseal returns nil unless the text was sealed for this replica's present keys.
func (c *Config) Unseal(sealed []byte) []byte {
	key, isOurs := c.latest.Load().PeerCertificate.PrivateKey.(*ecdsa.PrivateKey)
	if !isOurs || len(sealed) == 0 {
		return nil
	}
	scalar, err := key.ECDH()
	if err != nil {
		return nil
	}
	private, err := hpke.NewDHKEMPrivateKey(scalar)
	if err != nil {
		return nil
	}
	text, _ := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), sealedFor, sealed)
	return text
}
