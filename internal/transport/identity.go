package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/mtls"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// CertificateName is the DNS name by which a certificate lets its holder speak
// for a seat. The group's authority must put it in no other certificate.
func CertificateName(seat int) string { return fmt.Sprintf("r%d.peer.keelhaul.invalid", seat+1) }

// seatOf returns the seat that a certificate speaks for, or -1.
func seatOf(certificate *x509.Certificate) int {
	for seat := range seats {
		if slices.Contains(certificate.DNSNames, CertificateName(seat)) {
			return seat
		}
	}
	return -1
}

// protocol is negotiated in the handshake, so replicas that would
// misunderstand each other never exchange a frame.
func (l Lane) protocol() string { return format.Link(l.String()) }

func (c Config) baseTLS() *tls.Config {
	certificate := func() *tls.Certificate {
		if c.Renewed != nil {
			return c.Renewed()
		}
		return &c.Certificate
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate(), nil },
		// A machine that boots with a nonsense clock must still reach its group.
		Time:                        func() time.Time { return c.Certificate.Leaf.NotBefore },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (c Config) dialTLS(to int, lane Lane) *tls.Config {
	config := c.baseTLS()
	config.RootCAs, config.ServerName, config.NextProtos = c.Authority, CertificateName(to), []string{lane.protocol(), newToken(c.TokenKey(), to)}
	return config
}

// A refusal is why a handshake failed on the certificate that was shown.
type refusal struct {
	error
	shown *x509.Certificate
}

func (c Config) acceptTLS() *tls.Config {
	config := c.baseTLS()
	config.ClientCAs = c.Authority
	admission := newAdmission(c.TokenKey, c.Seat)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if admission.redeem(hello.SupportedProtos) {
			hello.Conn.(*inbound).protect()
		} else if !admission.tokenless.Allow() {
			return nil, errBusy
		}
		return nil, nil
	}
	mtls.RequireClientCertificate(config)
	trust := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shown := state.PeerCertificates[0] // TLS itself has demanded one
		if err := trust(state); err != nil {
			return refusal{fmt.Errorf("%w: %w", rights.ErrUntrusted, err), shown}
		} else if seatOf(shown) < 0 { // refused in the handshake, a client that came to the wrong port is told why
			return refusal{errors.New("the certificate is not a replica's"), shown}
		}
		return nil
	}
	for lane := range manifests + 1 {
		config.NextProtos = append(config.NextProtos, lane.protocol())
	}
	return config
}

// identify says which other replica has finished a handshake, and for which lane.
func (c Config) identify(state tls.ConnectionState) (from int, lane Lane, ok bool) {
	from = seatOf(state.PeerCertificates[0])
	for lane <= manifests && lane.protocol() != state.NegotiatedProtocol {
		lane++
	}
	return from, lane, from >= 0 && from != c.Seat && lane <= manifests
}
