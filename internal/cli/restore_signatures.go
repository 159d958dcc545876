package cli

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

const signedUsage = "demand that a mirror's files are signed by a client of --cacert's authority (default: if this release made that authority)"

// A use is what a command does with a cut. A check says whose the cut is, and a change compares that with the group's id.
type use int

const (
	toRead use = iota
	toCheck
	toChange
)

// readerOf returns what opens a cut. A forger would leave the signatures out, so whether they are demanded cannot depend on them.
func (s *source) readerOf(r *run, cut *mirror.Moment, purpose use) (*mirror.Reader, error) {
	reader, demanded := &mirror.Reader{Identities: s.identities}, s.signed
	if !r.command.Flags().Changed("signed") {
		var err error
		if demanded, err = r.expectsSignatures(cut.Group(), purpose); err != nil {
			return nil, err
		}
	}
	if demanded && r.cacert == "" {
		return nil, errors.New("--signed needs --cacert")
	} else if demanded {
		reader.Authorities = r.config.TLS.RootCAs
	}
	return reader, nil
}

// expectsSignatures excuses only a mirror that says it is of a stranger, which only an empty group takes unasked.
func (r *run) expectsSignatures(mirrored uint64, purpose use) (bool, error) {
	if r.cacert == "" {
		return false, nil
	}
	text, err := userfile.ReadPEM(r.cacert)
	if err != nil {
		return false, err
	}
	authorities, _ := config.ParseCertificates(text) // What has none that can be read has no mark.
	authorities = slices.DeleteFunc(authorities, func(c *x509.Certificate) bool { return !config.SignsMirrors(c) })
	founded := func(group uint64) bool {
		return slices.ContainsFunc(authorities, func(c *x509.Certificate) bool { return config.WasMadeFor(c, group) })
	}
	if len(authorities) == 0 || founded(mirrored) || purpose != toChange {
		return founded(mirrored) || len(authorities) > 0 && purpose == toRead, nil
	}
	// A group that has kept another's authority expects that one's copies, and its own.
	seen := slices.DeleteFunc(r.sightEndpoints(), func(s sighting) bool { return s.MembersResponse == nil })
	if len(seen) == 0 {
		return false, errors.New("no endpoint answers")
	}
	return slices.ContainsFunc(seen, func(s sighting) bool { return !founded(s.GroupId) }), nil
}

// signer returns the certificate with which a mirror signs, or nil.
func (r *run) signer() (*tls.Certificate, error) {
	if r.cacert == "" || r.cert == "" {
		return nil, nil
	}
	pair, err := r.config.TLS.GetClientCertificate(nil)
	if err != nil {
		return nil, err
	}
	if err := mirror.CheckSigner(pair.Leaf, r.config.TLS.RootCAs); err != nil {
		r.warn("The files will not be signed, since %v. A restore may need --signed=false.", err)
		return nil, nil
	}
	return pair, nil
}

func explainUnsigned(err error) error {
	if errors.Is(err, mirror.ErrUnsigned) {
		return fmt.Errorf("%w\nIf the mirror ran without TLS, with another kind of certificate or on an earlier program, and you trust its directory, add --signed=false", err)
	}
	return err
}
