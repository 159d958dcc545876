package config

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/peer"
)

// Credentials are the contents of a replica's keys directory.
type Credentials struct {
	Secret            [32]byte // shared by the group's replicas, and by no client
	Authority         *x509.CertPool
	AuthorityKey      *ecdsa.PublicKey
	PeerCertificate   tls.Certificate
	ServerCertificate tls.Certificate
	// Dir is where they are read again from, so that a renewal needs no restart.
	Dir string
}

// renewed returns a function that gives one of the certificates as it is on disk now,
// or was a second ago. While the files are half copied or wrong, it gives the last good one.
func (c *Config) renewed(pick func(*Credentials) *tls.Certificate) func() *tls.Certificate {
	var mutex sync.Mutex
	var read time.Time
	latest := c.Credentials
	return func() *tls.Certificate {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(read).Abs() > time.Second {
			read = time.Now()
			if loaded, err := loadCredentials(c.Dir, c); err == nil && loaded.AuthorityKey.Equal(c.AuthorityKey) {
				latest = loaded
			}
		}
		return new(*pick(&latest))
	}
}

// InstalledRevocations returns the list among the credentials, if there is one.
func (c *Credentials) InstalledRevocations() []byte {
	signed, _ := os.ReadFile(filepath.Join(c.Dir, revokedFile))
	return signed
}

// PeerConfig is what peer.Start needs.
func (c *Config) PeerConfig() peer.Config {
	config := peer.Config{Seat: c.Seat, Certificate: c.PeerCertificate, Authority: c.Authority}
	config.Renewed = c.renewed(func(c *Credentials) *tls.Certificate { return &c.PeerCertificate })
	config.Moved = func(seat int) (string, bool) {
		address := c.Current(seat).Peer
		return address, address != c.Replicas[seat].Peer
	}
	for _, r := range c.Replicas {
		config.Addresses = append(config.Addresses, r.Peer)
	}
	return config
}

// ServerTLS is for the client port, or nil if that speaks plain text. Clients
// must show a certificate from the group's authority.
func (c *Config) ServerTLS() *tls.Config {
	if !c.ClientsNeedTLS() {
		return nil
	}
	renewed := c.renewed(func(c *Credentials) *tls.Certificate { return &c.ServerCertificate })
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return renewed(), nil },
		ClientAuth:     tls.RequireAndVerifyClientCert,
		ClientCAs:      c.Authority,
		NextProtos:     []string{"h2", "http/1.1"},
	}
}

func loadCredentials(keys string, c *Config) (loaded Credentials, err error) {
	text, err := os.ReadFile(filepath.Join(keys, "secret"))
	if err != nil {
		return loaded, err
	}
	secret, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(secret) != len(loaded.Secret) {
		return loaded, fmt.Errorf("%s is not 64 hexadecimal digits", filepath.Join(keys, "secret"))
	}
	loaded.Secret, loaded.Authority = [32]byte(secret), x509.NewCertPool()
	if text, err = os.ReadFile(filepath.Join(keys, "ca.crt")); err != nil {
		return loaded, err
	}
	if !loaded.Authority.AppendCertsFromPEM(text) {
		return loaded, fmt.Errorf("%s holds no certificate", filepath.Join(keys, "ca.crt"))
	}
	if loaded.PeerCertificate, err = loadPair(keys, "peer"); err != nil {
		return loaded, err
	}
	leaf := loaded.PeerCertificate.Leaf
	if leaf.Issuer.CommonName != authorityName(c.Group) {
		return loaded, fmt.Errorf("%s belongs to another group", keys)
	}
	options := x509.VerifyOptions{Roots: loaded.Authority, DNSName: peer.CertificateName(c.Seat), CurrentTime: leaf.NotBefore}
	chains, err := leaf.Verify(options)
	if err != nil {
		return loaded, fmt.Errorf("%s is not %s's: %w", keys, c.Name, err)
	}
	authority := chains[0][len(chains[0])-1]
	if loaded.AuthorityKey, _ = authority.PublicKey.(*ecdsa.PublicKey); loaded.AuthorityKey == nil {
		return loaded, fmt.Errorf("%s was not made by `keelhaul init`", filepath.Join(keys, "ca.crt"))
	}
	loaded.Dir = keys
	loaded.ServerCertificate, err = loadPair(keys, "server")
	return loaded, err
}

func loadPair(keys, name string) (tls.Certificate, error) {
	stem := filepath.Join(keys, name)
	pair, err := tls.LoadX509KeyPair(stem+".crt", stem+".key")
	if err != nil {
		return pair, fmt.Errorf("%s.crt and .key: %w", stem, err)
	}
	return pair, nil
}
