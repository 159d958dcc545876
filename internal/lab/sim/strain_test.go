package sim

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

func TestOutboxThatWasLostIsSentAgainAtOnce(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Window, l.EntryBytes = pace.PendingWrites, 2<<10 })
		n := g.Cast()[1]
		g.Run(100 * time.Millisecond)
		g.partition(seatsOf(n))
		var puts []*operation
		for range pace.PendingWrites {
			puts = append(puts, g.put(n, "a"))
		}
		g.Run(50 * time.Millisecond)
		g.Heal()
		g.Run(800 * time.Millisecond)
		for _, o := range puts {
			g.Demand(o.outcome == answered, "no answer to %v", o)
		}
	})
}

func TestBatchThatFollowsALostEntryHoldsUpNoOthers(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[0]
		g.CutOff(n)
		g.put(n, "a")
		g.Run(50 * time.Millisecond)
		reboot(n)
		g.Demand(g.RunUntil(3*time.Second, func() bool { return n.view().Accepting }), "it takes no write")
		g.put(n, "b")
		g.Heal()
		g.Run(time.Second)
		g.await(g.put(n, "c"))
	})
}

// A replica that is whole takes writes even without a leader, and sends them to all.
func TestWritesDoNotPutOffAReset(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log, l.SaveBytes, l.FewUnlinked, l.ManyUnlinked = 4<<10, 1<<20, 2, 2 })
		lost := g.Put("breaker/7")
		for range 60 {
			g.Put("filler")
		}
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, lost)
		}
		for i := range 100 {
			batch := protocol.Batch{BatchName: protocol.BatchName{Hash: checksum.Hash{byte(i)}}}
			g.nodes[1].deliver(replica.Consensus, protocol.Received{Message: &batch})
			g.nodes[2].deliver(replica.Consensus, protocol.Received{Message: &batch})
			g.Run(50 * time.Millisecond)
		}
		g.Demand(g.resets() == 1, "%d resets", g.resets())
	})
}

// A mark that did not fit would stop every disk at the same entry, for good.
func TestLargestMarkFitsItsSlot(t *testing.T) {
	var mark protocol.Mark
	for protocol.Decode(protocol.Encode(nil, &mark), new(protocol.Mark)) == nil {
		mark.Head.Batches = append(mark.Head.Batches, protocol.BatchName{})
	}
	mark.Head.Batches = mark.Head.Batches[1:]
	mark.Head.Handovers = make([]protocol.Handover, protocol.MaxHandovers)
	walk(&mark, func(v reflect.Value) bool {
		if v.CanUint() {
			v.SetUint(math.MaxUint64)
		}
		return true
	})
	largest := protocol.Encode(nil, &mark)
	for name, options := range map[string]wal.Options{"as it ships": {}, "under strain": {LargestMark: roomyMark}} {
		log, _, err := wal.Open(disk.NewMemory(0), disk.NewMemory(0), markName, [16]byte{}, options, nil)
		if err == nil {
			err = log.Append(nil, largest)
		}
		if err != nil {
			t.Errorf("%s, with %d bytes: %v", name, len(largest), err)
		}
	}
}

// One at a time, they would take a round trip each for as long as the checkpoint is on its way.
func TestManySmallHolesAreFilledTogether(t *testing.T) {
	const holes, roundTrip = 100, 30 * time.Millisecond
	tell(t, Options{Replicas: 3}, func(g *stage) {
		saved := g.Fill()
		g.Limit(func(l *protocol.Limits) { l.Log, l.SaveBytes = 4<<10, 1<<20 })
		var corrupted []*operation
		for range holes {
			corrupted = append(corrupted, g.Put("breaker/7"))
			g.Put("filler")
		}
		g.Demand(g.RunUntil(time.Second, g.agreesOnDisk), "the puts do not reach every disk")
		n := g.Cast()[1]
		g.network.latency, g.network.perByte = roundTrip*2/5, time.Second/(1<<10)
		g.CorruptPuts(n, corrupted...)
		n.checkpoints.Restore(disk.NewMemory(0))

		names := func() []string { names, _ := n.log.List(); return names }
		lacks := func(put *operation) bool {
			return !slices.ContainsFunc(names(), func(name string) bool { return bytes.Contains(n.log.Bytes(name), []byte(put.value)) })
		}
		g.Demand(g.RunUntil(holes*roundTrip/3, func() bool { return !slices.ContainsFunc(corrupted, lacks) }), "%v still has holes", n)
		g.Demand(n.view().Applied.Position == 0, "%v had its checkpoint all along", n)
		g.ConvergesWithin(bound)
		g.Reads(append(saved, corrupted[holes-1])...)
		g.KeptItsEpoch()
	})
}

// The log and the state machine keep copies of their limits, which the server's check does not see.
func TestRottenCopiesOfTheConfigurationAreRestored(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		n := g.Cast()[1]
		field(find[wal.Log](n.replica), "options", "LargestMark").SetInt(-5)
		field(find[kv.Machine](n.replica), "tx", "limits", "readBytes").SetInt(-5)
		g.Run(2 * protocol.TickInterval)
		g.Demand(field(find[kv.Machine](n.replica), "tx", "limits", "readBytes").Int() > 0, "reads are rationed")
		g.Put("a")
		g.Demand(g.RunUntil(3*time.Second, g.agreesOnDisk), "its disk takes no write")
	})
}
