package sim

import (
	"bytes"
	"math"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// LoseLandmarks empties the directories beside some replicas' keys.
func (g *stage) LoseLandmarks(nodes ...*node) {
	for _, n := range nodes {
		n.keys.Restore(disk.NewMemory(0))
	}
}

// WipeMachines leaves some replicas nothing but their credentials.
func (g *stage) WipeMachines(nodes ...*node) {
	g.LoseLandmarks(nodes...)
	g.Wipe(nodes...)
}

// SlowClocks puts all clocks back by a day, and lets no time pass.
func (g *stage) SlowClocks() { g.SetClocks(g.nodes[0].clock() - day) }

// The power fails in the step that answers the epoch's first write, and a minority loses its landmarks too.
func TestStampsRiseThoughEveryDiskForgetsAndTheClocksAreSlow(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"old disks": false, "wiped disks": true}, func(g *stage, wiped bool) {
		g.AllowUntracedLoss()
		g.Put("feeder/7")
		forget := g.OldDisks()
		if wiped {
			forget = func() { g.Wipe(g.nodes...) }
		}
		for range 3 {
			for _, n := range g.nodes {
				n.keysDelay = g.between(0, 500*time.Millisecond)
			}
			reboot(g.nodes...)
			g.Run(protocol.TickInterval)
			g.ConvergesWithin(bound)
			for put := g.put(g.anyServing(), "feeder/7"); put.outcome != answered; g.Run(time.Millisecond) {
				g.Demand(g.now-put.began < time.Second, "no answer to %v", put)
			}
			g.Rises(func() { g.SlowClocks(); g.LoseLandmarks(g.some(2)...); forget() })
			g.Run(time.Second)
		}
	})
}

// burst writes so many thousand keys, and returns the highest index that was answered, and how many landmarks were made.
func (g *stage) burst(thousands int) (seen uint64, landmarks int) {
	const puts = 1000
	put := pb.WrapRequest(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("burst")}}})
	data, ceilings := bytes.Repeat(kvapi.AppendRequest(nil, put), puts), map[protocol.Ceiling]bool{}
	g.onMail = func(_ *node, mail any) {
		switch mail := mail.(type) {
		case protocol.Answer:
			seen = max(seen, mail.State.Index)
		case protocol.Keep:
			ceilings[mail.Landmark.Ceiling()] = true
		}
	}
	for range thousands {
		g.nodes[0].deliver(replica.Consensus, protocol.Submit{Ticket: protocol.Nonce(g.random.Uint64() | 1), Data: data})
		g.Run(protocol.TickInterval)
	}
	g.onMail = nil
	return seen, len(ceilings)
}

// The clocks read as when the epoch opened, so the next epoch's line is below the writes that were lost.
func TestIndexRisesAboveLostWritesThatNoLandmarkNames(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 1}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Limit(func(l *protocol.Limits) { *l = protocol.DefaultLimits })
		goBack := g.OldDisks()
		opened := g.Rises(func() { reboot(g.nodes...) })
		clock := g.nodes[0].clock()
		seen, landmarks := g.burst(300)
		g.Demand(seen > opened+290_000 && landmarks <= 5, "%d writes made %d landmarks", seen-opened, landmarks)
		index := g.Rises(func() { g.SetClocks(clock); goBack(); g.Run(10 * time.Second) })
		g.Demand(index > seen, "index %d follows %d", index, seen)
	})
}

func TestLandmarksPutNoQuietGroupAheadOfTheLine(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		for range 5 {
			g.Rises(func() { reboot(g.nodes...) })
		}
		record := g.CalledTheRoll(5)
		g.Demand(record.Index == timeline.Of(record.Index).At(record.Epoch), "the last epoch is %v", record)
	})
}

func TestAWriteThatWasGivenUpStaysAwayIfItsEpochIsWipedToo(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		g.CutOff(cast[2])
		g.WipeAndGoOn(cast[:2]...)
		g.Lost(g.ResetOnce(), put)
		g.Wipe(cast[:2]...)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Demand(!g.Has(put), "it was given up, and is back: %v", put)
		g.Run(time.Second)
		g.Exports(cast[2:], put)
	})
}

