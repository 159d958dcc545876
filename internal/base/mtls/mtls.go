// Package mtls bounds the processor time that an unauthenticated client can cost a TLS server. The
// listener for peers passes its TLS configuration to [RequireClientCertificate], and that for clients to
// [RequireAnyCertificate].
package mtls

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"
)

// RequireClientCertificate makes config accept only clients whose certificate was
// signed directly by one of config.ClientCAs. After a successful handshake,
// PeerCertificates[0] has been verified. A VerifyConnection that config already has
// runs afterwards.
//
// It replaces [tls.RequireAndVerifyClientCert], which searches all the certificates
// that the client sends for a chain: 28 KB of them can cost 100 ms. A group has no
// intermediate authorities, so only the first certificate matters. The rest are ignored
// and not refused, because OpenSSL's clients append the authority's own certificate.
func RequireClientCertificate(config *tls.Config) {
	roots, now, next := config.ClientCAs, config.Time, config.VerifyConnection
	if now == nil {
		now = time.Now
	}
	RequireAnyCertificate(config)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// With no roots, Verify would trust the system's.
		if roots == nil || len(state.PeerCertificates) == 0 {
			return errors.New("a certificate from the group's authority is required")
		}
		options := x509.VerifyOptions{Roots: roots, CurrentTime: now(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
		if _, err := state.PeerCertificates[0].Verify(options); err != nil || next == nil {
			return err
		}
		return next(state)
	}
}

// RequireAnyCertificate leaves it to the caller to verify the certificate, in VerifyConnection.
func RequireAnyCertificate(config *tls.Config) {
	config.ClientAuth = tls.RequireAnyClientCert
	// The client chooses the key exchange, and the larger NIST curves cost many times more.
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
}
