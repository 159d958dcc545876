package boots

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/server"
)

// quietGroup has no writer of its own, so that a test knows the last revision that its clients have seen.
type quietGroup struct {
	*group
	stock   *clientv3.Client
	notices chan *client.EpochChange
}

func startQuietGroup(t *testing.T) *quietGroup {
	t.Parallel()
	g := &quietGroup{group: &group{t: t, all: seats(1, 3), logs: t.ArtifactDir()}, notices: make(chan *client.EpochChange, 10)}
	g.Group = must(cluster.Start(cluster.Options{Replicas: 3, Binary: *binary, Parent: t.TempDir(), Logs: g.logs}))
	t.Cleanup(g.Close)
	g.awaitAll()
	g.client = must(client.New(client.Config{
		Endpoints: g.Endpoints(), Timeout: patience, OnEpoch: func(change *client.EpochChange) { g.notices <- change },
	}))
	t.Cleanup(func() { g.client.Close() })
	g.stock = must(clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), Logger: zap.NewNop()}))
	t.Cleanup(func() { g.stock.Close() })
	return g
}

func (g *quietGroup) awaitAll() {
	g.await("all serve", func() bool { return g.allSay(cluster.Serving, g.all) })
}

// put returns once the write's seal has had time to reach the disks, which later entries show.
func (g *quietGroup) put(value string) client.Stamp {
	ctx := g.t.Context()
	must(g.client.Get(ctx, "breaker")) // a client that has yet to hear of an epoch would write in a session that has ended
	stamp := must(g.client.Put(ctx, "breaker", []byte(value))).Stamp
	for range 20 {
		must(g.client.Do(ctx, client.GrantLease(time.Hour)))
		time.Sleep(50 * time.Millisecond)
	}
	return stamp
}

func next[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		t.Fatal("nothing came")
	}
	return value
}

const told = "told to read again"

// Each of these watches the breaker, and gives its values, or why it has ended.

func (g *quietGroup) watchNatively(after client.Stamp) <-chan string {
	values := make(chan string, 10)
	go func() {
		for change, err := range g.client.Watch(g.t.Context(), client.Key("breaker"), after) {
			if _, reset := errors.AsType[*client.EpochChange](err); reset {
				values <- told
			} else if err != nil {
				values <- err.Error()
			} else {
				values <- string(change.Events[0].Value)
			}
		}
	}()
	return values
}

func (g *quietGroup) watchWithClientv3(after client.Stamp) <-chan string {
	values := make(chan string, 10)
	go func() {
		for response := range g.stock.Watch(g.t.Context(), "breaker", clientv3.WithRev(int64(after.Index+1))) {
			if errors.Is(response.Err(), rpctypes.ErrCompacted) {
				values <- told
			}
			for _, event := range response.Events {
				values <- string(event.Kv.Value)
			}
		}
	}()
	return values
}

