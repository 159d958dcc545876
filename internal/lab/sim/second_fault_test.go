package sim

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of a second mishap during a roll call, a precaution or a reset.

// A roll call needs a promise from every disk, also from one that is slower than an election lasts.
func TestBlackoutWithOneSlowDisk(t *testing.T) {
	type scenario struct {
		write   time.Duration
		seat    int
		noReset bool
	}
	variants(t, nine, map[string]scenario{
		"a write takes up to 1.9s":        {1900 * time.Millisecond, 4, true},
		"a write takes up to 3s":          {3 * time.Second, 4, true},
		"a write takes up to 6s":          {6 * time.Second, 4, false},
		"a write takes up to 12s":         {12 * time.Second, 4, false},
		"a write takes up to 30s":         {30 * time.Second, 4, false},
		"the candidate's takes up to 3s":  {3 * time.Second, 0, false},
		"the candidate's takes up to 12s": {12 * time.Second, 0, false},
	}, func(g *stage, p scenario) {
		put, slow := g.Put("feeder/7"), g.nodes[p.seat]
		g.AllowResets()
		g.Blackout()
		slow.toil.write = p.write
		g.Start(g.nodes...)
		g.checker.away = seatsOf(slow)
		g.ConvergesWithin(bound)
		if g.Reads(put); p.noReset {
			g.CalledTheRoll(1)
		}
		slow.toil.write, g.checker.away = 0, 0
		g.ConvergesWithin(bound)
	})
}

// The disk completes reads, but the replica never gets through them: the disk is very slow, or
// the log cannot be opened and is read again every second.
func TestBlackoutWithOneReplicaThatNeverFinishesStarting(t *testing.T) {
	slow.Test(t)
	atBothSettings(t, func(g *stage, precautions bool) {
		put, stuck := g.Put("feeder/7"), g.Cast()[1]
		g.AllowResets()
		g.Blackout()
		stuck.toil.stalled = never
		g.Start(g.nodes...)
		g.checker.away = seatsOf(stuck)
		serves := g.RunUntil(bound, func() bool { stuck.diskReads++; return g.agrees() })
		if g.Demand(serves == precautions, "service: %v", serves); serves {
			g.Reads(put)
		} else {
			g.WaitsFor(stuck)
		}
		stuck.toil.stalled, g.checker.away = 0, 0
		g.ConvergesWithin(bound)
		if g.Reads(put); !precautions {
			g.CalledTheRoll(1)
		}
	})
}

// Power comes back to five machines, and a minute later to the other four, which boot a second apart.
func TestMachinesThatEndALongWaitOneByOneNeedNoReset(t *testing.T) {
	slow.Test(t)
	tell(t, withPrecautions, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.AllowResets()
		g.Blackout(cast[:4]...)
		g.Start(cast...)
		g.Run(time.Minute)
		g.Heal()
		for _, n := range cast[:4] {
			g.Start(n)
			g.Run(3 * time.Second)
		}
		g.ConvergesWithin(3 * time.Second)
		g.Reads(put)
		g.CalledTheRoll(1)
	})
}

// The time for which a survivor's disk has taken no writes is not time for which it has been away.
func TestShortPauseOfASurvivorWithAFullDiskLosesNothing(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.PutMany(1500)
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		survivor := cast[8]
		g.network.perByte = 150 * time.Microsecond // so that the tiny state takes as long as 2 GB does
		g.Wipe(cast[:8]...)
		g.BootWithoutRoom(survivor)
		g.Run(15 * time.Second)
		g.Demand(survivor.view().Stalled.Has(survivor.seat), "the survivor's disk still takes writes")
		g.network.perByte = 0
		survivor.paused = true
		g.Run(3 * time.Second)
		survivor.resume()
		g.checker.away = seatsOf(survivor)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.RestartWithRoom(survivor)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// fullDir and fullFile refuse every write, even in place, as a full copy-on-write file system does.
type (
	fullDir  struct{ disk.Dir }
	fullFile struct{ disk.File }
)

func (d fullDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return fullFile{file}, err
}
func (d fullDir) Create(string) (disk.File, error)  { return nil, disk.ErrFull }
func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, disk.ErrFull }

// BootWithoutRoom boots a replica whose mark can be read but not written.
func (g *stage) BootWithoutRoom(n *node) {
	n.cutPower()
	n.config.Marks = fullDir{n.marks}
	n.start()
}

func (g *stage) RestartWithRoom(n *node) {
	n.kill()
	n.config.Marks = n.marks
	n.start()
}

