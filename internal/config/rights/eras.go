package rights

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// Copies of the authority's directory issue certificates without knowing of each other's, and their
// clocks may be wrong. So a name's generations are divided into eras, of which only a revocation begins
// a new one, and each revocation ends an era: it covers all that any copy can have issued in it.

// PeerSuffix ends the name in a replica's peer certificates. No client's name has a space.
const PeerSuffix = " peer"

func isPeer(name string) bool { return strings.HasSuffix(name, PeerSuffix) }

const (
	eraLength = 1 << 44
	// A replica's first era is longer, since its generations count microseconds.
	firstPeerEra = 1 << 52
	// unseenEras is how many later eras a revocation covers if the group's list cannot be read. Another
	// copy of the directory may have begun some.
	unseenEras = 256
	// unsentEras is how many more it covers in any case, which another copy may have begun with lists
	// that never reached the group.
	unsentEras = 16
)

// eraOf returns the first and the last generation of the era that has a name's generation.
func eraOf(name string, generation uint64) (first, last uint64) {
	if generation < firstPeerEra && isPeer(name) {
		return 0, firstPeerEra - 1
	}
	return generation &^ (eraLength - 1), generation | (eraLength - 1)
}

// mirror reverses the order within an era.
func mirror(name string, generation uint64) uint64 {
	first, last := eraOf(name, generation)
	return last - (generation - first)
}

// hashedLine names a line by a hash of its kind and its subject, so that it does not grow with a name.
func hashedLine(kind, subject string) string {
	hash := sha256.Sum256([]byte(kind + " " + subject))
	return string(hash[:8])
}

// eraLine names the line that holds the first of a client's eras that is still good.
func eraLine(name string) string { return hashedLine("era", name) }

// sparedLine names the line that says which generation was spared when a name's era ended. It holds
// that generation's mirror, so that a higher number withdraws more, as on every line, and lists merge alike.
// Lists of format 2 have such lines, which fixes the hash.
func sparedLine(name string) string {
	return string(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), xxh3.HashString(name)))
}

// oldest returns the oldest of a name's generations that may still be good.
func (r *Revocations) oldest(name string) uint64 {
	if isPeer(name) {
		return r.Below[name]
	}
	return max(r.Below[name], r.Below[eraLine(name)]*eraLength)
}

// Revokes reports whether the list has withdrawn an identity's generation.
func (r *Revocations) Revokes(id *Identity) bool {
	if oldest := r.oldest(id.Name); oldest == 0 || id.Generation < oldest {
		return oldest != 0
	}
	return mirror(id.Name, id.Generation) < r.Below[sparedLine(id.Name)]
}

// CoversName is Covers for one name.
func (r *Revocations) CoversName(other *Revocations, name string) bool {
	spared := sparedLine(name)
	return r.oldest(name) >= other.oldest(name) && r.Below[spared] >= other.Below[spared]
}

// LinesOf returns those by which the list withdraws some names' certificates.
func (r *Revocations) LinesOf(names ...string) map[string]uint64 {
	lines := map[string]uint64{}
	for _, name := range names {
		for _, line := range []string{name, eraLine(name), sparedLine(name)} {
			if number := r.Below[line]; number > 0 {
				lines[line] = number
			}
		}
	}
	return lines
}

// open returns the generation from which the list withdraws none of a name's.
func (r *Revocations) open(name string) uint64 {
	spared := r.Below[sparedLine(name)]
	if spared == 0 {
		return r.oldest(name)
	}
	_, last := eraOf(name, spared)
	return max(r.oldest(name), last+1)
}

// Next returns the generation for the certificate after a name's latest. It is not revoked, and
// follows the clock or else has a random part, so that no other copy of the directory issues the same.
func (r *Revocations) Next(latest *Identity, now time.Time) uint64 {
	least := max(latest.Generation+1, r.open(latest.Name))
	first, last := eraOf(latest.Name, least)
	clock := now.UnixMilli()
	if last-first >= eraLength {
		clock = now.UnixMicro()
	}
	if timed := first + uint64(max(clock, 0))%(last-first); timed >= least {
		return timed
	}
	return least + rand.Uint64N(1<<20)
}

// All returns the line that withdraws every certificate of a name, given the latest that is known, and
// whether the list has all that the group's has.
func (r *Revocations) All(latest *Identity, current bool) map[string]uint64 {
	_, last := eraOf(latest.Name, latest.Generation)
	if !current {
		last += unseenEras * eraLength
	}
	_, last = eraOf(latest.Name, max(last, r.open(latest.Name)))
	oldest := last + 1 + unsentEras*eraLength
	if isPeer(latest.Name) {
		return map[string]uint64{latest.Name: oldest}
	}
	return map[string]uint64{eraLine(latest.Name): oldest / eraLength}
}

// AllBut returns the lines that withdraw every certificate of a name but one.
func AllBut(spared *Identity) map[string]uint64 {
	return map[string]uint64{spared.Name: spared.Generation, sparedLine(spared.Name): mirror(spared.Name, spared.Generation)}
}

// HasRoom reports whether the list leaves room to revoke what is stolen. No line is ever removed.
func (r *Revocations) HasRoom() bool { return len(r.Signed) < MaxStoredBytes-theftBytes }

// Without returns the list's lines but for those of some replicas' names. Those stand for seats, in any group of the authority.
func (r *Revocations) Without(peers ...string) map[string]uint64 {
	lines := Union(r.Below)
	for _, name := range peers {
		delete(lines, name)
		delete(lines, sparedLine(name))
	}
	return lines
}
