// Package rightstest makes the certificates and requests of authorities and devices outside a group.
package rightstest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"time"
)

// A Holder has a key, and a chain of certificates from its own up to a root.
type Holder struct {
	Key   crypto.Signer
	Chain []*x509.Certificate
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// NewKey returns a key on P-256.
func NewKey() *ecdsa.PrivateKey { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

// AsAuthority is an edit for [Holder.Issue].
func AsAuthority(c *x509.Certificate) { c.IsCA, c.BasicConstraintsValid = true, true }

// NewRoot returns an authority that has signed its own certificate.
func NewRoot(name string) Holder { return Holder{}.Issue(name, AsAuthority) }

// Issue signs a certificate that is good from an hour ago for 100 days, unless the edits change that.
func (h Holder) Issue(name string, edits ...func(*x509.Certificate)) Holder {
	key := NewKey()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 0, 100)}
	for _, edit := range edits {
		edit(template)
	}
	parent, signer := template, crypto.Signer(key)
	if h.Key != nil {
		parent, signer = h.Chain[0], h.Key
	}
	made := must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer))))
	return Holder{key, append([]*x509.Certificate{made}, h.Chain...)}
}

// Renew signs another certificate for a holder's name and key.
func (h Holder) Renew(holder Holder) Holder {
	template := *holder.Chain[0]
	template.SerialNumber = nil
	made := must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, &template, h.Chain[0], holder.Key.Public(), h.Key))))
	return Holder{holder.Key, append([]*x509.Certificate{made}, h.Chain...)}
}

// ChainPEM returns the file of its certificates.
func (h Holder) ChainPEM() (text []byte) {
	for _, c := range h.Chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})...)
	}
	return text
}

// KeyPEM returns the file of a key.
func KeyPEM(key crypto.Signer) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})
}

// RequestPEM returns the file of a request for a name.
func RequestPEM(name string, key crypto.Signer, edits ...func(*x509.CertificateRequest)) []byte {
	template := &x509.CertificateRequest{Subject: pkix.Name{CommonName: name}}
	for _, edit := range edits {
		edit(template)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: must(x509.CreateCertificateRequest(rand.Reader, template, key))})
}
