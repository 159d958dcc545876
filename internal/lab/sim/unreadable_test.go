package sim

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of files that cannot be read. They may be intact, so they are not to be given up on a peer's word.

// locked is a directory in which some files do not open, as if another user owned them.
type locked struct {
	*disk.Memory
	names []string
}

func (d *locked) refuse(name string, open func(string) (disk.File, error)) (disk.File, error) {
	if slices.Contains(d.names, name) {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EACCES}
	}
	return open(name)
}

func (d *locked) Open(name string) (disk.File, error)   { return d.refuse(name, d.Memory.Open) }
func (d *locked) Create(name string) (disk.File, error) { return d.refuse(name, d.Memory.Create) }

func (d *locked) Rename(from, to string) error {
	d.names = slices.DeleteFunc(d.names, func(name string) bool { return name == from })
	return d.Memory.Rename(from, to)
}

// Remove lets only a map go, which is a hint. Any other file must be moved aside.
func (d *locked) Remove(name string) error {
	if strings.HasPrefix(name, slotmap.Prefix) {
		d.names = slices.DeleteFunc(d.names, func(other string) bool { return other == name })
	}
	return d.Memory.Remove(name)
}

// lock restarts a replica with all the present files of one of its directories locked.
func lock(n *node, directory *disk.Dir) *locked {
	n.kill()
	d := &locked{Memory: (*directory).(*disk.Memory)}
	d.names, _ = d.List()
	*directory = d
	n.start()
	return d
}

