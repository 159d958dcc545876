package config

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Authority issues and revokes a group's certificates. It lives in the directory
// that Init made, on the operator's machine, and no replica ever has its key.
//
//	authority/ca.key, ca.crt
//	authority/issued/NAME.crt   each client's certificates, the latest first
//	authority/revoked           the signed list, of which keys/rN/revoked are copies
//	authority/manifest          the latest manifest, of which keys/rN/manifest are copies: see seats.go
//	authority/reserves          see reserves.go
//	authority/unfinished        with secret-stolen: see unfinished.go
//	keys/NAME/                  what is handed to a client or a replica
type Authority struct {
	// Group is one replica's configuration, without credentials.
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
	group, err := LoadGroup(dir)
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

// Replica returns the identity in a seat's latest peer certificate. If the directory has none, as when another copy of it
// has added the member, the generation is the site's first.
func (a *Authority) Replica(seat int) rights.Identity {
	keys := a.Keys(nameOf(seat))
	id := rights.Identity{Name: PeerName(seat), Generation: readKeys(keys).generation()}
	if a.Group != nil { // It is nil while Init makes the group.
		id.Generation = max(id.Generation, a.Group.FirstGeneration())
	}
	if original := readSpare(filepath.Join(keys, SpareFile)); original != nil {
		id.Generation = max(id.Generation, original.Keys.generation())
	}
	return id
}

// RenewReplica gives a replica new keys, for the identity that it had. The certificate
// that it shows clients names the host in its configuration, and the others that [RenewedHosts] returns.
func (a *Authority) RenewReplica(seat int, hosts []string, forget ...string) error {
	if member, listed := a.Group.Manifest().Member(protocol.Seat(seat)); listed {
		if err := a.supply(member); err != nil {
			return err
		}
	}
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
	host, _ := hostOf(c.own().Client)
	accepted := decodeSpare(c.source.accepted)
	shown, err := accepted.Keys.certificate("server.crt")
	if err == nil {
		hosts, err = RenewedHosts(shown, hosts, forget)
	}
	if err != nil {
		return err
	}
	var w writer
	w.keepError(os.MkdirAll(a.Keys(c.Name), 0o700))
	a.writeKeys(&w, c.identity, accepted.Keys, accepted.Config, append(hosts, host)...)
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

// SignList signs the union of some lines, and writes nothing.
func (a *Authority) SignList(lines ...map[string]uint64) (*rights.Revocations, error) {
	return rights.SignRevocations(rights.Union(lines...), a.self.key)
}

// Revoke adds to the list all that some others have, and writes it to the authority's
// directory and to each replica's. It is for the caller to tell the running group.
func (a *Authority) Revoke(more ...map[string]uint64) (*rights.Revocations, error) {
	list, err := a.Revocations()
	if err != nil {
		return nil, err
	}
	if list, err = a.SignList(append(more, list.Below)...); err != nil {
		return nil, err
	}
	var w writer
	w.write(filepath.Join(a.dir, "authority", revokedFile), list.Signed, 0o644)
	for _, member := range a.Group.Members() {
		w.write(filepath.Join(a.Keys(member.Seat.String()), revokedFile), list.Signed, 0o644)
		// Or damage to that file would bring an earlier list back.
		path := filepath.Join(a.Keys(member.Seat.String()), SpareFile)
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
	return a.TLSWith(role, rights.Identity{All: true})
}

// TLSWith is TLSAs with only the rights of an identity, whose name it ignores.
func (a *Authority) TLSWith(role string, id rights.Identity) (*tls.Config, error) {
	id.Name = "the " + role
	made, err := issue(a.self, clientTemplate(&id))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.self.certificate)
	certificate := tls.Certificate{Certificate: [][]byte{made.certificate.Raw}, PrivateKey: made.key}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, Certificates: []tls.Certificate{certificate}}, nil
}

// TLSTo is TLS for one replica, for which no thief of its earlier keys can answer. It calls reached when that replica has.
func (a *Authority) TLSTo(member manifest.Member, reached func()) (*tls.Config, error) {
	seat := int(member.Seat)
	security, err := a.TLS()
	revoked, failure := a.Revocations()
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	security.VerifyConnection = func(state tls.ConnectionState) error {
		shown := rights.Of(state.PeerCertificates[0])
		if shown.Generation < a.Group.FirstGeneration() {
			return errors.New("its certificate is of an earlier site")
		}
		other := shown.Name != nameOf(seat) || tenureIn(state.PeerCertificates[0]) != member.Tenure
		if other || revoked.Revokes(&rights.Identity{Name: PeerName(seat), Generation: shown.Generation}) {
			return errors.New("its certificate is revoked, or another replica's")
		}
		reached()
		return nil
	}
	return security, nil
}

// Post makes a call in HTTP on a member's client port, and has the reply read if the call succeeds.
func (a *Authority) Post(ctx context.Context, to manifest.Member, path string, body []byte, read func(io.Reader) error) error {
	security, err := a.TLSTo(to, func() {})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.Group.URL(a.Group.AddressesOf(to).Client)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: security, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 256)) // The status is enough without it.
		return fmt.Errorf("it answers %s: %q", response.Status, bytes.TrimSpace(reason))
	}
	return read(response.Body)
}

// Certificate returns the authority's own.
func (a *Authority) Certificate() *x509.Certificate { return a.self.certificate }

// Signer returns the authority's key, for its orders.
func (a *Authority) Signer() crypto.Signer { return a.self.key }

// Seat returns the seat of the member with a name, or -1.
func (a *Authority) Seat(name string) int {
	if seat := SeatNamed(name); a.Group.Current(seat) != (Addresses{}) {
		return seat
	}
	return -1
}
