package config

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Authority issues and revokes a group's certificates. It lives in the directory
// that Init made, on the operator's machine, and no replica ever has its key.
//
//	authority/ca.key, ca.crt
//	authority/issued/NAME.crt   each client's certificates, the latest first
//	authority/revoked           the signed list, of which keys/rN/revoked are copies
//	authority/unsent/NAME.mark  marks a client's revocation that the group may lack: see unsent.go
//	keys/NAME/                  what is handed to a client or a replica
type Authority struct {
	// Group is the first replica's configuration, without credentials.
	Group *Config
	dir   string
	self  issued
}

// revokedFile is the name of the list of revocations.
const revokedFile = "revoked"

// OpenAuthority opens a group's directory.
func OpenAuthority(dir string) (*Authority, error) {
	pair, err := loadPair(filepath.Join(dir, "authority"), "ca")
	key, isOurs := pair.PrivateKey.(*ecdsa.PrivateKey)
	if err != nil || !isOurs {
		return nil, fmt.Errorf("%w; give --dir the directory that `keelhaul init` made", cmp.Or(err, errors.New("the authority's key is of an unknown kind")))
	}
	group, err := LoadPublic(Path(dir, 0))
	return &Authority{Group: group, dir: dir, self: issued{pair.Leaf, key}}, err
}

// Lock waits until no other process has the lock. Issue and Revoke each read a file and replace it.
func (a *Authority) Lock() (unlock func(), err error) {
	file, err := os.OpenFile(filepath.Join(a.dir, "authority", "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; err == syscall.EINTR; {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() { file.Close() }, nil
}

// Keys returns the directory of a client's or a replica's credentials.
func (a *Authority) Keys(name string) string { return filepath.Join(a.dir, "keys", name) }

func (a *Authority) record(name string) string {
	return filepath.Join(a.dir, "authority", "issued", name+".crt")
}

var (
	clientName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)
	// A smaller group may have clients by the names of the later seats.
	replicaName = regexp.MustCompile(`^[rR][1-9]$`)
)

// maxRightsBytes keeps a certificate well within what a replica reads of a handshake.
const maxRightsBytes = 16 << 10

// ErrUnknownClient means that no certificate was ever issued for a name.
var ErrUnknownClient = errors.New("no certificate has been issued for that name")

// Client returns the identity in a client's latest certificate.
func (a *Authority) Client(name string) (rights.Identity, error) {
	all, err := a.Issued(name)
	if err != nil {
		return rights.Identity{}, err
	}
	return all[0], nil
}

// Issued returns the identity in each certificate that this directory has on record for a client, the latest first.
func (a *Authority) Issued(name string) (all []rights.Identity, err error) {
	if !clientName.MatchString(name) || replicaName.MatchString(name) || a.Seat(strings.ToLower(name)) >= 0 {
		return nil, fmt.Errorf("%q cannot be a client's name: use up to 64 letters, digits, dots, dashes and underscores, and no replica's name", name)
	}
	text, err := userfile.ReadText(a.record(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, ErrUnknownClient)
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", a.record(name), err)
		}
		all = append(all, rights.Of(certificate))
	}
	if err != nil || len(all) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s holds no certificate", a.record(name)))
	}
	return all, nil
}

// Clients returns every client's latest identity, by name.
func (a *Authority) Clients() (all []rights.Identity, err error) {
	entries, err := os.ReadDir(filepath.Dir(a.record("")))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), ".crt"); found {
			id, failure := a.Client(name)
			all, err = append(all, id), errors.Join(err, failure)
		}
	}
	return all, err
}

// Issue gives a client a new key, and a certificate of a later generation. Its
// earlier ones stay good until they are revoked.
func (a *Authority) Issue(id rights.Identity) (rights.Identity, error) {
	latest, err := a.Client(id.Name)
	if err != nil && !errors.Is(err, ErrUnknownClient) {
		return id, err
	}
	revoked, err := a.Revocations()
	if err != nil {
		return id, err
	}
	id.Generation = revoked.Next(&rights.Identity{Name: id.Name, Generation: latest.Generation}, time.Now())
	if len(id.URI().String()) > maxRightsBytes {
		return id, errors.New("that is too many prefixes for one certificate")
	}
	made, err := issue(a.self, clientTemplate(&id))
	if err != nil {
		return id, err
	}
	// The record comes first, so that no certificate gets out that cannot be revoked.
	var w writer
	earlier, _ := userfile.ReadText(a.record(id.Name)) // It has just been read, or is not there.
	if w.write(a.record(id.Name), append(made.certificatePEM(), earlier...), 0o644); w.sync() == nil {
		w.write(filepath.Join(a.Keys(id.Name), "ca.crt"), a.self.certificatePEM(), 0o644)
		w.save(filepath.Join(a.Keys(id.Name), "client"), made)
	}
	return id, w.sync()
}

// Replica returns the identity in a seat's latest peer certificate.
func (a *Authority) Replica(seat int) rights.Identity {
	keys := a.Keys(nameOf(seat))
	id := rights.Identity{Name: PeerName(seat), Generation: readKeys(keys).generation()}
	if original := readSpare(filepath.Join(keys, SpareFile)); original != nil {
		id.Generation = max(id.Generation, original.Keys.generation())
	}
	return id
}

