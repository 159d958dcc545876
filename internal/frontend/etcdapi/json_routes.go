package etcdapi

import (
	"context"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
)

// routeOf returns what serves a POST, or nil. It is no table, since code cannot rot.
func (s *Service) routeOf(path string, keys pb.KVServer) http.HandlerFunc {
	switch path {
	case "/v3/kv/range":
		return serveCall(keys.Range)
	case "/v3/kv/put":
		return serveCall(keys.Put)
	case "/v3/kv/deleterange":
		return serveCall(keys.DeleteRange)
	case "/v3/kv/txn":
		return serveCall(keys.Txn)
	case "/v3/kv/compaction":
		return serveCall(keys.Compact)
	case "/v3/watch":
		return serveStream(s.watchUntilSpent)
	case "/v3/lease/grant":
		return serveCall(s.LeaseGrant)
	case "/v3/lease/keepalive":
		return serveStream(s.keepAlive)
	case "/v3/lease/revoke", "/v3/kv/lease/revoke":
		return serveCall(s.LeaseRevoke)
	case "/v3/lease/timetolive", "/v3/kv/lease/timetolive":
		return serveCall(s.LeaseTimeToLive)
	case "/v3/lease/leases", "/v3/kv/lease/leases":
		return serveCall(s.LeaseLeases)
	case "/v3/cluster/member/list":
		return serveCall(s.MemberList)
	case "/v3/maintenance/alarm":
		return serveCall(s.Alarm)
	case "/v3/maintenance/status":
		return serveCall(s.Status)
	case "/v3/maintenance/defragment":
		return serveCall(s.Defragment)
	case "/v3/maintenance/hash":
		return serveCall(s.Hash)
	case "/v3/maintenance/hashkv":
		return serveCall(s.HashKV)
	case "/v3/maintenance/snapshot":
		return serveStream(func(stream duplex[pb.SnapshotRequest, pb.SnapshotResponse]) error {
			ignoreRest(stream)
			return s.snapshot(stream.Context(), stream.Send)
		})
	case "/v3/auth/authenticate":
		return serveCall(s.Authenticate)
	}
	return s.queueRouteOf(path)
}

// refusals has etcd's other routes, and words the errors for those and for what is no route.
func refusals() *runtime.ServeMux {
	routes := runtime.NewServeMux(runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
		writeError(w, err)
	}))
	// These only add routes, and always return nil.
	ctx := context.Background()
	_ = gw.RegisterClusterHandlerServer(ctx, routes, pb.UnimplementedClusterServer{})
	_ = gw.RegisterMaintenanceHandlerServer(ctx, routes, pb.UnimplementedMaintenanceServer{})
	_ = gw.RegisterAuthHandlerServer(ctx, routes, pb.UnimplementedAuthServer{})
	return routes
}
