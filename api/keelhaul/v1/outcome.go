package keelhaulv1

import "github.com/keelhaul/keelhaul/internal/base/checksum"

// LinkVersion is that of the messages between a gateway and a replica, which must have the same.
const LinkVersion = 3

// CheckFor returns the check of an outcome that has no response. A gateway sends a refused write
// again, so a refusal must not be taken for another request's, or be made of another fate.
func (x *Outcome) CheckFor(wrappedRequest []byte) uint64 {
	_, sum := split(wrappedRequest)
	return checksum.OfNumbers(x.Id, uint64(x.Fate), checksum.OfBytes(sum[:]))
}
