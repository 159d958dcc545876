package remote

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAGatewayMovesToAFilledReserveAndNeverBack(t *testing.T) {
	story(t, 1, func(r *rig) {
		var unfilled atomic.Bool
		unfilled.Store(true)
		old, reserve := r.replicas[0], r.addToSite(1, unfilled.Load)
		g := r.gateway()
		uses := func(g *gateway, p *replica) func() bool {
			return func() bool { return g.Ready() == nil && g.inUse() == p }
		}
		r.within(0, "it uses the old site", uses(g, old))
		old.kill()
		time.Sleep(10 * time.Second)
		old.dead.Store(false)
		r.within(5*time.Second, "a reserve that waits has not kept it from the old site", uses(g, old))
		if g.Succession() != 0 {
			t.Error("it tells its clients of a reserve that waits")
		}

		old.kill()
		unfilled.Store(false)
		r.within(5*time.Second, "it uses the reserve", uses(g, reserve))
		if g.Succession() != 1 {
			t.Error("it does not tell its clients that it has moved")
		}
		old.dead.Store(false)
		for range 8 {
			r.within(0, "a new gateway prefers the reserve", uses(r.gateway(), reserve))
		}

		reserve.kill()
		time.Sleep(time.Minute)
		if err := do(g.Backend, put("k", "v")).err; err == nil || len(old.dock.Gateways()) > 0 {
			t.Fatal("a gateway has gone back to the old site")
		}
		reserve.dead.Store(false)
		r.within(5*time.Second, "it uses the reserve again", uses(g, reserve))
	})
}
