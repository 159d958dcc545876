package security

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// renewWithoutPause keeps one keep-alive stream full until it ends, and counts the answers.
func renewWithoutPause(ctx context.Context, api pb.LeaseClient, lease int64, renewed *atomic.Int64) {
	stream, err := api.LeaseKeepAlive(ctx)
	if err != nil {
		return
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() {
		for stream.Send(&pb.LeaseKeepAliveRequest{ID: lease}) == nil {
			time.Sleep(time.Millisecond) // or the test's own client would be the one to starve
		}
	})
	for errorOf(stream.Recv()) == nil {
		renewed.Add(1)
	}
}

func TestKnownBugAFloodOfRenewalsSlowsHonestWrites(t *testing.T) {
	const connections, streamsEach, period = 4, 600, 3 * time.Second
	g := startGroup(t, 1, true)
	honest, greedy := g.identity("client"), g.issue("greedy", "--write", "noisy/")
	var lease int64
	eventually(t, func(ctx context.Context) error {
		granted, err := greedy.etcd.Grant(ctx, 60)
		if err == nil {
			lease = int64(granted.ID)
		}
		return err
	})
	eventually(t, func(ctx context.Context) error { return errorOf(honest.etcd.Put(ctx, "honest", "")) })
	countWrites := func() (writes int) {
		ctx, cancel := context.WithTimeout(t.Context(), period)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if errorOf(honest.etcd.Put(ctx, "honest", "")) == nil {
				writes++
			}
		}
		return writes
	}
	undisturbed := countWrites()

	ctx, stop := context.WithCancel(t.Context())
	var attackers sync.WaitGroup
	defer attackers.Wait()
	defer stop()
	var renewed atomic.Int64
	for range connections {
		api := pb.NewLeaseClient(g.dial(0, greedy.tls))
		for range streamsEach {
			attackers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					renewWithoutPause(ctx, api, lease, &renewed)
				}
			})
		}
	}
	var wrong error
	if writes := countWrites(); writes < undisturbed/4 {
		wrong = fmt.Errorf("%d writes were confirmed beside %d renewals, and %d undisturbed", writes, renewed.Load(), undisturbed)
	}
	knownbug.MayShow(t, wrong)
}
