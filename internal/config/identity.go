package config

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// identity is what the authority signs about a replica, in its peer certificate. The
// configuration and the secret must agree with it. To change a group's size or its
// secret, the authority has to issue new peer certificates.
type identity struct {
	group       [16]byte
	seat, seats int
	secret      [sha256.Size]byte // a fingerprint
}

const identityFormat = "replica/%x/%d/%d/%x"

func fingerprint(secret [32]byte) [sha256.Size]byte {
	return sha256.Sum256(append([]byte("keelhaul secret\x00"), secret[:]...))
}

func (id identity) uri() *url.URL {
	return &url.URL{Scheme: "keelhaul", Opaque: fmt.Sprintf(identityFormat, id.group, id.seat+1, id.seats, id.secret)}
}

// errEarlierKeys refuses the keys of disk format 1, whose peer certificates named no identity.
var errEarlierKeys = errors.New("they were made by an earlier keelhaul, whose files this one cannot use and leaves alone; " +
	"install the earlier program again, and see Upgrade in docs/OPERATIONS.md")

func identityIn(certificate *x509.Certificate) (id identity, err error) {
	for _, uri := range certificate.URIs {
		var group, secret []byte
		_, err := fmt.Sscanf(uri.Opaque, identityFormat, &group, &id.seat, &id.seats, &secret)
		if err == nil && len(group) == len(id.group) && len(secret) == len(id.secret) {
			id.group, id.seat, id.secret = [16]byte(group), id.seat-1, [sha256.Size]byte(secret)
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
	switch {
	case c.Group != id.group:
		return fmt.Errorf("the keys in %s belong to another group; copy keys/%s from where `keelhaul init` made this group", c.Dir, c.Name)
	case c.Seat != id.seat:
		return fmt.Errorf("%s is not %s's, but %s's; correct name or keys", c.Dir, c.Name, nameOf(id.seat))
	case len(c.Replicas) != id.seats:
		return fmt.Errorf("it lists %d replicas, but the keys in %s were signed for a group of %d; a group's size cannot be edited, so put [[replicas]] back as it was",
			len(c.Replicas), c.Dir, id.seats)
	}
	return nil
}
