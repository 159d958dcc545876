package mirror

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// clients returns a new authority, and certificates of it that may read some prefixes.
func clients(t *testing.T, prefixes ...string) (authorities *x509.CertPool, signers []*tls.Certificate) {
	dir := filepath.Join(t.TempDir(), "north")
	must(config.Init(config.Plan{Dir: dir, Replicas: 1, BasePort: 2379}, func(*config.Config) error { return nil }))
	for _, prefix := range prefixes {
		security := must(must(config.OpenAuthority(dir)).TLSWith("mirror", rights.Identity{Read: []string{prefix}}))
		pair := security.Certificates[0]
		pair.Leaf = must(x509.ParseCertificate(pair.Certificate[0]))
		authorities, signers = security.RootCAs, append(signers, &pair)
	}
	return authorities, signers
}

func TestOnlyAMirrorWithTheRightKeyAddsACut(t *testing.T) {
	authorities, own := clients(t, "", "", "k")
	_, foreign := clients(t, "")
	impostor := &tls.Certificate{Leaf: own[0].Leaf, PrivateKey: foreign[0].PrivateKey}
	for name, forger := range map[string]*tls.Certificate{"no key": nil, "a device's": own[2], "a stranger's": foreign[0], "the wrong key": impostor} {
		story(t, 1, func(t *testing.T, s *site) {
			s.authorities = authorities
			for _, s.Signer = range own[:2] { // as after a renewal
				s.run(2 * time.Second)
				s.isCurrent(latest)
			}
			honest := must(s.read(latest))
			s.Signer = forger
			s.run(2 * time.Second)
			if _, err := s.read(latest); !errors.Is(err, ErrUnsigned) {
				t.Error(name, err)
			}
			must(s.read(honest))
			s.authorities = nil
			s.isCurrent(latest)
		})
	}
}

func TestAMirrorThatBeginsToSignTakesABase(t *testing.T) {
	authorities, own := clients(t, "")
	story(t, 1, func(t *testing.T, s *site) {
		s.run(2 * time.Second)
		s.authorities, s.Signer = authorities, own[0]
		s.run(3 * time.Second)
		s.isCurrent(latest)
	})
}

// A checksum is no secret, so a forger can make any bytes pass for a frame's.
func TestASignatureCoversEveryByteOfAFrame(t *testing.T) {
	authorities, own := clients(t, "")
	story(t, 1, func(t *testing.T, s *site) {
		s.Signer = own[0]
		s.run(time.Second)
		reader := &Reader{Authorities: authorities}
		for f := range chain(s.files()[:1]) {
			must(0, reader.checkSignature(f))
			for _, part := range []*[]byte{&f.head, &f.body} {
				before := *part
				for _, *part = range [][]byte{append(slices.Clone(before), 0), append([]byte{before[0] ^ 1}, before[1:]...)} {
					if reader.checkSignature(f) == nil {
						t.Error("a changed frame passes")
					}
				}
				*part = before
			}
		}
	})
}
