package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// The server lets a replica with a Lag say for a moment that it serves, so one that replays from disk must have none.
func TestOnlyARightCopyThatIsBehindLags(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		g.KeepWriting()
		g.Run(time.Second)
		n.toil.apply, n.toil.slowed = time.Millisecond, g.now+10*time.Second
		g.Demand(g.RunUntil(10*time.Second, func() bool { return n.view().State != core.StateServing }), "it keeps up")
		view := n.view()
		g.Demand(view.State == core.StateCatchingUp && view.Lag > uint64(n.config.Core.Confirmations), "%+v", view)

		reboot(n)
		g.Demand(g.RunUntil(3*time.Second, func() bool { return n.view().State == core.StateCatchingUp }), "it does not replay")
		g.Demand(n.view().Lag == 0, "%+v", n.view())
	})
}

func TestSlowMachineIsNotGivenAReadTwice(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n, given := g.Cast()[1], 0
		g.onMail = func(from *node, mail any) {
			if _, ok := mail.(core.Read); ok && from == n {
				given++
			}
		}
		g.Put("breaker/7")
		g.ConvergesWithin(time.Second)
		n.scheduled[replica.Machine] = true // so nothing wakes it
		read := g.get(n, "breaker/7")
		g.Run(time.Second)
		n.scheduled[replica.Machine] = false
		n.wake(replica.Machine)
		g.await(read)
		g.Demand(given == 1, "it is given the read %d times", given)
	})
}
