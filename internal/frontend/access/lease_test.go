package access

import (
	"crypto/x509"
	"net/url"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestLeaseStaysWithItsNameWhenItsRightsChange(t *testing.T) {
	for _, hadAll := range []bool{true, false} {
		group, ctl := backendtest.New(kv.Limits{}), New(Config{})
		ctl.informed.Store(true)
		ask := func(name string, all bool, request *pb.Request) *pb.Response {
			identity := rights.Identity{Generation: 1, All: all}
			if !all {
				identity.Write = []string{"feeder/"}
			}
			certificate := &x509.Certificate{URIs: []*url.URL{identity.URI()}}
			certificate.Subject.CommonName = name
			caller, wrapped, replies := enter(ctl, 1), pb.WrapRequest(request), make(chan []byte, 1)
			caller.Identify(certificate)
			caller.Submit(group, backend.Request{Wrapped: wrapped}, func(reply backend.Reply, _ error) { replies <- reply.Wrapped })
			response, err := pb.UnwrapResponse(<-replies, wrapped)
			if err != nil {
				t.Fatal(err)
			}
			return response
		}
		id := ask("feeder", hadAll, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 600}}}).GetLeaseGrant().GetId()
		for _, request := range []*pb.Request{
			{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: id}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("feeder/7"), Lease: id}}},
			{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: id}}},
		} {
			if other, own := ask("other", false, request), ask("feeder", !hadAll, request); other.Error != pb.Error_ERROR_LEASE_NOT_FOUND || own.Err() != nil {
				t.Errorf("granted with all rights %t, %v: another name gets %v, and its own %v", hadAll, request, other.Error, own.Error)
			}
			// A narrowed client may revoke such a lease only when it has no keys.
			ask("feeder", !hadAll, &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("feeder/7")}}})
		}
	}
}