// GiveUpTheLastWrite has a group of five go on from a survivor that lacks one write. It returns the replica that has that, and is cut off.
func (g *stage) GiveUpTheLastWrite() (kept, lost *operation, holder *node, goBack func()) {
	kept, cast := g.Put("kept"), g.Cast()
	g.Run(time.Second)
	g.CutOff(cast[3])
	lost = g.Put("given up")
	g.Run(time.Second)
	goBack = g.OldDisks()
	g.AllowUntracedLoss()
	g.CutOff(cast[4])
	g.Wipe(cast[:3]...)
	g.ConvergesWithin(bound)
	g.Lost(g.ResetOnce(), lost)
	return kept, lost, cast[4], goBack
}

func TestAnEpochThatIsForgottenStillSaysWhatWasKept(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"old disks": false, "wiped disks": true}, func(g *stage, wiped bool) {
		kept, lost, holder, goBack := g.GiveUpTheLastWrite()
		g.Rises(func() {
			for _, n := range g.nodes {
				if wiped && n != holder {
					g.Wipe(n)
				}
			}
			if g.Heal(); !wiped {
				goBack()
			}
		})
		g.Reads(kept)
		g.Demand(!g.Has(lost), "it was given up, and is back: %v", lost)
		g.Run(time.Second)
		g.Exports([]*node{holder}, kept, lost)
	})
}

func TestDisksThatArePutBackAfterAWipeServeTheirData(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		put := g.Put("feeder/7")
		g.Run(time.Second)
		goBack := g.OldDisks()
		g.Rises(func() { g.Wipe(g.nodes...) })
		before := g.clients.newest
		goBack()
		g.Run(protocol.TickInterval)
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.Demand(g.clients.newest.epoch > before.epoch && g.clients.newest.index > before.index, "stamps went from %v to %v", before, g.clients.newest)
	})
}

func TestDataThatIsPutBackWithoutItsMarkAfterAWipeIsServed(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"one replica": 1, "three replicas": 3} {
		t.Run(name, func(t *testing.T) {
			tell(t, Options{Replicas: replicas}, func(g *stage) {
				g.AllowUntracedLoss()
				put := g.Put("feeder/7")
				g.Run(time.Second)
				goBack := g.OldDisks()
				g.Rises(func() { g.Wipe(g.nodes...) })
				goBack()
				for _, n := range g.nodes {
					n.cutPower()
					n.marks.Restore(disk.NewMemory(0))
					n.start()
				}
				g.Run(protocol.TickInterval)
				g.ConvergesWithin(bound)
				g.Reads(put)
			})
		})
	}
}

// plant gives a stopped replica a landmark of its head, which the signers have sealed after an edit.
func (g *stage) plant(n *node, edit func(*protocol.Entry, *protocol.Seal), signers ...*protocol.Signer) {
	e, seal := g.Mark(n).Head, g.Mark(n).Seal
	edit(&e, &seal)
	e.Lineage = protocol.Lineage{Epoch: e.Certificate.Ballot.Epoch(), Empty: true}
	g.certify(&e)
	seal.Point, seal.Epoch, seal.Signatures = e.Point(), e.Lineage.Epoch, protocol.Signatures{}
	for _, signer := range signers {
		signer.Confirm(&seal)
	}
	n.cutPower()
	encoded := protocol.Encode(nil, new(new(protocol.Landmark).Next(&e, &seal)))
	n.keys.Replace(landmarkName, append([]byte{byte(len(encoded)), byte(len(encoded) >> 8)}, encoded...))
}

func TestALandmarkThatNoMajorityCouldHaveMadeMovesNothing(t *testing.T) {
	signers := func(secret []byte, count int) (all []*protocol.Signer) {
		for seat := range protocol.Seat(count) {
			all = append(all, protocol.NewSigner(secret, 3, seat))
		}
		return all
	}
	aYearOn := func(e *protocol.Entry, _ *protocol.Seal) { e.Certificate.Ballot.Era = (dawn + protocol.Year).Seconds() }
	type forgery struct {
		edit    func(*protocol.Entry, *protocol.Seal)
		signers []*protocol.Signer
	}
	variants(t, Options{Replicas: 3}, map[string]forgery{
		"one signature":   {aYearOn, signers(secret, 1)},
		"another group's": {aYearOn, signers([]byte("another"), 3)},
		"the last era":    {func(e *protocol.Entry, _ *protocol.Seal) { e.Certificate.Ballot.Era = math.MaxUint64 / timeline.PerEra }, signers(secret, 3)},
		"the last index":  {func(e *protocol.Entry, s *protocol.Seal) { aYearOn(e, s); s.Index = math.MaxUint64 - 9 }, signers(secret, 3)},
	}, func(g *stage, f forgery) {
		put := g.Put("kept")
		index := g.Rises(func() {
			for _, n := range g.nodes {
				g.plant(n, f.edit, f.signers...)
			}
			g.Start(g.nodes...)
		})
		g.Reads(put)
		g.Demand(timeline.Era(g.CalledTheRoll(1).Epoch) <= g.nodes[0].clock().Seconds() && index < timeline.Short, "the stamp is %v", g.clients.newest)
	})
}

