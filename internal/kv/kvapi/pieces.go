package kvapi

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// What a group and its mirror must agree on. Files hold these sums, so they cannot change within a format of the mirror.

// LeaseBuckets makes a change among 200,000 leases cost a mirror about as much as the sums that it sends.
const LeaseBuckets = 1024

// PageRoom is a backup's page, in the units in which a mirror asks for room. MostRoom bounds for how long one piece holds up a replica.
const PageRoom, MostRoom = 64, 8 * 64

// BucketOf returns a lease's bucket.
func BucketOf(id int64) uint32 {
	return uint32(uint64(id) * 0x9e3779b97f4a7c15 >> 32 * LeaseBuckets >> 32)
}

// LeaseSum covers all that a backup keeps of a lease.
func LeaseSum(id, ttl int64, owner uint64) uint64 {
	return checksum.OfNumbers(uint64(id), uint64(ttl), owner)
}

// ProducerSum does the same for a producer.
func ProducerSum(p *pb.SavedProducer) uint64 {
	return checksum.OfNumbers(checksum.OfBytes(p.Name), p.Sequence, p.Owner, checksum.OfBytes(p.RequestChecksum), checksum.OfBytes(p.Response))
}

// TrailIn returns a cursor's place in the trail of a prefix, or nil.
func TrailIn(c *pb.Cursor, prefix []byte) *pb.TrailCursor {
	hash := checksum.OfBytes(prefix)
	for _, t := range c.GetTrails() {
		if t.GetTrail() == hash {
			return t
		}
	}
	return nil
}

// WrapPiece encodes a piece, and adds its checksum.
func WrapPiece(piece *pb.Piece) []byte {
	size := piece.SizeVT()
	wrapped := make([]byte, size, size+pb.ChecksumSize)
	_, _ = piece.MarshalToSizedBufferVT(wrapped)
	sum := checksum.Of(wrapped)
	return append(wrapped, sum[:]...)
}

// UnwrapPiece returns a piece that shares the bytes.
func UnwrapPiece(wrapped []byte) (*pb.Piece, error) {
	size, piece := max(len(wrapped)-pb.ChecksumSize, 0), new(pb.Piece)
	if sum := checksum.Of(wrapped[:size]); !bytes.Equal(sum[:], wrapped[size:]) || piece.UnmarshalVTUnsafe(wrapped[:size]) != nil {
		return nil, pb.Error_ERROR_CHECKSUM
	}
	return piece, nil
}
