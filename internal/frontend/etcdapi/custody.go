package etcdapi

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// shown returns an error, or else the reply that show makes from a call's sources. Once that has been encoded,
// it is made again: see [access.Custody].
func shown[Reply proto.Message](ctx context.Context, err error, show func() Reply) (none Reply, _ error) {
	if err != nil && status.Code(err) != codes.Unavailable && !access.CustodyOf(ctx).Intact() {
		return none, rpctypes.ErrGRPCTimeout // which denies no write
	} else if err != nil {
		return none, err
	}
	return shownFrom(ctx, access.CustodyOf(ctx).Intact, show), nil
}

// shownFrom is shown for a source with a check of its own.
func shownFrom[Reply proto.Message](ctx context.Context, intact func() bool, show func() Reply) Reply {
	reply := show()
	access.CustodyOf(ctx).Keep(access.Reply, func() bool { return vetted.Same(reply, show()) && intact() })
	return reply
}

// keep adds a translation of the call's request to its custody, and returns it. It is for one that is not wrapped at once.
func keep(ctx context.Context, request *v1.Request, translate func() *v1.Request) *v1.Request {
	custody := access.CustodyOf(ctx)
	decoded := custody.Keep(access.Request, nil)
	custody.Keep(access.Request, func() bool { return vetted.Same(request, translate()) && (decoded == nil || decoded()) })
	return request
}
