package etcdapi

import (
	"context"
	"errors"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

var errGuest = backend.Refuse(backend.ErrNotServing, access.ErrFull)

// Admit refuses a gRPC call in an overload, by its method alone. Calls that show or
// end something go on being served.
func (s *Service) Admit(caller *access.Caller, method string, arrived time.Time) error {
	if (strings.HasSuffix(method, ".Lock/Lock") || strings.HasSuffix(method, ".Election/Campaign")) && caller.IsGuest() {
		return refusal(caller, errGuest) // A stock client repeats a refusal elsewhere, but no call that was cut off.
	}
	_, holds := s.backend.(backend.Remote) // A gateway tries a refused renewal again, which spares its client a new connection.
	renewal := method == pb.Lease_LeaseKeepAlive_FullMethodName && !holds
	if renewal || strings.HasPrefix(method, "/etcdserverpb.KV/") || method == pb.Lease_LeaseGrant_FullMethodName {
		return refusal(caller, caller.Precheck(s.backend, renewal, arrived))
	}
	return nil
}

// admitJSON is Admit for etcd's JSON. Some calls about leases have a second path under kv.
func (s *Service) admitJSON(ctx context.Context, path string) error {
	if strings.HasPrefix(path, "/v3/kv/") && !strings.HasPrefix(path, "/v3/kv/lease/") || path == "/v3/lease/grant" {
		return refusal(access.From(ctx), access.AddressOf(ctx).Precheck(s.backend, false))
	}
	return nil
}

func refusal(caller *access.Caller, err error) error {
	if err == nil {
		return nil
	}
	caller.CountRefusal(err)
	return unavailable(false, false, err)
}

// sheddable reports whether a request is of a method that Admit may refuse.
func sheddable(request *v1.Request) bool {
	switch request.Op.(type) {
	case *v1.Request_Range, *v1.Request_Put, *v1.Request_DeleteRange, *v1.Request_Txn, *v1.Request_LeaseGrant:
		return true
	}
	return false
}

// No valid transaction has more comparisons and operations than maxParts.
const maxParts, maxNesting = 1 << 14, 512

var errTooManyParts = errors.New("keelhaul: the message has too many parts")

// Screen has the parts of a transaction counted before it is decoded.
func (*Service) Screen(message any) func(encoded []byte) error {
	if _, ok := message.(*pb.TxnRequest); !ok {
		return nil
	}
	return func(encoded []byte) error {
		if countParts(encoded, 0, maxParts) > maxParts {
			return errTooManyParts
		}
		return nil
	}
}

// countParts counts the fields of a transaction and of those in it, until it is past
// the most. At an even depth the message is a TxnRequest, and at an odd one a RequestOp.
func countParts(message []byte, depth, limit int) (parts int) {
	const success, failure, nested = 2, 3, 4
	if depth == maxNesting {
		return maxParts + 1
	}
	for len(message) > 0 && parts <= limit {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		leadsOn := field == nested
		if depth%2 == 0 {
			parts, leadsOn = parts+1, field == success || field == failure
		}
		if leadsOn && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			inner, _ := protowire.ConsumeBytes(message[tagSize:])
			parts += countParts(inner, depth+1, limit-parts)
		}
		message = message[size:]
	}
	return parts
}
