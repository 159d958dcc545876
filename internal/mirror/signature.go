package mirror

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Checksums show only accidents, and anybody can encrypt to a public key. So a mirror signs each label, and the SHA-256 of its
// body, with its certificate's key. A label names the one before it, so signed frames cannot be left out or put in another order.
// The certificate is in the first label of each base, and in the first after each start.

// largestSigner leaves room in a label.
const largestSigner = largestLabel / 2

// ErrUnsigned is wrapped by the error for a frame whose signature is demanded, and is missing or wrong.
var ErrUnsigned = errors.New("whoever can write to the mirror's directory may have forged it")

// A Reader has what it takes to open frames. Nil opens those that are not encrypted, whoever wrote them.
type Reader struct {
	Identities []age.Identity
	// If Authorities is set, each frame must be signed by a client of theirs that may read every key.
	Authorities *x509.CertPool

	// signers has the certificates that have been checked.
	signers sync.Map
}

func (r *Reader) identities() []age.Identity {
	if r == nil {
		return nil
	}
	return r.Identities
}

// CheckSigner returns an error unless a [Reader] would take a certificate's signatures. Its dates do not count, since files outlast it.
func CheckSigner(certificate *x509.Certificate, authorities *x509.CertPool) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: authorities, CurrentTime: certificate.NotBefore, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if id := rights.Of(certificate); err != nil || len(certificate.Raw) > largestSigner || !id.Allows(&pb.Request{Op: &pb.Request_Mirror{}}) {
		return fmt.Errorf("the certificate of %.64q is not one of the group's own authority that names the right to read all keys", id.Name)
	}
	return nil
}

func signed(head, body []byte) []byte {
	sum := sha256.Sum256(body)
	return slices.Concat([]byte("keelhaul mirror frame\n"), sum[:], head)
}

func algorithmOf(certificate *x509.Certificate) (x509.SignatureAlgorithm, crypto.Hash) {
	switch certificate.PublicKeyAlgorithm {
	case x509.Ed25519:
		return x509.PureEd25519, 0
	case x509.RSA:
		return x509.SHA256WithRSA, crypto.SHA256
	}
	return x509.ECDSAWithSHA256, crypto.SHA256
}

// sign returns an encoded label with a signature as its last field.
func sign(head, body []byte, signer *tls.Certificate) ([]byte, error) {
	if signer == nil {
		return head, nil
	}
	_, hash := algorithmOf(signer.Leaf)
	signature, err := crypto.SignMessage(signer.PrivateKey.(crypto.Signer), rand.Reader, signed(head, body), hash)
	field, _ := (&pb.Label{Signature: signature}).MarshalVT()
	return append(head, field...), err
}

func (r *Reader) checkSignature(f *frame) error {
	if r == nil || r.Authorities == nil {
		return nil
	}
	field, _ := (&pb.Label{Signature: f.Signature}).MarshalVT()
	head, isLast := bytes.CutSuffix(f.head, field)
	if len(field) == 0 || !isLast {
		return fmt.Errorf("%s is not signed, so %w", f.path, ErrUnsigned)
	}
	known, found := r.signers.Load(string(f.signer))
	if !found {
		certificate, err := x509.ParseCertificate(f.signer)
		if err == nil {
			err = CheckSigner(certificate, r.Authorities)
		}
		if err != nil {
			return fmt.Errorf("%s: %w, so %w", f.path, err, ErrUnsigned)
		}
		known, _ = r.signers.LoadOrStore(string(f.signer), certificate)
	}
	certificate := known.(*x509.Certificate)
	if algorithm, _ := algorithmOf(certificate); certificate.CheckSignature(algorithm, signed(head, f.body), f.Signature) != nil {
		return fmt.Errorf("%s has a wrong signature, so %w", f.path, ErrUnsigned)
	}
	return nil
}
