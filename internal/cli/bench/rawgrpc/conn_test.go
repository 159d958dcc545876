package rawgrpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// serve runs a grpc-go server whose methods /test/Echo, /test/Fail and /test/Hang do as they say.
func serve(t *testing.T, address string, options ...grpc.ServerOption) (string, *grpc.Server) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(append(options, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		switch method, _ := grpc.MethodFromServerStream(stream); method {
		case "/test/Fail":
			return status.Error(codes.NotFound, "100% gone")
		case "/test/Hang":
			<-stream.Context().Done()
		}
		for message := new(wrapperspb.BytesValue); stream.RecvMsg(message) == nil && stream.SendMsg(message) == nil; {
		}
		return nil
	}))...)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server
}

func echo(ctx context.Context, c *Conn, method string, size int) error {
	request, reply := wrapperspb.Bytes(bytes.Repeat([]byte{byte(size)}, size)), new(wrapperspb.BytesValue)
	err := c.Invoke(ctx, method, request, reply)
	if err == nil && !bytes.Equal(request.Value, reply.Value) {
		return errors.New("a different reply")
	}
	return err
}

func TestCallsKeepWithinTheServersLimits(t *testing.T) {
	address, _ := serve(t, "127.0.0.1:0", grpc.MaxConcurrentStreams(3), grpc.StaticStreamWindowSize(65_535), grpc.StaticConnWindowSize(65_535))
	c := New(address, nil)
	defer c.Close()
	if err := echo(t.Context(), c, "/test/Echo", 0); err != nil {
		t.Fatal(err)
	}
	var calls sync.WaitGroup
	for size := range 40 {
		calls.Go(func() {
			if err := echo(t.Context(), c, "/test/Echo", size*size*size*16); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestErrorsCancellationAndRedial(t *testing.T) {
	address, server := serve(t, "127.0.0.1:0", grpc.MaxConcurrentStreams(1))
	c := New(address, nil)
	if s := status.Convert(echo(t.Context(), c, "/test/Fail", 1)); s.Code() != codes.NotFound || s.Message() != "100% gone" {
		t.Errorf("got %v", s)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if err := echo(ctx, c, "/test/Hang", 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v", err)
	}
	if err := echo(t.Context(), c, "/test/Echo", 1); err != nil {
		t.Errorf("the cancelled call kept its stream: %v", err)
	}

	server.Stop()
	if err := echo(t.Context(), c, "/test/Echo", 1); status.Code(err) != codes.Unavailable {
		t.Errorf("got %v", err)
	}
	serve(t, address)
	for echo(t.Context(), c, "/test/Echo", 1) != nil {
		time.Sleep(20 * time.Millisecond)
	}
	c.Close()
	if err := echo(t.Context(), c, "/test/Echo", 1); status.Code(err) != codes.Unavailable {
		t.Errorf("after Close: %v", err)
	}
}

func TestTLS(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	address, _ := serve(t, "127.0.0.1:0", grpc.Creds(credentials.NewServerTLSFromCert(&donor.TLS.Certificates[0])))
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	trusting, wary := New(address, &tls.Config{RootCAs: roots}), New(address, &tls.Config{RootCAs: x509.NewCertPool()})
	defer trusting.Close()
	if good, bad := echo(t.Context(), trusting, "/test/Echo", 9), echo(t.Context(), wary, "/test/Echo", 9); good != nil || bad == nil {
		t.Errorf("trusted: %v, untrusted: %v", good, bad)
	}
}

func FuzzRead(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	framer.WriteData(1, false, []byte{0, 0, 0, 0, 1, 7, 0, 255, 255, 255, 255})
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x88}, EndHeaders: true, EndStream: true})
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, received []byte) {
		c := &Conn{link: idleLink("", nil)}
		s := c.Open("/test/Echo", func([]byte) {})
		s.Send(t.Context(), wrapperspb.Bytes(nil))
		c.link.fail(c.link.read(bytes.NewReader(received)))
		<-s.Done()
	})
}
