package access

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Through a limited gateway, a client with all rights sees only its own leases and producers. But it takes a list for
// everybody's, and "not found" for the end of a lease. So wherever such an answer would be untrue, it is denied.

// mostExplained bounds the leases of one request that are looked up.
const mostExplained = 8

// listsOthers reports whether a request asks for a list that would lack other clients' entries.
func listsOthers(r *pb.Request, client string) bool {
	return r.GetLeaseList() != nil && r.GetLeaseList().Holder != client || r.GetProducerList() != nil && len(r.GetProducerList().Name) == 0
}

// leasesOf returns those that a request names, or one more than mostExplained of them.
func leasesOf(r *pb.Request) (ids []int64) {
	note := func(id int64) {
		if id != 0 && len(ids) <= mostExplained && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	var visit func(*pb.TxnRequest)
	visit = func(txn *pb.TxnRequest) {
		for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
			note(op.GetPut().GetLease())
			visit(op.GetTxn())
		}
	}
	for _, id := range [...]int64{r.GetPut().GetLease(), r.GetAcquire().GetLease(), r.GetLeaseRenew().GetId(), r.GetLeaseRevoke().GetId(), r.GetLeaseTimeToLive().GetId()} {
		note(id)
	}
	visit(r.GetTxn())
	return ids
}

// denyingHidden turns "not found" into a denial if one of some leases lives, and is only hidden from the request's owner.
func denyingHidden(to backend.Backend, request backend.Request, leases []int64, done func(backend.Reply, error)) func(backend.Reply, error) {
	return func(reply backend.Reply, err error) {
		if err != nil || !saysNoLease(reply.Wrapped, request.Wrapped) {
			done(reply, err)
			return
		}
		anyHidden(to, request, leases, func(hidden bool, err error) {
			switch {
			case err != nil:
				done(backend.Reply{}, backend.Refuse(backend.ErrTimedOut, err)) // The request itself has failed, and changed nothing.
			case hidden:
				done(rejection(pb.Error_ERROR_DENIED, request), nil)
			default:
				done(reply, nil)
			}
		})
	}
}

func saysNoLease(reply, request []byte) bool {
	if len(reply) > longestRefusal {
		return false
	}
	response, _ := pb.UnwrapResponse(reply, request) // what cannot be opened says nothing
	return response.GetError() == pb.Error_ERROR_LEASE_NOT_FOUND
}

// anyHidden looks for each lease as the owner, and then with all rights. In that order, one that ends meanwhile is not taken for hidden.
func anyHidden(to backend.Backend, of backend.Request, leases []int64, done func(hidden bool, _ error)) {
	if len(leases) == 0 || len(leases) > mostExplained {
		done(len(leases) > 0, nil)
		return
	}
	wrapped := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseTimeToLive{LeaseTimeToLive: &pb.LeaseTimeToLiveRequest{Id: leases[0]}}})
	look := func(as kvapi.Owner, found, missing func()) {
		to.Submit(backend.Request{Wrapped: wrapped, ReadOnly: true, Owner: as, Client: of.Client}, func(reply backend.Reply, err error) {
			switch {
			case err != nil:
				done(false, err)
			case saysNoLease(reply.Wrapped, wrapped):
				missing()
			default:
				found()
			}
		})
	}
	next := func() { anyHidden(to, of, leases[1:], done) }
	look(of.Owner, next, func() { look(0, func() { done(true, nil) }, next) })
}
