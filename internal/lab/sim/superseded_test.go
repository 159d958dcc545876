package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func (g *stage) Histories(n *node) []replica.History {
	g.t.Helper()
	all, err := replica.Histories(n.config.Superseded)
	g.Demand(err == nil, "%v", err)
	return all
}

// Backup returns the keys and values in the backup of a history, and whether the export called it complete.
func (g *stage) Backup(n *node, h replica.History) (values map[string]string, complete bool) {
	g.t.Helper()
	config := *n.config
	state, err := h.Replay(&config)
	g.Demand(err == nil, "%v cannot export %s: %v", n, h.Name, err)
	defer state.Close()
	values = map[string]string{}
	for page, err := range backup.Take(g.t.Context(), func(_ context.Context, r *pb.Request) (*pb.Response, error) { return state.Ask(r) }) {
		g.Demand(err == nil, "%v cannot export %s: %v", n, h.Name, err)
		for _, kv := range page.Kvs {
			values[string(kv.Key)] = string(kv.Value)
		}
		g.Demand(page.Summary == nil || page.Summary.Keys == int64(len(values)), "%d keys, with the summary %v", len(values), page.Summary)
	}
	return values, state.Lost == nil && state.Position >= h.Position
}

// Exports demands that each replica can make one complete backup that has all the puts.
func (g *stage) Exports(nodes []*node, puts ...*operation) {
	g.t.Helper()
	for _, n := range nodes {
		g.Demand(slices.ContainsFunc(g.Histories(n), func(h replica.History) bool {
			values, complete := g.Backup(n, h)
			return complete && !slices.ContainsFunc(puts, func(put *operation) bool { return values[put.key] != put.value })
		}), "none of %v's histories %v has all the writes", n, g.Histories(n))
	}
}

func (g *stage) SetNothingAside(nodes ...*node) {
	g.t.Helper()
	for _, n := range nodes {
		g.Demand(len(g.Histories(n)) == 0, "%v has set aside %v", n, g.Histories(n))
	}
}

// Churn rewrites the keys of Fill often enough that the disks reuse all that nobody keeps.
func (g *stage) Churn() {
	for range 4 {
		g.Fill()
	}
}

func supersededDisk(n *node) *disk.Memory { return n.config.Superseded.(*disk.Memory) }

func (g *stage) PowerCycle(nodes ...*node) {
	for _, n := range nodes {
		n.cutPower()
		supersededDisk(n).Crash(g.random)
		n.start()
	}
}

// ResetWithoutSurvivors wipes five, and keeps the other four away until an order has opened an empty epoch.
func (g *stage) ResetWithoutSurvivors() (puts []*operation, wiped, survivors []*node) {
	puts = append(g.Fill(), g.Put("only in the log"))
	g.ConvergesWithin(time.Second)
	g.Run(100 * time.Millisecond)
	g.AllowResets()
	cast := g.Cast()
	g.CutOff(cast[5:]...)
	g.WipeAndGoOn(cast[:5]...)
	return puts, cast[:5], cast[5:]
}

func TestLateSurvivorsCanExportAllThatTheyHeld(t *testing.T) {
	variants(t, nine, map[string]func(*stage, []*node){
		"they return at once":              func(*stage, []*node) {},
		"they return to later checkpoints": func(g *stage, _ []*node) { g.Churn() },
		"they boot as they return":         func(g *stage, survivors []*node) { g.PowerCycle(survivors...) },
		"they return without their marks": func(g *stage, survivors []*node) {
			for _, n := range survivors {
				n.cutPower()
				n.marks.Restore(disk.NewMemory(0))
				n.start()
			}
		},
		"they return after another lossy epoch": func(g *stage, survivors []*node) {
			g.WipeAndGoOn(slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return slices.Contains(survivors, n) })...)
		},
	}, func(g *stage, meanwhile func(*stage, []*node)) {
		puts, wiped, survivors := g.ResetWithoutSurvivors()
		meanwhile(g, survivors)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(puts[len(puts)-1]), "the reset has lost nothing")
		g.Exports(survivors, puts...)
		g.Churn()
		g.PowerCycle(survivors...)
		g.ConvergesWithin(bound)
		g.Churn()
		g.Exports(survivors, puts...)
		g.SetNothingAside(wiped...)
		for _, n := range survivors {
			g.Demand(len(g.Histories(n)) == 1, "%v has set aside %v", n, g.Histories(n))
		}
	})
}

