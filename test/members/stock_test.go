package members

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// stockLoad is load for etcd's own client, which learns the members by its AutoSync. A call may fail
// as its replica is removed, so each count is a compare-and-set, and the key's version must keep step with it.
func (g *group) stockLoad() (stop func()) {
	settings := clientv3.Config{AutoSyncInterval: 100 * time.Millisecond, Logger: zap.NewNop()}
	for _, seat := range g.voters {
		settings.Endpoints = append(settings.Endpoints, g.Endpoints()[seat])
	}
	var running sync.WaitGroup
	var stopping atomic.Bool
	var failures atomic.Int64
	counts, longest := make([]int64, *writers), make([]time.Duration, *writers)
	for i := range *writers {
		c, key := must(clientv3.New(settings)), fmt.Sprint("stock/", i)
		running.Go(func() {
			defer c.Close()
			for last := false; !last && !g.t.Failed(); time.Sleep(2 * time.Millisecond) {
				last = stopping.Load()
				began := time.Now()
				retries, err := countOn(c, key, counts[i])
				if failures.Add(retries); err != nil {
					g.t.Error(err)
				}
				counts[i], longest[i] = counts[i]+1, max(longest[i], time.Since(began))
			}
		})
	}
	stop = sync.OnceFunc(func() {
		stopping.Store(true)
		running.Wait()
		g.t.Logf("each of %d stock clients wrote %d times or more, %d calls failed, and the longest write took %v",
			*writers, slices.Min(counts), failures.Load(), slices.Max(longest))
	})
	g.t.Cleanup(stop)
	return stop
}

// countOn takes a key from a version to the next.
func countOn(c *clientv3.Client, key string, version int64) (retries int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for ; ctx.Err() == nil; retries++ {
		unchanged, get := clientv3.Compare(clientv3.Version(key), "=", version), clientv3.OpGet(key)
		reply, err := c.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, ""), get).Else(get).Commit()
		if err != nil {
			continue
		}
		found := reply.Responses[len(reply.Responses)-1].GetResponseRange().Kvs
		if len(found) != 1 || found[0].Version != version+1 || !reply.Succeeded && retries == 0 || !timeline.IsFirst(reply.Header.RaftTerm, uint64(reply.Header.Revision)) {
			return retries, fmt.Errorf("after version %d of %s comes %v", version, key, reply)
		}
		return retries, nil
	}
	return retries, ctx.Err()
}
