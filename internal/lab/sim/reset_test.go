package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// Tests of corruption beyond a minority.

func TestNineWhoSeeOneInconsistencyMakeOneQuickReset(t *testing.T) {
	variants(t, nine, map[string]func(*stage){
		"index beyond the horizon": func(g *stage) {
			g.ForgeState(g.nodes, func(_ int, s *merkle.Store) {
				// The state machine's own row begins with the epoch and the index.
				row, _ := s.Get([]byte("m"))
				row = bytes.Clone(row)
				binary.BigEndian.PutUint64(row[8:], 1<<62)
				s.Put([]byte("m"), row)
			})
			// Puts that went in out there are never acknowledged, and all come out
			// at the epoch's first index, where a history allows only one.
			g.after(time.Second, func() { g.checker.judgeFrom = g.now })
		},
		"certified ballot beyond the horizon": func(g *stage) {
			certificate := protocol.Certificate{Ballot: protocol.Ballot{Era: math.MaxUint64 - 1, Round: math.MaxUint64 - 1}}
			g.signCertificate(&certificate)
			for _, n := range g.nodes {
				g.ForgeMark(n, func(mark *protocol.Mark) { mark.Promise = certificate })
			}
		},
		"proof of a rollback": func(g *stage) {
			g.RollBack(func() { g.Put("undone") })
			g.ConvergesWithin(time.Second)
			for _, n := range g.nodes {
				g.present(n, g.clients.seal)
			}
		},
	}, func(g *stage, corrupt func(*stage)) {
		puts := g.Fill()
		g.AllowResets()
		corrupt(g)
		g.KeepWriting()
		g.Run(3 * time.Second)
		g.StalledAtMost(time.Second)
		g.ConvergesWithin(time.Second)
		g.ResetOnce()
		g.Reads(puts...)
	})
}

// RollBack takes every disk back to before something was done.
// RollBack takes every machine back in time with its memory, so that there is no roll call.
func (g *stage) RollBack(undone func()) {
	var backups []disks
	var runDirs []*disk.Memory
	for _, n := range g.nodes {
		backups, runDirs = append(backups, n.clone()), append(runDirs, n.runDir.Clone())
	}
	undone()
	for i, n := range g.nodes {
		g.oldRunDir = runDirs[i]
		g.restoreWithMemory(n, backups[i])
	}
}

func TestDestroyedMajorityResetsOnceAndKeepsWhatSurvivorsHave(t *testing.T) {
	variants(t, nine, map[string]int{"five": 5, "eight": 8}, func(g *stage, destroyed int) {
		puts := append(g.Fill(), g.Put("breaker/7"))
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		g.Wipe(g.Cast()[:destroyed]...)
		g.ConvergesWithin(bound)
		g.Demand(g.ResetOnce().Lossy, "nobody can know that nothing was lost")
		g.Reads(puts...)
	})
}

func TestDestroyedGroupComesBackEmptyAboveAllItsStamps(t *testing.T) {
	tell(t, nine, func(g *stage) {
		puts := g.Fill()
		g.AllowResets()
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), puts...)
	})
}

func TestPieceLostEverywhereCostsOnlyItsKeys(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		saved, logged := g.Fill(), g.Put("breaker/7")
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, saved[18])
		}
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		g.Lost(record, saved[18])
		kept := slices.DeleteFunc(saved, func(put *operation) bool { return ownsUpTo(record, put) })
		g.Demand(len(kept) >= 30, "%v gives up more than one chunk can hold", record)
		g.Reads(append(kept, logged)...)
	})
}

func TestEntryLostEverywhereCostsOnlyTheLogFromThere(t *testing.T) {
	tell(t, nine, func(g *stage) {
		kept := append(g.Fill(), g.Put("breaker/1"))
		corrupted := g.Put("breaker/2")
		from := g.clients.seal.Position
		later := g.Put("breaker/3")
		through := g.clients.seal.Position
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, corrupted)
		}
		g.ConvergesWithin(bound)
		record := g.ResetOnce()
		g.Demand(record.LostFrom == from && record.LostTo == through, "positions %d to %d are lost, not %v", from, through, record)
		g.Lost(record, corrupted, later)
		g.Reads(kept...)
	})
}