// RenewReplica gives a replica new keys, for the identity that it had. The certificate
// that it shows clients names the host in its configuration, and any others.
func (a *Authority) RenewReplica(seat int, hosts []string) error {
	c, err := Load(Path(a.dir, seat))
	if err != nil {
		return err
	}
	// The new certificate and spare copy would have the settings from before an edit.
	if len(c.Damage) > 0 && c.Damage[0].Path == c.source.path {
		return fmt.Errorf("%s: %s", c.source.path, c.Damage[0].Reason)
	}
	if c.identity.seat != seat || !c.AuthorityKey.Equal(&a.self.key.PublicKey) {
		return fmt.Errorf("%s is not the configuration of %s in this authority's group", Path(a.dir, seat), nameOf(seat))
	}
	revocations, err := a.Revocations()
	if err != nil {
		return err
	}
	host, _ := hostOf(c.Replicas[seat].Client)
	accepted, keys := decodeSpare(c.source.accepted), a.Keys(c.Name)
	generation := revocations.Next(new(a.Replica(seat)), time.Now())
	var w writer
	// The files that do not change are written too, so that a renewal replaces any that is damaged.
	if len(revocations.Signed) > 0 {
		w.write(filepath.Join(keys, revokedFile), revocations.Signed, 0o644)
	}
	w.write(filepath.Join(keys, "ca.crt"), a.self.certificatePEM(), 0o644)
	w.write(filepath.Join(keys, "secret"), accepted.Keys["secret"], 0o600)
	w.write(filepath.Join(keys, hashKeyFile), accepted.Keys[hashKeyFile], 0o600)
	w.issue(filepath.Join(keys, "peer"), a.self, peerTemplate(c.identity, generation))
	w.issue(filepath.Join(keys, "server"), a.self, serverTemplate(seat, generation, append(hosts, host)...))
	w.saveSpare(keys, c.source.path, accepted.Config)
	return w.sync()
}

// Revocations returns the list as the authority last signed it.
func (a *Authority) Revocations() (*rights.Revocations, error) {
	signed, err := os.ReadFile(filepath.Join(a.dir, "authority", revokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return a.Verify(signed)
}

// Verify opens a list that this authority has signed.
func (a *Authority) Verify(signed []byte) (*rights.Revocations, error) {
	return rights.OpenRevocations(signed, &a.self.key.PublicKey)
}

// Revoke adds to the list all that some others have, and writes it to the authority's
// directory and to each replica's. It is for the caller to tell the running group.
func (a *Authority) Revoke(more ...map[string]uint64) (*rights.Revocations, error) {
	list, err := a.Revocations()
	if err != nil {
		return nil, err
	}
	below := maps.Clone(list.Below)
	for _, other := range more {
		for name, generation := range other {
			below[name] = max(below[name], generation)
		}
	}
	if list, err = rights.SignRevocations(below, a.self.key); err != nil {
		return nil, err
	}
	var w writer
	w.write(filepath.Join(a.dir, "authority", revokedFile), list.Signed, 0o644)
	for _, r := range a.Group.Replicas {
		w.write(filepath.Join(a.Keys(r.Name), revokedFile), list.Signed, 0o644)
		// Or damage to that file would bring an earlier list back.
		path := filepath.Join(a.Keys(r.Name), SpareFile)
		if original := readSpare(path); original != nil && original.Keys != nil {
			original.Keys[revokedFile] = list.Signed
			w.write(path, original.encode(), 0o600)
		}
	}
	return list, w.sync()
}

// TLS lets the authority reach its group with all rights, by a key that is never
// written down and a name that no client can have.
func (a *Authority) TLS() (*tls.Config, error) { return a.TLSAs("authority") }

// TLSAs is TLS for one of many roles, which the group tells apart.
func (a *Authority) TLSAs(role string) (*tls.Config, error) {
	made, err := issue(a.self, clientTemplate(&rights.Identity{Name: "the " + role, All: true}))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.self.certificate)
	certificate := tls.Certificate{Certificate: [][]byte{made.certificate.Raw}, PrivateKey: made.key}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, Certificates: []tls.Certificate{certificate}}, nil
}

// TLSTo is TLS for one replica, for which no thief of its earlier keys can answer. It calls reached when that replica has.
func (a *Authority) TLSTo(seat int, reached func()) (*tls.Config, error) {
	security, err := a.TLS()
	revoked, failure := a.Revocations()
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	security.VerifyConnection = func(state tls.ConnectionState) error {
		shown := rights.Of(state.PeerCertificates[0])
		if shown.Name != nameOf(seat) || revoked.Revokes(&rights.Identity{Name: PeerName(seat), Generation: shown.Generation}) {
			return errors.New("its certificate is revoked, or another replica's")
		}
		reached()
		return nil
	}
	return security, nil
}

// Signer returns the authority's key, for its orders.
func (a *Authority) Signer() crypto.Signer { return a.self.key }

// Seat returns the seat of the replica with a name, or -1.
func (a *Authority) Seat(name string) int {
	return slices.IndexFunc(a.Group.Replicas, func(r Replica) bool { return r.Name == name })
}
