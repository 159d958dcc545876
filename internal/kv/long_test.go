package kv

import (
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestOnlyALongTransactionHasOver128Operations(t *testing.T) {
	reads := func(count int) *pb.TxnRequest {
		return &pb.TxnRequest{Success: slices.Repeat([]*pb.Op{{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: []byte("a")}}}}, count)}
	}
	nested := func(depth int, txn *pb.TxnRequest) *pb.TxnRequest {
		for range depth {
			txn = &pb.TxnRequest{Success: []*pb.Op{{Op: &pb.Op_Txn{Txn: txn}}}}
		}
		return txn
	}
	for i, c := range []struct {
		txn         *pb.TxnRequest
		short, long bool
	}{
		{reads(128), true, true}, {reads(129), false, true}, {reads(1000), false, true}, {reads(1001), false, false},
		{nested(1, reads(127)), true, true}, {nested(1, reads(128)), false, true}, {nested(1, reads(1001)), false, false},
		{nested(127, reads(1000)), false, true}, {nested(128, reads(1)), false, false},
	} {
		request := &pb.Request{Op: &pb.Request_Txn{Txn: c.txn}}
		if err := Validate(request); (err == nil) != c.short {
			t.Errorf("case %d: %v", i, err)
		}
		if c.txn.Lengthen(); c.txn.Long == c.short || (Validate(request) == nil) != c.long {
			t.Errorf("case %d, with long %v: %v", i, c.txn.Long, Validate(request))
		}
	}
}
