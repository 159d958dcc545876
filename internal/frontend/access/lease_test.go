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

// asker returns a function that makes a request of a new group, under a certificate.
func asker(t *testing.T) func(rights.Identity, *pb.Request) *pb.Response {
	group, ctl := backendtest.New(kv.Limits{}), New(Config{})
	ctl.informed.Store(true)
	return func(identity rights.Identity, request *pb.Request) *pb.Response {
		certificate := &x509.Certificate{URIs: []*url.URL{identity.URI()}}
		certificate.Subject.CommonName = identity.Name
		caller, wrapped, replies := enter(ctl, 1), pb.WrapRequest(request), make(chan []byte, 1)
		caller.Identify(rights.OwnCredential(certificate))
		caller.Submit(group, backend.Request{Wrapped: wrapped}, func(reply backend.Reply, _ error) { replies <- reply.Wrapped })
		response, err := pb.UnwrapResponse(<-replies, wrapped)
		if err != nil {
			t.Fatal(err)
		}
		return response
	}
}

func TestRevokingALeaseTakesTheRightToWriteItsKeys(t *testing.T) {
	for _, now := range []struct {
		read, write []string
		want        pb.Error
	}{
		{read: []string{""}, want: pb.Error_ERROR_DENIED},
		{write: []string{"c/"}, want: pb.Error_ERROR_DENIED},
		{write: []string{"a/"}, want: pb.Error_ERROR_DENIED},
		{write: []string{"b/"}, read: []string{"a/"}, want: pb.Error_ERROR_DENIED},
		{write: []string{"a/1", "b/", "a/3"}, want: pb.Error_ERROR_DENIED},
		{write: []string{"a/", "b/"}},
		{write: []string{"b/\xff", "a/1", "b/", "a", "a"}},
		{write: []string{"c/", ""}},
	} {
		ask, before := asker(t), rights.Identity{Name: "feeder", Write: []string{"a/", "b/"}}
		id := ask(before, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 600}}}).GetLeaseGrant().GetId()
		for _, key := range []string{"a/1", "a/2", "a/3", "b/", "b/\xff\xff"} {
			ask(before, &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte(key), Lease: id}}})
		}
		revoke := &pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: id}}}
		if got := ask(rights.Identity{Name: "feeder", Read: now.read, Write: now.write}, revoke).Error; got != now.want {
			t.Errorf("reading %q and writing %q: %v", now.read, now.write, got)
		}
	}
}

func TestLeaseStaysWithItsNameWhenItsRightsChange(t *testing.T) {
	for _, hadAll := range []bool{true, false} {
		askAs := asker(t)
		ask := func(name string, all bool, request *pb.Request) *pb.Response {
			return askAs(rights.Identity{Name: name, All: all, Write: []string{"feeder/"}}, request)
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
		}
	}
}
