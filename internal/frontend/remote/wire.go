package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/grpccodec"
)

// The windows are static, which spares the link the pings that estimate its bandwidth.
const window = 4 << 20

// A grpcWire is a connection of its own with one call of Link, and two goroutines.
type grpcWire struct {
	outbox chan *pb.Upward
	cancel context.CancelFunc
	client pb.GatewaysClient
	queued atomic.Int64
	read   atomic.Uint64
}

func (w *grpcWire) send(m *pb.Upward, size int) {
	w.queued.Add(int64(size))
	select {
	case w.outbox <- m:
	default:
		w.cancel() // a later message must not arrive without this one
	}
}

func (w *grpcWire) full() bool               { return len(w.outbox) >= cap(w.outbox)-1 }
func (w *grpcWire) received() uint64         { return w.read.Load() }
func (w *grpcWire) judge() pb.GatewaysClient { return w.client }
func (w *grpcWire) close()                   { w.cancel() }

func (w *grpcWire) backlog() int {
	if len(w.outbox) == 0 { // so a corrupt count stops nothing
		return 0
	}
	return int(w.queued.Load())
}

func (b *Backend) dial(life context.Context, l *link) wire {
	ctx, cancel := context.WithCancel(life)
	w, address := &grpcWire{outbox: make(chan *pb.Upward, 256), cancel: cancel}, l.address
	post := func(m *pb.Downward, err error) {
		select {
		case b.events <- event{l, m, err}:
		case <-life.Done():
		}
	}
	b.running.Go(func() {
		defer cancel()
		post(nil, b.explain(b.carry(ctx, w, address, post)))
	})
	return w
}

// carry returns the error that has ended a link.
func (b *Backend) carry(ctx context.Context, w *grpcWire, address string, post func(*pb.Downward, error)) error {
	conn, err := grpc.NewClient("passthrough:///"+address, secured(b.config.TLS), grpc.WithContextDialer(w.counting(b.config.Dial)),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window), grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return err
	}
	defer conn.Close()
	w.client = pb.NewGatewaysClient(conn)
	stream, err := w.client.Link(ctx)
	if err != nil {
		return err
	}
	b.running.Go(func() { w.write(ctx, stream, b.Wake) })
	for {
		m, err := stream.Recv()
		if err != nil {
			return err
		}
		post(m, nil)
	}
}

func secured(config *tls.Config) grpc.DialOption {
	if config == nil {
		return grpc.WithTransportCredentials(insecure.NewCredentials())
	}
	return grpc.WithTransportCredentials(credentials.NewTLS(config))
}

func (w *grpcWire) write(ctx context.Context, stream pb.Gateways_LinkClient, wake func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-w.outbox:
			size := m.SizeVT()
			if stream.Send(m) != nil { // Recv has the reason
				return
			}
			if w.queued.Add(-int64(size)); size >= messageBytes/16 {
				wake()
			}
		}
	}
}

func (w *grpcWire) counting(dial func(context.Context, string) (net.Conn, error)) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return countedConn{conn, &w.read}, nil
	}
}

type countedConn struct {
	net.Conn
	read *atomic.Uint64
}

func (c countedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.read.Add(uint64(n))
	return n, err
}

// explain puts the usual mistakes in an operator's words. gRPC has no types for them.
func (b *Backend) explain(err error) error {
	text := status.Convert(err).Message()
	has := func(part string) bool { return strings.Contains(text, part) }
	switch {
	case has(errClosedPort.Error()):
		return errClosedPort
	case status.Code(err) == codes.Unimplemented:
		text = "it takes no gateways: it is itself a gateway, an older replica, or not Keelhaul"
	case has("certificate signed by unknown authority"):
		text = "it is of another group than the one that issued this gateway's keys"
	case has("first record does not look like a TLS handshake"):
		text = "it does not speak TLS: it is not a replica's client port, or its group serves plain text and needs no --keys"
	case has("no application protocol"):
		text = "it is not a replica's client port, but perhaps the one for its peers"
	case has("server preface") && b.config.TLS == nil:
		text = "it does not speak gRPC in plain text: it is not a replica's client port, or its group needs --keys"
	default:
		for _, wrapping := range []string{`connection error: desc = "`, "transport: ", "Error while dialing: ", "authentication handshake failed: "} {
			text = strings.TrimPrefix(text, wrapping)
		}
		text = strings.TrimSuffix(text, `"`)
	}
	return errors.New(text)
}
