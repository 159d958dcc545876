package config

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// issued is a certificate with its key. P-256 is what every client can use.
type issued struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// issue signs a template; an empty authority signs its own. Nobody is there to
// renew a certificate or to set a clock, so it is valid at all times.
func issue(authority issued, template *x509.Certificate) (issued, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return issued{}, err
	}
	template.NotBefore = time.Unix(0, 0)
	template.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	if authority.key == nil {
		authority = issued{template, key}
	}
	certificate, err := authority.sign(template, key.Public())
	return issued{certificate, key}, err
}

func (i issued) sign(template *x509.Certificate, key crypto.PublicKey) (*x509.Certificate, error) {
	template.BasicConstraintsValid = true
	template.KeyUsage |= x509.KeyUsageDigitalSignature
	raw, err := x509.CreateCertificate(rand.Reader, template, i.certificate, key, i.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(raw)
}

func (i issued) certificatePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: i.certificate.Raw})
}

func (i issued) keyPEM() ([]byte, error) {
	raw, err := x509.MarshalPKCS8PrivateKey(i.key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: raw}), err
}

func authorityTemplate(group [16]byte) *x509.Certificate {
	return &x509.Certificate{Subject: pkix.Name{CommonName: authorityName(group)}, URIs: []*url.URL{&signedMirrors}, IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign}
}

// PeerName is the name in a seat's peer certificates, and in the list of revocations. No client can have it.
func PeerName(seat int) string { return nameOf(seat) + rights.PeerSuffix }

// generationURIs gives a replica's certificate a generation, as a client's has, and no rights.
func generationURIs(generation uint64) []*url.URL {
	return []*url.URL{(&rights.Identity{Generation: generation}).URI()}
}

func peerTemplate(id identity, generation uint64) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: PeerName(id.seat)},
		URIs:        append(append(generationURIs(generation), id.uri()), id.tenureURIs()...),
		DNSNames:    []string{transport.CertificateName(id.seat)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

func serverTemplate(id identity, generation uint64, hosts ...string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: nameOf(id.seat)},
		URIs:        append(generationURIs(generation), id.tenureURIs()...),
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	addHosts(template, hosts)
	return template
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil && !slices.ContainsFunc(template.IPAddresses, ip.Equal) {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if ip == nil && !slices.Contains(template.DNSNames, host) {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

func clientTemplate(id *rights.Identity) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: id.Name}, URIs: []*url.URL{id.URI()},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

func authorityName(group [16]byte) string { return "Keelhaul group " + hex.EncodeToString(group[:]) }

// WasMadeFor reports whether an authority came into being with the group that has an id, and was not kept from an earlier one.
func WasMadeFor(authority *x509.Certificate, group uint64) bool {
	return strings.Contains(authority.Subject.CommonName, fmt.Sprintf(" %016x", group))
}
