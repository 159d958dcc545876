package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Snapshot returns a function that takes a machine back to this moment, with its running process and its uptime.
// That process cannot be copied, so it is put by, and a restart stands in for it meanwhile.
func (g *stage) Snapshot(n *node) (resume func()) {
	process, image, runDir, taken := n.process, n.clone(), n.runDir.Clone(), g.now
	process.mailboxes = [len(process.mailboxes)][]any{} // their envelopes are reused
	n.kill()
	n.start()
	return func() {
		g.tell("fault", "%v is resumed from a snapshot", n)
		n.restore(image)
		n.runDir.Restore(runDir)
		n.process, n.stoodStill = process, n.stoodStill+g.now-taken
		n.resume()
	}
}

// Freeze stops machines for a while, with their uptimes.
func (g *stage) Freeze(d time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.paused = true
	}
	g.Run(d)
	for _, n := range nodes {
		n.stoodStill += d
		n.resume()
	}
}

func TestMachineResumedFromASnapshotHidesNoWrite(t *testing.T) {
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			variants(t, Options{Replicas: size}, map[string]int{"the leader": 0, "a follower": 1}, func(g *stage, resumed int) {
				g.AllowResets() // it goes back on its word
				g.Put("feeder/7")
				g.ConvergesWithin(time.Second)
				cast := g.Cast()
				machine, holders, rest := cast[resumed], cast[:g.majority()], cast[g.majority():]
				resume := g.Snapshot(machine)
				g.CutOff(rest...)
				g.Run(2 * time.Second)
				g.ConvergesWithin(bound)
				put := g.Put("feeder/7")

				resume()
				g.CutOff(without(holders, machine)...)
				g.AnswersNothing(5*time.Second, with(rest, machine)...)
				g.Heal()
				g.ConvergesWithin(bound)
				g.Reads(put)
				g.KeptItsEpoch()
			})
		})
	}
}

func TestMachineResumedFromASnapshotHidesNoWriteFromPeersThatHaveRestarted(t *testing.T) {
	slow.Test(t)
	type plot struct {
		// early is how long before the snapshot the peers go down. If it is zero they do so afterwards.
		early time.Duration
		boot  bool
	}
	plots := map[string]plot{"killed": {}, "killed long before": {early: 15 * time.Second}, "booted, admitted and killed": {boot: true}}
	story := func(g *stage, p plot) {
		g.AllowResets()
		g.Put("feeder/7")
		g.Run(2 * time.Second)
		cast := g.Cast()
		machine, holders, rest := cast[1], cast[:g.majority()], cast[g.majority():]
		kill := func() {
			g.CutOff(rest...)
			for _, n := range rest {
				n.kill()
			}
		}
		if p.early > 0 {
			kill()
			g.Run(p.early)
		}
		resume := g.Snapshot(machine)
		if p.boot {
			g.PowerCycle(rest...)
			g.ConvergesWithin(bound)
		}
		kill()
		g.Run(6 * time.Second)
		put := g.Put("feeder/7")

		resume()
		g.CutOff(without(holders, machine)...)
		g.Start(rest...)
		g.AnswersNothing(6*time.Second, with(rest, machine)...)
		g.Run(3 * time.Second) // one of those writes that timed out later would fail the next with it
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.KeptItsEpoch()
	}
	t.Parallel()
	t.Run("of three", func(t *testing.T) { variants(t, Options{Replicas: 3}, plots, story) })
	t.Run("of nine", func(t *testing.T) { variants(t, nine, plots, story) })
}

func TestResumedMachineThatOnlyHearsAHolderHidesNoWrite(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		holder, machine := cast[0], cast[1]
		resume := g.Snapshot(machine)
		g.CutOff(cast[2])
		g.Run(3 * time.Second)
		put := g.Put("feeder/7")

		resume()
		g.Heal()
		g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
			if h, ok := message.(*protocol.Heartbeat); from == holder && (!ok || h.Status != nil) {
				return nil
			}
			return message
		}
		g.Run(500 * time.Millisecond)
		g.CutOff(holder)
		g.AnswersNothing(5*time.Second, cast[1:]...)
		g.Run(3 * time.Second)
		g.Doubts(holder)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestFrozenMachineKeepsItsVoteWhileItCatchesUp(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast, boots := g.Cast(), g.checker.notices[protocol.NoticeReturned]
		g.KeepWriting()
		g.network.perByte = time.Microsecond
		g.network.busy[cast[1].seat] = g.now + 15*time.Second // no checkpoint reaches it before
		g.Freeze(10*time.Second, cast[1])
		g.ConvergesWithin(bound)
		g.Demand(g.checker.notices[protocol.NoticeReturned] == boots, "it gave up its vote")
		g.Heal()
	})
}

