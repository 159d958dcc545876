package poll

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type scene struct {
	*testing.T
	set    *Set
	woken  chan struct{}
	near   *Conn
	client net.Conn
}

// play runs a plot on a socket, and on an imitation.
func play(t *testing.T, plot func(*scene)) {
	for name, disguise := range map[string]func(net.Conn) net.Conn{
		"socket":    func(conn net.Conn) net.Conn { return conn },
		"imitation": func(conn net.Conn) net.Conn { return struct{ net.Conn }{conn} },
	} {
		t.Run(name, func(t *testing.T) {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			s := &scene{T: t, woken: make(chan struct{}, 1), client: must(net.Dial("tcp", listener.Addr().String()))}
			defer s.client.Close()
			s.near, s.set = Wrap(disguise(must(listener.Accept()))), NewSet(func() {
				select {
				case s.woken <- struct{}{}:
				default:
				}
			})
			defer s.set.Close()
			defer s.near.Remove()
			plot(s)
		})
	}
}

func (s *scene) await() {
	for ready, _ := s.set.Ready(); len(ready) == 0; ready, _ = s.set.Ready() {
		s.set.Arm()
		select {
		case <-s.woken:
		case <-time.After(30 * time.Second):
			s.Fatal("the set was not woken")
		}
	}
}

// trickle cuts TLS's records anywhere.
type trickle struct{ net.Conn }

func (t trickle) Write(data []byte) (int, error) {
	n, _ := t.Conn.Write(data[:3])
	time.Sleep(100 * time.Microsecond)
	rest, err := t.Conn.Write(data[3:])
	return n + rest, err
}

// This pins what crypto/tls does not promise: that a record may be read in pieces, between temporary errors.
func TestTLSEchoesThroughAFullSocket(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	sent := make([]byte, 12<<20)
	rand.Read(sent)
	play(t, func(s *scene) {
		client, server, echoed := tls.Client(trickle{s.client}, &tls.Config{InsecureSkipVerify: true}), tls.Server(s.near, donor.TLS), make(chan []byte, 1)
		go func() {
			client.Write(sent)
			got, _ := io.ReadAll(io.LimitReader(client, int64(len(sent))))
			echoed <- got
			s.client.Close()
		}()
		must(0, server.Handshake())
		must(0, s.set.Add(s.near))
		backlog := 0
		for ; s.near.Err() == nil; backlog = max(backlog, s.near.Unsent()) {
			s.await()
			s.near.Fill()
			if _, err := io.Copy(server, server); err != ErrWouldBlock {
				s.Fatal(err)
			}
			s.near.Flush()
		}
		if !bytes.Equal(<-echoed, sent) || backlog == 0 {
			s.Errorf("the echo differs, or the socket was never full: %d bytes waited", backlog)
		}
	})
}

func TestConnectionThatIsNotReadStillFailsWhenItIsClosed(t *testing.T) {
	play(t, func(s *scene) {
		must(0, s.set.Add(s.near))
		s.near.SetReading(false)
		s.client.Write([]byte("unwanted"))
		go s.near.Close()
		for s.near.Err() == nil {
			if s.await(); s.near.Readable() {
				s.Fatal("it is readable")
			}
		}
	})
}

func TestBytesThatChangeWhileTheyWaitAreNotSent(t *testing.T) {
	play(t, func(s *scene) {
		must(0, s.set.Add(s.near))
		for s.near.Unsent() == 0 {
			s.near.Write(make([]byte, 1<<20))
			s.near.Flush()
		}
		s.near.unsent[0] ^= 1
		if s.near.Flush(); s.near.Err() != errDamaged {
			s.Error(s.near.Err())
		}
	})
}
