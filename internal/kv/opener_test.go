package kv

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func commonRequests() (bodies [][]byte) {
	swap := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: text("k"), Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: 7}},
		Success: ops(leased("k", 3)),
		Failure: ops(getAt("k", "l", 2)),
	}
	for _, op := range []any{getAt("k", "l", 2), put("k", "v"), leased("l", 3), add("n", -1), &pb.LeaseRenewRequest{Id: 3}, swap, txn(get("k", ""))} {
		for _, session := range []*pb.Session{nil, {Id: 1, Epoch: 2, Sequence: 4, AnsweredBelow: 3}, {Id: 5}} {
			r := wrap(op)
			r.Session = session
			body, _ := r.MarshalVT()
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func opensLikeTheGeneratedCode(t *testing.T, o *Opener, body []byte) {
	checksum := checksum.Of(body)
	for _, wrapped := range [][]byte{slices.Concat(body, checksum[:]), slices.Concat(body, make([]byte, len(checksum))), body} {
		want, wantErr := pb.UnwrapRequest(wrapped)
		if got, err := o.Open(wrapped); err != wantErr || !proto.Equal(got, want) {
			t.Fatalf("%x: got %v, %v; want %v, %v", wrapped, got, err, want, wantErr)
		}
	}
}

func TestOpenerTakesCommonRequestsAndChangesNone(t *testing.T) {
	var o Opener
	for _, body := range commonRequests() {
		checksum := checksum.Of(body)
		if wrapped := slices.Concat(body, checksum[:]); testing.AllocsPerRun(10, func() { _, _ = o.Open(wrapped) }) > 0 {
			t.Fatalf("%x was left to the slow path", body)
		}
		for _, other := range commonRequests() {
			opensLikeTheGeneratedCode(t, &o, other)
			opensLikeTheGeneratedCode(t, &o, body)
			opensLikeTheGeneratedCode(t, &o, slices.Concat(body, other))
		}
		for bit := range 8 * len(body) {
			flipped := bytes.Clone(body)
			flipped[bit/8] ^= 1 << (bit % 8)
			opensLikeTheGeneratedCode(t, &o, flipped)
		}
	}
}

func FuzzOpener(f *testing.F) {
	for _, body := range commonRequests() {
		f.Add(body, body)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var o Opener
		opensLikeTheGeneratedCode(t, &o, first)
		opensLikeTheGeneratedCode(t, &o, second)
	})
}
