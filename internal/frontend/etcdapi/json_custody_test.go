package etcdapi

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/jsoncall"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// A jsonWire stands in for a connection. It ends the call with its first reply that has a value.
type jsonWire struct {
	*httptest.ResponseRecorder
	flipper *flipper
	intact  func() bool
	end     context.CancelFunc
	// skipped is how many replies have no value.
	skipped int
}

func (w *jsonWire) Write(text []byte) (int, error) {
	if w.skipped--; w.skipped < 0 {
		if w.flipper.pass("text", text); w.intact != nil && !w.intact() {
			panic(http.ErrAbortHandler)
		}
		w.end()
	}
	return w.ResponseRecorder.Write(text)
}

type flippedLines struct {
	watchStream
	*flipper
}

func (l flippedLines) Send(response *pb.WatchResponse) error {
	for _, event := range response.Events {
		l.pass("reply", event.Kv.Value)
	}
	return l.watchStream.Send(response)
}

// postFlipping returns the status of a call during which a bit flips, or 0 if the connection is broken off.
func postFlipping(t *testing.T, size int, moment, path string, request proto.Message) (code int) {
	f := new(flipper)
	f.Service, _ = flipping(t, putOf(size), "never")
	f.at.Store(moment)
	ctx, end := context.WithCancel(t.Context())
	defer end()
	w := &jsonWire{ResponseRecorder: httptest.NewRecorder(), flipper: f, end: end}
	ctx = context.WithValue(ctx, http.LocalAddrContextKey, &access.Address{Caller: new(access.Caller), Guard: func(intact func() bool) { w.intact = intact }})
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v3/"+path, bytes.NewReader(vetted.AppendJSON(nil, request)))
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
			panic(cause)
		}
	}()
	if path == "watch" {
		w.skipped = 1
		jsoncall.Handler(serveStream(func(stream watchStream) error { return f.watch(flippedLines{stream, f}) })).ServeHTTP(w, r)
	} else {
		f.jsonOver(f).ServeHTTP(w, r)
	}
	return w.Code
}

func TestLargeValueThatChangesInTheGatewayGoesNoFurther(t *testing.T) { flipInGateway(t, largeValue) }
func TestSmallValueThatChangesInTheGatewayGoesNoFurther(t *testing.T) { flipInGateway(t, 3) }

func flipInGateway(t *testing.T, size int) {
	put := putOf(size)
	for path, request := range map[string]proto.Message{
		"kv/put": put, "kv/txn": txnOf(put), "kv/range": &pb.RangeRequest{Key: put.Key}, "kv/deleterange": &pb.DeleteRangeRequest{Key: put.Key, PrevKv: true},
		"watch": &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: put.Key, StartRevision: 1}}},
	} {
		codes := map[string]int{"never": http.StatusOK, "reply": 0, "text": 0}
		if path == "kv/put" || path == "kv/txn" {
			codes["request"] = http.StatusServiceUnavailable
		}
		for moment, want := range codes {
			if got := postFlipping(t, size, moment, path, request); got != want {
				t.Errorf("%s, with a flip at %s: got %d, want %d", path, moment, got, want)
			}
		}
	}
}

func decoderOf(body io.Reader) *guardedDecoder { return newDecoder(context.Background(), body) }

func TestABodyThatChangesWhileItsRequestsWaitIsRefused(t *testing.T) {
	body := must(readAhead(strings.NewReader(strings.Repeat(`{"ID":"4"}`, 5000))))
	body.text[len(body.text)-3] ^= 1
	decoder, request := decoderOf(body), &pb.LeaseKeepAliveRequest{ID: 4}
	var err error
	for err == nil && request.ID == 4 {
		err = decoder.Decode(request)
	}
	if err != vetted.ErrDamaged {
		t.Error(request, err)
	}
}

func TestRottenAlphabetSpoilsNoKey(t *testing.T) {
	defer func(sound base64.Encoding) { *base64.StdEncoding = sound }(*base64.StdEncoding)
	*base64.StdEncoding = *base64.NewEncoding("BACDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/")
	if err := decoderOf(strings.NewReader(`{"key": "AAAA"}`)).Decode(new(pb.PutRequest)); err != vetted.ErrDamaged {
		t.Error("a request is decoded:", err)
	}
	defer func() {
		if recover() != http.ErrAbortHandler {
			t.Error("a reply is encoded")
		}
	}()
	encodeReply(new(jsoncall.Tab), "", putOf(3), "")
}

func BenchmarkDecodingJSON(b *testing.B) {
	text := vetted.AppendJSON(nil, putOf(50_000))
	for b.Loop() {
		body := bytes.NewReader(text)
		if err := decoderOf(body).Decode(new(pb.PutRequest)); err != nil {
			b.Fatal(err)
		}
	}
}
