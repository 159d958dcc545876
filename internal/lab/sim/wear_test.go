package sim

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Its seal has no new revision, and goes to the disk with the next entry.
func TestRequestThatChangesNoKeyCostsOneWrite(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, writes, follower := g.Put("feeder/7"), 0, g.Cast()[1]
		g.Run(200 * time.Millisecond)
		g.Demand(g.Mark(follower).Seal.Index == put.stamp.index, "the mark has %v", g.Mark(follower).Seal)
		var sealed uint64
		g.onMail = func(n *node, mail any) {
			if written, ok := mail.(protocol.Written); ok && n == follower {
				writes, sealed = writes+1, written.Mark.Seal.Position
			}
		}
		renewal := pb.WrapRequest(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 7}}})
		for range 5 {
			follower.deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: kvapi.AppendRequest(nil, renewal)})
			g.Run(3 * time.Second)
		}
		g.Demand(writes == 5, "five requests took %d writes", writes)
		g.Run(3 * time.Second)
		g.Demand(writes == 6 && sealed == follower.view().Tip, "the disk has the seal of position %d", sealed)
	})
}
