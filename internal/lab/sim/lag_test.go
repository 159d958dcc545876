package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// The server lets a replica with a Lag say for a moment that it serves, so one that replays from disk must have none.
func TestOnlyARightCopyThatIsBehindLags(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		g.KeepWriting()
		g.Run(time.Second)
		n.toil.apply, n.toil.slowed = time.Millisecond, g.now+10*time.Second
		g.Demand(g.RunUntil(10*time.Second, func() bool { return n.view().State != consensus.StateServing }), "it keeps up")
		view := n.view()
		g.Demand(view.State == consensus.StateCatchingUp && view.Lag > uint64(n.config.Consensus.Confirmations), "%+v", view)

		reboot(n)
		g.Demand(g.RunUntil(3*time.Second, func() bool { return n.view().State == consensus.StateCatchingUp }), "it does not replay")
		g.Demand(n.view().Lag == 0, "%+v", n.view())
	})
}

func TestSlowMachineIsNotGivenAReadTwice(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n, given := g.Cast()[1], 0
		g.onMail = func(from *node, mail any) {
			if _, ok := mail.(protocol.Read); ok && from == n {
				given++
			}
		}
		g.Put("breaker/7")
		g.ConvergesWithin(time.Second)
		n.scheduled[replica.StateMachine] = true // so nothing wakes it
		read := g.get(n, "breaker/7")
		g.Run(time.Second)
		n.scheduled[replica.StateMachine] = false
		n.wake(replica.StateMachine)
		g.await(read)
		g.Demand(given == 1, "it is given the read %d times", given)
	})
}
