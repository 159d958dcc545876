package config

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
)

// identity is what the authority signs about a replica, in its peer certificate. The
// configuration and the secret must agree with it.
type identity struct {
	group    [16]byte
	seat     int
	tenure   manifest.Tenure
	founders int               // how many replicas the group began with
	secret   [sha256.Size]byte // a fingerprint of the group's first
}

const identityFormat = "replica/%x/%d/%d/%x"

func fingerprint(secret [32]byte) [sha256.Size]byte {
	return sha256.Sum256(append([]byte("keelhaul secret\x00"), secret[:]...))
}

func (id identity) uri() *url.URL {
	return &url.URL{Scheme: "keelhaul", Opaque: fmt.Sprintf(identityFormat, id.group, id.seat+1, id.founders, id.secret)}
}

const tenurePrefix = "tenure/"

// tenureURIs go into both of a replica's certificates.
func (id identity) tenureURIs() []*url.URL {
	if id.tenure == "" {
		return nil
	}
	return []*url.URL{{Scheme: "keelhaul", Opaque: tenurePrefix + string(id.tenure)}}
}

func tenureIn(certificate *x509.Certificate) manifest.Tenure {
	for _, uri := range certificate.URIs {
		if tenure, found := strings.CutPrefix(uri.Opaque, tenurePrefix); found {
			return manifest.Tenure(tenure)
		}
	}
	return ""
}

// errEarlierKeys refuses the keys of disk format 1, whose peer certificates named no identity.
var errEarlierKeys = errors.New("they were made by an earlier keelhaul, whose files this one cannot use and leaves alone; " +
	"install the earlier program again, and see Upgrade in docs/OPERATIONS.md")

func identityIn(certificate *x509.Certificate) (id identity, err error) {
	for _, uri := range certificate.URIs {
		var group, secret []byte
		_, err := fmt.Sscanf(uri.Opaque, identityFormat, &group, &id.seat, &id.founders, &secret)
		if err == nil && len(group) == len(id.group) && len(secret) == len(id.secret) {
			id.group, id.seat, id.secret = [16]byte(group), id.seat-1, [sha256.Size]byte(secret)
			id.tenure = tenureIn(certificate)
			return id, nil
		}
	}
	if strings.HasSuffix(certificate.Subject.CommonName, " peer") && len(certificate.URIs) == 0 {
		return id, errEarlierKeys
	}
	return id, errors.New("peer.crt is not a replica's certificate")
}

// check refuses a configuration that describes another replica than the one that was signed.
func (id identity) check(c *Config) error {
	founders := len(c.founding().Members)
	switch {
	case c.Group != id.group:
		return fmt.Errorf("the keys in %s belong to another group; copy keys/%s from where `keelhaul init` made this group", c.Dir, c.Name)
	case c.Succession != c.succession:
		return fmt.Errorf("succession is %d, but the keys in %s were signed for %d; put it back as `keelhaul init` wrote it", c.Succession, c.Dir, c.succession)
	case c.Seat != id.seat:
		return fmt.Errorf("%s is not %s's, but %s's; correct name or keys", c.Dir, c.Name, nameOf(id.seat))
	case c.Tenure != id.tenure:
		return fmt.Errorf("the keys in %s are those of another member that has had the name %s; install its configuration and keys together", c.Dir, c.Name)
	case id.tenure == "" && founders != id.founders:
		return fmt.Errorf("it lists %d replicas, but the keys in %s were signed for a group of %d; a group's size cannot be edited, so put [[replicas]] back as it was, and use `keelhaul member`",
			founders, c.Dir, id.founders)
	}
	return nil
}
