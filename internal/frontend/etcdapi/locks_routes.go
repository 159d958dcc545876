package etcdapi

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"

	"google.golang.org/grpc"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
)

// queueMethods are what generated code would provide, had we etcd's own messages.
func (s *Service) queueMethods() map[string][]grpc.MethodDesc {
	return map[string][]grpc.MethodDesc{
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
			Methods:     methods,
		}
		if name == "Election" {
			description.Streams = []grpc.StreamDesc{{StreamName: "Observe", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
				return s.observe(&grpc.GenericServerStream[queuepb.LeaderRequest, queuepb.LeaderResponse]{ServerStream: stream})
			}}}
		}
		server.RegisterService(description, nil)
	}
}

func newMethod[Request, Response any](name string, serve func(context.Context, *Request) (*Response, error)) grpc.MethodDesc {
	return grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(Request)
		if err := decode(request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}}
}

func (s *Service) queueRouteOf(path string) http.HandlerFunc {
	switch path {
	case "/v3/lock/lock":
		return serveWait(s.lock)
	case "/v3/lock/unlock":
		return serveCall(s.unlock)
	case "/v3/election/campaign":
		return serveWait(s.campaign)
	case "/v3/election/proclaim":
		return serveCall(s.proclaim)
	case "/v3/election/leader":
		return serveCall(s.leader)
	case "/v3/election/resign":
		return serveCall(s.resign)
	case "/v3/election/observe":
		return serveStream(s.observe)
	}
	return nil
}

// serveWait reads the body to its end, since only then does the server notice a client leave.
func serveWait[Response any](serve func(context.Context, *queuepb.JoinRequest) (*Response, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		serveCall(func(ctx context.Context, request *queuepb.JoinRequest) (*Response, error) {
			if _, err := io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, maxJSONBytes)); err != nil || r.ContentLength == 0 {
				return nil, undecodable(cmp.Or(err, io.EOF))
			}
			return serve(ctx, request)
		})(w, r)
	}
}