func TestFrozenMachinesKeepTheirVotesIfTheyHearEnoughPeers(t *testing.T) {
	slow.Test(t)
	type plot struct{ frozen, away int }
	variants(t, nine, map[string]plot{"two": {2, 0}, "five": {5, 0}, "eight": {8, 0}, "one, with three away": {1, 3}}, func(g *stage, p plot) {
		cast := g.Cast()
		boots := g.checker.notices[protocol.NoticeReturned]
		g.CutOff(cast[9-p.away:]...)
		g.Freeze(3*time.Second, cast[:p.frozen]...)
		g.Run(time.Second)
		g.ConvergesWithin(3 * time.Second)
		g.Run(3 * time.Second)
		g.Demand(g.checker.notices[protocol.NoticeReturned] == boots, "a machine gave up its vote")
		g.KeptItsEpoch()
	})
}

func TestBareMajorityTakesNoOtherFaultForAResumption(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) { strikeABareMajority(t, after) })
	}
}

func strikeABareMajority(t *testing.T, after time.Duration) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, []*node){
		"a process is paused": func(g *stage, cast []*node) {
			cast[1].paused = true
			g.Run(5 * time.Second)
			cast[1].resume()
		},
		"a link is cut": func(g *stage, cast []*node) {
			g.CutOff(cast[1:]...)
			g.Run(5 * time.Second)
			g.CutOff(cast[2])
		},
		"a process is paused while its peer restarts": func(g *stage, cast []*node) {
			cast[1].paused = true
			cast[0].kill()
			g.Run(4 * time.Second)
			cast[0].start()
			g.Run(time.Second)
			cast[1].resume()
		},
		"a clock is set while its process is down": func(g *stage, cast []*node) {
			cast[1].kill()
			cast[1].clockOffset += 30 * protocol.Second
			g.Run(time.Second)
			cast[1].start()
		},
		"the first statuses of a process are lost": func(g *stage, cast []*node) {
			cast[1].kill()
			cast[1].start()
			g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
				if h, ok := message.(*protocol.Heartbeat); ok && from == cast[1] && h.Status != nil {
					return nil
				}
				return message
			}
			g.Run(3 * time.Second)
			g.network.tamper = nil
		},
		"a bit of a beat flips": func(_ *stage, cast []*node) {
			beat := field(find[consensus.Node](cast[1].replica), "env", "beat")
			beat.SetUint(beat.Uint() + 1<<20)
		},
	}, func(g *stage, fault func(*stage, []*node)) {
		cast := g.Cast()
		g.CutOff(cast[2])
		if after > 0 {
			g.Run(after)
		}
		fault(g, cast)
		g.Run(5 * time.Second)
		g.ConvergesWithin(time.Second)
		g.KeptItsEpoch()
	})
}

// Each of the two takes the other for a new process, whose status it needs, and for late, which earns no status.
func TestTwoReplicasThatEachAwaitTheOthersStatusHearEachOtherAgain(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		beats, statuses, forging := map[*node]uint64{}, map[*node]*protocol.Status{}, false
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			h, ok := message.(*protocol.Heartbeat)
			if !ok || from == cast[2] || to == cast[2] {
				return message
			}
			if beats[from], statuses[from] = h.Beat, cmp.Or(h.Status, statuses[from]); !forging {
				return message
			}
			forged := *h
			forged.Beat, forged.Echo, forged.Status = h.Beat+1<<40, beats[to]-100, statuses[from]
			return &forged
		}
		g.KeepWriting()
		g.Run(2 * time.Second)
		forging = true
		g.Run(200 * time.Millisecond)
		forging = false
		g.Run(5 * time.Second)
		for _, n := range cast {
			g.Demand(n.view().Absent == 0, "a replica is not heard")
		}
	})
}
