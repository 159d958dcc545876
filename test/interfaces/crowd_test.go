package interfaces

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/lab/httpcall"
)

// A line is one connection that repeats one call of the HTTP API. It costs far less than net/http's client.
type line struct {
	conn    *tls.Conn
	replies *bufio.Reader
	request []byte
}

func (w ways) dialHTTP(b *testing.B, name string, fields object) line {
	conn, body := must(tls.Dial("tcp", w.endpoint, w.secure)), must(json.Marshal(fields))
	b.Cleanup(func() { conn.Close() })
	const request = "POST %s HTTP/1.1\r\nHost: x\r\nContent-Digest: %s\r\nContent-Length: %d\r\n\r\n%s"
	return line{conn, bufio.NewReader(conn), fmt.Appendf(nil, request, httpapi.Path+name, httpcall.Digest(body), len(body), body)}
}

func (l line) open() io.Reader {
	must(l.conn.Write(l.request))
	response := must(http.ReadResponse(l.replies, nil))
	expect(response.StatusCode, http.StatusOK)
	return response.Body
}

// caller connects one more controller, and returns its call. etcd's API has no add, and gets a put in its place.
func (w ways) caller(b *testing.B, way, name, key, value string) func() {
	ctx, endpoints := b.Context(), []string{w.endpoint}
	fields, own, stock := object{"key": key}, client.Get(key), clientv3.OpGet(key)
	switch name {
	case "add":
		fields["delta"], own, stock = 1, client.Add(key, 1), clientv3.OpPut(key, value)
	case "put":
		fields["value"], own, stock = value, client.Put(key, []byte(value)), clientv3.OpPut(key, value)
	}
	switch way {
	case "http":
		l := w.dialHTTP(b, name, fields)
		return func() { expect(min(int(must(io.Copy(io.Discard, l.open()))), 1), 1) }
	case "stock":
		c := must(clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: w.secure}))
		b.Cleanup(func() { c.Close() })
		return func() { must(c.Do(ctx, stock)) }
	case "own":
		c := must(client.New(client.Config{Endpoints: endpoints, TLS: w.secure}))
		b.Cleanup(func() { c.Close() })
		return func() { must(c.Do(ctx, own)) }
	}
	return func() { must(w.own.Do(ctx, own)) } // all share one client, and so one connection
}

func setting(name string, otherwise int) int {
	return must(strconv.Atoi(cmp.Or(os.Getenv(name), strconv.Itoa(otherwise))))
}

// BenchmarkCrowd has CALLERS use one key, each with one call in flight. It also reports the processor time of their replica.
func BenchmarkCrowd(b *testing.B) {
	w := connect(b)
	for _, c := range []struct {
		name string
		size int
		// A value is letters after its first byte, which may keep it from being text.
		first, kind string
	}{{"add", 1, "0", ""}, {"put", 30, "A", ""}, {"get", 30, "A", ""}, {"put", 50_000, "A", ""}, {"get", 50_000, "A", ""}, {"get", 50_000, "\x00", "-binary"}} {
		for _, way := range []string{"http", "stock", "own", "shared"} {
			b.Run(fmt.Sprint(c.name, c.size, "B", c.kind, "/", way), func(b *testing.B) {
				key, value := rand.Text(), c.first+strings.Repeat(rand.Text(), c.size)[:c.size-1]
				must(w.own.Put(b.Context(), key, []byte(value)))
				calls := make([]func(), setting("CALLERS", 50))
				for i := range calls {
					calls[i] = w.caller(b, way, c.name, key, value)
					calls[i]()
				}
				var all sync.WaitGroup
				var begun atomic.Int64
				before := w.cpu()
				b.ResetTimer()
				for _, call := range calls {
					all.Go(func() {
						for begun.Add(1) <= int64(b.N) {
							call()
						}
					})
				}
				all.Wait()
				b.StopTimer()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				b.ReportMetric(float64((w.cpu()-before).Microseconds())/float64(b.N), "replica-µs/op")
				if c.name == "add" && way != "stock" {
					expect(int(must(w.own.Add(b.Context(), key, 0)).Counter), len(calls)+b.N)
				}
			})
		}
	}
}

// BenchmarkHeartbeats holds WATCHES idle watches of the HTTP API. One operation is a heartbeat to each.
func BenchmarkHeartbeats(b *testing.B) {
	w, watches := connect(b), setting("WATCHES", 2000)
	must(w.own.Get(b.Context(), "ready"))
	var mutex sync.Mutex
	var beats int
	var longest time.Duration
	for i := range watches {
		lines := bufio.NewScanner(w.dialHTTP(b, "watch", object{"key": fmt.Sprint("setpoints/", i)}).open())
		go func() {
			for last := time.Now(); lines.Scan() && !bytes.Contains(lines.Bytes(), []byte(`"error"`)); last = time.Now() {
				mutex.Lock()
				beats, longest = beats+1, max(longest, time.Since(last))
				mutex.Unlock()
			}
			if b.Context().Err() == nil {
				b.Error("a watch has ended: ", lines.Text(), lines.Err())
			}
		}()
	}
	mutex.Lock()
	defer mutex.Unlock()
	before := w.cpu()
	for beats, longest = 0, 0; b.Loop(); beats -= watches {
		for ; beats < watches && !b.Failed(); mutex.Lock() {
			mutex.Unlock()
			time.Sleep(10 * time.Millisecond)
		}
	}
	b.ReportMetric(float64(w.cpu()-before)/float64(b.Elapsed()), "replica-cores")
	b.ReportMetric(longest.Seconds(), "longest-silence-s")
}
