package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestReplaysThatAlwaysDifferOpenOneEpoch(t *testing.T) {
	slow.Test(t)
	story := func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.onMail = func(n *node, mail any) {
			if !is[protocol.Apply](mail) {
				return
			}
			find[kv.Machine](n.stateMachine()).OnWrite = func(bool) {
				if g.onMail != nil {
					find[merkle.Store](n.stateMachine()).Put([]byte("p"), []byte{byte(n.seat)})
				}
			}
		}
		g.put(g.nodes[0], "breaker/7")
		g.Run(time.Minute)
		g.Demand(g.resets() <= 1, "%d epochs have opened", g.resets())
		g.onMail = nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	}
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { tell(t, Options{Replicas: size}, story) })
	}
}
