package kv

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestWritesThatOvertakeATrailsStartLieInAGap(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("other", "1"))
	timed := &pb.AuditLabel{Millis: 10, Name: text("root"), Index: r.Index()}
	r.must(put("k", "unrecorded")) // at 20
	r.Apply([]Batch{{Data: AppendRequest(nil, WithLabel(encoded(enable("k")), timed))}}, 0)
	early := &pb.AuditLabel{Millis: 12, Index: timed.Index}
	r.Apply([]Batch{{Data: ByOperator.Append(nil, WithLabel(nil, early))}}, 0)
	if gaps := r.trail(auditOf("k", "", 15, 25)); len(gaps) != 1 || !gaps[0].Kind.IsGap() {
		t.Error("before a later vote it has", gaps)
	}

	r.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 30} }
	if voters := (group{r}).voteOnTrails(5); voters != 0 {
		t.Error("the votes go on")
	}
	r.expectTrail(auditOf("k", "", 15, 25), "unaudited 10-30")
	r.expectTrail(auditOf("k", "", 31, 0))
}