// An operator holds a history against the records of all later epochs, so it must not bear the last one's number.
func TestAHistoryIsNamedForItsOwnEpoch(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		_, wiped, survivors := g.ResetWithoutSurvivors()
		g.Fill()
		g.WipeAndGoOn(wiped...)
		g.Heal()
		g.ConvergesWithin(bound)
		for _, n := range survivors {
			all := g.Histories(n)
			g.Demand(len(all) == 1 && all[0].Epoch == g.first, "%v has set aside %v", n, all)
		}
	})
}

// Each survivor loses power at another of its next changes to one of its directories.
func TestSettingAsideOutlivesAPowerCutAtAnyStep(t *testing.T) {
	slow.Test(t)
	steps := map[string]int{}
	for step := 1; step <= 8; step++ {
		steps[fmt.Sprint("step ", step)] = step
	}
	variants(t, nine, steps, func(g *stage, step int) {
		puts, _, survivors := g.ResetWithoutSurvivors()
		g.Fill()
		survivors[1].log.CutPowerAt(step)
		survivors[2].marks.CutPowerAt(step)
		survivors[3].checkpoints.CutPowerAt(step)
		aside := supersededDisk(survivors[0])
		aside.CutPowerAt(step)
		g.Heal()
		g.RunUntil(3*time.Second, aside.PowerIsOff)
		g.PowerCycle(survivors[0])
		g.Churn()
		g.ConvergesWithin(bound)
		g.Churn()
		g.Exports(survivors, puts...)
	})
}

func TestSurvivorWithAFullDiskKeepsItsHistoryUntilThereIsRoom(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts, _, survivors := g.ResetWithoutSurvivors()
		supersededDisk(survivors[0]).SetCapacity(1)
		g.Heal()
		g.Run(5 * time.Second)
		supersededDisk(survivors[0]).SetCapacity(0)
		g.ConvergesWithin(bound)
		g.Churn()
		g.Exports(survivors, puts...)
	})
}

func TestDeletedHistoryStaysDeletedAndFreesItsCheckpoint(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		_, _, survivors := g.ResetWithoutSurvivors()
		g.Heal()
		g.ConvergesWithin(bound)
		n := survivors[0]
		history, file := g.Histories(n)[0], supersededDisk(n).Clone()
		supersededDisk(n).Delete(history.Name)
		g.PowerCycle(n)
		g.ConvergesWithin(bound)
		churnAndLook := func() (map[string]string, bool) {
			for range 5 {
				g.Churn()
			}
			g.SetNothingAside(n)
			defer supersededDisk(n).Restore(supersededDisk(n).Clone())
			supersededDisk(n).Restore(file)
			return g.Backup(n, history)
		}
		values, complete := churnAndLook()
		g.Demand(!complete, "the checkpoint is still whole")
		// A file that also has a live blob goes only when the store is over its budget, and the cleaner has come round to it.
		for round := 0; round < 2 && len(values) > 0; round++ {
			values, _ = churnAndLook()
		}
		g.Demand(len(values) == 0, "%d keys of the checkpoint are still on the disk", len(values))
	})
}

