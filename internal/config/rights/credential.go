package rights

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"
)

// Why a list gives a credential no identity.
var (
	ErrRevoked   = errors.New("the client's certificate has been revoked")
	ErrUntrusted = errors.New("the client's certificate is not from a trusted authority")
	ErrNoRole    = errors.New("no role matches the client's name")
	errCorrupt   = errors.New("a role or a credential is corrupt in memory")
)

// A Credential is what matters of a client's chain of certificates, once that has been verified.
type Credential struct {
	// Identity is what the certificate may claim. For an outside authority's that is only a name, which
	// ends with "@" and the authority's, so that it is never one of the group's own.
	Identity
	// Serial is in hexadecimal, as OpenSSL prints it. It and Issuer are for people.
	Serial, Issuer string
	// Expires is when the first certificate of the chain does, and Due is when one should have been renewed.
	Expires, Due time.Time

	// root is the line of its outside root, if it has one, and revokers are the switches that revoke it. For bars, see bars.go.
	root           string
	revokers, bars []string
	checksum       uint64
}

// OwnCredential is for a certificate that the group's authority has signed.
func OwnCredential(certificate *x509.Certificate) *Credential {
	return (&Credential{Identity: Of(certificate)}).complete([]*x509.Certificate{certificate})
}

func (r *Revocations) outsideCredential(root Root, chain, above []*x509.Certificate) *Credential {
	name := chain[0].Subject.CommonName
	c := &Credential{Identity: Identity{Name: name + "@" + root.Authority}, root: root.Line, bars: r.barLines(name, root.Authority)}
	for _, link := range above {
		c.dependOn(link, false)
	}
	return c.complete(chain)
}

// dependOn has the revocation of a certificate revoke the credential.
func (c *Credential) dependOn(link *x509.Certificate, isLeaf bool) {
	if isLeaf || !MayRecur(link.SerialNumber) {
		c.revokers = append(c.revokers, SerialLine(nil, link.SerialNumber))
	}
	c.revokers = append(c.revokers, SerialLine(link.RawIssuer, link.SerialNumber))
}

func (c *Credential) complete(chain []*x509.Certificate) *Credential {
	const longestWarning = 30 * 24 * time.Hour
	leaf := chain[0]
	c.Serial, c.Issuer, c.Expires, c.Due = SerialText(leaf.SerialNumber), leaf.Issuer.CommonName, leaf.NotAfter, leaf.NotAfter
	for _, link := range chain {
		c.dependOn(link, link == leaf)
		if link.NotAfter.Before(c.Expires) {
			c.Expires = link.NotAfter
		}
		if due := link.NotAfter.Add(-min(link.NotAfter.Sub(link.NotBefore)/5, longestWarning)); due.Before(c.Due) {
			c.Due = due
		}
	}
	c.checksum = c.sum()
	return c
}

// SerialText returns a serial number as OpenSSL prints it.
func SerialText(serial *big.Int) string {
	digits := fmt.Sprintf("%X", serial)
	return strings.Repeat("0", len(digits)%2) + digits
}

func (c *Credential) sum() uint64 {
	return sumOf(c.Sum()+uint64(c.Expires.Unix()), []string{c.root}, c.revokers, c.bars)
}

// IdentityOf returns who a credential's holder is and what it may do, by this list.
func (r *Revocations) IdentityOf(c *Credential) (Identity, error) {
	if c.sum() != c.checksum {
		return Identity{}, errCorrupt
	}
	id, name, authority := c.Identity, c.Name, Own
	if c.root != "" {
		at := strings.LastIndex(name, "@")
		name, authority = name[:at], name[at+1:]
	}
	unfit := CheckName(name)
	switch {
	case c.root != "" && unfit != nil:
		return Identity{}, fmt.Errorf("%w: %w", ErrNoRole, unfit)
	case r.Revokes(&id) || slices.ContainsFunc(c.revokers, r.IsOn) || r.barred(c.bars):
		return Identity{}, ErrRevoked
	case c.root != "" && !r.IsOn(c.root):
		return Identity{}, ErrUntrusted
	case id.HasRights() || unfit != nil:
		return id, nil
	}
	for i := range r.policy.Roles {
		if role := &r.policy.Roles[i]; role.sum() != role.checksum {
			return Identity{}, errCorrupt
		} else if role.matches(authority, name) {
			role.Give(&id, name)
		}
	}
	// An outside authority may serve a whole company, whose laptops have no business here.
	if c.root != "" && !id.HasRights() {
		return Identity{}, ErrNoRole
	}
	return id, nil
}

// A Listing is a certificate as `keelhaul cert list --json` shows it.
type Listing struct {
	Name   string `json:"name"`
	Serial string `json:"serial"`
	Issuer string `json:"issuer"`
	// Expires is in the year 9999 for a certificate that never does.
	Expires time.Time `json:"expires"`
	State   State     `json:"state"`
	All     bool      `json:"all,omitempty"`
	Grant
	// For has the beginnings of the names that a gateway may speak for.
	For []string `json:"gateway_for,omitempty"`
}

// State says whether a certificate is served.
type State string

// The states of a certificate.
const (
	Good    State = "good"
	Expired State = "expired"
	Revoked State = "revoked"
)

// Describe returns a credential's state and rights.
func (r *Revocations) Describe(c *Credential, now time.Time) Listing {
	id, err := r.IdentityOf(c)
	state := Good
	if err != nil {
		id, state = c.Identity, Revoked
	} else if now.After(c.Expires) {
		state = Expired
	}
	return Listing{c.Name, c.Serial, c.Issuer, c.Expires, state, id.All, Grant{id.Read, id.Write}, id.For}
}
