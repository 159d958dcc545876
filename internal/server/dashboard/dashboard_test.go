package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
)

func TestGroupIsGatheredAtBoundedCostAndNamesNoKey(t *testing.T) {
	var asked, strayed atomic.Int64
	serve := func(handler http.HandlerFunc) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	elsewhere := serve(func(http.ResponseWriter, *http.Request) { strayed.Add(1) })
	c := new(config.Config)
	for seat, handler := range []http.HandlerFunc{
		nil,
		func(w http.ResponseWriter, _ *http.Request) { asked.Add(1); fmt.Fprint(w, `{"name":"r2"}`) },
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"name":"r9"}`) },
		func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, "http://"+elsewhere, http.StatusFound)
		},
		func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"name":"r6","x":"%100000s"}`, "") },
	} {
		c.Replicas = append(c.Replicas, config.Replica{Name: fmt.Sprint("r", seat+1), Addresses: config.Addresses{HTTP: serve(handler)}})
	}
	d := &Dashboard{
		Config: c, Own: func() any { return "mine" }, Epoch: func() uint64 { return 7 },
		Epochs: func(context.Context) ([]*pb.Epoch, error) {
			return []*pb.Epoch{{Epoch: 7, Lossy: true, LostKeys: []*pb.KeyRange{{Start: []byte("secret")}}}}, nil
		},
	}
	began := time.Now()
	var browsers sync.WaitGroup
	for range 50 {
		browsers.Go(func() { d.group() })
	}
	browsers.Wait()
	got := strings.ReplaceAll(string(d.group()), `"host":"127.0.0.1",`, "")
	if most := 1 + int64(time.Since(began)/cacheTime); asked.Load() > most || strayed.Load() > 0 {
		t.Errorf("r2 was asked %d times, and a stranger %d", asked.Load(), strayed.Load())
	}
	want := `{"region":"","replicas":[{"name":"r1","status":"mine"},{"name":"r2","status":{"name":"r2"}},{"name":"r3","status":null},` +
		`{"name":"r4","status":null},{"name":"r5","status":null},{"name":"r6","status":null}],"resets":[{"epoch":7,"index":0,` +
		`"previous_epoch":0,"previous_index":0,"lossy":true,"lost_from":0,"lost_to":0,"lost_ranges":1,"lost_leases":false,"lost_producers":false}],`
	if !strings.HasPrefix(got, want) {
		t.Error(got)
	}
}