// The survivors hear of the reset while they are still reading their disks.
func TestResetThatNeverCommittedYieldsToSurvivorsThatBoot(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		cast := g.Cast()
		for _, n := range cast[5:] {
			n.cutPower()
		}
		g.Wipe(cast[:5]...)
		defer g.orderAfterGrace(cast[5:])()
		var candidate *node
		g.onMail = func(n *node, mail any) {
			if isNotice(mail, protocol.NoticeResetOrdered) && candidate == nil {
				candidate = n
				g.CutOff(n)
			}
		}
		g.Demand(g.RunUntil(bound, func() bool { return candidate != nil }), "no reset")
		g.heal()
		g.partition(seatsOf(with(cast[5:], candidate)...))
		for _, n := range cast[5:] {
			n.diskDelay = 300 * time.Millisecond
			n.start()
		}
		g.Run(2 * time.Second)
		for _, n := range cast[5:] {
			n.diskDelay = time.Millisecond
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

func TestLateSurvivorWithoutALogKeepsItsCheckpoint(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.Put("only in the log")
		g.ConvergesWithin(time.Second)
		g.Run(100 * time.Millisecond)
		g.AllowResets()
		cast := g.Cast()
		survivor := cast[8]
		g.CutOff(survivor)
		g.WipeAndGoOn(cast[:8]...)
		survivor.cutPower()
		survivor.log.Restore(disk.NewMemory(0))
		survivor.start()
		g.Heal()
		g.ConvergesWithin(bound)
		g.Churn()
		histories := g.Histories(survivor)
		withSavepoint := len(histories) == 2 && histories[0].Position == 0 && histories[1].Position > 0
		g.Demand(len(histories) == 1 || withSavepoint, "it has set aside %v", histories)
		for _, history := range histories {
			values, _ := g.Backup(survivor, history)
			for _, put := range puts {
				g.Demand(values[put.key] == put.value, "the backup lacks %v", put)
			}
		}
	})
}

// Five were wiped, and have written in a new epoch. One gets its disk from the first moment of that epoch.
func TestOldDiskFromTheMomentOfAResetWaitsForAHolder(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		g.CutOff(cast[5:]...)
		g.Wipe(cast[:5]...)
		var old *disks
		g.onMail = func(n *node, mail any) {
			if w, ok := mail.(protocol.Written); ok && n == cast[4] && w.Mark.Head.Resets() && old == nil {
				old = new(n.clone())
			}
		}
		g.GoOnWithoutTheAbsent()
		put := g.Put("feeder/7")
		g.CutOff(cast[:4]...)
		g.Swap(cast[4], *old)
		g.WaitsFor(cast[:4]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// Both founders have stored a reset when the survivor returns, and the survivor cannot lead another.
func TestSurvivorWithAFullDiskDoesNotBlockAResetForEver(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Fill()
		g.AllowResets()
		cast := g.Cast()
		survivor := cast[2]
		g.CutOff(survivor)
		g.BootWithoutRoom(survivor)
		g.Wipe(cast[:2]...)
		defer g.orderAfterGrace(cast[2:])()
		struck := false
		g.onMail = func(n *node, mail any) {
			if w, ok := mail.(protocol.Written); ok && w.Mark.Head.Resets() && !struck {
				struck = true
				for _, n := range cast[:2] {
					n.toil.apply = 2 * time.Second
				}
				g.heal()
			}
		}
		g.Demand(g.RunUntil(bound, func() bool { return struck }), "no reset")
		g.Run(3 * time.Second)
		for _, n := range cast[:2] {
			n.toil.apply = 0
		}
		g.ConvergesWithin(bound)
		g.RestartWithRoom(survivor)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// The volumes are missing at a boot, so an empty epoch opens. They are then mounted, and the processes
// restarted. The marks on them have been written more often than those of the empty epoch.
func TestMountingTheVolumesLateDoesNotTakeTheEpochBack(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		var volumes []disks
		for _, n := range g.nodes {
			volumes = append(volumes, n.clone())
		}
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		empty := g.Put("in the empty epoch").stamp.epoch
		g.reconfigure(func(n *node) { n.restore(volumes[n.seat]) })
		g.ConvergesWithin(bound)
		g.Demand(g.Put("probe").stamp.epoch > empty, "no epoch announces that the volumes are back")
		g.Reads(puts...)
	})
}

func TestReplicaThatKeepsBootingHoldsUpNoPrecaution(t *testing.T) {
	tell(t, Options{Replicas: 5, Precautions: true}, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.AllowResets()
		g.Blackout(cast[4])
		served := false
		for end := g.now + bound; g.now < end && !served && g.failure == nil; {
			g.Start(cast...)
			g.Run(80 * time.Millisecond)
			cast[4].cutPower()
			served = g.RunUntil(3*time.Second, g.agrees)
		}
		g.Demand(served, "four of five are up and connected, and do not serve within %v", bound)
		g.Reads(put)
		g.Revive()
	})
}