// All nine start before their data volumes are mounted, and open an empty epoch.
func TestUnmountedVolumesLoseNothingThatCannotBeExported(t *testing.T) {
	type scenario struct {
		mounted            int
		marksApart, writes bool
	}
	variants(t, nine, map[string]scenario{
		"four are mounted later":                      {4, false, true},
		"eight are mounted later":                     {8, false, true},
		"all are mounted later":                       {9, false, true},
		"four, with the marks on another device":      {4, true, true},
		"all, with the marks on another device":       {9, true, true},
		"the same, and the empty epoch had no writes": {9, true, false},
	}, func(g *stage, p scenario) {
		puts := append(g.Fill(), g.Put("only in the log"))
		g.ConvergesWithin(time.Second)
		g.Run(100 * time.Millisecond)
		g.AllowUntracedLoss()
		mount := func(n *node, volume disks) {
			n.cutPower()
			if p.marksApart {
				volume.marks = n.marks.Clone()
			}
			supersededDisk(n).Restore(disk.NewMemory(0))
			g.Swap(n, volume)
		}
		var volumes []disks
		for _, n := range g.nodes {
			volumes = append(volumes, n.clone())
			mount(n, emptyDisks())
		}
		g.ConvergesWithin(bound)
		if p.writes {
			g.Put("in the empty epoch")
		}
		g.Run(100 * time.Millisecond)
		for i, n := range g.nodes[:p.mounted] {
			mount(n, volumes[i])
		}
		g.ConvergesWithin(bound)
		for _, n := range g.nodes {
			g.present(n, g.clients.seal) // of the empty epoch, which nine old disks know nothing of
		}
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		if !g.Has(puts[0]) {
			g.Churn()
			g.Exports(g.nodes[:p.mounted], puts...)
		} else {
			g.Reads(puts...)
		}
	})
}

func TestHoldersSetAsideAWriteThatWasGivenUp(t *testing.T) {
	variants(t, Options{Replicas: 9, GiveUpAfter: time.Second}, map[string]func(*stage, []*node){
		"they return at once":           func(*stage, []*node) {},
		"they return after a power cut": func(g *stage, holders []*node) { g.PowerCycle(holders...) },
		"they return to later checkpoints": func(g *stage, _ []*node) {
			for range 200 {
				g.Put("filler")
			}
		},
	}, func(g *stage, meanwhile func(*stage, []*node)) {
		g.AllowResets()
		puts := g.Fill()
		put, holders, rest := g.WriteOnFive(g.wipe)
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		meanwhile(g, holders)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Lost(record, put)
		g.Exports(holders, append(puts, put)...)
		g.SetNothingAside(rest...)
	})
}

// After a power cut, two machines stay away for longer than the others wait.
func TestMachinesThatMissAPrecautionSetAsideOnlyWhatItLost(t *testing.T) {
	slow.Test(t)
	variants(t, withPrecautions, map[string]int{"no disk is old": 0, "the write's other three holders have old disks": 3}, func(g *stage, old int) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		late, present := cast[:2], cast[2:]
		var before []disks
		for _, n := range present[:old] {
			before = append(before, n.clone())
		}
		g.CutOff(cast[5:]...)
		put := g.await(g.put(cast[0], "breaker/7"))
		g.Run(100 * time.Millisecond)
		g.CutOff(late...)
		g.PowerCycle(g.nodes...)
		for i, disks := range before {
			g.Swap(present[i], disks)
		}
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		g.Demand(g.checker.notices[protocol.NoticeResetPrecaution] == 1, "the reset was no precaution")
		g.Heal()
		g.ConvergesWithin(bound)
		if g.SetNothingAside(present...); old == 0 {
			g.Reads(put)
			g.SetNothingAside(late...)
			return
		}
		g.Lost(record, put)
		g.Churn()
		g.Exports(late, append(puts, put)...)
	})
}

func TestReplicaThatOnlyLaggedBehindAResetSetsNothingAside(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]func(g *stage, others []*node){
		"a lossless reset": func(g *stage, others []*node) {
			seal := g.clients.seal
			seal.Index = 1 << 62
			g.seal(&seal)
			for _, n := range others {
				g.present(n, seal)
			}
		},
		"a lossy reset that kept its whole log": func(g *stage, others []*node) { g.Wipe(others[:5]...) },
	}, func(g *stage, reset func(*stage, []*node)) {
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[8])
		g.Run(time.Second)
		g.await(g.put(cast[0], "missed"))
		g.ConvergesWithin(time.Second)
		reset(g, cast[:8])
		g.Demand(g.RunUntil(bound, func() bool { return g.resets() > 0 && g.agrees() }), "no reset")
		g.Churn()
		g.Heal()
		g.ConvergesWithin(bound)
		g.SetNothingAside(g.nodes...)
	})
}

