package config

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Credentials are the contents of a replica's keys directory.
type Credentials struct {
	Secret            [32]byte     // the group's first, shared by its replicas and by no client; a manifest has any later ones
	HashKey           checksum.Key // names the group's data; shared likewise, and never replaced
	Authority         *x509.CertPool
	AuthorityKey      *ecdsa.PublicKey
	PeerCertificate   tls.Certificate
	ServerCertificate tls.Certificate
	Dir               string // the keys directory

	succession  uint8
	identity    identity
	revocations []byte
	// listed is that list decoded, and spareListed is the one in the authority's spare copy.
	listed, spareListed *rights.Revocations
}

// InstalledRevocations returns the list among the credentials, if there is one.
func (c *Config) InstalledRevocations() []byte { return c.latest.Load().revocations }

// PeerConfig is what peer.Start needs.
func (c *Config) PeerConfig() transport.Config {
	config := transport.Config{Seat: c.Seat, Certificate: c.PeerCertificate, Authority: c.Authority, Roll: peerRoll{c}}
	config.TokenKey = func() []byte { return c.Manifest().Secret(c.Secret[:]) }
	config.Renewed = func() *tls.Certificate { return new(c.latest.Load().PeerCertificate) }
	config.Revoked = func(peer *rights.Identity) bool {
		latest := c.latest.Load()
		return latest.listed.Proves(peer) || latest.spareListed.Proves(peer)
	}
	config.Address = func(seat int) string { return c.Current(seat).Peer }
	return config
}

// ServerTLS is for the client port, or nil if that speaks plain text. Clients
// must show a certificate from the group's authority.
func (c *Config) ServerTLS() *tls.Config {
	if !c.ClientsNeedTLS() {
		return nil
	}
	return ClientPortTLS(c.Authority, func() *tls.Certificate { return new(c.latest.Load().ServerCertificate) })
}

// ClientPortTLS is for the client port of a replica or a gateway.
func ClientPortTLS(authority *x509.CertPool, own func() *tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own(), nil },
		ClientAuth:     tls.RequireAndVerifyClientCert,
		ClientCAs:      authority,
		NextProtos:     []string{"h2", "http/1.1"},
	}
}

// keyNames are the files of a keys directory, besides the spare copy. Only the
// list of revocations is optional.
var keyNames = []string{"ca.crt", hashKeyFile, "peer.crt", "peer.key", "secret", "server.crt", "server.key", revokedFile}

// keyFiles holds those files by name. A file that cannot be read is left out.
type keyFiles map[string][]byte

func readKeys(dir string) keyFiles {
	files := keyFiles{}
	for _, name := range keyNames {
		if content, err := readFile(filepath.Join(dir, name)); err == nil && len(content) > 0 {
			if name != revokedFile { // which is not text
				content = userfile.Lines(content)
			}
			files[name] = content
		}
	}
	return files
}

// loadCredentials sets c.Credentials from the files in c.Dir, and returns the files
// that it used. If they do not verify, it replaces as few as it can by their good
// copies, and reports those as damaged. So a renewal, which verifies, takes effect
// even while another file is damaged.
func (c *Config) loadCredentials(good keyFiles) (used keyFiles, firstErr error) {
	installed := readKeys(c.Dir)
	var missing, changed []string
	for _, name := range keyNames {
		if installed[name] == nil && good[name] != nil {
			missing = append(missing, name)
		} else if !bytes.Equal(installed[name], good[name]) {
			changed = append(changed, name)
		}
	}
	for _, replaced := range subsets(changed) {
		used, replaced = maps.Clone(installed), append(replaced, missing...)
		for _, name := range replaced {
			if delete(used, name); good[name] != nil {
				used[name] = good[name]
			}
		}
		loaded, err := used.verify()
		if firstErr = cmp.Or(firstErr, err); err != nil {
			continue
		}
		for _, name := range replaced {
			reason := "it is missing, empty or unreadable"
			if installed[name] != nil {
				reason = "it differs from the spare copy, and does not agree with what the authority signed"
			}
			c.Damage = append(c.Damage, Damage{filepath.Join(c.Dir, name), reason})
		}
		loaded.Dir = c.Dir
		c.Credentials = loaded
		return used, nil
	}
	return nil, firstErr
}

// subsets returns every subset of a few names, smallest first.
func subsets(names []string) [][]string {
	all := [][]string{nil}
	for _, name := range names {
		for _, subset := range all {
			all = append(all, append(slices.Clone(subset), name))
		}
	}
	slices.SortStableFunc(all, func(a, b []string) int { return len(a) - len(b) })
	return all
}

