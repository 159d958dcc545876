package etcdapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func post(t *testing.T, url string, body io.Reader) *http.Response {
	response := must(http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, body))))
	t.Cleanup(func() { response.Body.Close() })
	return response
}

// contains ignores spaces, which protojson adds at random.
func contains(t *testing.T, text, want string) {
	t.Helper()
	if !strings.Contains(strings.ReplaceAll(text, " ", ""), strings.ReplaceAll(want, " ", "")) {
		t.Errorf("%.300s does not contain %s", text, want)
	}
}

func TestGatewayCalls(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil)
	for _, c := range []struct {
		path, body string
		code       int
		want       string
	}{
		{"/v3/lease/grant", `{"ID": 7, "TTL": 60}`, 200, `"ID":"7","TTL":"60"`},
		{"/v3/kv/put", `{"key": "YQ==", "value": "Yg==", "lease": "7", "novel": 1}`, 200, `"revision":"2","raft_term":"1"`},
		{"/v3beta/kv/range", `{"key": "YQ=="}`, 200, `"mod_revision":"2","version":"1","value":"Yg==","lease":"7"`},
		{"/v3/kv/txn", `{"compare": [{"key": "YQ==", "target": "MOD", "mod_revision": 2}]}`, 200, `"succeeded":true`},
		{"/v3/lease/keepalive", `{"ID": 7}`, 200, `"ID":"7","TTL":"60"}}` + "\n"},
		{"/v3/lock/lock", `{"name": "YQ==", "lease": 7}`, 200, `"key":"YS83L`}, // a/7-, and a nonce
		{"/v3/election/leader", `{"name": "YQ=="}`, 200, `"kv":{"key":"YS83L`},
		{"/v3/election/leader", `{"name": "YQ=="}`, 200, `","create_revision":"3"`},
		{"/v3/kv/lease/revoke", `{"ID": 7}`, 200, `"revision":"4"`},
		{"/v3/kv/lease/revoke", `{"ID": 7}`, 404, `"code":5,"error":"etcdserver: requested lease not found"`},
		{"/v3/cluster/member/list", ``, 200, `"name":"r1"`},
		{"/v3/maintenance/status", `{}`, 200, `"version":"3.7.4"`},
		{"/v3/auth/enable", `{}`, 501, `"code":12`},
		{"/v3/kv/put", `{"key": `, 400, `"code":3`},
		{"/v3/watch", `[1]`, 400, `"grpc_code":3`},
		{"/v3/kv/put", `{"key": "` + strings.Repeat("A", maxJSONBytes), 400, `too large`},
	} {
		response := post(t, url+c.path, strings.NewReader(c.body))
		if response.StatusCode != c.code {
			t.Errorf("%s: %s", c.path, response.Status)
		}
		contains(t, string(must(io.ReadAll(response.Body))), c.want)
	}
}

// rottingBody flips a bit in what it gave last, before it gives the rest.
type rottingBody struct {
	parts []string
	given []byte
}

func (b *rottingBody) Read(buffer []byte) (int, error) {
	if len(b.parts) == 0 {
		return 0, io.EOF
	}
	if len(b.given) > 0 {
		b.given[len(b.given)-1] ^= 1
	}
	b.given, b.parts = buffer[:copy(buffer, b.parts[0])], b.parts[1:]
	return len(b.given), nil
}

func TestJSONRequestThatChangesWhileItArrivesIsRefused(t *testing.T) {
	body := &rottingBody{parts: slices.Concat([]string{` {"value": "BBBB`}, slices.Repeat([]string{"BBBB"}, 20), []string{`"}`})}
	request, reply := new(pb.PutRequest), httptest.NewRecorder()
	err := decoderOf(body).Decode(request)
	if err == nil {
		t.Fatalf("the value is %q", request.Value)
	}
	if writeError(reply, undecodable(err)); reply.Code != http.StatusServiceUnavailable {
		t.Errorf("%d: %s", reply.Code, reply.Body)
	}
	decoder := decoderOf(strings.NewReader(strings.Repeat("\r\n {\"key\":\t\"YQ==\", \"a b\": 1} ", 2000)))
	for range 2000 {
		must(0, decoder.Decode(request))
	}
}

