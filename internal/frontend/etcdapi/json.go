package etcdapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// maxJSONBytes allows for base64.
const maxJSONBytes = backend.MaxMessageBytes * 3 / 2

// JSON serves etcd's JSON. It calls the service directly, with the caller
// in the context as gRPC would put it there.
func (s *Service) JSON() http.Handler { return s.jsonOver(s) }

func (s *Service) jsonOver(keys pb.KVServer) http.Handler {
	others := refusals()
	return jsoncall.Handler(func(w http.ResponseWriter, r *http.Request) {
		jsoncall.TabOf(r.Context()).CountObjects(2*maxParts, errTooManyParts) // an operation is two objects
		if rest, ok := strings.CutPrefix(r.URL.Path, "/v3beta/"); ok {
			r.URL.Path = "/v3/" + rest
		}
		if strings.HasPrefix(r.UserAgent(), "Patroni/") {
			w = hangsUp{w}
		}
		serve := s.routeOf(r.URL.Path, keys)
		switch clean := path.Clean(r.URL.Path); {
		case serve != nil && jsoncall.Unheeded(r.Header) != "":
			writeError(w, status.Errorf(codes.InvalidArgument, "keelhaul: etcd's API does not read the header %.64s", jsoncall.Unheeded(r.Header)))
		case serve != nil && r.Method == http.MethodPost:
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			ctx, err := runtime.AnnotateIncomingContext(ctx, others, r, r.URL.Path) // which obeys Grpc-Timeout and Grpc-Metadata-*
			if err = cmp.Or(s.admitJSON(r.Context(), r.URL.Path), err); err != nil {
				writeError(w, err)
				return
			}
			serve(w, r.WithContext(ctx))
		case serve != nil:
			writeError(w, status.Error(codes.Unimplemented, http.StatusText(http.StatusMethodNotAllowed)))
		case isProbe(r.URL.Path):
			s.serveProbe(w, r)
		case r.URL.Path == "/v3":
			http.Redirect(w, r, "/v3/", http.StatusTemporaryRedirect)
		case clean != r.URL.Path && clean+"/" != r.URL.Path:
			http.Redirect(w, r, (&url.URL{Path: clean, RawQuery: r.URL.RawQuery}).String(), http.StatusTemporaryRedirect)
		case strings.HasPrefix(r.URL.Path, "/v3/"):
			http.MaxBytesHandler(others, maxJSONBytes).ServeHTTP(w, r)
		default:
			http.NotFound(w, r)
		}
	})
}

// serveCall serves a call that has one request, which may be left out.
func serveCall[Request, Response any](serve func(context.Context, *Request) (*Response, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		tab, request := jsoncall.TabOf(r.Context()), new(Request)
		if err := newDecoder(r.Context(), http.MaxBytesReader(w, r.Body, maxJSONBytes)).Decode(request); err != nil && !errors.Is(err, io.EOF) {
			writeError(w, undecodable(err))
			return
		}
		response, err := serve(r.Context(), request)
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = tab.Send(w, encodeReply(tab, "", any(response).(proto.Message), "")) // The client has gone.
	}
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

func undecodable(err error) error {
	if errors.Is(err, vetted.ErrDamaged) {
		return status.Error(codes.Unavailable, err.Error())
	} else if err == context.DeadlineExceeded || err == context.Canceled {
		return status.FromContextError(err).Err()
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

// writeError adds the field "error", which etcd had until 3.5 and clients still read.
func writeError(w http.ResponseWriter, err error) {
	s := status.Convert(err)
	writeJSON(w, runtime.HTTPStatusFromCode(s.Code()), map[string]any{"error": s.Message(), "code": s.Code(), "message": s.Message()})
}

// A jsonStream reads requests from a body, and writes one response on each line.
type jsonStream[Request, Response any] struct {
	ctx             context.Context
	body            *io.LimitedReader
	decoder         *guardedDecoder
	writer          http.ResponseWriter
	begun, received bool
}

func serveStream[Request, Response any](serve func(duplex[Request, Response]) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		stream := &jsonStream[Request, Response]{ctx: r.Context(), body: &io.LimitedReader{R: r.Body}, writer: w}
		if r.ContentLength >= 0 {
			body, err := readAhead(http.MaxBytesReader(w, r.Body, maxJSONBytes))
			if err != nil {
				writeError(w, undecodable(err))
				return
			}
			stream.body.R = body
		} else {
			// The body may still be being read when we return, so the connection
			// cannot be used again. Both calls work on any HTTP/1.1 connection.
			w.Header().Set("Connection", "close")
			controller := http.NewResponseController(w)
			_ = controller.EnableFullDuplex()
			defer func() { _ = controller.SetReadDeadline(time.Now()) }()
		}
		stream.decoder = newDecoder(r.Context(), stream.body)
		jsoncall.BeginLines(w, "application/json")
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
		return nil, undecodable(err)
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
	failure := status.Convert(err)
	code := runtime.HTTPStatusFromCode(failure.Code())
	if !s.begun {
		s.writer.WriteHeader(code)
	}
	_ = json.NewEncoder(s.writer).Encode(map[string]any{"error": map[string]any{
		"code": failure.Code(), "grpc_code": failure.Code(), "http_code": code, "message": failure.Message(),
	}})
}
