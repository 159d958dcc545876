package sim

import (
	"bytes"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// Tests of the index at which an epoch opens.

// Rises demands that a put after a fault lies above all that clients have seen, and returns its index.
func (g *stage) Rises(fault func()) uint64 {
	g.t.Helper()
	before := g.clients.newest
	fault()
	g.Run(protocol.TickInterval)
	g.ConvergesWithin(bound)
	after := g.Put("feeder/7").stamp
	g.Demand(after.epoch > before.epoch && after.index > before.index, "stamps went from %v to %v", before, after)
	g.ConvergesWithin(time.Second)
	g.Run(100 * time.Millisecond) // until the marks have the seal
	return after.index
}

// RestoreAt restores the group's own keys, as if their backup had been taken at an index.
func (g *stage) RestoreAt(index uint64) uint64 {
	return g.Rises(func() {
		saved := g.BackUp()
		saved.Summary.Index = index
		_, err := g.Restore(saved, func(int) error { return nil })
		g.Demand(err == nil, "%v", err)
	})
}

func (g *stage) OldDisks() (goBack func()) {
	var before []disks
	for _, n := range g.nodes {
		before = append(before, n.clone())
	}
	return func() {
		for i, n := range g.nodes {
			g.Swap(n, before[i])
		}
	}
}

// OldMachines is OldDisks for the keys' directories too, so that only the clocks are left.
func (g *stage) OldMachines() (goBack func()) {
	oldDisks := g.OldDisks()
	return func() { g.LoseLandmarks(g.nodes...); oldDisks() }
}

func TestIndexRisesAndKeepsTo14Digits(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]func(*stage){
		"today":                func(*stage) {},
		"in 30 years":          func(g *stage) { g.ShiftClocks(30*protocol.Year, g.nodes...) },
		"two clocks are fast":  func(g *stage) { g.ShiftClocks(45*protocol.Year, g.nodes[:2]...) },
		"two clocks read 1970": func(g *stage) { g.ShiftClocks(^protocol.Built+1, g.nodes[:2]...) },
	}, func(g *stage, shift func(*stage)) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		shift(g)
		goBack := g.OldMachines()
		for _, fault := range []func(){
			func() { reboot(g.nodes...) }, func() { reboot(g.nodes...) }, goBack, goBack,
			func() { g.Wipe(g.some(3)...) }, func() { g.WipeMachines(g.nodes...) },
		} {
			index := g.Rises(fault)
			g.Demand(index < timeline.Short, "the index is %d", index)
		}
		index := g.RestoreAt(g.clients.newest.index + 1_000_000_000)
		g.Demand(index < timeline.Short, "the index is %d after a restore", index)
	})
}

// Neither a seal nor a landmark is left of the lost writes, so only the clock can lift the index above theirs.
func TestIndexRisesAboveWritesOfWhichNothingIsLeft(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"on old disks": false, "on blank disks": true}, func(g *stage, blank bool) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		forget := g.OldMachines()
		if blank {
			forget = func() { g.WipeMachines(g.nodes...) }
		}
		for range 2 {
			for range 5 {
				g.Put("lost")
			}
			g.Rises(forget)
		}
	})
}

func (g *stage) ShiftClocks(by protocol.Time, nodes ...*node) {
	for _, n := range nodes {
		n.clockOffset += by
	}
	g.Run(time.Second)
}

// The index of an import lies years ahead of the line. Epochs must go on from it, but gain nothing on the line.
func TestIndexThatIsAheadRisesNoFasterThanTheLine(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		began := g.now
		first := g.RestoreAt(timeline.Short / 2)
		goBack, last := g.OldMachines(), first
		for i := range 30 {
			fault := func() { reboot(g.nodes...) }
			if i%10 == 9 {
				fault = goBack
			}
			last = g.Rises(fault)
		}
		most := 100_000 * uint64((g.now-began)/time.Second+2)
		g.Demand(last-first <= most, "the index went from %d to %d in %v", first, last, g.now-began)
	})
}

// Formats 1 and 2 opened each epoch at the time in microseconds.
func TestIndexOf16DigitsGoesOnRising(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		index := g.RestoreAt(uint64(protocol.Built))
		g.Demand(index > timeline.Era(g.clients.newest.epoch)*uint64(protocol.Second), "%d may be an index that the backup's group went on to give", index)
		goBack := g.OldMachines()
		for _, fault := range []func(){func() { reboot(g.nodes...) }, goBack, goBack, func() { g.Wipe(g.some(2)...) }} {
			g.Rises(fault)
		}
		g.reconfigure(func(n *node) { n.config.LongIndexes = true })
		g.Rises(func() { g.WipeMachines(g.nodes...) })
	})
}

func TestGroupThatMayHaveHadLongIndexesKeepsTheShortOnesThatItsSealsShow(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.reconfigure(func(n *node) { n.config.LongIndexes = true })
		g.ConvergesWithin(3 * time.Second)
		g.Put("feeder/7")
		g.Run(200 * time.Millisecond)
		for _, fault := range []func(){func() { g.Wipe(g.some(2)...) }, func() { reboot(g.nodes...) }} {
			index := g.Rises(fault)
			g.Demand(index < timeline.Short, "the index is %d", index)
		}
	})
}

func TestIndexRisesAfterABurstThatIsFasterThanTheLine(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 1}, func(g *stage) {
		const batches, puts = 90, 2000
		n := g.nodes[0]
		g.AllowUntracedLoss()
		g.Limit(func(l *protocol.Limits) { *l = protocol.DefaultLimits })
		goBack := g.OldMachines()
		opened := g.Rises(func() { reboot(n) })
		put := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("burst")}}})
		data, seen := bytes.Repeat(kvapi.AppendRequest(nil, put), puts), opened
		g.onMail = func(_ *node, mail any) {
			if answer, ok := mail.(protocol.Answer); ok && len(answer.Replies) == puts {
				response, _ := pb.UnwrapResponse(answer.Replies[puts-1], put)
				seen = max(seen, response.GetHeader().GetIndex())
			}
		}
		for range batches {
			n.deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: data})
			g.Run(5 * time.Millisecond)
		}
		g.Demand(seen >= opened+40_000, "only %d writes were answered", seen-opened)
		index := g.Rises(goBack)
		g.Demand(index > seen, "index %d follows %d", index, seen)
	})
}

func TestALongIndexRisesOnDisksFromBeforeIt(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		goBack := g.OldDisks()
		g.RestoreAt(uint64(protocol.Built))
		g.Rises(goBack)
		g.Rises(func() { g.Wipe(g.nodes...) })
	})
}
