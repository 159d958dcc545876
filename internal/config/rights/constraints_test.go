package rights

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/rights/rightstest"
)

func of(organization string) func(*x509.Certificate) {
	return func(c *x509.Certificate) { c.Subject.Organization = []string{organization} }
}

// limitedTo gives an authority one constraint: among the permitted (0) or the excluded (1), and of some form.
func limitedTo(list, form int, organization string, critical bool) func(*x509.Certificate) {
	wrap := func(class, tag int, content []byte) []byte {
		encoded, _ := asn1.Marshal(asn1.RawValue{Class: class, Tag: tag, IsCompound: true, Bytes: content})
		return encoded
	}
	value, _ := asn1.Marshal(pkix.Name{Organization: []string{organization}}.ToRDNSequence())
	for _, tag := range []int{form, list} {
		value = wrap(asn1.ClassUniversal, asn1.TagSequence, wrap(asn1.ClassContextSpecific, tag, value))
	}
	return func(c *x509.Certificate) {
		rightstest.AsAuthority(c)
		c.ExtraExtensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 30}, Critical: critical, Value: value}}
	}
}

func (u *utility) refuses(cause string, holders ...rightstest.Holder) {
	u.Helper()
	for i, holder := range holders {
		if _, err := u.admit(holder.Chain...); !strings.Contains(fmt.Sprint(err), cause) {
			u.Errorf("%d, %q, gets %v and not %q", i, holder.Chain[0].Subject, err, cause)
		}
	}
}

func TestASubjectKeepsToItsIssuersDirectories(t *testing.T) {
	const permitted, excluded, cause = 0, 1, "do not allow the subject"
	for _, critical := range []bool{false, true} {
		u := newUtility(t)
		vendor := u.corp.Issue("vendor", limitedTo(permitted, 4, "Acme Meters", critical))
		below, astray := vendor.Issue("below", rightstest.AsAuthority, of("Acme Meters")), vendor.Issue("astray", rightstest.AsAuthority)
		others := u.corp.Issue("others", limitedTo(excluded, 4, "Tidewater", critical))
		u.want(nil, vendor.Issue("rtu-7", of("Acme Meters")), below.Issue("rtu-7", of("ACME  meters")), others.Issue("rtu-7"))
		u.refuses(cause, vendor.Issue("rtu-7"), below.Issue("rtu-7", of("Tidewater")), astray.Issue("rtu-7", of("Acme Meters")), others.Issue("rtu-7", of("TIDEWATER")))

		// They also hold once the intermediates are trusted, and a device sends none.
		u.set(true, NewRoot(Outside, vendor.Chain[0]).Line, NewRoot(Outside, below.Chain[0]).Line)
		for _, issuer := range []rightstest.Holder{vendor, below} {
			u.want(nil, rightstest.Holder{Chain: issuer.Issue("rtu-7", of("Acme Meters")).Chain[:1]})
			u.refuses(cause, rightstest.Holder{Chain: issuer.Issue("rtu-7", of("Tidewater")).Chain[:1]})
		}
	}
	u := newUtility(t)
	u.refuses("unhandled critical extension", u.corp.Issue("unknown", limitedTo(permitted, 5, "Acme Meters", true)).Issue("rtu-7"))
}

func TestACommonNameKeepsToItsIssuersDomains(t *testing.T) {
	u := newUtility(t)
	vendor := u.corp.Issue("vendor", rightstest.AsAuthority, func(c *x509.Certificate) {
		c.PermittedDNSDomains, c.ExcludedDNSDomains = []string{"acme.example"}, []string{".lab.acme.example"}
	})
	alias := func(c *x509.Certificate) { c.DNSNames = []string{"rtu-7.acme.example"} }
	u.want(nil, vendor.Issue("rtu-7.ACME.example"), vendor.Issue("rtu-7"))
	u.refuses("do not allow the host", vendor.Issue("rtu-7.grid.example"), vendor.Issue("rtu-7.grid.example", alias), vendor.Issue("rtu-acme.example"), vendor.Issue("rtu-7.lab.acme.example"))
}

func TestAKeyMustBeMeantForSigning(t *testing.T) {
	u := newUtility(t)
	usage := func(usage x509.KeyUsage) rightstest.Holder {
		return u.corp.Issue("rtu-7", func(c *x509.Certificate) { c.KeyUsage = usage })
	}
	u.want(nil, usage(x509.KeyUsageDigitalSignature|x509.KeyUsageKeyEncipherment))
	u.refuses("digitalSignature", usage(x509.KeyUsageKeyEncipherment))
}
