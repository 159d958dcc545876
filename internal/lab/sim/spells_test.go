package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// fleet is controllers that each renew a lease of 30 s every 10 s, unless they are out of touch.
type fleet struct {
	*stage
	// away says until when each is out of touch, and due when it next renews.
	away, due [300]time.Duration
	// stood is for how long leases' time has stood still since it last ran for a minute, and ran how long it has run since.
	stood, ran time.Duration
}

const fleetStep = 250 * time.Millisecond

// watchStandstill is the invariant. Time stands still if the replicas that let it run are no majority.
// Their own counts of it are not believed.
func (f *fleet) watchStandstill() {
	standing, running := 0, 0
	for _, n := range f.nodes {
		if n.running() && n.replica.Figures().LeasesStandStill {
			standing++
		} else if n.running() {
			running++
		}
	}
	if standing == 0 || running >= f.majority() {
		if f.ran += fleetStep; f.ran >= time.Minute {
			f.stood = 0
		}
		return
	}
	f.stood, f.ran = f.stood+fleetStep, 0
	f.Demand(f.stood <= time.Minute+4*fleetStep, "leases' time has stood still for %v", f.stood)
}

func newFleet(g *stage) *fleet {
	f := &fleet{stage: g}
	for i := range f.due {
		f.due[i] = g.now + time.Duration(i%10)*time.Second
		f.send(f.request(nil, i, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: int64(i + 1), Ttl: 30}}}))
		g.Run(20 * time.Millisecond)
	}
	f.Lives(20 * time.Second)
	f.HasLeases(len(f.due))
	return f
}

func (f *fleet) request(data []byte, controller int, r *pb.Request) []byte {
	return kvapi.OwnerOf(fmt.Sprint(controller)).AppendRequest(data, pb.WrapRequest(r))
}

func (f *fleet) send(data []byte) {
	f.anyServing().deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(f.random.Uint64() | 1), Data: data})
}

func (f *fleet) Lives(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.Run(fleetStep) {
		if !slices.ContainsFunc(f.nodes, func(n *node) bool { return n.running() && n.view().State == consensus.StateServing }) {
			continue
		}
		f.watchStandstill()
		var data []byte
		for i := range f.due {
			if f.now >= max(f.due[i], f.away[i]) {
				f.due[i] = f.now + 10*time.Second
				data = f.request(data, i, &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: int64(i + 1)}}})
			}
		}
		if data != nil {
			f.send(data)
		}
	}
}

// Loses takes so many out of touch. They come back one by one, between two times from now.
func (f *fleet) Loses(count int, first, last time.Duration) {
	for i := range count {
		f.away[i] = f.now + f.between(first, last)
	}
}

func (f *fleet) HasLeases(want int) {
	f.t.Helper()
	encoded := pb.WrapRequest(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
	response, err := pb.UnwrapResponse(f.Ask(encoded, true), encoded)
	f.Demand(err == nil && response.GetStatus().GetLeases() == int64(want), "%v, %v; want %d leases", response, err, want)
}

func TestNoLeaseIsLostWithFourReplicas(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 9}, func(g *stage) {
		f := newFleet(g)
		dead := g.Cast()[:4]
		for _, n := range dead {
			n.kill()
		}
		f.Loses(133, 20*time.Second, 70*time.Second)
		f.Lives(75 * time.Second)
		f.HasLeases(300)
		for _, n := range dead {
			n.start()
		}
	})
}

func TestNoLeaseIsLostToAPowerCut(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		f := newFleet(g)
		reboot(g.nodes...)
		f.Loses(300, 10*time.Second, 85*time.Second)
		f.Lives(90 * time.Second)
		f.HasLeases(300)
	})
}

func TestADeadFleetsLeasesEndThoughReplicasRestartAndAreCorrupted(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		f := newFleet(g)
		f.Loses(300, time.Hour, 2*time.Hour)
		for round := range 6 {
			f.Lives(12 * time.Second)
			n := g.nodes[round%len(g.nodes)]
			if round%2 == 1 {
				n.scrambled = true
				g.scrambleAll(find[kv.Timers](n.replica), pick(g.Group, 0.003, 0.05, 1))
				continue
			}
			for _, n := range g.nodes {
				n.kill()
				n.start()
			}
		}
		f.HasLeases(300)
		f.Lives(24 * time.Second) // a minute, the TTL, and 2 s for each restart
		f.HasLeases(0)
	})
}
