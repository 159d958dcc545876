package etcdapi

import (
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// errNotExecuted borrows its odd text from clientv3, which retries a write after
// this error and after no other that a server can sensibly give.
var errNotExecuted = status.Error(codes.Unavailable, "there is no connection available")

// errOverloaded has etcd's text, after which clientv3 retries nothing.
var errOverloaded = status.Error(codes.Unavailable, rpctypes.ErrTooManyRequests.Error())

// A refusedStatus has its reason beside its text, which etcd's clients match word for word.
type refusedStatus struct {
	error
	reason v1.Refusal
}

// GRPCStatus is for [status.FromError].
func (r *refusedStatus) GRPCStatus() *status.Status { return status.Convert(r.error) }

func (r *refusedStatus) Unwrap() error { return r.error }

// Refusal has the transport name the reason in a trailer.
func (r *refusedStatus) Refusal() v1.Refusal { return r.reason }

// refusedWrites and refusedReads are worded once, since an overload refuses calls by the hundred thousand.
var refusedWrites, refusedReads = func() (writes, reads [v1.Refusals]refusedStatus) {
	for reason := range v1.Refusals {
		writes[reason], reads[reason] = refusedStatus{errNotExecuted, reason}, refusedStatus{inWords(reason), reason}
		if backend.Lasts(reason) {
			writes[reason].error, reads[reason].error = errOverloaded, errOverloaded
		}
	}
	return writes, reads
}()

func inWords(err error) error { return status.Error(codes.Unavailable, "keelhaul: "+err.Error()) }

// unavailable words a request's lack of a response so that clientv3 tries again
// exactly when that is safe. It retries reads after any Unavailable, so they can
// be told the reason; but it takes every transaction for a write.
func unavailable(readOnly, isTxn bool, err error) error {
	switch reason, refused := backend.ReasonOf(err); {
	case errors.Is(err, access.ErrRevoked):
		return errRevoked
	case refused && (!readOnly || isTxn):
		return &refusedWrites[reason]
	case refused && (err == reason || backend.Lasts(reason)):
		return &refusedReads[reason]
	case refused:
		return &refusedStatus{inWords(err), reason}
	case !readOnly:
		return rpctypes.ErrGRPCTimeout
	case isTxn:
		return errNotExecuted
	default:
		return inWords(err)
	}
}
