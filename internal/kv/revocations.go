package kv

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// swapRevocations keeps the list of revoked certificates without reading it. The
// list is signed, and each replica judges it for itself, so whatever is stored
// here can be replaced: by whoever has seen it.
func (k *groupKeeper) swapRevocations(r *pb.RevocationsRequest) *pb.RevocationsResponse {
	version, list := k.revoked()
	if !bytes.Equal(version, r.Seen) {
		k.reserve(len(list))
		return &pb.RevocationsResponse{Version: k.keep(version), List: k.keep(list)}
	}
	if len(r.Replacement) == 0 {
		return &pb.RevocationsResponse{Version: r.Seen}
	}
	next := k.store.Hash(r.Replacement)
	k.store.Put(k.key(revocations, nil), append(next[:], r.Replacement...))
	return &pb.RevocationsResponse{Version: next[:], List: r.Replacement}
}

func (k *groupKeeper) revoked() (version, list []byte) {
	row, _ := k.store.Get(k.key(revocations, nil))
	size := min(len(row), len(checksum.Hash{}))
	return row[:size], row[size:]
}