func TestSmallHistoriesDoNotPushOutALargeOne(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts, wiped, survivors := g.ResetWithoutSurvivors()
		var last *operation
		for range 6 {
			g.Heal()
			g.ConvergesWithin(bound)
			last = g.Put("small")
			g.ConvergesWithin(time.Second)
			g.Run(100 * time.Millisecond)
			g.CutOff(survivors...)
			g.WipeAndGoOn(wiped...)
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(last), "the last reset has lost nothing")
		g.Churn()
		g.Exports(survivors, puts...)
		g.Demand(len(g.Histories(survivors[0])) == 7, "%v keeps %v", survivors[0], g.Histories(survivors[0]))
	})
}

func TestWritesPastALostPieceAreSetAside(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		saved := g.Fill()
		// This put depends on what it replaces, so the replay cannot pass it.
		keepingItsLease := &pb.PutRequest{Key: []byte(saved[18].key), Value: []byte("stopped"), PrevKv: true, IgnoreLease: true}
		applied := g.Put("breaker/1")
		stopped := g.await(g.begin(g.anyServing(), &operation{key: saved[18].key, value: "stopped"}, &pb.Request{Op: &pb.Request_Put{Put: keepingItsLease}}))
		later := g.Put("breaker/2")
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, saved[18])
		}
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), later)
		g.Reads(applied)
		g.Churn()
		for _, n := range g.nodes {
			all := g.Histories(n)
			g.Demand(len(all) == 1, "%v has set aside %v", n, all)
			values, complete := g.Backup(n, all[0])
			g.Demand(!complete && values[applied.key] == applied.value && values[saved[0].key] == saved[0].value, "%v exports %v", n, values)

			// What the export says that it could not replay is among the requests, and nothing that it did replay.
			config := *n.config
			state, err := all[0].Replay(&config)
			g.Demand(err == nil && len(state.Lost.GetLostKeys()) > 0, "%v names no lost keys: %v", n, err)
			g.Demand(state.Index == applied.stamp.index, "%v exports up to index %d, and its last write is %v", n, state.Index, applied)
			records, err := all[0].Records(&config)
			g.Demand(err == nil, "%v", err)
			unapplied := putValues(slices.DeleteFunc(records, func(r protocol.Record) bool { return r.Position <= state.Position }))
			g.Demand(unapplied == stopped.value+later.value, "%v has %q after position %d", n, unapplied, state.Position)
		}
	})
}

func TestHistoryThatWasSetAsideDuringARestoreCanBeExported(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		saved, cast := g.Fill(), g.Cast()
		begin := &pb.RestoreRequest{Id: 1, Step: &pb.RestoreRequest_Begin{Begin: &pb.Summary{Epoch: 1, Index: 1}}}
		cast[0].post(protocol.Submit{Ticket: 1, Data: kvapi.AppendRequest(nil, pb.WrapRequest(&pb.Request{Op: &pb.Request_Restore{Restore: begin}}))})
		behind := func(n *node) bool { return cast[2].view().Applied.Position < n.view().Applied.Position }
		g.Demand(g.RunUntil(time.Second, func() bool { return cast[2].view().Restoring && !slices.ContainsFunc(cast, behind) }), "no restore has begun")
		g.AllowResets()
		g.CutOff(cast[2])
		g.WipeAndGoOn(cast[:2]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Exports(cast[2:], saved...)
	})
}

func putValues(records []protocol.Record) string {
	var values strings.Builder
	for _, record := range records {
		for _, batch := range record.Bodies {
			for request := range kvapi.Writes(batch.Data) {
				values.Write(request.GetPut().GetValue())
			}
		}
	}
	return values.String()
}

