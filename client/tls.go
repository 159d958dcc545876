package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
)

// LoadTLS makes a [Config.TLS] from PEM files: the certificate of the group's
// authority, and the client's own certificate and key. Without the first it
// trusts the system's authorities, and without the other two it has no
// identity. The identity is read again for each connection, so a renewed
// certificate needs no restart.
func LoadTLS(authorityFile, certificateFile, keyFile string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	if authorityFile != "" {
		pem, err := userfile.ReadPEM(authorityFile)
		if err != nil {
			return nil, fmt.Errorf("keelhaul: authority's certificate: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("keelhaul: %s holds no PEM certificate", authorityFile)
		}
	}
	if certificateFile == "" && keyFile == "" {
		return config, nil
	}
	certificateFile, keyFile = absolute(certificateFile), absolute(keyFile)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		identity, err := userfile.LoadKeyPair(certificateFile, keyFile)
		if err != nil {
			return nil, fmt.Errorf("keelhaul: client's certificate and key: %w", err)
		}
		return &identity, nil
	}
	if _, err := config.GetClientCertificate(nil); err != nil {
		return nil, err
	}
	config.ClientSessionCache = resumable{}
	return config, nil
}

// withoutHTTP1 takes out the offer that an http.Transport adds to a configuration
// that it shares. A replica serves only JSON to a client that makes it.
func withoutHTTP1(shared *tls.Config) *tls.Config {
	config := shared.Clone()
	config.NextProtos = slices.DeleteFunc(slices.Clone(config.NextProtos), func(name string) bool { return name == "http/1.1" })
	return config
}
