package rights

import (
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
	if generation < firstPeerEra && strings.HasSuffix(name, PeerSuffix) {
		return 0, firstPeerEra - 1
	}
	return generation &^ (eraLength - 1), generation | (eraLength - 1)
}

// mirror reverses the order within an era.
func mirror(name string, generation uint64) uint64 {
	first, last := eraOf(name, generation)
	return last - (generation - first)
}

// sparedLine names the line that says which generation was spared when a name's era ended. It holds
// that generation's mirror, so that a higher number withdraws more, as on every line, and lists merge alike.
// It is a hash so that it does not grow with the name.
func sparedLine(name string) string {
	return string(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), xxh3.HashString(name)))
}

// Revokes reports whether the list has withdrawn an identity's certificate.
func (r *Revocations) Revokes(id *Identity) bool {
	if below := r.Below[id.Name]; below == 0 || id.Generation < below {
		return below != 0
	}
	return mirror(id.Name, id.Generation) < r.Below[sparedLine(id.Name)]
}

// CoversName is Covers for one name.
func (r *Revocations) CoversName(other *Revocations, name string) bool {
	spared := sparedLine(name)
	return r.Below[name] >= other.Below[name] && r.Below[spared] >= other.Below[spared]
}

// open returns the generation from which the list withdraws none of a name's.
func (r *Revocations) open(name string) uint64 {
	spared := r.Below[sparedLine(name)]
	if spared == 0 {
		return r.Below[name]
	}
	_, last := eraOf(name, spared)
	return max(r.Below[name], last+1)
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
	return map[string]uint64{latest.Name: last + 1 + unsentEras*eraLength}
}

// AllBut returns the lines that withdraw every certificate of a name but one.
func AllBut(spared *Identity) map[string]uint64 {
	return map[string]uint64{spared.Name: spared.Generation, sparedLine(spared.Name): mirror(spared.Name, spared.Generation)}
}

// HasRoomToSpare reports whether a name's lines from [AllBut] would leave room to revoke what is stolen. No line is ever removed.
func (r *Revocations) HasRoomToSpare(name string) bool {
	return r.Below[sparedLine(name)] != 0 || len(r.Signed) < MaxRevocationBytes-theftBytes
}