func TestGatewayWatch(t *testing.T) {
	b := newBackend(t)
	url := "http://" + serve(t, b, nil)
	const create = `{"create_request": {"key": "YQ=="}}`
	requests, asking := io.Pipe()
	defer asking.Close()
	go asking.Write([]byte(create))
	whole := bufio.NewReader(post(t, url+"/v3/watch", strings.NewReader(create)).Body)
	duplex := bufio.NewReader(post(t, url+"/v3/watch", requests).Body)
	expect := func(want string, streams ...*bufio.Reader) {
		t.Helper()
		for _, stream := range streams {
			contains(t, must(stream.ReadString('\n')), want)
		}
	}

	expect(`"created":true`, whole, duplex)
	post(t, url+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`))
	expect(`"events":[{"kv":{"key":"YQ=="`, whole, duplex)
	must(asking.Write([]byte(`{"cancel_request": {}}`)))
	expect(`"canceled":true`, duplex)
	b.SetReady(errCutOff)
	expect(`{"error":{"code":14`, whole, duplex)
	if _, err := duplex.ReadByte(); err != io.EOF {
		t.Error(err)
	}
}

func TestJSONWatchStreamEndsWithItsLastWatch(t *testing.T) {
	b := newBackend(t)
	url := "http://" + serve(t, b, nil) + "/v3/watch"
	const create, refused = `{"create_request": {"key": "YQ=="}}`, `{"create_request": {"key": "Yg==", "range_end": "YQ=="}}`
	requests, asking := io.Pipe()
	defer asking.Close()
	go asking.Write([]byte(create))
	whole := bufio.NewReader(post(t, url, strings.NewReader(refused+create)).Body)
	duplex := bufio.NewReader(post(t, url, requests).Body)
	contains(t, must(whole.ReadString('\n')), `"canceled":true`)
	contains(t, must(whole.ReadString('\n')), `"created":true`)
	contains(t, must(duplex.ReadString('\n')), `"created":true`)

	b.NewEpoch(false)
	contains(t, must(whole.ReadString('\n')), `"compact_revision"`)
	contains(t, must(duplex.ReadString('\n')), `"compact_revision"`)
	must(asking.Write([]byte(refused))) // this client can still ask
	contains(t, must(duplex.ReadString('\n')), `"canceled":true`)
	asking.Close()
	for _, stream := range []io.Reader{whole, duplex} {
		if rest, err := io.ReadAll(stream); err != nil || len(rest) > 0 {
			t.Errorf("the stream ends with %q, %v", rest, err)
		}
	}
}

func TestPatroniGetsNoAnswerFromAReplicaThatIsCutOff(t *testing.T) {
	b := newBackend(t)
	url := "http://" + serve(t, b, nil)
	ask := func(agent, path, body string) (status int) {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, strings.NewReader(body)))
		request.Header.Set("User-Agent", agent)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	calls := map[string]string{"/v3/kv/range": `{"key": "YQ=="}`, "/v3/lease/keepalive": `{"ID": 1}`, "/v3/watch": `{"create_request": {"key": "YQ=="}}`}
	for _, c := range []struct {
		ready           error
		patroni, others int
	}{{nil, http.StatusOK, http.StatusOK}, {errCutOff, 0, http.StatusServiceUnavailable}} {
		b.SetReady(c.ready)
		for path, body := range calls {
			if patroni, others := ask("Patroni/3.0.2 Python/3.11.2 Linux", path, body), ask("curl/8", path, body); patroni != c.patroni || others != c.others {
				t.Errorf("%s gives Patroni %d, and others %d, while the replica says %v", path, patroni, others, c.ready)
			}
		}
	}
}

func TestGatewayRefusesOtherSitesPages(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil)
	request := must(http.NewRequest(http.MethodPost, url+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`)))
	request.Header.Set("Origin", "https://example.com")
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden {
		t.Error(response.Status)
	}
}

func TestGatewayRefusesDNSRebinding(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil)
	for _, c := range []struct {
		host    string
		browser bool
		want    int
	}{
		{"evil.example:2379", true, http.StatusForbidden},
		{"127.0.0.1.evil.example", true, http.StatusForbidden},
		{"localhost:2379", true, http.StatusOK},
		{"[::1]:2379", true, http.StatusOK},
		{"etcd.north.example:2379", false, http.StatusOK},
	} {
		request := must(http.NewRequest(http.MethodPost, url+"/v3/kv/put", strings.NewReader(`{"key": "YQ=="}`)))
		if request.Host = c.host; c.browser {
			request.Header.Set("Origin", "http://"+c.host)
		}
		response := must(http.DefaultClient.Do(request))
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%+v: %s", c, response.Status)
		}
	}
}

func TestOverloadShedsTheGatewaysCallsToo(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), backendtest.OnlyRenewals(backend.ErrOverloaded))
	for path, want := range map[string]int{
		"/v3/kv/put": 503, "/v3beta/kv/range": 503, "/v3/lease/grant": 503,
		"/v3/lease/keepalive": 200, "/v3/kv/lease/timetolive": 200, "/v3/maintenance/status": 200,
	} {
		if got := post(t, url+path, strings.NewReader(`{"key": "YQ==", "ID": 7, "TTL": 60}`)).StatusCode; got != want {
			t.Errorf("%s gives %d, want %d", path, got, want)
		}
	}
}

