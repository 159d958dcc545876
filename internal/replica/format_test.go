package replica

import (
	"fmt"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The lease is granted and revoked in one batch, so no claim has yet named the log's format.
func TestTheTrailNamesWhoeverRevokesALargeLeaseBeforeAnyClaim(t *testing.T) {
	config := founded(t)
	config.KV = kv.Limits{ResponseBytes: 1000}
	config.Time = func() *pb.AuditLabel { return &pb.AuditLabel{Millis: 20} }
	a := &alone{Replica: New(config), config: config}
	defer a.Close()
	a.run(100)

	var batch, last []byte
	add := func(r *pb.Request) {
		batch = kvapi.AppendRequest(batch, kvapi.WithLabel(pb.WrapRequest(r), &pb.AuditLabel{Millis: 10, Name: []byte("ann")}))
	}
	add(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: 1, Ttl: 1000}}})
	for i := range 60 {
		last = fmt.Appendf(nil, "key %02d", i)
		add(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: last, Lease: 1}}})
	}
	add(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: &pb.AuditSetRequest{Prefix: last, KeepMillis: 1 << 50, MaxBytes: 1 << 20}}})
	add(&pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: 1}}})
	a.post(protocol.Submit{Ticket: 1, Data: batch})
	a.run(500)

	read := pb.WrapRequest(&pb.Request{Op: &pb.Request_Audit{Audit: &pb.AuditRequest{Key: last}}})
	response, err := pb.UnwrapResponse(a.stateMachine.kv.ReadBatch(kvapi.AppendRequest(nil, read))[0], read)
	records := response.GetAudit().GetRecords()
	if err != nil || len(records) == 0 {
		t.Fatal(response, err)
	}
	if end := records[len(records)-1]; end.Kind != pb.AuditKind_AUDIT_KIND_REVOKE || string(end.Label.Name) != "ann" {
		t.Errorf("ann revoked the lease, and the trail says %v", end)
	}
}
