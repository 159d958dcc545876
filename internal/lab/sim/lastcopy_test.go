package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// leaveBehind has the first two of three replicas open an empty epoch while the third is cut off.
func (g *stage) leaveBehind() (late *node) {
	late = g.nodes[2]
	g.Run(time.Second)
	g.AllowResets()
	g.CutOff(late)
	g.Wipe(g.nodes[:2]...)
	defer g.keepOrdering(seatsOf(late), g.nodes[:2]...)()
	g.ConvergesWithin(bound)
	return late
}

func TestAWriteThatALateReplicaHasOnlyInMemoryIsSetAside(t *testing.T) {
	type lost struct{ log, checkpoints bool }
	stories := map[string]lost{"all its files": {true, true}, "its log": {log: true}, "its checkpoints": {checkpoints: true}, "nothing": {}}
	variants(t, Options{Replicas: 3}, stories, func(g *stage, lost lost) {
		puts := append(g.Fill(), g.Put("only in the log"))
		late := g.leaveBehind()
		if lost.log {
			late.log.Restore(disk.NewMemory(0))
		}
		if lost.checkpoints {
			late.checkpoints.Restore(disk.NewMemory(0))
		}
		g.Heal()
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Churn()
		g.Exports([]*node{late}, puts...)
		g.Demand(lost.log || lost.checkpoints || len(g.Histories(late)) == 1, "%v has set aside %v", late, g.Histories(late))
	})
}

// They are more than the checkpoint store has pins for.
func TestNoHistoryIsDeletedUnasked(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 3}, map[string]int{"no later restart": 0, "twelve later restarts": 12}, func(g *stage, restarts int) {
		late := g.nodes[2]
		var rounds [][]*operation
		for round := range 24 {
			rounds = append(rounds, g.Fill())
			g.leaveBehind()
			g.Heal()
			if g.ConvergesWithin(bound); round == 12 {
				g.PowerCycle(late)
				g.ConvergesWithin(bound)
			}
		}
		g.Churn()
		used := late.checkpoints.Used()
		for range restarts {
			g.PowerCycle(late)
			g.ConvergesWithin(bound)
			g.Churn()
		}
		g.Demand(late.checkpoints.Used() < used*3/2, "restarts have taken the checkpoints from %d bytes to %d", used, late.checkpoints.Used())
		all := g.Histories(late)
		g.Demand(len(all) == len(rounds), "%v keeps %d histories", late, len(all))
		for i, puts := range rounds {
			values, complete := g.Backup(late, all[i])
			g.Demand(complete && !slices.ContainsFunc(puts, func(put *operation) bool { return values[put.key] != put.value }), "%s lacks writes", all[i].Name)
		}

		files := supersededDisk(late).Clone()
		for _, h := range all[1:] {
			supersededDisk(late).Delete(h.Name)
		}
		before, _ := late.checkpoints.List()
		g.Churn()
		after, _ := late.checkpoints.List()
		const mostFiles = 9 // the map, the cleaner's budget, and a spare
		g.Demand(len(after) < len(before) && len(after) <= mostFiles, "%d of %d files are left", len(after), len(before))
		supersededDisk(late).Restore(files)
		g.Demand(slices.ContainsFunc(all[1:12], func(h replica.History) bool {
			state, err := h.Replay(new(*late.config))
			if err == nil {
				defer state.Close()
			}
			return err != nil || state.Lost != nil
		}), "the room of no preserved checkpoint has been taken back")
		g.Exports([]*node{late}, rounds[0]...)

		// The cleaner stops at its budget, so some of their checkpoints outlast this.
		supersededDisk(late).Restore(files)
		whole := slices.DeleteFunc(all[1:], func(h replica.History) bool { _, complete := g.Backup(late, h); return !complete })
		g.Demand(len(whole) < len(rounds)/2, "%d deleted histories still have their checkpoints", len(whole))
	})
}

// bootOn boots the first replicas on old disks, whatever that loses.
func (g *stage) bootOn(images []disks) {
	g.AllowUntracedLoss()
	g.checker.judgeFrom = never
	for i, image := range images {
		g.Swap(g.nodes[i], image)
	}
}

