package listener

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// serveJSON returns a function that sends a POST as it is given, after its first line and Host.
func serveJSON(t *testing.T) func(target, rest string) *http.Response {
	group := newBackend(t)
	broker := watch.NewBroker(group)
	t.Cleanup(broker.Close)
	address := serve(t, Config{Backend: group, HTTP: httpapi.New(group, broker).Before(etcdapi.New(group, broker).JSON())})
	return func(target, rest string) *http.Response {
		conn := must(net.Dial("tcp", address))
		t.Cleanup(func() { conn.Close() })
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\n%s", target, rest))
		return must(http.ReadResponse(bufio.NewReader(conn), nil))
	}
}

func withBody(headers, body string) string {
	return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", headers, len(body), body)
}

func TestASafeguardInTheWrongPlaceIsRefused(t *testing.T) {
	post := serveJSON(t)
	const add, body = httpapi.Path + "add", `{"key":"k","delta":1}`
	chunked := fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n", len(body), body)
	group := post(httpapi.Path+"get", withBody("", `{"key":"k"}`)).Header.Get("Keelhaul-Group")
	for _, c := range []struct {
		target, rest string
		status       int
		says         string
	}{
		{add + "?producer=p&sequence=1", withBody("", body), 400, "not in the URL"},
		{add, withBody("Keelhaul-Fence: 7\r\n", body), 400, `"field":"Keelhaul-Fence"`},
		{add, withBody("x-keelhaul-seen: 7\r\n", body), 400, `"field":"X-Keelhaul-Seen"`},
		{add, withBody("Sequence: 7\r\n", body), 400, "use the field sequence"},
		{add, withBody("If-Match: \"7\"\r\n", body), 400, "compare-and-set"},
		{add, withBody("Idempotency-Key: 7\r\n", body), 400, "producer and sequence"},
		{add, withBody("Content-MD5: AA==\r\n", body), 400, "Content-Digest"},
		{add, withBody("Keelhaul-Group: "+group+"\r\nKeelhaul-Group: 7\r\n", body), 400, "given twice"},
		{add, withBody("Keelhaul-Group-Digest: sha-256=:AA==:\r\n", body), 421, "other_group"},
		{add, "Trailer: Content-Digest\r\n" + chunked + "Content-Digest: sha-256=:AA==:\r\n\r\n", 400, "is a trailer"},
		{add, chunked + "Content-Digest: sha-256=:AA==:\r\n\r\n", 400, "is a trailer"},
		{"/v3/kv/put", withBody("Keelhaul-Group: 7\r\n", `{"key":"aw==","value":"Nw=="}`), 400, "Keelhaul-Group"},
		// None of those has changed the key, and what proxies and browsers add does no harm.
		{add, "X-Forwarded-For: 127.0.0.1\r\nAccept: */*\r\nX-Request-Id: 7\r\n" + chunked + "\r\n", 200, `"value":"1"`},
	} {
		response := post(c.target, c.rest)
		if text := string(must(io.ReadAll(response.Body))); response.StatusCode != c.status || !strings.Contains(text, c.says) {
			t.Errorf("%s %q gets %s %s", c.target, c.rest, response.Status, text)
		}
	}
}

func TestAWatchAsksAProxyNotToHoldItsLinesBack(t *testing.T) {
	post := serveJSON(t)
	for target, body := range map[string]string{httpapi.Path + "watch": `{"key":"k"}`, "/v3/watch": `{"create_request":{"key":"aw=="}}`} {
		if response := post(target, withBody("", body)); response.StatusCode != http.StatusOK || response.Header.Get("X-Accel-Buffering") != "no" {
			t.Errorf("%s gets %s, with %v", target, response.Status, response.Header)
		}
	}
}
