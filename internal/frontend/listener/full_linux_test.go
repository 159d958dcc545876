package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// dialFrom connects from 127.0.0.host.
func dialFrom(t testing.TB, host byte, address string) net.Conn {
	conn := must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", address))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(timeout))
	return conn
}

// greeting returns nil once the port has sent its settings.
func greeting(conn net.Conn) error {
	if _, err := io.WriteString(conn, http2.ClientPreface); err != nil {
		return err
	}
	frame, err := http2.NewFramer(nil, conn).ReadFrame()
	if refusal, is := frame.(*http2.GoAwayFrame); is {
		return errors.New(string(refusal.DebugData()))
	}
	return err
}

func TestAFullPortSaysSoAndKeepsItsClients(t *testing.T) {
	const seats = 124
	var refused, evicted atomic.Int32
	authority := newIssuer()
	config := authority.port(t, access.Config{Limits: access.Limits{Connections: 128}, Evicted: func(string, int) { evicted.Add(1) }})
	config.Full = func() { refused.Add(1) }
	_, address := start(t, config)
	connect := func(host byte, name string, all bool) error {
		conn := tls.Client(dialFrom(t, host, address), authority.client(name, all))
		err := greeting(conn)
		if err != nil {
			conn.Close()
			for config.Access.Held().Connections > seats { // strangers would be evicted for the next
				time.Sleep(time.Millisecond)
			}
		}
		return err
	}
	for i := range seats {
		if err := connect(2, fmt.Sprint("rtu-", i), false); err != nil {
			t.Fatal(i, err)
		}
	}
	guest := tls.Client(dialFrom(t, 3, address), authority.client("late", false))
	if err := greeting(guest); err != nil {
		t.Fatal("a guest: ", err)
	}
	for guest.Close(); config.Access.Held().Connections > seats; {
		time.Sleep(time.Millisecond)
	}
	if err := connect(3, "late", false); err == nil || !strings.Contains(err.Error(), "full of clients") {
		t.Fatal("a newcomer from a new address: ", err)
	}
	for end := time.Now().Add(timeout); !strings.Contains(fmt.Sprint(connect(3, "late", false)), "tls: user canceled"); {
		if time.Now().After(end) {
			t.Fatal("each of its attempts costs a handshake")
		}
	}
	time.Sleep(sampleInterval)
	if err := connect(2, "operator", true); err != nil || evicted.Load() > 0 || refused.Load() < 2 {
		t.Error("an operator at the fleet's address: ", err, evicted.Load(), refused.Load())
	}
}

// The newcomers share the fleet's address, so each could be refused before its handshake.
func TestHoldersRenewAtAFullPortAndAreThenSentOn(t *testing.T) {
	const seats, guests = 496, 3
	authority := newIssuer()
	config := authority.port(t, access.Config{Limits: access.Limits{Connections: 512}, Evicted: func(name string, _ int) { t.Error(name, "was evicted") }})
	_, address := start(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	connect := func(name string) *grpc.ClientConn {
		dialer := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", address)
		})
		conn := must(grpc.NewClient("passthrough:///"+address, dialer, grpc.WithTransportCredentials(credentials.NewTLS(authority.client(name, false)))))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	var leases []int64
	for i := range guests {
		leases = append(leases, must(pb.NewLeaseClient(connect(fmt.Sprint("late-", i))).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60}, grpc.WaitForReady(true))).ID)
	}
	for i := range seats - guests {
		if err := greeting(tls.Client(dialFrom(t, 2, address), authority.client(fmt.Sprint("rtu-", i), false))); err != nil {
			t.Fatal(i, err)
		}
	}
	var streams []pb.Lease_LeaseKeepAliveClient
	for i, id := range leases {
		conn := connect(fmt.Sprint("late-", i))
		for _, waits := range []string{"/v3lockpb.Lock/Lock", "/v3electionpb.Election/Campaign"} {
			if err := conn.Invoke(ctx, waits, new(emptypb.Empty), new(emptypb.Empty)); status.Convert(err).Message() != "there is no connection available" {
				t.Error(waits, "is not sent elsewhere:", err)
			}
		}
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err != nil {
			t.Fatal(i, err)
		}
		stream.Send(&pb.LeaseKeepAliveRequest{ID: id})
		if renewed, err := stream.Recv(); err != nil || renewed.TTL != 60 {
			t.Fatal(renewed, err)
		}
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Error("a guest's stream ended with", err)
		}
	}
}

func TestAFullPortRefusesJSONButNotItsOwnProbe(t *testing.T) {
	port, address := start(t, Config{Backend: newBackend(t), Access: access.New(access.Config{Limits: access.Limits{Connections: 64}})})
	for range 62 {
		if err := greeting(dialFrom(t, 1, address)); err != nil {
			t.Fatal(err)
		}
	}
	response := must(http.Post("http://"+address+"/v3/kv/range", "application/json", strings.NewReader("{}")))
	defer response.Body.Close()
	if body := string(must(io.ReadAll(response.Body))); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "full of clients") {
		t.Error(response.Status, body)
	}
	probe := dialFrom(t, 1, address)
	port.ExpectProbe(probe.LocalAddr())
	port.ExpectProbe(new(net.TCPAddr))
	if err := greeting(probe); err != nil {
		t.Error("the probe: ", err)
	}
}

func TestALargeRecordIsChargedForTheBufferThatItLeaves(t *testing.T) {
	authority := newIssuer()
	config, client := authority.port(t, access.Config{}), authority.client("rtu", false)
	client.DynamicRecordSizingDisabled = true
	conn := tls.Client(dialFrom(t, 2, serve(t, config)), client)
	if err := greeting(conn); err != nil {
		t.Fatal(err)
	}
	before, framer := config.Access.Held().Standing, http2.NewFramer(conn, conn)
	framer.WriteSettings()
	framer.WriteRawFrame(0xff, 0, 0, make([]byte, 16_000))
	framer.WritePing(false, [8]byte{})
	for must(framer.ReadFrame()).Header().Type != http2.FramePing {
	}
	if more := config.Access.Held().Standing - before; more < 12_000 || more > 40_000 {
		t.Error("it is charged", more, "bytes more")
	}
}

func TestAHandshakeThatWaitsForItsTurnIsNotHung(t *testing.T) {
	waitsForLooks(t)
	authority := newIssuer()
	port, address := start(t, authority.port(t, access.Config{}))
	time.AfterFunc((rpc.HungLooks+3)*rpc.LookInterval, takeAllTurns(port))
	if err := greeting(tls.Client(dialFrom(t, 2, address), authority.client("rtu", false))); err != nil {
		t.Error(err)
	}
}

func takeAllTurns(port *Listener) (giveOne func()) {
	port.turns.mutex.Lock()
	defer port.turns.mutex.Unlock()
	port.turns.free = 0
	return port.turns.release
}

func TestClientsNeverTakeTheLastDescriptors(t *testing.T) {
	var refused atomic.Int32
	_, address := start(t, Config{Backend: newBackend(t), lastDescriptor: 2, Full: func() { refused.Add(1) }})
	if err := greeting(dialFrom(t, 2, address)); err == nil {
		t.Error("a client was given one")
	}
	// The port takes one connection after another, so the refusal has been counted by then.
	if err := greeting(dialFrom(t, 1, address)); err != nil || refused.Load() != 1 {
		t.Errorf("the replica's own probe got %v, after %d refusals", err, refused.Load())
	}
}
