package listener

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// HTTP/1.1 reads what follows a request only once that has been answered, which a watch never is.
func TestBytesBehindAJSONWatchAreNoHang(t *testing.T) {
	listener, port := must(net.Listen("tcp", "127.0.0.1:0")), New(withEtcd(t, Config{Backend: newBackend(t)}))
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(listener) })
	defer serving.Wait()
	defer port.Close()
	address, look := listener.Addr().String(), lookAtSockets(listener.Addr(), port.mayLieUnread)
	conn := must(net.Dial("tcp", address))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timeout))
	const watch = `{"create_request": {"key": "YQ=="}}`
	fmt.Fprintf(conn, "POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(watch), watch)
	response := must(http.ReadResponse(bufio.NewReader(conn), nil))
	defer response.Body.Close()
	defer conn.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Scan()
	fmt.Fprint(conn, "\r\n\r\n")
	for range 2 * rpc.HungLooks {
		time.Sleep(100 * time.Millisecond)
		look()
	}
	must(http.Post("http://"+address+"/v3/kv/put", "", strings.NewReader(`{"key": "YQ=="}`))).Body.Close()
	if lines.Scan(); !strings.Contains(lines.Text(), "events") {
		t.Errorf("the watch ended with %q, %v", lines.Text(), lines.Err())
	}
}
