package listener

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A slowLink holds each write until it is told to go on, as a gateway's link does.
type slowLink struct {
	backend.Backend
	writes chan backend.Request
	goOn   chan struct{}
}

func newSlowLink(t *testing.T) slowLink {
	return slowLink{newBackend(t), make(chan backend.Request, 1), make(chan struct{})}
}

func (l slowLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	if request.ReadOnly {
		l.Backend.Submit(request, done)
		return
	}
	l.writes <- request
	go func() {
		<-l.goOn
		l.Backend.Submit(request, done)
	}()
}

const putInJSON = "POST /v3/kv/put HTTP/1.1\r\nHost: x\r\nContent-Length: 14\r\n\r\n{\"key\":\"YQ==\"}"

func TestEchoesLeaveAResponseAsItWas(t *testing.T) {
	web := httptest.NewTLSServer(nil)
	web.Close()
	for _, secure := range []*tls.Config{nil, web.TLS} {
		link := newSlowLink(t)
		conn := must(net.Dial("tcp", serve(t, Config{Backend: link, TLS: secure})))
		defer conn.Close()
		if secure != nil {
			conn = tls.Client(conn, &tls.Config{RootCAs: web.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"})
		}
		in := bufio.NewReader(conn)
		for _, echoes := range []int{1, 0, len(responseStart) + 2, 2} {
			must(io.WriteString(conn, putInJSON))
			line := (<-link.writes).Client.Line
			for i := range echoes {
				if err := line.Echo(t.Context()); i < len(responseStart) && err != nil || i >= len(responseStart) && !errors.Is(err, errors.ErrUnsupported) {
					t.Fatalf("echo %d ended with %v", i, err)
				}
			}
			link.goOn <- struct{}{}
			response := must(http.ReadResponse(in, nil))
			if must(io.ReadAll(response.Body)); response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Fatalf("after %d echoes the status is %s", echoes, response.Status)
			}
			if err := line.Echo(t.Context()); !errors.Is(err, errors.ErrUnsupported) {
				t.Fatal("between two calls an echo ended with", err)
			}
		}
	}
}

// The hang-up is stuck behind bytes that nobody reads, as a cut would hold it.
func TestASocketThatWasClosedGivesNoEcho(t *testing.T) {
	link := newSlowLink(t)
	defer close(link.goOn)
	conn := must(net.Dial("tcp", serve(t, Config{Backend: link})))
	must(io.WriteString(conn, putInJSON))
	write := <-link.writes
	for err := error(nil); err == nil; {
		conn.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		_, err = conn.Write(make([]byte, 1<<20))
	}
	if conn.Close(); write.Sender.Presence() == backend.Gone {
		t.Fatal("the hang-up has come")
	}
	if err := write.Client.Line.Echo(t.Context()); err == nil || errors.Is(err, errors.ErrUnsupported) {
		t.Error("the echo ended with", err)
	}
}

func TestAClientOfGRPCGivesEchoes(t *testing.T) {
	link := newSlowLink(t)
	kv, ended := pb.NewKVClient(dial(t, serve(t, Config{Backend: link}), insecure.NewCredentials())), make(chan error, 1)
	go func() {
		_, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("a")})
		ended <- err
	}()
	line := (<-link.writes).Client.Line
	for range 10 {
		must(0, line.Echo(t.Context()))
	}
	close(link.goOn)
	must(0, <-ended)
}
