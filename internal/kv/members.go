package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// members returns those whose votes count. The meta has them once they are no longer the founders.
func (tx *transaction) members() protocol.Membership {
	return cmp.Or(tx.meta.members, tx.limits.Members)
}

// isMember reports whether a batch's origin has a say in the group's votes.
func (tx *transaction) isMember(seat int) bool {
	return seat >= 0 && seat < protocol.MaxSeats && tx.members().Seats().Has(protocol.Seat(seat))
}

// Follow comes after the first entry of a ballot, and makes the votes in later entries count by that ballot's manifest.
// What a seat's last holder has timed stays true, so its votes and claims may pass to the next.
func (m *Machine) Follow(members protocol.Membership) {
	members = protocol.NewMembership(members.Manifest(), members.Seats(), 0)
	if m.begin(); members == m.tx.members() {
		return
	}
	list := m.cohorts.list()
	if m.tx.meta.members = members; len(list) > 0 {
		m.cohorts.save(list)
	}
	m.tx.saveMeta()
}

func appendMembers(row []byte, members protocol.Membership) []byte {
	if members.Manifest() == 0 {
		return row
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(row, members.Manifest()), uint16(members.Seats()))
}

// decodeMembers returns zero in place of a group without voters.
func decodeMembers(row []byte) protocol.Membership {
	members := protocol.NewMembership(binary.BigEndian.Uint16(row), protocol.Seats(binary.BigEndian.Uint16(row[2:])), 0)
	if members.Size() == 0 {
		return protocol.Membership{}
	}
	return members
}

// swapProposal keeps the record of the next manifest without reading it. The authority signs its records, so
// whatever else is stored here can be replaced: by whoever has seen it.
func (k *groupKeeper) swapProposal(r *pb.NextManifestRequest) *pb.NextManifestResponse {
	row, _ := k.store.Get(k.key(nextManifest, nil))
	version := k.store.Hash(row)
	if len(r.Replacement) > 0 && bytes.Equal(version[:], r.Seen) {
		row, version = r.Replacement, k.store.Hash(r.Replacement)
		k.store.Put(k.key(nextManifest, nil), row)
	}
	k.reserve(len(row))
	return &pb.NextManifestResponse{Version: slices.Clone(version[:]), Proposal: k.keep(row), InForce: uint32(k.members().Manifest())}
}
