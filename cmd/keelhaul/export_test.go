package main

import (
	"errors"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestExportShowsEachWriteOnce(t *testing.T) {
	add := pb.WrapRequest(&pb.Request{Session: &pb.Session{Id: 1, Epoch: 1, Sequence: 1}, Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n")}}})
	renew := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 1}}})
	var data []byte
	for _, wrapped := range [][]byte{renew, add, []byte("rot"), add} {
		data = kv.AppendRequest(data, wrapped)
	}
	records := []protocol.Record{{Entry: protocol.Entry{Position: 4}, Bodies: []protocol.Batch{{Data: data}}}}
	var out strings.Builder
	if err := errors.Join(printRequests(&out, records, false), printRequests(&out, records, true)); err != nil {
		t.Fatal(err)
	}
	if got := strings.ReplaceAll(out.String(), " ", ""); got != "4\tadd:{key:\"n\"}\n"+`{"position":4,"request":{"add":{"key":"bg=="}}}`+"\n" {
		t.Fatal(got)
	}
}
