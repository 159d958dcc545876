package sim

import (
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Before each fault one producer has had its answer, and another has copies under way through three replicas.
func TestProducersWritesApplyOnceThroughFaults(t *testing.T) {
	write := func(producer string, sequence uint64) *pb.Request {
		add := &pb.AddRequest{Key: []byte(producer), Delta: 1}
		return &pb.Request{Op: &pb.Request_Add{Add: add}, Producer: &pb.Producer{Name: add.Key, Sequence: sequence}}
	}
	tell(t, nine, func(g *stage) {
		send := func(producer string, sequence uint64) (duplicate bool) {
			response, err := g.Operator(t.Context(), write(producer, sequence))
			g.Demand(response.GetAdd().GetValue() == int64(sequence), "write %d of %s gets %v, %v", sequence, producer, response, err)
			return response.Duplicate
		}
		for i, fault := range []func(){
			func() { g.PowerCycle(g.leader()) },
			func() { g.Wipe(g.Cast()[:4]...) },
			func() { g.PowerCycle(g.nodes...) },
			func() { g.AllowResets(); g.Wipe(g.Cast()[:5]...) },
		} {
			sequence := uint64(i + 1)
			g.Demand(!send("answered", sequence), "a new write is called a duplicate")
			g.ConvergesWithin(time.Second)
			for _, n := range g.some(3) {
				data := kvapi.AppendRequest(nil, pb.WrapRequest(write("in doubt", sequence)))
				n.deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: data})
			}
			g.Run(g.between(0, 10*time.Millisecond))
			fault()
			g.ConvergesWithin(bound)
			g.Demand(send("answered", sequence), "after fault %d a duplicate is called new", i)
			send("in doubt", sequence)
		}
	})
}
