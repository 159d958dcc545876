package etcdapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

// A method is what generated code would provide, had we etcd's own messages.
type method struct {
	grpc.MethodDesc
	json http.HandlerFunc
}

func (s *Service) queueMethods() map[string][]method {
	return map[string][]method{
		"Lock": {newMethod("Lock", s.lock), newMethod("Unlock", s.unlock)},
		"Election": {
			newMethod("Campaign", s.campaign), newMethod("Proclaim", s.proclaim),
			newMethod("Leader", s.leader), newMethod("Resign", s.resign),
		},
	}
}

func (s *Service) registerQueues(server grpc.ServiceRegistrar) {
	for name, methods := range s.queueMethods() {
		description := &grpc.ServiceDesc{
			ServiceName: "v3" + strings.ToLower(name) + "pb." + name,
			Methods:     each(methods, func(m method) grpc.MethodDesc { return m.MethodDesc }),
		}
		if name == "Election" {
			description.Streams = []grpc.StreamDesc{{StreamName: "Observe", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
				return s.observe(&grpc.GenericServerStream[queuepb.LeaderRequest, queuepb.LeaderResponse]{ServerStream: stream})
			}}}
		}
		server.RegisterService(description, nil)
	}
}

func (s *Service) routeQueues(route func(path string, serve http.HandlerFunc)) {
	for name, methods := range s.queueMethods() {
		for _, m := range methods {
			route(strings.ToLower("/v3/"+name+"/"+m.MethodName), m.json)
		}
	}
	route("/v3/election/observe", serveStream(s.observe))
}

func newMethod[Request, Response any](name string, serve func(context.Context, *Request) (*Response, error)) method {
	call := func(ctx context.Context, decode func(any) error) (any, error) {
		request := new(Request)
		if err := decode(request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
	overGRPC := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		return call(ctx, decode)
	}
	overJSON := func(w http.ResponseWriter, r *http.Request) {
		response, err := call(r.Context(), func(request any) error {
			body := http.MaxBytesReader(w, r.Body, maxJSONBytes)
			err := etcdJSON.NewDecoder(body).Decode(request)
			// Only once the body is read to its end does the server notice a client leave.
			if _, unread := io.Copy(io.Discard, body); err != nil || unread != nil {
				return status.Error(codes.InvalidArgument, cmp.Or(err, unread).Error())
			}
			return nil
		})
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = etcdJSON.NewEncoder(w).Encode(response) // The client has gone.
	}
	return method{grpc.MethodDesc{MethodName: name, Handler: overGRPC}, overJSON}
}
