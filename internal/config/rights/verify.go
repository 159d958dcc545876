package rights

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Why a chain does not verify, besides the reasons of [Revocations.IdentityOf].
var (
	ErrMissing = errors.New("the client has shown no certificate")
	ErrExpired = errors.New("the client's certificate is outside its dates")
)

// maxIntermediates bounds the signatures that a stranger can have checked.
const maxIntermediates = 4

// Verify checks the certificates that a client has sent, against the group's authority and the
// trusted roots. It passes one that is revoked, so that the client can be told that in words.
func (r *Revocations) Verify(sent []*x509.Certificate, own *x509.CertPool, now time.Time) (*Credential, error) {
	// With no roots, x509 would trust the system's.
	if len(sent) == 0 || own == nil {
		return nil, ErrMissing
	}
	// The group's authority dates nothing ahead on purpose, so only the end of a certificate's time counts.
	_, err := sent[0].Verify(forClient(own, nil, onceValid(now, sent[0])))
	if err == nil {
		return OwnCredential(sent[0]), nil
	}
	var c *Credential
	if len(r.policy.Roots) > 0 {
		c, err = r.verifyOutside(sent, now)
	}
	if invalid, is := errors.AsType[x509.CertificateInvalidError](err); is && invalid.Reason == x509.Expired {
		err = fmt.Errorf("%w: for %.64q, %s", ErrExpired, invalid.Cert.Subject.CommonName, invalid.Detail)
	} else if _, is := errors.AsType[x509.UnknownAuthorityError](err); is {
		err = fmt.Errorf("%w, or lacks its intermediates: %w", ErrUntrusted, err)
	}
	return c, err
}

func forClient(roots, intermediates *x509.CertPool, now time.Time) x509.VerifyOptions {
	return x509.VerifyOptions{Roots: roots, Intermediates: intermediates, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
}

func onceValid(now time.Time, certificate *x509.Certificate) time.Time {
	if now.Before(certificate.NotBefore) {
		return certificate.NotBefore
	}
	return now
}

func (r *Revocations) verifyOutside(sent []*x509.Certificate, now time.Time) (*Credential, error) {
	intermediates, slow := x509.NewCertPool(), r.provesSlow(now)
	vouched := r.vouchedFor(sent[1:])
	for _, certificate := range vouched {
		intermediates.AddCert(understood(certificate))
	}
	if slow {
		for _, certificate := range sent {
			now = onceValid(now, certificate)
		}
	}
	chains, err := sent[0].Verify(forClient(r.roots, intermediates, now))
	if err == nil {
		err = CheckKey(sent[0].PublicKey)
	}
	if usage := sent[0].KeyUsage; err == nil && usage != 0 && usage&x509.KeyUsageDigitalSignature == 0 {
		err = errors.New("its key usage lacks digitalSignature")
	}
	if err != nil {
		return nil, err
	}
	var revoked *Credential
	err = ErrUntrusted
	for _, root := range r.policy.Roots {
		for _, chain := range chains {
			if !root.Equal(chain[len(chain)-1]) || r.leavesAuthority(root, chain) {
				continue
			}
			above := r.above(root, vouched)
			if err = checkSubjects(slices.Concat(chain, above)); err != nil {
				continue
			}
			c := r.outsideCredential(root, chain, above)
			if _, err = r.IdentityOf(c); err == nil {
				return c, nil
			} else if err == ErrRevoked {
				revoked = c
			}
		}
	}
	if revoked != nil {
		return revoked, nil
	}
	return nil, err
}

// leavesAuthority reports whether a chain passes through what is or was trusted under another name than its root's.
func (r *Revocations) leavesAuthority(root Root, chain []*x509.Certificate) bool {
	return slices.ContainsFunc(slices.Concat(r.policy.Roots, r.formerRoots), func(other Root) bool {
		return other.Authority != root.Authority && slices.ContainsFunc(chain[:len(chain)-1], other.SignsAs)
	})
}

// above returns the known certificates from which a trusted intermediate descends. To revoke one revokes it too.
func (r *Revocations) above(root Root, vouched []*x509.Certificate) (ancestors []*x509.Certificate) {
	known := slices.Clone(vouched)
	for _, other := range slices.Concat(r.policy.Roots, r.formerRoots) {
		known = append(known, other.Certificate)
	}
	for top := root.Certificate; !bytes.Equal(top.RawIssuer, top.RawSubject); {
		i := slices.IndexFunc(known, func(c *x509.Certificate) bool { return signedBy(top, c) })
		if i < 0 {
			break
		}
		top = known[i]
		ancestors, known = append(ancestors, top), slices.Delete(known, i, i+1)
	}
	return ancestors
}

// Orphans returns the trusted intermediates that descend from an unknown authority, other than one with a certain subject.
// If a certificate that this has issued is revoked, the list cannot tell whether they descend from that.
func (r *Revocations) Orphans(subject []byte) (orphans []Root) {
	for _, root := range r.policy.Roots {
		line := append([]*x509.Certificate{root.Certificate}, r.above(root, nil)...)
		top := line[len(line)-1]
		if !bytes.Equal(top.RawIssuer, top.RawSubject) && !slices.ContainsFunc(line, func(c *x509.Certificate) bool {
			return bytes.Equal(c.RawIssuer, subject) || bytes.Equal(c.RawSubject, subject)
		}) {
			orphans = append(orphans, root)
		}
	}
	return orphans
}

func signedBy(c, issuer *x509.Certificate) bool {
	return bytes.Equal(c.RawIssuer, issuer.RawSubject) && c.CheckSignatureFrom(issuer) == nil
}

// provesSlow reports whether a time is well before the signing of some root's line. Clocks that a
// blackout has set back would otherwise find every certificate too new.
func (r *Revocations) provesSlow(now time.Time) bool {
	return slices.ContainsFunc(r.policy.Roots, func(root Root) bool {
		return now.Add(time.Hour).Unix() < int64(r.Below[root.Line]/2)
	})
}

// vouchedFor returns those of some certificates, in any order, that descend from a trusted root. It goes from
// the roots down, so that it computes with no key of a stranger's choice. Package x509 goes the other way.
func (r *Revocations) vouchedFor(sent []*x509.Certificate) []*x509.Certificate {
	var trusted []*x509.Certificate
	for _, root := range r.policy.Roots {
		trusted = append(trusted, root.Certificate)
	}
	left := slices.DeleteFunc(slices.Clone(sent), func(c *x509.Certificate) bool { return slices.ContainsFunc(trusted, c.Equal) })
	left = left[:min(len(left), maxIntermediates)]
	for i := 0; i < len(trusted); i++ {
		left = slices.DeleteFunc(left, func(c *x509.Certificate) bool {
			signed := signedBy(c, trusted[i])
			if signed {
				trusted = append(trusted, c)
			}
			return signed
		})
	}
	return trusted[len(r.policy.Roots):]
}

// CheckKey refuses a client's public key that is weak, or that TLS cannot use.
func CheckKey(key any) error {
	switch key := key.(type) {
	case ed25519.PublicKey:
		return nil
	case *ecdsa.PublicKey:
		if key.Params().BitSize >= 256 {
			return nil
		}
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); bits >= 2048 && bits <= 8192 {
			return nil
		}
	}
	return errors.New("its key must be RSA of 2048 to 8192 bits, ECDSA on P-256, P-384 or P-521, or Ed25519")
}
