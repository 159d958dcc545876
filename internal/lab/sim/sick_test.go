package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Tests of one replica that stays sick. It must not be worse for the others than if it were dead.

func TestVoterThatCannotWriteIsNotCountedOn(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 9, GiveUpAfter: 15 * time.Second}, map[string]bool{"four are wiped": true, "four boot": false}, func(g *stage, wiped bool) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		full := cast[8]
		full.toil.stalled, g.checker.away = never, seatsOf(full)
		puts = append(puts, g.Put("breaker/7"))
		if g.Run(3 * time.Second); wiped {
			g.Wipe(cast[:4]...)
		} else {
			reboot(cast[:4]...)
		}
		g.ConvergesWithin(20 * time.Second)
		if g.Reads(puts...); wiped {
			g.ResetOnce()
		} else {
			g.StoodInForARollCall()
		}
		full.toil.stalled = 0
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

func TestCrashLoopDoesNotHoldUpAReset(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]time.Duration{"restarted at once": 0, "restarted after 3s": 3 * time.Second}, func(g *stage, down time.Duration) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		sick, looping := cast[8], true
		g.checker.away = seatsOf(sick)
		g.Wipe(with(cast[:5], sick)...)
		var live func()
		live = func() {
			if sick.diskReads = 0; looping {
				sick.start()
				g.after(600*time.Millisecond, sick.kill)
				g.after(601*time.Millisecond+down, live)
			}
		}
		live()
		g.ConvergesWithin(25 * time.Second)
		g.Reads(puts...)
		looping = false
		g.Run(4 * time.Second)
		g.Heal()
		g.Start(sick)
		g.ConvergesWithin(bound)
	})
}

func TestSurvivorThatGetsOutOfACrashLoopIsWaitedFor(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		slow := cast[8]
		slow.toil.stalled = g.now + bound
		g.Wipe(cast[:8]...)
		for second := range int(bound / time.Second) {
			if second < 6 {
				slow.kill()
				slow.start()
			}
			g.Run(time.Second)
			slow.diskReads++
		}
		g.ConvergesWithin(bound)
		g.Reads(puts...)
	})
}

