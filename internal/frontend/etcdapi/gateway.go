package etcdapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
)

// maxJSONBytes allows for base64.
const maxJSONBytes = backend.MaxMessageBytes * 3 / 2

var etcdJSON = guardedJSON{&runtime.JSONPb{
	MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
	UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
}}

// Gateway serves etcd's JSON. It calls the service directly, with the caller
// in the context as gRPC would put it there.
func (s *Service) Gateway() http.Handler { return s.gateway(s) }

func (s *Service) gateway(keys pb.KVServer) http.Handler {
	calls := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, etcdJSON),
		runtime.WithForwardResponseRewriter(func(ctx context.Context, response proto.Message) (any, error) {
			return encodeReply(jsoncall.TabOf(ctx), "", response, ""), nil
		}),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
			writeError(w, err)
		}))
	// These only add routes, and always return nil.
	ctx := context.Background()
	_ = gw.RegisterKVHandlerServer(ctx, calls, keys)
	_ = gw.RegisterLeaseHandlerServer(ctx, calls, s)
	_ = gw.RegisterClusterHandlerServer(ctx, calls, s)
	_ = gw.RegisterMaintenanceHandlerServer(ctx, calls, s)
	_ = gw.RegisterAuthHandlerServer(ctx, calls, s)

	routes := http.NewServeMux()
	routes.Handle("/v3/", http.MaxBytesHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.admitJSON(r.Context(), r.URL.Path); err != nil {
			writeError(w, err)
			return
		}
		r.Body = soleRequest{r.Body, jsoncall.TabOf(r.Context())}
		calls.ServeHTTP(w, r)
	}), maxJSONBytes))
	// The generated routes obey Grpc-Timeout and Grpc-Metadata-*, and so must ours.
	route := func(path string, serve http.HandlerFunc) {
		routes.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			ctx, err := runtime.AnnotateIncomingContext(ctx, calls, r, path)
			if err != nil {
				writeError(w, err)
				return
			}
			serve(w, r.WithContext(ctx))
		})
	}
	route("/v3/watch", serveStream(s.watchUntilSpent))
	route("/v3/lease/keepalive", serveStream(s.keepAlive))
	route("/v3/maintenance/snapshot", serveStream(func(stream duplex[pb.SnapshotRequest, pb.SnapshotResponse]) error {
		ignoreRest(stream)
		return s.snapshot(stream.Context(), stream.Send)
	}))
	s.routeQueues(route)
	s.routeProbes(routes)

	return jsoncall.Handler(func(w http.ResponseWriter, r *http.Request) {
		jsoncall.TabOf(r.Context()).CountObjects(2*maxParts, errTooManyParts) // an operation is two objects
		if rest, ok := strings.CutPrefix(r.URL.Path, "/v3beta/"); ok {
			r.URL.Path = "/v3/" + rest
		}
		if strings.HasPrefix(r.UserAgent(), "Patroni/") {
			w = hangsUp{w}
		}
		routes.ServeHTTP(w, r)
	})
}

// hangsUp closes the connection in place of a 503. Patroni asks the same replica again after any answer,
// until its lease has run out, and goes to another only if it gets none, as from a member of etcd that is cut off.
type hangsUp struct{ http.ResponseWriter }

func (h hangsUp) Unwrap() http.ResponseWriter { return h.ResponseWriter }

func (h hangsUp) WriteHeader(code int) {
	if code == http.StatusServiceUnavailable {
		panic(http.ErrAbortHandler)
	}
	h.ResponseWriter.WriteHeader(code)
}

func writeJSON(w http.ResponseWriter, code int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(value) // The client has gone.
}

// failureOf corrects the generated routes, which blame the client for any error of the decoder.
func failureOf(err error) *status.Status {
	s := status.Convert(err)
	if s.Message() == errCorruptJSON.Error() {
		return status.New(codes.Unavailable, s.Message())
	}
	return s
}

// writeError adds the field "error", which etcd had until 3.5 and clients still read.
func writeError(w http.ResponseWriter, err error) {
	s := failureOf(err)
	writeJSON(w, runtime.HTTPStatusFromCode(s.Code()), map[string]any{"error": s.Message(), "code": s.Code(), "message": s.Message()})
}

// A jsonStream reads requests from a body, and writes one response on each line.
type jsonStream[Request, Response any] struct {
	ctx             context.Context
	body            *io.LimitedReader
	decoder         runtime.Decoder
	writer          http.ResponseWriter
	begun, received bool
}

func serveStream[Request, Response any](serve func(duplex[Request, Response]) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		stream := &jsonStream[Request, Response]{ctx: r.Context(), body: &io.LimitedReader{R: r.Body}, writer: w}
		if r.ContentLength >= 0 {
			body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxJSONBytes))
			if err != nil {
				writeError(w, status.Error(codes.InvalidArgument, err.Error()))
				return
			}
			stream.body.R = bytes.NewReader(body)
		} else {
			// The body may still be being read when we return, so the connection
			// cannot be used again. Both calls work on any HTTP/1.1 connection.
			w.Header().Set("Connection", "close")
			controller := http.NewResponseController(w)
			_ = controller.EnableFullDuplex()
			defer func() { _ = controller.SetReadDeadline(time.Now()) }()
		}
		stream.decoder = etcdJSON.NewDecoder(stream.body)
		w.Header().Set("Content-Type", "application/json")
		if err := serve(stream); err != nil {
			stream.fail(err)
		}
	}
}

func (s *jsonStream[Request, Response]) Context() context.Context { return s.ctx }

func (s *jsonStream[Request, Response]) Recv() (*Request, error) {
	// The body may be in memory, and so outlast the call.
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	s.body.N = maxJSONBytes
	if s.received {
		jsoncall.TabOf(s.ctx).SettleBody()
	}
	s.received = true
	request := new(Request)
	err := s.decoder.Decode(request)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return request, err
}

// ignoreRest takes the place of any further Recv. The end of a chunked body may come late, and the listener
// takes bytes that nobody reads for a hung connection. A client may also never end its body, so this does not wait.
func ignoreRest[Request, Response any](stream duplex[Request, Response]) {
	if s, isJSON := stream.(*jsonStream[Request, Response]); isJSON {
		s.body.N = maxJSONBytes
		go func() { _, _ = io.Copy(io.Discard, s.body) }() // It fails once the call has ended.
	}
}

// Send makes one write, since some clients take each chunk for one message.
func (s *jsonStream[Request, Response]) Send(response *Response) error {
	tab := jsoncall.TabOf(s.ctx)
	s.begun = true
	return tab.SendLine(s.writer, encodeReply(tab, `{"result":`, any(response).(proto.Message), "}\n"))
}

// fail words the error for clients of both old and new etcd.
func (s *jsonStream[Request, Response]) fail(err error) {
	failure := failureOf(err)
	code := runtime.HTTPStatusFromCode(failure.Code())
	if !s.begun {
		s.writer.WriteHeader(code)
	}
	_ = json.NewEncoder(s.writer).Encode(map[string]any{"error": map[string]any{
		"code": failure.Code(), "grpc_code": failure.Code(), "http_code": code, "message": failure.Message(),
	}})
}
