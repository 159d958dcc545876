package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestHistoryIsReadDuringARestoreAndShowsNoneOfIt(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", "1"), put("a", "2"))
	r.must(&pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Begin{Begin: &pb.Summary{Epoch: 1, Index: 9}}}}})
	staged := &pb.KeyValue{Key: text("a"), Value: text("staged"), CreateRevision: 2, ModRevision: 3, Version: 1}
	r.must(&pb.Request{Op: &pb.Request_Restore{Restore: &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Page{Page: &pb.Page{Kvs: []*pb.KeyValue{staged}}}}}})
	page := r.must(&pb.HistoryRequest{RangeEnd: text(noEnd), StartRevision: 2, InPieces: true}).GetHistory()
	if len(page.Events) != 2 || string(page.Events[1].Kv.Value) != "2" || page.NextRevision != 4 || !r.Restoring() {
		t.Error(page)
	}
}