// The two at the ends of a dead link can never ask each other for what they lack.
func TestDeadLinkDoesNotHoldUpAReset(t *testing.T) {
	variants(t, nine, map[string][2]int{"the first two seats": {0, 1}, "the last two": {7, 8}}, func(g *stage, ends [2]int) {
		g.Fill()
		g.AllowResets()
		g.Blackout()
		for _, n := range g.nodes {
			n.restore(disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
		}
		a, b := g.nodes[ends[0]], g.nodes[ends[1]]
		g.network.cut[a.seat], g.network.cut[b.seat] = seatsOf(b), seatsOf(a)
		g.checker.away = seatsOf(a, b)
		for _, n := range g.nodes {
			n.start()
		}
		g.ConvergesWithin(bound)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// The replica fetches what it has lost again and again, and can store none of it.
func TestEmptyAndFullDiskDoesNotHoldUpAReset(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		g.AllowResets()
		full := cast[8]
		g.Swap(full, disks{disk.NewMemory(0), disk.NewMemory(0), full.marks.Clone()})
		full.log.SetCapacity(1)
		full.checkpoints.SetCapacity(1)
		g.checker.away = seatsOf(full)
		g.Wipe(cast[:5]...)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		full.log.SetCapacity(0)
		full.checkpoints.SetCapacity(0)
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// OnlyHeartbeatsFrom loses everything else that a replica sends.
func (g *stage) OnlyHeartbeatsFrom(sick *node) {
	g.network.tamper = func(from, _ *node, message protocol.Message) protocol.Message {
		if _, ok := message.(*protocol.Heartbeat); !ok && from == sick {
			return nil
		}
		return message
	}
}

// CommitsWithin sends a put through a replica every second, and reports whether any was answered.
func (g *stage) CommitsWithin(limit time.Duration, through *node) bool {
	var probes []*operation
	served := func() bool {
		return slices.ContainsFunc(probes, func(o *operation) bool { return o.outcome == answered })
	}
	for end := g.now + limit; g.now < end && !served() && g.failure == nil; g.Run(time.Second) {
		probes = append(probes, g.put(through, "probe"))
	}
	return served()
}

// WithholdLastEntry leaves the leader alone with an entry, which nobody was told is committed. Its heartbeats arrive, but
// its data does not. Then a majority is wiped, or all boot.
func (g *stage) WithholdLastEntry(wipe bool) (put *operation, cast []*node) {
	g.AllowResets()
	put = g.Put("feeder/7")
	g.ConvergesWithin(time.Second)
	cast = g.Cast()
	g.OnlyHeartbeatsFrom(cast[0])
	g.put(cast[0], "orphan")
	g.Run(100 * time.Millisecond)
	if wipe {
		g.Wipe(cast[len(cast)-g.majority():]...)
	} else {
		g.Blackout()
		g.OnlyHeartbeatsFrom(cast[0])
		g.Start(cast...)
	}
	return put, cast
}

func TestLeaderWhoseDataNeverArrivesCountsAsAbsent(t *testing.T) {
	slow.Test(t)
	story := func(wipe bool) func(*stage) {
		return func(g *stage) {
			put, cast := g.WithholdLastEntry(wipe)
			g.Demand(g.CommitsWithin(bound, cast[1]), "all but one are up and connected, and commit nothing within %v", bound)
			g.Heal()
			g.ConvergesWithin(bound)
			g.Reads(put)
		}
	}
	t.Parallel()
	t.Run("in a reset", func(t *testing.T) { tell(t, Options{Replicas: 5}, story(true)) })
	t.Run("in a reset of nine", func(t *testing.T) { tell(t, nine, story(true)) })
	t.Run("in a roll call that may give up", func(t *testing.T) { tell(t, Options{Replicas: 5, GiveUpAfter: 15 * time.Second}, story(false)) })
	t.Run("in a roll call with precautions", func(t *testing.T) { tell(t, withPrecautions, story(false)) })
}

// The write is acknowledged, and only the sick replica has it now. However long that takes, it must not be left behind.
func TestReplicaWhoseDataNeverArrivesIsWaitedForIfItMayHaveTheLastCopy(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"its fellows are wiped": true, "its fellows have old disks": false}, func(g *stage, wiped bool) {
		g.AllowResets()
		cast := g.Cast()
		put, before := g.WriteOnlyOnFive(cast)
		if wiped {
			g.Run(100 * time.Millisecond)
		}
		g.Blackout()
		for i := 1; i < 5; i++ {
			cast[i].restore(before[i])
		}
		for i := 1; wiped && i < 6; i++ {
			cast[i].restore(emptyDisks())
		}
		g.Heal()
		g.OnlyHeartbeatsFrom(cast[0])
		g.Start(cast...)
		g.AnswersNothing(bound, cast[1:]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// The followers all lack a batch, and say so to each other. Then all but one get it from the leader.
func TestPeerThatOnceLackedARecordIsAskedAgain(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]int{"one is left": 1, "two are left": 2}, func(g *stage, left int) {
		g.Put("feeder/6")
		g.ConvergesWithin(time.Second)
		cast := g.Cast()
		var held []packet
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			switch message := message.(type) {
			case *protocol.Batch, *protocol.Fetched, *protocol.FetchedPart:
				if from == cast[0] {
					held = append(held, packet{from: from.seat, to: to.seat, bytes: protocol.Encode(nil, message)})
					return nil
				}
			}
			return message
		}
		put := g.put(cast[0], "feeder/7")
		g.Run(1800 * time.Millisecond)
		for _, p := range held {
			if seatsOf(cast[1+left:]...).Has(p.to) {
				g.enclose(p).happen(g.Group)
			}
		}
		g.await(put)
		g.ConvergesWithin(10 * time.Second)
		g.Heal()
		g.Reads(put)
	})
}

// The others delete the checkpoint that the refill has settled on. The replica with the dead disk never says that it lacks it too.
func TestDeadDiskDoesNotKeepARefillOnADeletedCheckpoint(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 5}, func(g *stage) {
		puts, cast := g.Fill(), g.Cast()
		refilling, dead := cast[1], cast[2]
		dead.toil.stalled = never
		g.PowerCycle(dead)
		g.checker.away = seatsOf(dead, refilling)
		g.KeepWriting()
		g.Run(time.Second)
		const perByte = time.Second / (4 << 10)
		g.network.perByte = 2 * perByte
		g.Wipe(refilling)
		g.Run(3 * time.Second)
		g.partition(seatsOf(refilling))
		g.Run(4 * time.Second)
		g.heal()
		g.network.perByte = perByte
		g.Demand(g.RunUntil(20*time.Second, func() bool { return refilling.view().State == consensus.StateServing }), "the refill does not end")
		dead.toil.stalled = 0
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

// The followers would shun such a leader after 10 s. It must not come to that.
func TestLeaderWhoseBatchesReachNobodyMakesWay(t *testing.T) {
	tell(t, nine, func(g *stage) {
		g.CutOff(g.Cast()[0]) // so that the next leader has no founders
		g.Demand(g.CommitsWithin(bound, g.Cast()[1]), "no leader was elected")
		g.Heal()
		g.ConvergesWithin(bound)
		cast := g.Cast()
		g.OnlyHeartbeatsFrom(cast[0])
		g.put(cast[0], "stuck")
		g.Run(500 * time.Millisecond)
		g.Demand(g.CommitsWithin(5*time.Second, cast[1]), "nothing commits")
		g.Heal()
	})
}

// A replica whose disk takes nothing serves from memory until too much waits for that disk. From then on it
// applies nothing, however little it is behind, so its requests and its peers' must go elsewhere.
func TestReplicaWhoseLogTakesNothingMoreTakesNoRequests(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		cast := g.Cast()
		leader, full := cast[0], cast[1]
		for _, d := range full.all() {
			d.SetCapacity(1)
		}
		for puts := 0; full.view().Applied.Position+2 > leader.view().Applied.Position; puts++ {
			g.Demand(puts < 5000, "its log does not fill")
			g.await(g.put(leader, keyName(puts%keys)))
			g.Run(25 * time.Millisecond)
		}
		g.Run(3 * time.Second)
		willing := func() bool { return full.view().Accepting || leader.view().Willing.Has(full.seat) }
		g.Demand(!g.RunUntil(130*time.Second, willing), "it takes requests that it cannot apply")
		for _, d := range full.all() {
			d.SetCapacity(0)
		}
		g.ConvergesWithin(bound)
		g.Demand(g.RunUntil(time.Second, willing), "with room again it takes no requests")
	})
}

// WriteBesideSlowSaves scatters puts over a state that one replica takes over 10 s to save. It returns the longest log
// that this replica has had, in units of the log between two checkpoints.
func (g *stage) WriteBesideSlowSaves(leader, slow *node, duration time.Duration) (longest int) {
	const count, between = 600, 40
	g.PutMany(count)
	slow.saveDelay = max(slow.saveDelay, time.Second)
	for end := g.now + duration; g.now < end; g.Run(protocol.TickInterval) {
		g.put(leader, fmt.Sprintf("many/%04d", g.random.IntN(count)))
		longest = max(longest, slow.view().Log/between)
	}
	slow.saveDelay = 0
	return longest
}

// longestLog is what the leader allows before a checkpoint's order and after it, with some to spare.
const longestLog = 2*12 + 4

// Each repeated order made the slow replica begin again, and lifted the leader's limit on the log.
func TestLogStaysShortIfAMajorityNeedsAReplicaThatSavesSlowly(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		g.CutOff(cast[2])
		longest := g.WriteBesideSlowSaves(cast[0], cast[1], time.Minute)
		base := g.Mark(cast[0]).Head.Base.Position
		g.Demand(longest <= longestLog && base > 1000, "the log grew to %d times the usual, and the last checkpoint is at %d", longest, base)
		g.Heal()
	})
}

// The others name their checkpoints without it, and each new order replaced the save that it had not finished.
func TestReplicaThatSavesSlowlyKeepsItsLogShortForAMinute(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		longest := g.WriteBesideSlowSaves(cast[0], cast[1], time.Minute)
		g.Demand(longest <= longestLog, "its log grew to %d times the usual", longest)
	})
}

