package rights

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"time"
)

// Trusted authorities and roles are lines of the list of revocations, so they travel and last as revocations do.
// Such a line holds all that it stands for, and is a switch: on while its number is odd. Numbers only rise.
const trustLine, roleLine = "trust ", "role "

// IsOn reports whether a switch is on.
func (r *Revocations) IsOn(line string) bool { return r.Below[line]%2 == 1 }

// Switch returns the number that puts a switch on or off. The number follows the clock, so that it
// outranks what another copy of the directory did earlier and this list lacks.
func (r *Revocations) Switch(line string, on bool, now time.Time) uint64 {
	number := max(r.Below[line], 2*uint64(max(now.Unix(), 0)))
	if on != (number%2 == 1) {
		number++
	}
	return number
}

// SerialLine names the switch that revokes one certificate, given its issuer's subject in DER. With no
// issuer it is for any client's certificate with that serial number, and for an authority's unless the number [MayRecur].
func SerialLine(issuer []byte, serial *big.Int) string {
	return hashedLine("serial", serial.Text(16)+" "+string(issuer))
}

// MayRecur reports whether a serial number is so short that several authorities may have given it.
func MayRecur(serial *big.Int) bool { return serial.BitLen() <= 32 }

// A Root is a certificate of an outside authority, with which its clients' chains may end.
type Root struct {
	// Authority is a name that several roots may share. A client keeps its own name across those.
	Authority string
	*x509.Certificate
	// Line names its line in the list.
	Line string
}

// NewRoot returns an authority's root.
func NewRoot(authority string, certificate *x509.Certificate) Root {
	return Root{authority, certificate, trustLine + authority + " " + string(certificate.Raw)}
}

// SignsAs reports whether a certificate has the root's subject and key, as a renewed one does, and so has the same clients.
func (r Root) SignsAs(c *x509.Certificate) bool {
	return bytes.Equal(r.RawSubject, c.RawSubject) && bytes.Equal(r.RawSubjectPublicKeyInfo, c.RawSubjectPublicKeyInfo)
}

// Policy is some of a list's roots and roles, in order of their names.
type Policy struct {
	Roots []Root
	Roles []Role
}

// Policy returns the roots and roles that are on, or those that have been switched off.
func (r *Revocations) Policy(on bool) (p Policy) {
	for line := range r.Below {
		if text, found := strings.CutPrefix(line, trustLine); found && r.IsOn(line) == on {
			authority, raw, _ := strings.Cut(text, " ")
			if certificate, err := x509.ParseCertificate([]byte(raw)); err == nil {
				p.Roots = append(p.Roots, Root{authority, certificate, line})
			}
		} else if text, found := strings.CutPrefix(line, roleLine); found && r.IsOn(line) == on {
			if role := (Role{}); json.Unmarshal([]byte(text), &role) == nil {
				role.checksum = role.sum()
				p.Roles = append(p.Roles, role)
			}
		}
	}
	slices.SortFunc(p.Roots, func(a, b Root) int { return cmp.Compare(a.Line, b.Line) })
	slices.SortFunc(p.Roles, func(a, b Role) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.checksum, b.checksum)) })
	return p
}

// withPolicy decodes the policy that is on, once for all handshakes.
func (r *Revocations) withPolicy() *Revocations {
	r.policy, r.roots, r.formerRoots = r.Policy(true), x509.NewCertPool(), r.Policy(false).Roots
	for _, root := range r.policy.Roots {
		r.roots.AddCert(understood(root.Certificate))
	}
	return r
}

// Issuers adds the trusted roots to the group's own. Clients choose their certificate by these.
func (r *Revocations) Issuers(own *x509.CertPool) *x509.CertPool {
	if len(r.policy.Roots) == 0 {
		return own
	}
	all := own.Clone()
	for _, root := range r.policy.Roots {
		all.AddCert(root.Certificate)
	}
	return all
}

// Trusts reports whether an outside authority has a root.
func (r *Revocations) Trusts(authority string) bool {
	return slices.ContainsFunc(r.policy.Roots, func(root Root) bool { return root.Authority == authority })
}

// RolesOf names the roles that match an authority's client.
func (r *Revocations) RolesOf(authority, name string) (roles []string) {
	for _, role := range r.policy.Roles {
		if role.matches(authority, name) {
			roles = append(roles, role.Name)
		}
	}
	return roles
}