func TestGatewayWatchGetsTheLargestRevision(t *testing.T) {
	if testing.Short() {
		t.Skip("it sends 80 MB")
	}
	b := newBackend(t)
	url := "http://" + serve(t, b, nil)
	const keys = 60
	for i := range keys {
		must(backend.Ask(t.Context(), b, &v1.Request{Op: &v1.Request_Put{Put: &v1.PutRequest{Key: []byte{'a', byte(i)}, Value: make([]byte, 1e6)}}}))
	}
	post(t, url+"/v3/kv/deleterange", strings.NewReader(`{"key": "YQ==", "range_end": "Yg=="}`))
	create := fmt.Sprintf(`{"create_request": {"key": "YQ==", "range_end": "Yg==", "prev_kv": true, "start_revision": %d}}`, keys+2)
	stream := bufio.NewReader(post(t, url+"/v3/watch", strings.NewReader(create)).Body)
	contains(t, must(stream.ReadString('\n')), `"created":true`)
	if line, err := stream.ReadString('\n'); err != nil || strings.Count(line, "DELETE") != keys {
		t.Errorf("%d bytes, and then %v", len(line), err)
	}
}

func TestGatewaySnapshotHasHeaders(t *testing.T) {
	response := post(t, "http://"+serve(t, newBackend(t), nil)+"/v3/maintenance/snapshot", strings.NewReader(`{}`))
	for line := range strings.Lines(string(must(io.ReadAll(response.Body)))) {
		contains(t, line, `"revision":"1","raft_term":"1"}`)
	}
	if response.StatusCode != http.StatusOK {
		t.Error(response.Status)
	}
}

func TestGatewayLockObeysATimeout(t *testing.T) {
	url := "http://" + serve(t, newBackend(t), nil) + "/v3/lock/lock"
	post(t, url, strings.NewReader(`{"name": "YQ=="}`))
	request := must(http.NewRequest(http.MethodPost, url, strings.NewReader(`{"name": "YQ=="}`)))
	request.Header.Set("Grpc-Timeout", "50m")
	response := must((&http.Client{Timeout: timeout}).Do(request))
	if response.Body.Close(); response.StatusCode != http.StatusGatewayTimeout {
		t.Error(response.Status)
	}
}

// A decoder that looked beyond each request would do so again for each, and would notice this flip too early.
func TestJSONRequestIsCheckedWithoutWhatLiesBehindIt(t *testing.T) {
	decoder := decoderOf(&rottingBody{parts: []string{` { } { } {"value": "BBBB`, `"}`}})
	body := decoder.body.(*rottingBody)
	must(0, decoder.Decode(new(pb.PutRequest)))
	body.given[len(body.given)-2] ^= 1
	if second, third := decoder.Decode(new(pb.PutRequest)), decoder.Decode(new(pb.PutRequest)); second != nil || !errors.Is(third, vetted.ErrDamaged) {
		t.Errorf("the sound request gives %v, and the changed one %v", second, third)
	}
}

func TestJSONSumsAgreeWhereverAReadEnds(t *testing.T) {
	const text = "\n {\"key\": \"YQ==\"}{}  12 null\t[ ] \"a b\" {} 3"
	for size := 1; size <= len(text); size++ {
		var parts []io.Reader
		for part := range slices.Chunk([]byte(text), size) {
			parts = append(parts, strings.NewReader(string(part)))
		}
		decoder := decoderOf(io.MultiReader(parts...))
		for i := range 8 {
			if err := decoder.Decode(new(pb.PutRequest)); errors.Is(err, vetted.ErrDamaged) || errors.Is(err, io.EOF) {
				t.Fatalf("in reads of %d bytes, value %d gives %v", size, i, err)
			}
		}
	}
}

func TestJSONStreamReadsNothingAfterItsCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v3/watch", strings.NewReader("{} {}"))
	serveStream(func(stream watchStream) error {
		cancel()
		if _, err := stream.Recv(); err == nil {
			t.Error("it still decodes its body")
		}
		return nil
	})(httptest.NewRecorder(), request)
}

// idleRequests is a watch's stream that repeats one request ten times.
type idleRequests struct {
	watchStream
	request *pb.WatchRequest
	taken   int
}

func (s *idleRequests) Recv() (*pb.WatchRequest, error) {
	if s.taken++; s.taken > 10 {
		return nil, io.EOF
	}
	return s.request, nil
}

func TestWatchRequestsThatAskForNothingWaitForTheGroup(t *testing.T) {
	unknown := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 7}}
	for _, request := range []*pb.WatchRequest{{}, {RequestUnion: unknown}} {
		synctest.Test(t, func(t *testing.T) {
			group := backendtest.New(kv.Limits{})
			defer group.Close()
			broker := watch.NewBroker(group)
			defer broker.Close()
			watches, stream := broker.Open(t.Context()), &idleRequests{request: request}
			group.DropReplies(true)
			time.AfterFunc(time.Second, watches.Close)
			if err := receiveWatchRequests(stream, watches); stream.taken != 1 {
				t.Errorf("while the group was silent it took %d of %v: %v", stream.taken, request, err)
			}
		})
	}
}
