package rights

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Rights go by a certificate's subject, and package x509 holds only its alternative names to an issuer's name
// constraints. This file holds the subject to them: see RFC 5280, 4.2.1.10.

// The forms of a name that package x509 or this file can constrain.
const formEmail, formDNS, formDirectory, formURI, formIP = 1, 2, 4, 6, 7

type subtree struct{ Base asn1.RawValue }

type nameConstraints struct {
	Permitted []subtree `asn1:"optional,tag:0"`
	Excluded  []subtree `asn1:"optional,tag:1"`
}

func isNameConstraints(id asn1.ObjectIdentifier) bool {
	return id.Equal(asn1.ObjectIdentifier{2, 5, 29, 30})
}

func constraintsOf(issuer *x509.Certificate) (found nameConstraints, err error) {
	for _, extension := range issuer.Extensions {
		if isNameConstraints(extension.Id) {
			_, err = asn1.Unmarshal(extension.Value, &found)
		}
	}
	return found, err
}

// understood returns an issuer that package x509 does not refuse for critical constraints which checkSubjects keeps.
func understood(issuer *x509.Certificate) *x509.Certificate {
	constraints, err := constraintsOf(issuer)
	unknown := func(s subtree) bool {
		return !slices.Contains([]int{formEmail, formDNS, formDirectory, formURI, formIP}, s.Base.Tag)
	}
	if err != nil || slices.ContainsFunc(slices.Concat(constraints.Permitted, constraints.Excluded), unknown) {
		return issuer
	}
	copied := *issuer
	copied.UnhandledCriticalExtensions = slices.DeleteFunc(slices.Clone(issuer.UnhandledCriticalExtensions), isNameConstraints)
	return &copied
}

// checkSubjects holds each certificate of a chain to the constraints of all that come after it.
func checkSubjects(chain []*x509.Certificate) error {
	for i := 1; i < len(chain); i++ {
		if err := checkBelow(chain[i], chain[:i]); err != nil {
			return fmt.Errorf("the name constraints of %.64q: %w", chain[i].Subject.CommonName, err)
		}
	}
	return nil
}

func checkBelow(issuer *x509.Certificate, below []*x509.Certificate) error {
	// As in OpenSSL, a common name counts as a host's if it has a dot.
	host := below[0].Subject.CommonName
	if strings.Contains(host, ".") && !allows(issuer.PermittedDNSDomains, issuer.ExcludedDNSDomains, func(domain string) bool { return inDomain(host, domain) }) {
		return fmt.Errorf("they do not allow the host %.64q", host)
	}
	constraints, err := constraintsOf(issuer)
	permitted, permittedErr := directories(constraints.Permitted)
	excluded, excludedErr := directories(constraints.Excluded)
	if err = errors.Join(err, permittedErr, excludedErr); err != nil || len(permitted)+len(excluded) == 0 {
		return err
	}
	for i, c := range below {
		if i > 0 && bytes.Equal(c.RawSubject, c.RawIssuer) { // an authority's own next key
			continue
		}
		var subject pkix.RDNSequence
		if _, err := asn1.Unmarshal(c.RawSubject, &subject); err != nil {
			return err
		}
		if !allows(permitted, excluded, func(base pkix.RDNSequence) bool { return inDirectory(subject, base) }) {
			return fmt.Errorf("they do not allow the subject %.128q", c.Subject)
		}
	}
	return nil
}

func allows[T any](permitted, excluded []T, covers func(T) bool) bool {
	return (len(permitted) == 0 || slices.ContainsFunc(permitted, covers)) && !slices.ContainsFunc(excluded, covers)
}

func inDomain(host, domain string) bool {
	host, domain = strings.ToLower(strings.TrimSuffix(host, ".")), strings.ToLower(domain)
	return domain == "" || host == domain || strings.HasSuffix(host, "."+strings.TrimPrefix(domain, "."))
}

func directories(subtrees []subtree) (bases []pkix.RDNSequence, _ error) {
	for _, s := range subtrees {
		if s.Base.Tag == formDirectory {
			var base pkix.RDNSequence
			if _, err := asn1.Unmarshal(s.Base.Bytes, &base); err != nil {
				return nil, err
			}
			bases = append(bases, base)
		}
	}
	return bases, nil
}

// inDirectory reports whether a subject begins with a base. Case, spacing and the type of a string do not count.
func inDirectory(subject, base pkix.RDNSequence) bool {
	folded := func(part pkix.RelativeDistinguishedNameSET) (attributes []string) {
		for _, a := range part {
			attributes = append(attributes, a.Type.String()+"="+strings.Join(strings.Fields(strings.ToLower(fmt.Sprint(a.Value))), " "))
		}
		slices.Sort(attributes)
		return attributes
	}
	return len(base) <= len(subject) && slices.EqualFunc(subject[:len(base)], base, func(a, b pkix.RelativeDistinguishedNameSET) bool {
		return slices.Equal(folded(a), folded(b))
	})
}