// The wiped majority's clocks are behind the last epoch, so it opens a lower one. The survivor then
// returns, and either log may win. Whichever loses must be set aside.
func TestHistoryThatALowerEpochSupersedesIsSetAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]time.Duration{"its log comes at once": 0, "its log and its promise are late": 3 * time.Second}, func(g *stage, delay time.Duration) {
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		puts, survivor, wiped := g.Fill(), g.nodes[2], g.nodes[:2]
		g.CutOff(survivor)
		for _, n := range wiped {
			n.clockOffset -= 24 * 3600 * protocol.Second
		}
		g.WipeAndGoOn(wiped...)
		g.clients = clients{}
		between := g.Put("between")
		g.Run(time.Second)

		g.Heal()
		survivor.toil.stalled = g.now + delay
		g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
			if _, ok := message.(*protocol.Heartbeat); !ok && from == survivor {
				return nil
			}
			return message
		}
		g.Run(delay)
		g.network.tamper = nil
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom = g.now
		if g.Has(between) {
			g.Exports([]*node{survivor}, puts...)
		} else {
			g.Reads(puts...)
			g.Exports(wiped, between)
		}
	})
}

// The survivors' log outranks the one that the wiped majority has written since. Which of them wins depends on timing.
func TestGroupDoesNotGoBackToAHigherEpochThatItHadForgotten(t *testing.T) {
	slow.Test(t)
	type story struct {
		options Options
		meet    func(g *stage)
	}
	heal := (*stage).Heal
	blackout := func(g *stage) {
		g.Blackout()
		g.Heal()
		g.Start(g.nodes...)
	}
	holdOneOff := func(g *stage) {
		g.CutOff(g.nodes[0])
		g.nodes[2].clockOffset -= day // no epoch opens on clocks that disagree
	}
	stories := map[string]story{
		"of three":          {Options{Replicas: 3}, heal},
		"of nine":           {nine, heal},
		"after a blackout":  {Options{Replicas: 5}, blackout},
		"with a power cut":  {Options{Replicas: 3}, func(g *stage) { g.Heal(); g.Run(time.Duration(g.random.IntN(400)) * time.Millisecond); blackout(g) }},
		"with one held off": {Options{Replicas: 3, GiveUpAfter: 15 * time.Second}, holdOneOff},
	}
	t.Parallel()
	for name, s := range stories {
		t.Run(name, func(t *testing.T) {
			tell(t, s.options, func(g *stage) {
				g.AllowResets()
				g.Wipe(g.nodes...)
				g.ConvergesWithin(bound)
				old, wiped := g.Put("feeder/7"), g.nodes[:g.majority()]
				g.ConvergesWithin(time.Second)
				g.CutOff(g.nodes[g.majority():]...)
				for _, n := range wiped {
					n.clockOffset -= 24 * 3600 * protocol.Second
				}
				g.WipeAndGoOn(wiped...)
				g.clients = clients{} // the epoch has fallen
				between := g.Put("between")
				g.Run(100 * time.Millisecond)

				s.meet(g)
				var reads []*operation
				for range 100 {
					reads = append(reads, g.get(g.anyNode(), between.key))
					g.Run(10 * time.Millisecond)
				}
				g.ConvergesWithin(bound)
				for _, read := range reads {
					shows := read.outcome == answered && read.saw.value != between.value
					g.Demand(!shows || read.stamp.epoch > old.stamp.epoch, "no new epoch came before %v", read)
				}
				epochs := g.Epochs()
				record := epochs[len(epochs)-1]
				g.Demand(record.Epoch > old.stamp.epoch, "the group is in epoch %d, and has been in %d", record.Epoch, old.stamp.epoch)
				for _, put := range []*operation{old, between} {
					owned := slices.ContainsFunc(epochs, func(r *pb.Epoch) bool { return r.Epoch > old.stamp.epoch && ownsUpTo(r, put) })
					g.Demand(g.Has(put) || owned, "%v say nothing of %v", epochs, put)
				}
				g.Heal()
				g.ConvergesWithin(bound)
				g.clients = clients{}
			})
		})
	}
}

// KeepOnlyCheckpoints restarts replicas without their logs and their marks.
func (g *stage) KeepOnlyCheckpoints(nodes ...*node) {
	for _, n := range nodes {
		g.Swap(n, disks{disk.NewMemory(0), n.checkpoints.Clone(), disk.NewMemory(0)})
	}
}