// verify checks every bit of the files. The certificates and the revocations bear the
// authority's signature, each key must match its certificate, and the peer certificate
// has fingerprints of the secret and the hash key. Parsers overlook some bits, so each file must also be
// exactly as the authority would write it.
func (f keyFiles) verify() (loaded Credentials, err error) {
	var peerErr, serverErr error
	loaded.PeerCertificate, peerErr = f.pair("peer")
	loaded.ServerCertificate, serverErr = f.pair("server")
	if err := cmp.Or(peerErr, serverErr); err != nil {
		return loaded, err
	}
	if loaded.identity, err = f.signedIdentity(); err != nil {
		return loaded, err
	}
	var ok bool
	if loaded.Secret, ok = f.secret("secret"); !ok || fingerprint(loaded.Secret) != loaded.identity.secret {
		return loaded, errors.New("secret is not the one that peer.crt was signed for")
	}
	hashKey, ok := f.secret(hashKeyFile)
	if ok {
		loaded.succession, ok = successionOf(loaded.identity.group, hashKey[:])
	}
	if !ok {
		return loaded, errors.New(hashKeyFile + " is damaged, or belongs to another group")
	}
	loaded.HashKey = checksum.NewKey(hashKey)
	authority, err := f.signedCertificate("ca.crt")
	if err != nil {
		return loaded, err
	}
	if loaded.AuthorityKey, _ = authority.PublicKey.(*ecdsa.PublicKey); loaded.AuthorityKey == nil {
		return loaded, errors.New("ca.crt was not made by `keelhaul init`")
	}
	loaded.Authority = x509.NewCertPool()
	loaded.Authority.AddCert(authority)
	server, err := f.signedCertificate("server.crt")
	if err != nil {
		return loaded, err
	}
	if name := nameOf(loaded.identity.seat); server.Subject.CommonName != name {
		return loaded, fmt.Errorf("peer.crt is %s's, but server.crt is not", name)
	}
	loaded.revocations = f[revokedFile]
	if loaded.listed, err = rights.OpenRevocations(loaded.revocations, loaded.AuthorityKey); err != nil {
		return loaded, fmt.Errorf("%s: %w", revokedFile, err)
	}
	return loaded, nil
}

func (f keyFiles) secret(name string) (secret [32]byte, ok bool) {
	decoded, _ := hex.DecodeString(strings.TrimSpace(string(f[name])))
	copy(secret[:], decoded)
	return secret, string(f[name]) == fmt.Sprintf("%x\n", secret)
}

func (f keyFiles) signedIdentity() (identity, error) {
	certificate, err := f.signedCertificate("peer.crt")
	if err != nil {
		return identity{}, err
	}
	return identityIn(certificate)
}

// generation is that of the peer certificate, or 0 if that is damaged.
func (f keyFiles) generation() uint64 {
	certificate, err := f.signedCertificate("peer.crt")
	if err != nil {
		return 0
	}
	return rights.Of(certificate).Generation
}

// signedCertificate returns a certificate if the key in ca.crt has signed it.
func (f keyFiles) signedCertificate(name string) (*x509.Certificate, error) {
	authority, authorityErr := f.certificate("ca.crt")
	certificate, err := f.certificate(name)
	if err = cmp.Or(authorityErr, err); err != nil {
		return nil, err
	}
	if err := certificate.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("%s is not signed by ca.crt: %w", name, err)
	}
	return certificate, nil
}

func (f keyFiles) certificate(name string) (*x509.Certificate, error) {
	if block, _ := pem.Decode(f[name]); block != nil {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err == nil && bytes.Equal(f[name], issued{certificate: certificate}.certificatePEM()) {
			return certificate, nil
		}
	}
	return nil, fmt.Errorf("%s is missing, unreadable or damaged", name)
}

func (f keyFiles) pair(name string) (tls.Certificate, error) {
	pair, err := tls.X509KeyPair(f[name+".crt"], f[name+".key"])
	if key, isOurs := pair.PrivateKey.(*ecdsa.PrivateKey); err == nil && isOurs {
		if written, err := (issued{key: key}).keyPEM(); err == nil && bytes.Equal(f[name+".key"], written) {
			return pair, nil
		}
	}
	return pair, fmt.Errorf("%s.crt or %[1]s.key is missing, unreadable or damaged", name)
}

func loadPair(keys, name string) (tls.Certificate, error) {
	stem := filepath.Join(keys, name)
	pair, err := userfile.LoadKeyPair(stem+".crt", stem+".key")
	if err != nil {
		return pair, fmt.Errorf("%s.crt and .key: %w", stem, err)
	}
	return pair, nil
}