func TestResetDoesNotGoOnFromMemoryThatASealRefutes(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]int{"no other is left": 2, "another is sound": 1}, func(g *stage, lost int) {
		put := g.Put("feeder/7")
		g.ConvergesWithin(time.Second)
		g.Run(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			n.log.Restore(disk.NewMemory(0))
			n.checkpoints.Restore(disk.NewMemory(0))
		}
		g.CutOff(g.nodes[0])
		g.Wipe(g.nodes[3-lost:]...)
		g.Run(healing)
		g.nodes[0].forgeState(func(s *merkle.Store) {
			value, _ := s.Get([]byte("kfeeder/7"))
			s.Put([]byte("kfeeder/7"), bytes.Replace(value, []byte("v"), []byte("F"), 1))
		})
		g.Heal()
		g.ConvergesWithin(bound)
		if lost == 1 {
			g.Reads(put)
		} else {
			g.Demand(g.await(g.get(g.anyServing(), put.key)).saw.value == "", "the forged value is served")
			g.Lost(g.ResetOnce(), put)
		}
	})
}

func TestMemoryOutlivesEveryDataDirectory(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		puts := append(g.Fill(), g.Put("breaker/7"))
		g.AllowResets()
		g.KeepWriting()
		for _, n := range g.nodes {
			n.log.Restore(disk.NewMemory(0))
			n.checkpoints.Restore(disk.NewMemory(0))
		}
		g.Run(healing)
		g.ConvergesWithin(bound - healing)
		g.Demand(g.resets() <= 1, "%d resets", g.resets())

		for _, n := range g.nodes {
			g.Swap(n, n.clone())
		}
		g.ConvergesWithin(time.Second)
		latest := map[string]*operation{}
		for _, o := range g.writes {
			if o.outcome == answered {
				latest[o.key] = o
			}
		}
		for i := range keys {
			if put := latest[keyName(i)]; put != nil {
				g.Demand(g.await(g.get(g.anyServing(), put.key)).saw.index >= put.stamp.index, "lost: %v", put)
			}
		}
		g.Reads(puts...)
	})
}

// Holes that all have refused are asked for again each second. That must leave time for the rest.
func TestManyHolesOnEveryDiskEndInOneReset(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		lost := g.Fill()[18:19]
		g.Limit(func(l *protocol.Limits) { l.SaveBytes, l.Log = 1<<20, 1<<10 })
		for i := range 60 {
			lost = append(lost, g.Put(fmt.Sprint("breaker/", i)))
			g.Put("filler")
		}
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		for _, n := range g.nodes {
			g.CorruptPuts(n, lost...)
			for to := range g.nodes {
				g.network.lag[n.seat][to] = protocol.TickInterval
			}
		}
		g.ConvergesWithin(bound)
		g.Lost(g.ResetOnce(), lost...)
	})
}

// When all trace of an epoch is gone, only the clock keeps the next one above it.
func TestEpochsRiseWhenAllIsForgottenRightAfterAReset(t *testing.T) {
	loseMarks := func(g *stage, data []disks) {
		for i, n := range g.nodes {
			g.Swap(n, disks{data[i].log, data[i].checkpoints, disk.NewMemory(0)})
		}
	}
	type history struct {
		resets int
		forget func(g *stage, old []disks)
	}
	variants(t, Options{Replicas: 3}, map[string]history{
		"quick resets, and then a wipe":      {8, func(g *stage, _ []disks) { g.Wipe(g.nodes...) }},
		"one, and then old data and no mark": {1, loseMarks},
	}, func(g *stage, c history) {
		g.Fill()
		g.AllowResets()
		var old []disks
		for _, n := range g.nodes {
			old = append(old, n.clone())
		}
		g.Run(time.Second - g.now%time.Second) // so that all that follows could fit in one second
		var before stamp
		for range c.resets {
			seal, resets := g.clients.seal, g.resets()
			seal.Position, seal.Index = seal.Position+1000, math.MaxInt64
			g.seal(&seal)
			for _, n := range g.nodes {
				g.present(n, seal)
			}
			g.Demand(g.RunUntil(3*time.Second, func() bool { return g.resets() > resets && g.agrees() }), "no reset")
			before = g.Put("feeder/7").stamp
		}
		c.forget(g, old)
		g.ConvergesWithin(bound)
		after := g.Put("feeder/7").stamp
		g.Demand(after.epoch > before.epoch && after.index > before.index, "stamps went from %v to %v", before, after)
	})
}

