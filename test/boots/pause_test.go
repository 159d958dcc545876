package boots

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestWritesThatWereGivenUpDuringAShortPauseAreNotRun(t *testing.T) {
	g := startGroup(t, cluster.Options{Replicas: 3})
	dial := func() net.Conn { return must(net.Dial("tcp", g.Endpoints()[0])) }
	post := func(path, body string) {
		conn := dial()
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body))
		conn.Close()
	}
	put := func(c *wiretest.Client, key string) {
		c.Open(1, pb.KV_Put_FullMethodName)
		c.Send(1, wiretest.Message(must(proto.Marshal(&pb.PutRequest{Key: []byte(key)}))), true)
	}
	for range 5 {
		hangsUp, cancels := wiretest.Greet(dial()), wiretest.Greet(dial())
		wiretest.Await(hangsUp, (*http2.SettingsFrame).IsAck)
		resume := g.Pause(0)
		g.await("r1 has stopped", func() bool { return g.stopped(0) })
		post("/v3/kv/put", `{"key":"bGF0ZS9qc29u"}`) // late/json
		post("/keelhaul/v1/put", `{"key":"late/http","value":""}`)
		put(hangsUp, "late/hung-up")
		hangsUp.Conn.Close()
		put(cancels, "late/cancelled")
		must(0, cancels.WriteRSTStream(1, http2.ErrCodeCancel))
		time.Sleep(100 * time.Millisecond)
		resume()
		g.serves(g.all)
		cancels.Conn.Close()
	}
	for _, entry := range must(g.client.Do(t.Context(), client.List(client.Prefix("late/")))).Entries {
		t.Errorf("%s was written %d times", entry.Key, entry.Version)
	}
}

// stopped reports whether a signal has stopped every thread of a replica's worker.
func (g *group) stopped(seat int) bool {
	_, worker := g.Replica(seat).Processes()
	threads := must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", worker)))
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path) // the thread may have ended
		return !bytes.Contains(stat, []byte(") T "))
	})
}
