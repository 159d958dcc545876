package recovery

import (
	"context"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// A client that connects again shows its last seal, and after an election only a read can judge that.
func TestATakeoversClientOutlastsAnElectionAtTheReserve(t *testing.T) {
	_, south, _ := sites(t, cluster.Options{Replicas: 3})
	c := must(client.New(client.Config{Endpoints: south.Endpoints(), ForReserve: true, NoEnvironment: true}))
	defer c.Close()
	answered := func(ctx context.Context) bool {
		response, err := c.Ask(ctx, &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
		return err == nil && response.GetStatus().GetReserve()
	}
	south.await("it is answered", answered)
	for seat := range south.Endpoints() { // so both its replica and the leader
		south.Kill(seat)()
		south.awaitAll(cluster.Serving)
	}
	south.await("it is answered again", answered)
}