// The log has to last from the start of one save to the end of the next, however long they take.
func TestKnownBugTheLogOfAReplicaThatSavesVerySlowlyPassesItsBound(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		cast[1].saveDelay = 2 * time.Second
		longest := g.WriteBesideSlowSaves(cast[0], cast[1], 45*time.Second)
		g.Should(longest <= longestLog, "its log grew to %d times the usual", longest)
	})
}

func TestReplicaThatSavesSlowlyTrimsItsLog(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		// The usual log takes a second here, and a save up to 15 s. The log has to last from the start of one save to the end of the next.
		longest := g.WriteBesideSlowSaves(cast[0], cast[1], 2*time.Minute)
		g.Demand(longest <= 40, "its log grew to %d times the usual", longest)
		slow, fast := cast[1].checkpoints.Used(), cast[0].checkpoints.Used()
		g.Demand(slow < 2*fast, "its checkpoints take %d bytes, and the leader's %d", slow, fast)
	})
}

// A slow replica's log then starts at a checkpoint that the others have deleted, and it is busy with another such.
func TestSlowReplicaThatSkipsCheckpointsOutlivesFaults(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 3}, map[string]func(g *stage, cast []*node){
		"it reboots":            func(_ *stage, cast []*node) { reboot(cast[1]) },
		"the others are wiped":  func(g *stage, cast []*node) { g.AllowResets(); g.Wipe(cast[0], cast[2]) },
		"the majority needs it": func(g *stage, cast []*node) { g.CutOff(cast[2]) },
	}, func(g *stage, fault func(*stage, []*node)) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		g.WriteBesideSlowSaves(cast[0], cast[1], time.Minute)
		put := g.Put("feeder/7")
		g.Run(100 * time.Millisecond)
		fault(g, cast)
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.KeepWriting()
		g.Demand(g.RunUntil(bound, func() bool { return cast[1].view().Log < 500 }), "with a fast disk again its log stays long")
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// No log can be trimmed without a majority's checkpoint. So the writes wait, or else fill the disks that work.
func TestKnownBugWritesOfABareMajorityWaitForASaveThatFails(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 3}, map[string]int{"the leader's": 0, "the follower's": 1}, func(g *stage, sick int) {
		cast := g.failSavesOfABareMajority(sick)
		g.Should(g.CommitsWithin(bound, cast[0]), "nothing is confirmed for %v", bound)
		view := cast[0].view()
		g.Demand(view.LogFull && view.Log/40 <= longestLog, "the log has %d entries, and is full: %t", view.Log, view.LogFull)
		cast[sick].checkpoints.SetCapacity(0)
		g.Demand(g.RunUntil(bound, func() bool { return !cast[0].view().LogFull }), "with room again the log stays full")
		g.Demand(g.CommitsWithin(bound, cast[0]), "with room again nothing is confirmed")
		g.Demand(g.RunUntil(bound, func() bool { return cast[sick].view().Log < 100 }), "with room again the log is not trimmed")
		g.Heal()
	})
}

