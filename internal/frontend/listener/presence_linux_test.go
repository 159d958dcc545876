package listener

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// A stopper stops the goroutine that submits a write. For gRPC that is the one that reads the sockets, as in a pause.
type stopper struct {
	backend.Backend
	senders chan backend.Sender
	resume  <-chan struct{}
}

func (s stopper) Submit(request backend.Request, done func(backend.Reply, error)) {
	if !request.ReadOnly {
		s.senders <- request.Sender
		<-s.resume
	}
	s.Backend.Submit(request, done)
}

func TestAWriteKnowsOfItsClientsLeavingBeforeThatIsRead(t *testing.T) {
	web := httptest.NewTLSServer(nil)
	web.Close()
	put := func(conn net.Conn) *wiretest.Client {
		c := wiretest.Greet(conn)
		wiretest.Await(c, (*http2.SettingsFrame).IsAck)
		c.Open(1, pb.KV_Put_FullMethodName)
		c.Send(1, wiretest.Message(must(proto.Marshal(&pb.PutRequest{Key: []byte("a")}))), true)
		return c
	}
	for name, c := range map[string]struct {
		protocol string
		write    func(net.Conn) (giveUp func() error)
	}{
		// Package http does not look behind a body that has not ended.
		"JSON": {"http/1.1", func(conn net.Conn) func() error {
			must(io.WriteString(conn, "POST /v3/kv/put HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\ne\r\n{\"key\":\"YQ==\"}\r\n"))
			return conn.Close
		}},
		"gRPC hangs up": {"h2", func(conn net.Conn) func() error { return put(conn).Conn.Close }},
		"gRPC cancels": {"h2", func(conn net.Conn) func() error {
			c := put(conn)
			return func() error { return c.WriteRSTStream(1, http2.ErrCodeCancel) }
		}},
	} {
		for security, secure := range map[string]*tls.Config{" in plain text": nil, " under TLS": web.TLS} {
			t.Run(name+security, func(t *testing.T) {
				group := stopper{newBackend(t), make(chan backend.Sender, 1), t.Context().Done()}
				conn := must(net.Dial("tcp", serve(t, Config{Backend: group, TLS: secure})))
				defer conn.Close()
				if secure != nil {
					roots := web.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
					conn = tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", NextProtos: []string{c.protocol}})
				}
				giveUp := c.write(conn)
				sender := <-group.senders
				await := func(waiting bool) {
					t.Helper()
					for began := time.Now(); sender.Presence() == backend.Waiting != waiting; time.Sleep(time.Millisecond) {
						if time.Since(began) > timeout {
							t.Fatal("the client is said to be waiting:", !waiting)
						}
					}
				}
				time.Sleep(100 * time.Millisecond) // so that only the kernel can vouch for it
				await(true)
				must(0, giveUp())
				await(false)
			})
		}
	}
}
