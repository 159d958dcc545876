package security

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// usedAndCharged returns the replica's live heap and stacks, and what it has charged its clients.
func (g *group) usedAndCharged() (used, charged float64) {
	for range 3 { // each collection halves a stack that has grown
		g.page(0, "/debug/pprof/heap?gc=1")
	}
	metrics := g.page(0, "/metrics")
	value := func(name string) float64 {
		return must(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(metrics)[1]), 64))
	}
	return value("go_memstats_heap_alloc_bytes") + value("go_memstats_stack_inuse_bytes"), value("keelhaul_client_bytes")
}

// Too small a charge lets clients pass the limit, and too large a one refuses them while there is room.
func TestAControllerIsChargedAboutWhatItUses(t *testing.T) {
	t.Setenv("KEELHAUL_PROFILE", "1")
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			g, conns := startGroup(t, 1, secure), make([]*grpc.ClientConn, 1000)
			dial := g.dialPlain
			if secure {
				security := g.issue("fleet", "--read", "a", "--write", "b").tls
				dial = func(seat int) *grpc.ClientConn { return g.dial(seat, security) }
			}
			usedBefore, _ := g.usedAndCharged()
			each := func(what string, do func(i int) error) {
				for i := range conns {
					eventually(t, func(context.Context) error { return do(i) })
				}
				used, charged := g.usedAndCharged()
				used, charged = (used-usedBefore)/float64(len(conns)), charged/float64(len(conns))
				const noise = 2 << 10
				if t.Logf("%s: uses %.0f bytes, and is charged %.0f", what, used, charged); charged < used-noise || charged > used*7/4+noise {
					t.Error("those are too far apart")
				}
			}
			each("connected", func(i int) error {
				conns[i] = dial(0)
				return errorOf(pb.NewKVClient(conns[i]).Range(t.Context(), &pb.RangeRequest{Key: []byte("a")}))
			})
			each("and renewing", func(i int) error {
				renewals, err := pb.NewLeaseClient(conns[i]).LeaseKeepAlive(t.Context())
				if err != nil {
					return err
				}
				renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1})
				return errorOf(renewals.Recv())
			})
			each("and watching", func(i int) error {
				events, err := pb.NewWatchClient(conns[i]).Watch(t.Context())
				if err != nil {
					return err
				}
				events.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}})
				return errorOf(events.Recv())
			})
		})
	}
}