func TestTheLogStaysBoundedHoweverLongASaveOfABareMajorityFails(t *testing.T) {
	slow.Test(t)
	variants(t, Options{Replicas: 3}, map[string]int{"the leader's": 0, "the follower's": 1}, func(g *stage, sick int) {
		cast := g.failSavesOfABareMajority(sick)
		g.Run(bound)
		before := cast[0].view().Applied.Index
		for i := range 300 {
			g.put(cast[0], keyName(i%keys))
			g.Run(time.Second)
		}
		view := cast[0].view()
		g.Demand(view.LogFull && view.Applied.Index == before, "a full log has taken %d more writes", view.Applied.Index-before)
		cast[sick].checkpoints.SetCapacity(0)
		g.Demand(g.CommitsWithin(bound, cast[0]), "with room again nothing is confirmed")
		g.Heal()
	})
}

func (g *stage) failSavesOfABareMajority(sick int) (cast []*node) {
	g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
	g.ConvergesWithin(bound)
	cast = g.Cast()
	g.CutOff(cast[2])
	cast[sick].checkpoints.SetCapacity(1)
	for i := range 1200 {
		g.put(cast[0], keyName(i%keys))
		g.Run(protocol.TickInterval)
	}
	return cast
}

// A save first walks its snapshot, and writes nothing meanwhile.
func TestSaveThatIsSlowToBeginWritingIsWaitedFor(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		g.PutMany(600)
		g.CutOff(cast[2])
		g.ConvergesWithin(bound)
		g.Run(time.Second)
		cast[1].saveDelay = time.Second
		head := func() protocol.Entry { return g.Mark(cast[0]).Head }
		for head().Saving <= head().Base.Position && g.failure == nil {
			g.put(cast[0], fmt.Sprintf("many/%04d", g.random.IntN(600)))
			g.Run(protocol.TickInterval)
		}
		order := head().Saving
		g.Run(1500 * time.Millisecond)
		cast[1].saveDelay = 8 * time.Second
		g.Demand(!g.RunUntil(20*time.Second, func() bool { return head().Saving != order }), "the order is repeated")
		cast[1].saveDelay = 0
		g.Run(8 * time.Second) // its next step is still that far off
		g.Heal()
		g.ConvergesWithin(bound)
	})
}

// No new order can help here. So the writes wait, and every replica has to know why.
func TestReplicasKnowThatWritesWaitForACheckpoint(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Limit(func(l *protocol.Limits) { l.Log = 1 << 14 })
		g.ConvergesWithin(bound)
		cast := g.Cast()
		knows := func(n *node) bool { return n.view().LogFull }
		g.Demand(!slices.ContainsFunc(cast, knows), "the log is full at first")
		for _, n := range cast {
			n.checkpoints.SetCapacity(1)
		}
		for i := range 800 {
			g.put(cast[0], keyName(i%keys))
			g.Run(protocol.TickInterval)
		}
		g.Demand(!g.CommitsWithin(3*time.Second, cast[0]), "the log goes on growing")
		for _, n := range cast {
			g.Demand(knows(n), "%v does not know that writes wait", n)
			n.checkpoints.SetCapacity(0)
		}
		g.Demand(g.CommitsWithin(bound, cast[0]), "with room again nothing is confirmed")
		g.Demand(g.RunUntil(bound, func() bool { return !slices.ContainsFunc(cast, knows) }), "the log stays full")
	})
}
