package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

var fleetSeeds = flag.Uint64("fleet-seeds", 6, "how many random runs have a fleet of leases")

// A seed's own run has no lease, and so no claim, vote or spell. These have all three, and must keep the same
// promises. Whatever the faults have left behind, the leases must then end within their TTL and one spell.
func TestRandomFaultsWithAFleetOfLeases(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const controllers, ttl, turns = 200, 6, 8
	for seed := range *fleetSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := NewGroup(Options{Seed: seed, Replicas: []int{3, 3, 5}[seed%3], Precautions: seed%2 == 0})
			result, lives, stood := Result{Class: pick(g, classes...)}, true, false
			var step func(turn int)
			step = func(turn int) {
				var data []byte
				// Three quarters of the fleet are away for 6 s in every 10.
				for i := turn % turns; i < controllers && (i < controllers/4 || g.now%(10*time.Second) < 4*time.Second); i += turns {
					owner, id := kvapi.OwnerOf(fmt.Sprint(i)), int64(i+1)
					data = owner.AppendRequest(data, pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: id, Ttl: ttl}}}))
					data = owner.AppendRequest(data, pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: id}}}))
				}
				if n := g.anyNode(); lives && n.up() && g.clients.interval > 0 {
					n.deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: data})
				}
				stood = stood || slices.ContainsFunc(g.nodes, func(n *node) bool { return n.running() && n.replica.Figures().LeasesStandStill })
				g.after(fleetStep, func() { step(turn + 1) })
			}
			step(0)
			g.run(&result)
			lives = false
			ended := g.failure == nil && g.RunUntil(time.Minute+(ttl+2)*time.Second, func() bool { return g.anyPresent().replica.Figures().Leases == 0 })
			t.Logf("class %s; time stood still: %v", result.Class, stood)
			if !ended {
				t.Fatalf("its failure is %v, and it has %d leases", g.failure, g.anyPresent().replica.Figures().Leases)
			}
		})
	}
}
