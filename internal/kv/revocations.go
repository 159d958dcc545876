package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// swapRevocations keeps the list of revoked certificates without reading it. The
// list is signed, and each replica judges it for itself, so whatever is stored
// here can be replaced: by whoever has seen it.
func (m *Machine) swapRevocations(r *pb.RevocationsRequest) *pb.RevocationsResponse {
	row, _ := m.store.Get(m.key(revocations, nil))
	version, list := row[:min(len(row), len(checksum.Hash{}))], row[min(len(row), len(checksum.Hash{})):]
	if !bytes.Equal(version, r.Seen) {
		m.reserve(len(list))
		return &pb.RevocationsResponse{Version: m.keep(version), List: m.keep(list)}
	}
	if len(r.Replacement) == 0 {
		return &pb.RevocationsResponse{Version: r.Seen}
	}
	next := m.store.Hash(r.Replacement)
	m.store.Put(m.key(revocations, nil), append(next[:], r.Replacement...))
	return &pb.RevocationsResponse{Version: next[:], List: r.Replacement}
}