func TestUnreadableCheckpointsAreNotGivenUpOnOneHoldersWord(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		holder, a, b := cast[0], cast[1], cast[2]
		g.network.cut[a.seat], g.network.cut[b.seat] = seatsOf(b), seatsOf(a)
		holder.delayCheckpoints(16 * time.Second) // it is lost before it has sent a blob
		dirs := []*locked{lock(a, &a.config.Checkpoints), lock(b, &b.config.Checkpoints)}
		g.Run(15 * time.Second)
		g.Wipe(holder)
		g.Heal()
		g.Run(40 * time.Second)
		dirs[0].names, dirs[1].names = nil, nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestUnreadableCheckpointsDoNotStopABareMajority(t *testing.T) {
	cases := map[string]func(g *stage, sick, other *node) []*locked{
		"one has lost every file": func(_ *stage, sick, _ *node) []*locked {
			return []*locked{lock(sick, &sick.config.Checkpoints)}
		},
		"each has files that the other cannot read": func(g *stage, sick, other *node) []*locked {
			other.checkpoints.Restore(sick.checkpoints)
			dirs := []*locked{lock(sick, &sick.config.Checkpoints), lock(other, &other.config.Checkpoints)}
			half := len(dirs[0].names) / 2
			g.Demand(half > 0, "there is only one file")
			dirs[0].names, dirs[1].names = dirs[0].names[:half], dirs[1].names[half:]
			return dirs
		},
	}
	variants(t, Options{Replicas: 3}, cases, func(g *stage, harm func(*stage, *node, *node) []*locked) {
		g.reconfigure(func(n *node) { n.config.CheckpointStore.SliceSize = 128 }) // for many files
		g.ConvergesWithin(3 * time.Second)
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		g.CutOff(cast[0])
		dirs := harm(g, cast[1], cast[2])
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
		gaveUp := func() bool { return !slices.ContainsFunc(dirs, func(d *locked) bool { return len(d.names) > 0 }) }
		g.Demand(g.RunUntil(bound, gaveUp), "files that have been replaced are still waited for")
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

func TestAnUnreadableFileThatIsNotNeededDoesNotStopThePeerThatIsBehind(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		dead, sick, behind := cast[0], cast[1], cast[2]
		g.CutOff(behind)
		puts := g.Fill()
		g.AllowResets()
		sick.checkpoints.Overwrite("pieces-00001000", nil)
		dir := lock(sick, &sick.config.Checkpoints)
		dir.names = []string{"pieces-00001000"}
		g.CutOff(dead)
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
		dir.names = nil
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

func TestAnUnreadableLogDoesNotHoldTheGroupInDoubt(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]int{"the leader's": 0, "a follower's": 1}, func(g *stage, which int) {
		puts, sick := g.Fill(), g.Cast()[which]
		puts = append(puts, g.Put("last"))
		g.Run(time.Second)
		g.AllowResets()
		reboot(g.nodes...)
		lock(sick, &sick.config.Log)
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.CalledTheRoll(1)
	})
}

func TestAnUnreadableLogThatMayHaveTheLastCopyIsWaitedFor(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		sick, old, behind := cast[0], cast[1], cast[2]
		before := old.clone()
		g.CutOff(behind)
		put := g.Put("feeder/7")
		g.AllowResets()
		reboot(g.nodes...)
		g.Swap(old, before)
		dir := lock(sick, &sick.config.Log)
		g.Heal()
		g.AnswersNothing(40*time.Second, g.nodes...)
		dir.names = nil
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// unlistable is a directory that cannot be listed, as if another user owned it.
type unlistable struct{ disk.Dir }

func (unlistable) List() ([]string, error) {
	return nil, &fs.PathError{Op: "open", Path: "superseded", Err: syscall.EACCES}
}

func TestUnreadableHistoriesDoNotStopABareMajority(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		g.CutOff(cast[0])
		sick, histories := cast[1], cast[1].config.Superseded
		sick.kill()
		sick.config.Superseded = unlistable{histories}
		sick.start()
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
		sick.config.Superseded = histories
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

func TestASurvivorThatStartsEarlyKeepsItsUnreadableLogForAsLongAsTheResetWaits(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, survivor := g.Fill(), g.nodes[0]
		puts = append(puts, g.Put("only in the log"))
		g.Run(time.Second)
		g.AllowResets()
		for _, n := range g.nodes[1:] {
			n.cutPower()
		}
		reboot(survivor)
		dir := lock(survivor, &survivor.config.Log)
		g.Run(11 * time.Second)
		g.Wipe(g.nodes[1:]...)
		g.Run(4 * time.Second)
		dir.names = nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

var patiences = map[string]time.Duration{"by default": 0, "with give_up_after": 15 * time.Second}

// endTheWait does what the manual asks for if a log stays unreadable, unless give_up_after is set.
func (g *stage) endTheWait(survivor *node, log *locked) {
	if survivor.config.GiveUpAfter == 0 {
		g.AnswersNothing(bound, g.nodes...)
		for _, name := range slices.Clone(log.names) {
			g.Demand(log.Rename(name, name+".junk") == nil, "%s cannot be moved", name)
		}
	}
}

func TestAShortCutDoesNotCostTheCheckpointOfASurvivorWhoseLogCannotBeRead(t *testing.T) {
	for name, patience := range patiences {
		t.Run(name, func(t *testing.T) {
			tell(t, Options{Replicas: 3, GiveUpAfter: patience}, func(g *stage) {
				puts, survivor := g.Fill(), g.nodes[0]
				g.Run(time.Second)
				g.AllowResets()
				reboot(survivor)
				dir := lock(survivor, &survivor.config.Log)
				g.Wipe(g.nodes[1:]...)
				g.Run(5 * time.Second)
				g.CutOff(survivor)
				g.Run(1500 * time.Millisecond)
				clear(g.network.cut[:])
				g.checker.away = 0
				g.endTheWait(survivor, dir)
				g.ConvergesWithin(bound)
				g.Reads(puts...)
			})
		})
	}
}

func TestAResetKeepsTheCheckpointOfASurvivorWhoseLogCannotBeRead(t *testing.T) {
	for name, patience := range patiences {
		t.Run(name, func(t *testing.T) {
			variants(t, Options{Replicas: 3, GiveUpAfter: patience}, map[string]bool{"the error lasts": true, "it passes after 9s": false}, func(g *stage, lasts bool) {
				puts, survivor := g.Fill(), g.nodes[0]
				last := g.Put("only in the log")
				g.Run(time.Second)
				g.AllowResets()
				reboot(survivor)
				dir := lock(survivor, &survivor.config.Log)
				g.Wipe(g.nodes[1:]...)
				if g.Run(9 * time.Second); lasts {
					g.endTheWait(survivor, dir)
				} else {
					dir.names, puts = nil, append(puts, last)
				}
				g.ConvergesWithin(bound - 9*time.Second)
				g.Reads(puts...)
			})
		})
	}
}

func TestTheOnlySurvivorKeepsALogThatItCannotRead(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts, survivor := append(g.Fill(), g.Put("only in the log")), g.nodes[0]
		g.Run(time.Second)
		g.AllowResets()
		reboot(survivor)
		dir := lock(survivor, &survivor.config.Log)
		g.Wipe(g.nodes[1:]...)
		g.Run(bound)
		view := g.nodes[1].view()
		g.Demand(view.State == consensus.StateDoubt && view.Absent == seatsOf(survivor), "the others are %v, without %v", view.State, view.Absent)
		dir.names = nil
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}