// Alone, a replica is a majority of the clocks. A reading that has was corrupted lasts only until the next tick.
func TestRottenClockReadingNamesNoEpoch(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		n := g.nodes[0]
		g.AllowResets()
		g.Wipe(n)
		g.Run(200 * time.Millisecond)
		field(n.replica, "node", "env", "clock", "median").SetUint(math.MaxUint64)
		field(n.replica, "node", "resets", "due").SetBool(true)
		n.deliver(replica.Consensus, protocol.DeferSend{})
		g.ConvergesWithin(bound)
		epoch := g.Put("feeder/7").stamp.epoch
		g.Demand(timeline.Era(epoch) <= uint64(n.clock())/1e6, "epoch %d is ahead of the clock", epoch)
	})
}

// The founders are blank until they have fetched the state, so the grounds for the reset remain when its leader falters.
func TestLeaderThatFaltersWhileFoundersFetchCostsNoSecondEpoch(t *testing.T) {
	slow.Test(t)
	variants(t, nine, map[string]bool{"it pauses": false, "it restarts": true}, func(g *stage, restarts bool) {
		g.PutMany(300)
		puts := g.Fill()
		g.AllowResets()
		g.network.perByte = 150 * time.Microsecond
		g.Wipe(g.Cast()[:5]...)
		g.Demand(g.RunUntil(bound, func() bool { return g.resets() > 0 }), "no reset")
		g.Run(50 * time.Millisecond)
		leader := g.nodes[g.Mark(g.nodes[0]).Promise.Ballot.Seat]
		if restarts {
			leader.kill()
			leader.start()
		} else {
			leader.paused = true
			g.Run(300 * time.Millisecond)
			leader.resume()
		}
		g.Run(time.Second)
		g.Demand(!g.agrees(), "the refill is over too soon for this story")
		g.network.perByte = 0
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.ResetOnce()
	})
}

// On a slow link a refill outlasts every timer, the leader's wait for its founders among them.
func TestMajorityThatTakesManyMinutesToRefillOpensOneEpoch(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates five minutes")
	}
	variants(t, Options{Replicas: 5}, map[string]int{"two are left": 3, "one is left": 4}, func(g *stage, wiped int) {
		puts := append(g.PutMany(1000), g.Fill()...)
		g.AllowResets()
		g.network.perByte = 4 * time.Millisecond
		g.Wipe(g.Cast()[:wiped]...)
		g.Run(5 * time.Minute)
		g.Demand(!g.agrees(), "the refill is over too soon for this story")
		g.network.perByte = 0
		g.ConvergesWithin(time.Minute + bound) // the link's queue is up to a minute long
		g.Reads(puts...)
		g.ResetOnce()
	})
}

// Their predecessors may have promised a higher ballot.
func TestIncarnationsYoungerThanAResetsBallotDoNotFoundIt(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowResets()
		var first protocol.Ballot
		g.onMail = func(n *node, mail any) {
			if stands(mail) {
				first, g.onMail = g.Mark(n).Promise.Ballot, nil
				g.after(0, func() { g.Wipe(without(g.nodes, n)...) })
			}
		}
		g.Wipe(g.nodes...)
		g.ConvergesWithin(bound)
		g.Demand(first.Era != 0, "nobody stood")
		g.Demand(g.ResetOnce().Epoch != first.Epoch(), "they have founded %v", first)
	})
}
