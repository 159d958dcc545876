package main

import (
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
)

func TestExportShowsEachWriteOnce(t *testing.T) {
	add := pb.WrapRequest(&pb.Request{Session: &pb.Session{Id: 1, Epoch: 1, Sequence: 1}, Op: &pb.Request_Add{Add: &pb.AddRequest{Key: []byte("n")}}})
	renew := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 1}}})
	var data []byte
	for _, wrapped := range [][]byte{renew, add, []byte("rot"), add} {
		data = kv.AppendRequest(data, wrapped)
	}
	history := replica.Superseded{By: 9, Records: []core.Record{{Entry: core.Entry{Position: 4}, Bodies: []core.Batch{{Data: data}}}}}
	var out strings.Builder
	export(&out, history, false)
	export(&out, history, true)
	if got := strings.ReplaceAll(out.String(), " ", ""); got != "9\t4\tadd:{key:\"n\"}\n"+`{"superseded_by":9,"position":4,"request":{"add":{"key":"bg=="}}}`+"\n" {
		t.Fatal(got)
	}
}
