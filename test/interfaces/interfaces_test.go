// Package interfaces times each way into a group of real replicas, for one client or a crowd, under TLS.
// KEELHAUL names the program, so that two versions can be compared, and REPLICAS their number.
package interfaces

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func expect(got, want int) {
	if got != want {
		panic(fmt.Sprint("got ", got, ", want ", want))
	}
}

// ways are the clients of one follower.
type ways struct {
	stock    *clientv3.Client
	own      *client.Client
	http     *http.Client
	endpoint string
	secure   *tls.Config
	// cpu is the time that the follower has used.
	cpu func() time.Duration
}

func connect(b *testing.B) ways {
	group := must(cluster.Start(cluster.Options{Binary: os.Getenv("KEELHAUL"), Replicas: setting("REPLICAS", 3), TLS: true, Parent: b.TempDir(), Logs: b.TempDir()}))
	b.Cleanup(group.Close)
	follower, itsSeat := group.Endpoints()[:1], 0
	for seat, endpoint := range group.Endpoints() {
		for cluster.ReadStatus(endpoint).State != cluster.Serving {
			time.Sleep(50 * time.Millisecond)
		}
		if cluster.ReadStatus(endpoint).Leader != cluster.Name(seat) {
			follower, itsSeat = []string{endpoint}, seat
		}
	}
	secure := must(must(config.OpenAuthority(group.Dir())).TLS())
	w := ways{
		must(clientv3.New(clientv3.Config{Endpoints: follower, TLS: secure})), must(client.New(client.Config{Endpoints: follower, TLS: secure})),
		&http.Client{Transport: &http.Transport{TLSClientConfig: secure.Clone()}}, follower[0], secure, func() time.Duration { return group.Usage(itsSeat).CPU },
	}
	b.Cleanup(func() { _, _ = w.stock.Close(), w.own.Close() })
	return w
}

type object = map[string]any

func (w ways) open(path string, request object) io.ReadCloser {
	response := must(w.http.Post("https://"+w.endpoint+"/v3/"+path, "application/json", bytes.NewReader(must(json.Marshal(request)))))
	expect(response.StatusCode, http.StatusOK)
	return response.Body
}

// post does not decode the response, which would take longer than the call. It must have at least so many bytes.
func (w ways) post(path string, request object, size int) {
	body := w.open(path, request)
	defer body.Close()
	expect(min(int(must(io.Copy(io.Discard, body))), size), size)
}

func each(b *testing.B, name string, call func()) {
	b.Run(name, func(b *testing.B) {
		for call(); b.Loop(); {
			call()
		}
	})
}

func random(size int) []byte {
	value := make([]byte, size)
	rand.Read(value)
	return value
}

func Benchmark(b *testing.B) {
	w := connect(b)
	b.Run("lease", w.leases)
	for _, size := range []int{30, 50_000} {
		b.Run(fmt.Sprint(size, "B"), func(b *testing.B) { w.values(b, random(size)) })
	}
	for _, keys := range []int{10, 5000} {
		b.Run(fmt.Sprint("scan", keys), func(b *testing.B) { w.scans(b, keys) })
	}
}

func (w ways) values(b *testing.B, value []byte) {
	ctx, key := b.Context(), rand.Text()
	put := func() { must(w.stock.Put(ctx, key, string(value))) }
	put()
	each(b, "put/stock", put)
	each(b, "put/own", func() { must(w.own.Put(ctx, key, value)) })
	each(b, "put/json", func() { w.post("kv/put", object{"key": []byte(key), "value": value}, 1) })
	each(b, "get/stock", func() { expect(len(must(w.stock.Get(ctx, key)).Kvs[0].Value), len(value)) })
	each(b, "get/own", func() { expect(len(must(w.own.Get(ctx, key)).Entries[0].Value), len(value)) })
	each(b, "get/json", func() { w.post("kv/range", object{"key": []byte(key)}, len(value)) })
	each(b, "64puts/stock", func() {
		var puts sync.WaitGroup
		for range 64 {
			puts.Go(put)
		}
		puts.Wait()
	})
	// From a put until every watch has its event.
	for _, watches := range []int{1, min(4000, 10_000_000/len(value))} {
		for _, way := range []string{"stock", "own", "json"} {
			b.Run(fmt.Sprint("watch", watches, "/", way), func(b *testing.B) {
				var awaits []func()
				for range watches {
					awaits = append(awaits, w.watch(b, way, key, len(value)))
				}
				change := func() {
					put()
					for _, await := range awaits {
						await()
					}
				}
				for change(); b.Loop(); {
					change()
				}
			})
		}
	}
}

// watch returns a function that waits for the key's next value, which has a size.
func (w ways) watch(b *testing.B, way, key string, size int) (await func()) {
	switch way {
	case "stock":
		events := w.stock.Watch(b.Context(), key, clientv3.WithCreatedNotify())
		<-events
		return func() { expect(len((<-events).Events[0].Kv.Value), size) }
	case "own":
		next, stop := iter.Pull2(w.own.Watch(b.Context(), client.Key(key), must(w.own.Get(b.Context(), key)).Stamp))
		b.Cleanup(stop)
		return func() {
			change, err, _ := next()
			expect(len(must(change, err).Events[0].Value), size)
		}
	}
	body := w.open("watch", object{"create_request": object{"key": []byte(key)}})
	b.Cleanup(func() { body.Close() })
	lines := bufio.NewReader(body)
	must(lines.ReadBytes('\n'))
	return func() { expect(min(len(must(lines.ReadBytes('\n'))), size), size) }
}

func (w ways) scans(b *testing.B, keys int) {
	const size = 224
	ctx, prefix := b.Context(), rand.Text()
	for range keys / 10 {
		var puts []client.Op
		for range 10 {
			puts = append(puts, client.Put(prefix+rand.Text(), random(size)))
		}
		must(w.own.Do(ctx, client.Txn(puts...)))
	}
	each(b, "stock", func() { expect(len(must(w.stock.Get(ctx, prefix, clientv3.WithPrefix())).Kvs), keys) })
	each(b, "own", func() { expect(len(must(w.own.List(ctx, client.Prefix(prefix))).Entries), keys) })
	each(b, "json", func() {
		w.post("kv/range", object{"key": []byte(prefix), "range_end": []byte(clientv3.GetPrefixRangeEnd(prefix))}, keys*size)
	})
}

func (w ways) leases(b *testing.B) {
	ctx, session := b.Context(), must(concurrency.NewSession(w.stock))
	defer session.Close()
	each(b, "renew/stock", func() { must(w.stock.KeepAliveOnce(ctx, session.Lease())) })
	each(b, "renew/own", func() { must(w.own.Do(ctx, client.RenewLease(client.LeaseID(session.Lease())))) })
	each(b, "renew/json", func() { w.post("lease/keepalive", object{"ID": fmt.Sprint(session.Lease())}, 1) })
	each(b, "lock/stock", func() {
		mutex := concurrency.NewMutex(session, "stock")
		check(mutex.Lock(ctx))
		check(mutex.Unlock(ctx))
	})
	for _, rivals := range []int{1, 16} {
		each(b, fmt.Sprint("lock", rivals, "/own"), func() {
			var all sync.WaitGroup
			for range rivals {
				all.Go(func() { check(must(w.own.Lock(ctx, "own", client.LockOptions{})).Unlock(ctx)) })
			}
			all.Wait()
		})
	}
}
