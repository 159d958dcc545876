package differential

import (
	"context"
	"flag"
	"maps"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

var (
	requests = flag.Int("requests", 5000, "how many requests to compare")
	seed     = flag.Uint64("seed", 1, "decides the requests")
)

func TestSameAsEtcd(t *testing.T) { eachWay(t, sameAsEtcd) }

func sameAsEtcd(t *testing.T, addresses []string) {
	r := newRun(*seed, dial(t, startEtcd(t)), dial(t, addresses))
	if err := r.play(*requests); err != nil {
		t.Fatalf("seed %d, %v", *seed, err)
	}
	for _, what := range slices.Sorted(maps.Keys(r.seen)) {
		t.Logf("%8d %s", r.seen[what], what)
	}
	for _, what := range []string{"Event", "TxnResponse", "CompactionResponse", rpctypes.ErrDuplicateKey.Error()} {
		if r.seen[what] == 0 {
			t.Errorf("the run never met %q", what)
		}
	}
}

// Each lie is told by an interceptor, on top of a Keelhaul that passes without it.
func TestComparisonCanFail(t *testing.T) {
	lies := map[string]grpc.DialOption{
		"wrong count": afterCall(func(reply any, err error) error {
			if r, ok := reply.(*pb.RangeResponse); ok && r.More {
				r.Count--
			}
			return err
		}),
		"wrong nested revision": afterCall(func(reply any, err error) error {
			if r, ok := reply.(*pb.TxnResponse); ok && len(r.Responses) > 0 && r.Responses[0].GetResponsePut() != nil {
				r.Responses[0].GetResponsePut().Header.Revision--
			}
			return err
		}),
		"reworded error": afterCall(func(_ any, err error) error {
			if err != nil {
				return status.Error(status.Code(err), "no")
			}
			return nil
		}),
		"lost event":   afterEvents(func(r *pb.WatchResponse) { r.Events = r.Events[1:] }),
		"lost prev_kv": afterEvents(func(r *pb.WatchResponse) { r.Events[0].PrevKv = nil }),
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := newRun(1, dial(t, startEtcd(t)), dial(t, startInProcess(t), lie)).play(5000)
			if err == nil {
				t.Fatal("the lie went unnoticed")
			}
			t.Logf("%.300v", err)
		})
	}
}

func afterCall(change func(reply any, err error) error) grpc.DialOption {
	return grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any,
		conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		return change(reply, invoke(ctx, method, request, reply, conn, options...))
	})
}

func afterEvents(change func(*pb.WatchResponse)) grpc.DialOption {
	return grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, conn, method, options...)
		return lyingStream{stream, change}, err
	})
}

type lyingStream struct {
	grpc.ClientStream
	change func(*pb.WatchResponse)
}

func (s lyingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if r, ok := message.(*pb.WatchResponse); ok && len(r.Events) > 0 {
		s.change(r)
	}
	return err
}