func TestALateCheckpointWithoutLogAndMarkIsSetAside(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 5}, map[string]func(g *stage, late *node){
		"it returns at once":              func(*stage, *node) {},
		"it returns to later checkpoints": func(g *stage, _ *node) { g.Churn() },
		"it is alone for long, and boots": func(g *stage, late *node) { g.Run(5 * time.Second); g.PowerCycle(late) },
		"it boots as it catches up": func(g *stage, late *node) {
			g.Churn()
			g.Heal()
			for range 5 {
				g.Run(g.between(0, 300*time.Millisecond))
				g.PowerCycle(late)
			}
		},
	}, func(g *stage, meanwhile func(*stage, *node)) {
		puts, cast := g.Fill(), g.Cast()
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(cast[3:]...)
		g.WipeAndGoOn(cast[:3]...)
		late := cast[4]
		g.KeepOnlyCheckpoints(cast[3:]...) // or one would fetch the old log from the other
		meanwhile(g, late)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Churn()
		g.Run(time.Second)
		all := g.Histories(late)
		g.Demand(len(all) == 1 && all[0].Epoch == g.first, "%v has set aside %v", late, all)
		values, complete := g.Backup(late, all[0])
		g.Demand(complete && all[0].Position == 0, "%v calls its checkpoint damaged", late)
		for _, put := range puts {
			g.Demand(values[put.key] == put.value, "%v has not kept %v", late, put)
		}
	})
}

func TestExportRanksADeposedLeadersLongerHistoryBelowTheTrueOne(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.Fill()
		g.AllowResets()
		deposed := g.leader()
		g.CutOff(deposed)
		for i := range 20 {
			g.put(deposed, keyName(i))
			g.Run(5 * time.Millisecond)
		}
		g.Run(2 * time.Second)
		confirmed, holder := g.Put("confirmed"), g.leader()
		g.Run(100 * time.Millisecond)
		deposed.cutPower()
		g.CutOff(deposed, holder)
		g.WipeAndGoOn(slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == deposed || n == holder })...)
		g.Heal()
		g.Run(3 * time.Second)
		deposed.start()
		g.ConvergesWithin(bound)
		g.Exports([]*node{holder}, confirmed)
		export := func(n *node) *replica.Replayed {
			config := *n.config
			state, err := g.Histories(n)[0].Replay(&config)
			g.Demand(err == nil, "%v", err)
			state.Close()
			return state
		}
		fork, truth := export(deposed), export(holder)
		g.Demand(fork.Index > truth.Index && truth.Ballot.Above(fork.Ballot), "the fork is at %v, %d, and the truth at %v, %d", fork.Ballot, fork.Index, truth.Ballot, truth.Index)
	})
}

func TestExportFindsTheWritesThatAnEpochOnADeposedLeadersLogLacks(t *testing.T) {
	tell(t, Options{Replicas: 3, GiveUpAfter: 15 * time.Second}, func(g *stage) {
		kept := g.Put("kept")
		g.AllowResets()
		deposed := g.leader()
		g.Run(time.Second)
		g.CutOff(deposed)
		for i := range 20 {
			g.put(deposed, keyName(i))
			g.Run(5 * time.Millisecond)
		}
		g.Run(2 * time.Second)
		lost, holder := g.Put("lost"), g.leader()
		g.Run(100 * time.Millisecond)
		g.CutOff(holder)
		g.WipeAndGoOn(slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == deposed || n == holder })...)
		record := g.ResetOnce()
		g.Heal()
		g.ConvergesWithin(bound)
		h, config := g.Histories(holder)[0], *holder.config
		state, err := h.Replay(&config)
		g.Demand(err == nil, "%v", err)
		defer state.Close()
		through, inLog := state.KeptThrough(record.PreviousIndex)
		records, _ := h.Records(&config)
		after := putValues(slices.DeleteFunc(records, func(r protocol.Record) bool { return r.Position <= through }))
		g.Demand(inLog && after == lost.value && record.LostFrom > state.Position, "%q follow %v, in %v", after, kept, record)
	})
}

func TestAHistoryShowsWhichGroupItIsOf(t *testing.T) {
	tell(t, nine, func(g *stage) {
		_, _, survivors := g.ResetWithoutSurvivors()
		g.Heal()
		g.ConvergesWithin(bound)
		h, own := g.Histories(survivors[0])[0], *survivors[0].config
		other := own
		other.Signer = func() *protocol.Signer {
			return protocol.NewSigner([]byte("that of another group"), own.Seats, own.Seat)
		}
		g.Demand(h.IsOf(&own) && !h.IsOf(&other), "%s does not", h.Name)
	})
}