// The group has served without that epoch since, so it must not cost a later reset the whole state.
func TestALandmarkOfAnAbandonedEpochGivesWayToTheGroups(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		put, cast := g.Put("kept"), g.Cast()
		aYearOn := func(e *protocol.Entry, _ *protocol.Seal) { e.Certificate.Ballot.Era = (dawn + protocol.Year).Seconds() }
		for _, n := range cast[1:] { // so many that the rest cannot overrule them
			g.plant(n, aYearOn, g.signer(0), g.signer(1))
			n.start()
			g.Run(3 * time.Second)
		}
		g.AllowResets()
		g.Rises(func() { g.Wipe(cast[:2]...) })
		g.Reads(put)
	})
}

func TestTheGroupServesWhateverBecomesOfTheKeysDirectories(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*node){
		"all hang": func(n *node) { n.keysDelay = time.Hour }, "all are full": func(n *node) { n.keys.SetCapacity(1) },
	}, func(g *stage, spoil func(*node)) {
		put := g.Put("kept")
		g.LoseLandmarks(g.nodes...)
		for _, n := range g.nodes {
			spoil(n)
		}
		reboot(g.nodes...)
		g.Run(protocol.TickInterval)
		g.ConvergesWithin(4 * time.Second)
		g.Run(time.Second)
		g.KeepWriting()
		g.Run(3 * time.Second)
		g.StalledAtMost(200 * time.Millisecond)
		g.Reads(put)
		for _, n := range g.nodes {
			n.keysDelay = 0
		}
	})
}

func TestALandmarkThatIsLostWhileItsReplicaRunsIsStoredAgain(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.AllowUntracedLoss()
		g.Rises(func() { reboot(g.nodes...) })
		g.LoseLandmarks(g.nodes...)
		g.Run(11 * time.Second)
		g.Rises(func() { g.SlowClocks(); g.Wipe(g.nodes...) })
	})
}

// AbandonAnEpoch leaves one replica, which is off and wiped, with the landmark of a lossy epoch that fast clocks opened.
// The other machines go back to before that, and confirm a write in a lower epoch.
func (g *stage) AbandonAnEpoch(wiped int) (confirmed *operation, stale *node) {
	g.AllowUntracedLoss()
	g.Put("kept")
	g.Run(time.Second)
	goBack, stale := g.OldMachines(), g.nodes[0]
	g.ShiftClocks(day, g.nodes...)
	g.Rises(func() { g.Wipe(g.nodes[:wiped]...) })
	g.Run(time.Second)
	landmark := stale.keys.Clone()
	g.SlowClocks()
	g.clients = clients{}
	goBack()
	g.Run(protocol.TickInterval)
	g.ConvergesWithin(bound)
	confirmed = g.Put("confirmed")
	g.Run(time.Second)
	stale.cutPower()
	stale.restore(emptyDisks())
	stale.keys.Restore(landmark)
	return confirmed, stale
}

func TestAMinoritysLandmarkGivesUpNothingAgainstAMajoritys(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"a blackout": false, "a wiped majority, and an epoch that began empty": true}, func(g *stage, empty bool) {
		wiped, fault := 3, reboot
		if empty {
			wiped, fault = 5, func(nodes ...*node) { g.Wipe(nodes[:2]...); reboot(nodes[2:]...) }
		}
		confirmed, stale := g.AbandonAnEpoch(wiped)
		g.Rises(func() { fault(g.nodes[1:]...); stale.start() })
		g.Reads(confirmed)
	})
}
