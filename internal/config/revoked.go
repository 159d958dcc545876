package config

import (
	"bytes"
	"crypto/ecdsa"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A replica keeps the signed list of revocations beside its keys, beside its mark and in its data directory. The group's
// state is not enough: a new epoch may lose the list there, and this replica's state is then superseded.
func (c *Config) revokedPaths() []string {
	return []string{c.kept(revokedFile), c.Mark + "." + revokedFile, filepath.Join(c.DataDir, revokedFile)}
}

// KeptRevocations returns what is in each copy, unverified.
func (c *Config) KeptRevocations() (copies [][]byte) {
	for _, path := range c.revokedPaths() {
		signed, _ := readFile(path)
		copies = append(copies, signed)
	}
	return copies
}

// KeepRevocations writes the copies.
func (c *Config) KeepRevocations(signed []byte) {
	_ = os.Mkdir(c.Dir+KeptSuffix, 0o700) // If it cannot be made, the other copies are left.
	keepCopies(c.revokedPaths(), signed)
}

// keepCopies writes each copy that differs. One is synced before the next is touched.
func keepCopies(paths []string, signed []byte) {
	for _, path := range paths {
		if found, _ := readFile(path); !bytes.Equal(found, signed) {
			_ = overwrite(path, signed) // It is tried again, and the spare copies report a bad disk.
		}
	}
}

// revocations returns the list in a spare copy, or the empty list if it has none that verifies.
func (s *spare) revocations(authority *ecdsa.PublicKey) *rights.Revocations {
	if s != nil {
		if list, err := rights.OpenRevocations(s.Keys[revokedFile], authority); err == nil {
			return list
		}
	}
	return new(rights.Revocations)
}

// supersedes reports whether a spare copy's keys are to be preferred to another's. Generations
// follow the clocks that issued them, so they decide only if the two copies' lists do not.
func (s *spare) supersedes(other *spare, seat int) bool {
	ours, theirs := s.Keys.generation(), other.Keys.generation()
	if authority, err := s.Keys.certificate("ca.crt"); err == nil {
		if key, ok := authority.PublicKey.(*ecdsa.PublicKey); ok {
			revoked := func(generation uint64) bool {
				id := &rights.Identity{Name: PeerName(seat), Generation: generation}
				return s.revocations(key).Revokes(id) || other.revocations(key).Revokes(id)
			}
			if revoked(ours) != revoked(theirs) {
				return revoked(theirs)
			}
		}
	}
	return ours > theirs
}

// Uninstalled returns the files among the credentials that lack a list's revocation of some replica.
//
// A replica must refuse a revoked peer from its first handshake on. It cannot wait to learn of that from the
// group, since the peer has the secret and could pass for the whole group. Only the credentials
// outlive its disks, so the revocation must be there, and twice in case of damage.
func (c *Config) Uninstalled(list *rights.Revocations) (lacking []Damage) {
	latest := c.latest.Load()
	check := func(file string, installed *rights.Revocations) {
		for seat := range protocol.MaxSeats {
			if !installed.CoversName(list, PeerName(seat)) {
				reason := "it lacks the revocation of " + nameOf(seat) + "; run `keelhaul cert confirm`, and copy the files that it names"
				if _, err := readFile(filepath.Join(latest.Dir, file)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					reason = "it cannot be read, so check its owner and mode: " + err.Error()
				}
				lacking = append(lacking, Damage{filepath.Join(latest.Dir, file), reason})
				return
			}
		}
	}
	check(revokedFile, latest.listed)
	check(SpareFile, latest.spareListed)
	return lacking
}

// RevokedKeys returns the files that hold keys which a list has revoked. A replica that fell
// back on such a spare copy would be shut out.
func (c *Config) RevokedKeys(list *rights.Revocations) []Damage {
	latest := c.latest.Load()
	reason := "its keys have been revoked; run `keelhaul cert renew " + c.Name + "`, and copy the files that it names"
	if own := rights.Of(latest.PeerCertificate.Leaf); list.Revokes(&own) {
		return []Damage{{filepath.Join(latest.Dir, "peer.crt"), reason}}
	}
	if list.Below[PeerName(c.Seat)] == 0 {
		return nil
	}
	path := filepath.Join(latest.Dir, SpareFile)
	if original := readSpare(path); original != nil && list.Revokes(&rights.Identity{Name: PeerName(c.Seat), Generation: original.Keys.generation()}) {
		return []Damage{{path, reason}}
	}
	return nil
}