func TestALateDamagedCheckpointWithoutItsLogIsSetAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(g *stage, late *node){
		"its mark is lost too": func(g *stage, late *node) { g.KeepOnlyCheckpoints(late) },
		"its mark is left": func(g *stage, late *node) {
			g.Swap(late, disks{disk.NewMemory(0), late.checkpoints.Clone(), late.marks.Clone()})
		},
		"it boots as it catches up": func(g *stage, late *node) {
			g.KeepOnlyCheckpoints(late)
			g.Heal()
			for range 5 {
				g.Run(g.between(0, 300*time.Millisecond))
				g.PowerCycle(late)
			}
		},
	}, func(g *stage, lose func(*stage, *node)) {
		puts, late := g.Fill(), g.nodes[2]
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(late)
		g.WipeAndGoOn(g.nodes[:2]...)
		g.CorruptPuts(late, puts[0])
		lose(g, late)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Churn()
		g.Run(time.Second)
		g.Demand(slices.ContainsFunc(g.Histories(late), func(h replica.History) bool {
			values, _ := g.Backup(late, h)
			lacking := slices.DeleteFunc(slices.Clone(puts), func(put *operation) bool { return values[put.key] == put.value })
			return len(lacking) < len(puts)/2
		}), "%v had the last copy of most of %d writes, and has set aside %v", late, len(puts), g.Histories(late))
	})
}

func TestAnOldMarkWithoutItsLogCostsNoNewerCheckpoint(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		late := g.nodes[2]
		g.Fill()
		old := late.marks.Clone()
		g.Churn()
		puts := g.Fill()
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(late)
		g.WipeAndGoOn(g.nodes[:2]...)
		g.Swap(late, disks{disk.NewMemory(0), late.checkpoints.Clone(), old})
		g.Heal()
		g.ConvergesWithin(bound)
		g.Churn()
		g.Run(time.Second)
		g.Exports([]*node{late}, puts...)
	})
}

func TestADamagedOrHalfFetchedCheckpointOfTheGroupsOwnHistoryIsNotSetAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(g *stage, n *node, puts []*operation){
		"damaged": func(g *stage, n *node, puts []*operation) {
			g.CutOff(n)
			g.Churn()
			g.CorruptPuts(n, puts[0])
			g.KeepOnlyCheckpoints(n)
		},
		"half fetched": func(g *stage, n *node, _ []*operation) {
			for g.Wipe(n); n.checkpoints.Used() == 0; {
				g.Run(100 * time.Microsecond)
			}
			g.CutOff(n)
			g.Churn()
			g.PowerCycle(n)
		},
	}, func(g *stage, fault func(*stage, *node, []*operation)) {
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		puts, n := g.Fill(), g.Cast()[1]
		g.Run(time.Second)
		fault(g, n, puts)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Run(2 * time.Second)
		names, _ := supersededDisk(n).List()
		g.Demand(len(names) == 0, "%v keeps %v", n, names)
	})
}

// The guide has an operator do this with files that their replica could not read.
func TestFilesThatArePutBackWithoutTheirMarkAreSetAside(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, n := append(g.Fill(), g.Put("breaker/7")), g.nodes[2]
		g.Run(time.Second)
		old := disks{n.log.Clone(), n.checkpoints.Clone(), disk.NewMemory(0)}
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		g.Churn()
		g.Swap(n, old)
		g.ConvergesWithin(bound)
		g.Run(time.Second)
		g.Exports([]*node{n}, puts...)
	})
}

func TestCheckpointsAreSetAsideIfEveryLogAndMarkIsLost(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.Run(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			n.cutPower()
			n.deleteMaps() // or the group goes on from a savepoint
		}
		g.KeepOnlyCheckpoints(g.nodes...)
		g.ConvergesWithin(bound)
		g.Churn()
		g.Run(time.Second)
		g.Exports(g.nodes, puts...)
	})
}