func TestAStandbySetsAsideWhatARollCallOnOldDisksLacks(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"soon": false, "after the log was trimmed": true}, func(g *stage, late bool) {
		g.Fill()
		voters, standby := g.AddStandby()
		images := []disks{voters[0].clone(), voters[1].clone(), voters[2].clone()}
		put := g.Put("feeder/7")
		g.Run(time.Second)
		g.CutOff(standby)
		g.bootOn(images)
		if g.Run(5 * time.Second); late {
			g.Churn()
		}
		g.PowerCycle(standby)
		g.Heal()
		g.Run(5 * time.Second)
		g.Demand(!g.Has(put), "the group has kept the write")
		g.Exports([]*node{standby}, put)
		g.Remove(standby.seat)
	})
}

func TestADiskThatARollCallDidNotSeeSetsItsSealedWritesAside(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]bool{"soon": false, "after an election and a trim": true}, func(g *stage, late bool) {
		g.Fill()
		images := []disks{g.nodes[0].clone(), g.nodes[1].clone(), g.nodes[2].clone()}
		put := g.Put("feeder/7")
		g.Run(time.Second)
		latest := g.nodes[2].clone()
		g.bootOn(images)
		if g.ConvergesWithin(bound); late {
			g.Fill()
			g.CutOff(g.Cast()[0])
			g.Run(3 * time.Second)
			g.Heal()
			g.ConvergesWithin(bound)
			g.Churn()
		}
		g.nodes[2].cutPower()
		g.Swap(g.nodes[2], latest)
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(put), "the group has kept the write")
		g.Exports(g.nodes[2:3], put)
	})
}

// The mark gets a write's seal a moment after the client gets its answer.
func TestADiskThatARollCallDidNotSeeSetsAsideAWriteThatItHadNotSealed(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Put("feeder/6")
		g.Run(time.Second)
		images := []disks{g.nodes[0].clone(), g.nodes[1].clone(), g.nodes[2].clone()}
		cast := g.Cast()
		g.CutOff(cast[2])
		put, holder := g.put(cast[0], "feeder/7"), cast[1]
		var latest disks // as a power cut leaves them before the seal is stored
		for sealed, end := g.Mark(holder).Seal, g.now+time.Second; g.Mark(holder).Seal == sealed && g.now < end; g.Run(10 * time.Microsecond) {
			latest = holder.clone()
		}
		g.await(put)
		g.Demand(latest.clone().deface(put), "%v has not stored %v", holder, put)
		g.bootOn(images)
		g.Heal()
		g.ConvergesWithin(bound)
		holder.cutPower()
		g.Swap(holder, latest)
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(put), "the group has kept the write")
		g.Demand(len(g.Histories(holder)) > 0, "the write is not set aside")
	})
}

// A leader that is cut off has entries that no other log has, and at a higher position than the log that wins.
func TestABlackoutSetsNoTailAsideThatItsRollCallSaw(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"all in touch": false, "the leader was cut off": true}, func(g *stage, cut bool) {
		g.KeepWriting()
		g.Run(300 * time.Millisecond)
		if cut {
			g.CutOff(g.Cast()[0])
			g.Run(g.between(0, time.Second))
		}
		g.PowerCycle(g.nodes...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.StopWriting()
		g.CalledTheRoll(1)
		g.SetNothingAside(g.nodes...)
	})
}

// LeaveATail cuts the leader off, and has it store writes that no other log has.
func (g *stage) LeaveATail() (leader *node, first *operation) {
	g.Fill()
	leader = g.Cast()[0]
	g.CutOff(leader)
	first = g.put(leader, "tail")
	for range 5 {
		g.Run(10 * time.Millisecond)
		g.put(leader, "tail")
	}
	g.Run(10 * time.Millisecond)
	return leader, first
}

func TestAReplicaThatAShortRollCallLeftOutSetsNoTailAside(t *testing.T) {
	variants(t, nine, map[string]bool{"soon": false, "the log is trimmed": true}, func(g *stage, trimmed bool) {
		late, _ := g.LeaveATail()
		g.WarnedBlackout(late)
		if g.ComesBackUnaided(); trimmed {
			g.Churn()
		}
		g.Heal()
		late.start()
		g.ConvergesWithin(bound)
		g.SetNothingAside(g.nodes...)
	})
}

// The roll call passes over a log that cannot be had. Its holder then cannot tell that it was seen.
func TestKnownBugADamagedTailIsSetAsideAfterAHarmlessBlackout(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		holder, put := g.LeaveATail()
		g.Blackout()
		g.Demand(holder.deface(put), "%v has not stored %v", holder, put)
		g.checker.hurt = seatsOf(holder)
		g.Start(g.nodes...)
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.CalledTheRoll(1)
		g.Should(len(g.Histories(holder)) == 0, "%v has set aside writes that nobody confirmed", holder)
	})
}
