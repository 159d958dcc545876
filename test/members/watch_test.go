package members

import (
	"context"
	"iter"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

func TestAClientThatOnlyWatchesOutlivesItsEndpoints(t *testing.T) {
	g := start(t, cluster.Options{Replicas: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	began := must(g.client(0).Do(ctx, client.Get("w"))).Stamp
	next, stop := iter.Pull2(g.client(0).Watch(ctx, client.Prefix("w"), began))
	defer stop()
	writeAt := func(seat int) {
		t.Helper()
		written := must(g.client(seat).Do(ctx, client.Put("w", nil))).Stamp
		if change, err, _ := next(); err != nil || change.Stamp != written {
			t.Fatalf("after a write at %v, the watch yields %+v, %v", written, change, err)
		}
	}
	writeAt(0)
	g.add(1)
	writeAt(1)
	g.remove(0)
	g.Kill(0)
	writeAt(1)
}