func TestACheckpointOfTheGroupsOwnHistoryIsNotSetAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"in the first epoch": false, "after a lossy one": true}, func(g *stage, lossy bool) {
		if g.AllowResets(); lossy {
			g.Wipe(g.nodes...)
			g.ConvergesWithin(bound)
		}
		g.Fill()
		n := g.Cast()[1]
		g.CutOff(n)
		g.Churn()
		g.KeepOnlyCheckpoints(n)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Run(2 * time.Second)
		names, _ := supersededDisk(n).List()
		g.Demand(len(names) == 0, "%v keeps %v", n, names)
	})
}

// A replica stores records that it has fetched ahead, and has no room for their checkpoint. Then a lossy epoch opens without it.
func TestAnInterruptedRefillCostsNoHistory(t *testing.T) {
	slow.Test(t)
	type story struct{ hasCheckpoint, intoAnEpoch, mountedLate bool }
	variants(t, Options{Replicas: 5}, map[string]story{
		"its log follows the empty state": {false, true, false},
		"its log follows a checkpoint":    {true, true, false},
		"its volume is mounted late":      {false, true, true},
		"the same, with a checkpoint":     {true, true, true},
		"the same, within one epoch":      {true, false, true},
	}, func(g *stage, s story) {
		cast := g.Cast()
		puts, late := []*operation{g.Put("breaker/1")}, cast[4]
		if s.hasCheckpoint {
			puts = append(g.Fill(), g.Put("breaker/1"))
		}
		g.ConvergesWithin(time.Second)
		g.Run(time.Second)
		g.AllowResets()
		if g.CutOff(late); s.intoAnEpoch {
			g.Wipe(cast[:3]...) // that epoch keeps all that the late replica has
		}
		g.ConvergesWithin(bound)
		g.Churn()
		g.Put("fetched ahead")

		late.checkpoints.SetCapacity(1)
		g.Heal()
		g.Run(time.Second)
		g.CutOff(late)
		g.WipeAndGoOn(cast[:4]...)
		late.cutPower()
		late.checkpoints.SetCapacity(0)
		volume := late.clone()
		if s.mountedLate {
			g.Swap(late, emptyDisks())
			g.Heal()
			g.ConvergesWithin(bound)
			volume.marks = late.marks.Clone()
		}
		g.Swap(late, volume)
		g.Run(time.Second)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Churn()
		if !s.mountedLate {
			g.Exports([]*node{late}, puts...)
		}
		// Beside another mark the replica cannot tell that the last records were only fetched ahead, and calls its history damaged.
		all := g.Histories(late)
		g.Demand(slices.ContainsFunc(all, func(h replica.History) bool {
			values, _ := g.Backup(late, h)
			return !slices.ContainsFunc(puts, func(put *operation) bool { return values[put.key] != put.value })
		}), "none of %v's histories %v has all the writes", late, all)
	})
}

// Only the mark tells records that were acknowledged from those that were fetched ahead.
func TestAnExportThatStopsAtAHoleIsIncompleteWithoutTheMark(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		late := g.nodes[2]
		g.Put("before")
		hole, beyond := g.Put("hole"), g.Put("beyond")
		g.ConvergesWithin(time.Second)
		g.Run(time.Second)
		g.AllowResets()
		g.CutOff(late)
		g.WipeAndGoOn(g.nodes[:2]...)
		late.cutPower()
		g.Demand(late.deface(hole), "%v does not have %v on disk", late, hole)
		late.marks.Restore(disk.NewMemory(0))
		late.start()
		g.Run(time.Second)
		g.Heal()
		g.ConvergesWithin(bound)
		all, config := g.Histories(late), *late.config
		g.Demand(len(all) == 1, "%v has set aside %v", late, all)
		state, err := all[0].Replay(&config)
		g.Demand(err == nil && state.Beyond, "the export does not warn of the hole: %v", err)
		defer state.Close()
		values, _ := g.Backup(late, all[0])
		g.Demand(!state.Complete(all[0]) || values[beyond.key] == beyond.value, "%s passes for complete without %v", all[0].Name, beyond)
	})
}