// watchInJSON resumes after its last event whenever its stream breaks.
func (g *quietGroup) watchInJSON(after client.Stamp) <-chan string {
	values := make(chan string, 10)
	follow := func() (ended bool) {
		body := fmt.Sprintf(`{"create_request":{"key":%q,"start_revision":"%d"}}`, base64.StdEncoding.EncodeToString([]byte("breaker")), after.Index+1)
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(g.t.Context(), http.MethodPost, "http://"+g.Endpoints()[0]+"/v3/watch", strings.NewReader(body))))
		if err != nil {
			return g.t.Context().Err() != nil
		}
		defer response.Body.Close()
		for lines := json.NewDecoder(response.Body); ; {
			var line struct {
				Result struct {
					Compacted string `json:"compact_revision"`
					Events    []struct {
						Kv struct {
							Value    []byte
							Revision uint64 `json:"mod_revision,string"`
						}
					}
				}
			}
			if lines.Decode(&line) != nil {
				return false
			} else if line.Result.Compacted != "" {
				values <- told
				return true
			}
			for _, event := range line.Result.Events {
				after.Index = event.Kv.Revision
				values <- string(event.Kv.Value)
			}
		}
	}
	go func() {
		for !follow() {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return values
}

// watchAll returns a function that checks what comes next from a watch of each kind.
func (g *quietGroup) watchAll(after client.Stamp) (expect func(string)) {
	watches := map[string]<-chan string{"native": g.watchNatively(after), "clientv3": g.watchWithClientv3(after), "JSON": g.watchInJSON(after)}
	return func(want string) {
		g.t.Helper()
		for kind, values := range watches {
			if got := next(g.t, values); got != want {
				g.t.Fatalf("the %s watch gives %q, want %q", kind, got, want)
			}
		}
	}
}

// announcesRollCall waits until every replica says so, and returns how many witnesses of a loss they have counted.
func (g *quietGroup) announcesRollCall() (witnesses uint64) {
	for _, seat := range g.all {
		var status server.Status
		g.await("/status shows a roll call's epoch", func() bool {
			cluster.ReadDetail(g.Endpoints()[seat], &status)
			return status.RollCall && status.LastResetEpoch == 1
		})
		response := must(http.Get("http://" + g.Replica(seat).Listen.HTTP + "/metrics"))
		metrics := string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		for _, want := range []string{"keelhaul_last_reset_epoch 1\n", fmt.Sprintln("keelhaul_lost_revisions_total", status.LostRevisions)} {
			if !strings.Contains(metrics, want) {
				g.t.Errorf("the metrics of %s lack %q", cluster.Name(seat), want)
			}
		}
		witnesses += status.LostRevisions
	}
	return witnesses
}

func TestWatchesAndLeasesGoOnAfterBlackouts(t *testing.T) {
	g, ctx := startQuietGroup(t), t.Context()
	const ttl = 30 // seconds
	native, stock := must(g.client.KeepLease(ctx, ttl*time.Second)), must(g.stock.Grant(ctx, ttl)).ID
	renewals := must(g.stock.KeepAlive(ctx, stock))
	must(g.client.Do(ctx, client.Put("leased/native", nil).WithLease(native.ID())))
	must(g.stock.Put(ctx, "leased/stock", "", clientv3.WithLease(stock)))
	first := g.put("first")
	expect := g.watchAll(first)
	for _, value := range []string{"open", "closed"} {
		g.put(value)
		expect(value)
		g.cutPower(nil)
		if notice := next(t, g.notices); !notice.RollCall() || notice.MayHaveLost("breaker", notice.From) {
			t.Fatal(notice)
		}
		g.awaitAll()
	}
	last := g.put("last")
	expect("last")

	for renewal := next(t, renewals); renewal == nil || renewal.GetRaftTerm() != last.Epoch; renewal = next(t, renewals) {
		if renewal == nil {
			t.Fatal("clientv3 has given up its lease")
		}
	}
	until := native.Until()
	g.await("the native lease is renewed", func() bool { return native.Until().After(until) || native.Err() != nil })
	if keys := must(g.client.Do(ctx, client.Count(client.Prefix("leased/")))).Count; keys != 2 || native.Err() != nil {
		t.Errorf("%d leased keys are left, and the native lease says %v", keys, native.Err())
	}
	if past := must(g.stock.Get(ctx, "breaker", clientv3.WithRev(int64(first.Index)))); string(past.Kvs[0].Value) != "first" {
		t.Errorf("the past reads %v", past.Kvs)
	}
	if witnesses := g.announcesRollCall(); witnesses != 0 || g.logged("roll-call", g.all) == 0 || g.logged("reset", g.all) != 0 {
		t.Errorf("%d witnesses of a loss, and r1 has logged:\n%s", witnesses, g.log(0))
	}
}

// losesAWrite has a blackout take every disk back to before a write. The client is idle until the roll call is over.
// Its seal would otherwise prove the loss, and the epoch would be a reset's.
func (g *quietGroup) losesAWrite() (kept, lost client.Stamp) {
	kept = g.put("kept")
	restart := each(g.Kill, g.all)
	g.inject(inject.Order{Fault: "save"}, g.all)
	restart()
	g.awaitAll()
	lost = g.put("lost")
	restart = each(g.Reboot, g.all)
	g.inject(restore, g.all)
	restart()
	g.awaitAll()
	return kept, lost
}

func TestClientsThatSawAWriteWhichOldDisksLostAreTold(t *testing.T) {
	g, ctx := startQuietGroup(t), t.Context()
	kept, lost := g.losesAWrite()
	if witnesses := g.announcesRollCall(); witnesses != 0 {
		t.Fatalf("%d witnesses before any client has spoken", witnesses)
	}
	g.put("later")
	if notice := next(t, g.notices); notice.From != lost || !notice.RollCall() || !notice.FromLost() || notice.MayHaveLost("breaker", kept) {
		t.Errorf("%v: %+v", notice, *notice)
	}
	before := g.announcesRollCall()
	if before == 0 {
		t.Error("no replica has counted the Go client")
	}
	g.watchAll(kept)("later")
	g.watchAll(lost)(told)
	if _, err := g.stock.Get(ctx, "breaker", clientv3.WithRev(int64(lost.Index))); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("a read at the lost revision: %v", err)
	}
	if must(g.stock.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("breaker"), "=", int64(lost.Index))).Commit()).Succeeded {
		t.Error("a guard on the lost revision passes")
	}
	if witnesses := g.announcesRollCall() - before; witnesses < 5 || g.logged("lost-revision", g.all) == 0 {
		t.Errorf("%d witnesses, want three watches, a read and a guard; r1 has logged:\n%s", witnesses, g.log(0))
	}
}
