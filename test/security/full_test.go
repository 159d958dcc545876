package security

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/client"
)

func TestAFullReplicaKeepsItsClientsAndItsWorker(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			g := startGroup(t, 1, secure)
			g.setConnectionMemory("16MiB")
			g.awaitServing()
			late, dial := client.Config{Endpoints: g.Endpoints(), Timeout: 3 * time.Second}, g.dialPlain
			if secure {
				late.TLS = g.issue("fleet", "--read", "a").tls
				dial = func(seat int) *grpc.ClientConn { return g.dial(seat, late.TLS) }
			}
			workers := g.workers()
			var seated []*grpc.ClientConn
			eventually(t, func(ctx context.Context) (err error) {
				for err == nil {
					conn := dial(0)
					if _, err = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("a")}); err == nil {
						seated = append(seated, conn)
					} else {
						conn.Close()
					}
				}
				return says(err, "GoAwayFrame")
			})
			seated = seated[:len(seated)-1] // The last may be a guest.
			eventually(t, func(ctx context.Context) error {
				newcomer := must(client.New(late))
				t.Cleanup(func() { newcomer.Close() })
				return says(errorOf(newcomer.Get(ctx, "a")), "full of clients")
			})
			if secure {
				eventually(t, func(context.Context) error { return g.identity("client").command("put", "a", "1") })
			}
			time.Sleep(10 * time.Second) // five of its own probes
			lost := slices.DeleteFunc(seated, func(conn *grpc.ClientConn) bool { return conn.GetState() == connectivity.Ready })
			if len(lost) > 0 || !slices.Equal(g.workers(), workers) {
				t.Errorf("%d of %d clients lost their connections; the worker was %v, and is %v", len(lost), len(seated), workers, g.workers())
			}
			if metrics := string(g.page(0, "/metrics")); strings.Contains(metrics, `keelhaul_events_total{kind="full"} 0`) {
				t.Error("it counted no refusal")
			}
		})
	}
}

func (g *group) dialPlain(seat int) *grpc.ClientConn {
	conn := must(grpc.NewClient(g.Endpoints()[seat], grpc.WithTransportCredentials(insecure.NewCredentials())))
	g.t.Cleanup(func() { conn.Close() })
	return conn
}
