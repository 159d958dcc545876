package remote

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

func TestAFarGatewayReplacesItsWarmLinkAtOnce(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.roundTrip = 600 * ms
		g := r.gateway()
		for range 5 {
			time.Sleep(4 * time.Second)
			for _, p := range r.replicas {
				if p != g.inUse() {
					p.hangUp(&p.near)
				}
			}
			time.Sleep(2500 * ms)
			old, began := g.inUse(), time.Now()
			old.pause(true)
			if r.within(time.Minute, "it moves", func() bool { return g.inUse() != old }); time.Since(began) > 1500*ms {
				t.Error("it moved after", time.Since(began))
			}
			old.pause(false)
		}
	})
}

// It tells other gateways so before it has given its link up.
func TestAFarGatewayThatIsCutOffSaysSoInTime(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.roundTrip = 600 * ms
		g := r.gateway()
		w := g.watch("n", "", (*watch.Stream).LeaveInAnyOutage)
		time.Sleep(5 * time.Second)
		g.inUse().pause(true)
		if time.Sleep(10 * time.Second); w.ended() || !backend.InTouch(g) {
			t.Fatal("one silent replica has passed for a cut")
		}
		r.strike("sss")
		r.within(600*ms, "it is out of touch", func() bool { return !backend.InTouch(g) })
		r.within(1400*ms, "the watch is ended", w.ended)
	})
}

func TestAFarGatewaysHeartbeatsComeOnTime(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.roundTrip = 600 * ms
		stream := r.gateway().broker.Open(r.ctx)
		defer stream.Close()
		stream.Beat()
		r.must(stream.Create(watch.Spec{Key: []byte("n"), Progress: true}))
		for i := range 40 {
			began := time.Now()
			_, err := stream.Next()
			if r.must(err); i > 2 && time.Since(began) > 500*ms {
				t.Fatal("one came after", time.Since(began))
			}
		}
	})
}

// The time for which a gateway has held them says nothing of the replica's load.
func TestAnIdleReplicaTakesTheCallsThatWaitedOutAnOutage(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, p := r.gatewayOver(1e9), r.replicas[0]
		p.kill()
		time.Sleep(100 * ms)
		const calls = 600
		outcomes := make(chan error, calls)
		for i := range calls {
			request := backend.Request{Wrapped: pb.WrapRequest(add("n")), Client: &backend.Client{Name: fmt.Sprint("rtu-", i)}, Arrived: time.Now()}
			g.Submit(request, func(_ backend.Reply, err error) { outcomes <- err })
		}
		time.Sleep(1500 * ms)
		p.dead.Store(false)
		for range calls {
			r.must(<-outcomes)
		}
	})
}
