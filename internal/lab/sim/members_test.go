package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Authority returns the group's operator, once the group serves.
func (g *stage) Authority() *operator {
	if g.operator == nil {
		g.operate()
		g.ConvergesWithin(3 * time.Second)
	}
	return g.operator
}

// Reach runs a command to its end.
func (g *stage) Reach(goal change.Goal) {
	g.t.Helper()
	o := g.Authority()
	err := o.run(goal, o.latest(), bound)
	g.Demand(err == nil, "%v", err)
	o.dismiss()
}

func (g *stage) Add(seats ...protocol.Seat) {
	for _, seat := range seats {
		g.Reach(change.Goal{Add: g.Authority().newcomer(seat)})
	}
}

func (g *stage) Remove(seat protocol.Seat) { g.Reach(change.Goal{Remove: &seat}) }

// SignOnly runs a command until it has signed a manifest, which it then gives to nobody.
func (g *stage) SignOnly(goal change.Goal, number int) {
	o := g.Authority()
	o.onStep = func() {
		if o.latest().Number() == number {
			o.deadline = 0
		}
	}
	g.Demand(errors.Is(o.run(goal, o.latest(), bound), errInterrupted) && o.latest().Number() == number, "manifest %d is not signed", number)
	o.onStep = nil
}

func TestThreeToNineAndBackToFive(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 3}, func(g *stage) {
		puts := g.Fill()
		g.Authority()
		g.KeepWriting()
		g.Add(3, 4, 5, 6, 7, 8)
		for range 4 {
			g.Remove(g.leader().seat)
		}
		g.StalledAtMost(400 * time.Millisecond)
		g.Reads(puts...)
		g.KeptItsEpoch()
	})
}

func TestAFaultAtEachStepOfAReplacement(t *testing.T) {
	variants(t, Options{Replicas: 3}, map[string]func(*stage, *node, disks){
		"kill": func(g *stage, n *node, _ disks) { n.kill(); g.after(300*time.Millisecond, n.restart) },
		"partition": func(g *stage, n *node, _ disks) {
			g.partition(seatsOf(n))
			g.after(300*time.Millisecond, g.heal)
		},
		"wipe":     func(g *stage, n *node, _ disks) { g.Wipe(n) },
		"old disk": func(g *stage, n *node, old disks) { g.Swap(n, old) },
	}, func(g *stage, fault func(*stage, *node, disks)) {
		o, put := g.Authority(), g.Put("feeder/7")
		g.load(idle)
		// Each replacement frees the seat that the next takes, and has its fault a step later.
		for at, struck := 0, true; struck; at++ {
			goal := change.Goal{Add: o.newcomer(protocol.Seat((at + 3) % 4)), Remove: new(protocol.Seat(at % 4))}
			victim, step := g.anyNode(), 0
			old := victim.clone()
			o.onStep = func() {
				if step++; step == at+1 {
					fault(g, victim, old)
				}
			}
			g.Reach(goal)
			g.ConvergesWithin(5 * time.Second)
			struck = step > at
		}
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

func TestAnotherCopyOfTheAuthorityFinishesWhatWasSigned(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		g.SignOnly(change.Goal{Remove: new(protocol.Seat(0))}, 1)
		o := g.operator
		err := o.run(change.Goal{Remove: new(protocol.Seat(1))}, o.signed[0], bound)
		g.Demand(err == nil && g.members().Seats() == seatsOf(g.nodes[2:]...), "the members are %v: %v", g.members(), err)
		o.dismiss()
	})
}

func TestGroupOfOneServesWhileItsNewcomerIsAway(t *testing.T) {
	tell(t, Options{Replicas: 1}, func(g *stage) {
		o := g.Authority()
		goal := change.Goal{Add: o.newcomer(1)}
		g.CutOff(g.nodes[1])
		g.KeepWriting()
		g.Demand(errors.Is(o.run(goal, o.latest(), 3*time.Second), errInterrupted), "an absent member has got a vote")
		g.Heal()
		g.Reach(goal)
		g.StalledAtMost(400 * time.Millisecond)
		g.KeptItsEpoch()
	})
}

// If one manifest moved the vote, the newcomer and the one that is cut off would be a majority of it.
func TestAReplacementNeverMakesTwoMajorities(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		goal := change.Goal{Add: g.Authority().newcomer(3), Remove: new(protocol.Seat(0))}
		g.SignOnly(goal, 2)
		others := g.nodes[2:]
		g.CutOff(others...)
		g.ConvergesWithin(2 * time.Second)
		put := g.Put("feeder/7")
		others[0].adopt(g.operator.latest())
		g.AnswersNothing(3*time.Second, others...)
		g.Heal()
		g.Reach(goal)
		g.Reads(put)
	})
}

func TestBlackoutBeforeAManifestHasAnEntryKeepsTheHistory(t *testing.T) {
	slow.Test(t)
	for size, ordered := range map[int]bool{5: true, 10: false} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			tell(t, Options{Replicas: size}, func(g *stage) {
				put := g.Put("feeder/7")
				g.SignOnly(change.Goal{Add: g.Authority().newcomer(protocol.Seat(size))}, 1)
				g.AllowResets()
				for _, n := range g.nodes {
					n.cutPower()
					n.adopt(g.operator.latest())
				}
				g.CutOff(g.nodes[size-1:]...)
				if restartProcesses(g.nodes[:size-1]...); ordered {
					defer g.keepOrdering(seatsOf(g.nodes[size-1]), g.nodes[:size-1]...)()
				}
				g.ConvergesWithin(bound)
				g.Reads(put)
				g.Demand(g.Mark(g.nodes[0]).Head.Lineage.Precaution, "the history is given up")
			})
		})
	}
}

// The write is on two of three. Three of four would be enough for a precaution, were it on three.
func TestNoPrecautionBeforeAManifestHasAnEntry(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.SignOnly(change.Goal{Add: g.Authority().newcomer(3)}, 2)
		holder, forgetful := g.nodes[0], g.nodes[1]
		old := forgetful.clone()
		g.CutOff(g.nodes[2:]...)
		g.ConvergesWithin(2 * time.Second)
		put := g.Put("feeder/7")
		for _, n := range g.nodes {
			n.cutPower()
			n.adopt(g.operator.latest())
		}
		g.Run(time.Second)
		forgetful.restore(old)
		g.Heal()
		restartProcesses(g.nodes[1:]...)
		g.AnswersNothing(20*time.Second, g.nodes[1:]...)
		holder.start()
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
	})
}

func TestWipedFoundersDoNotReviveTheFirstGroup(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Add(3, 4, 5, 6)
		founders := g.nodes[:3]
		g.CutOff(founders...)
		g.Wipe(founders...)
		g.AnswersNothing(20*time.Second, founders...)
		put := g.Put("feeder/7")
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

// ReviveTheFounder grows a group of one to three, and makes a put. The founder is then cut off, and boots on its disks and manifest from before.
func (g *stage) ReviveTheFounder(asInstalled bool) (*node, *operation) {
	founder := g.nodes[0]
	g.Put("feeder/7")
	image := founder.clone()
	g.Add(1, 2)
	put := g.Put("feeder/7")
	g.CutOff(founder)
	founder.kill()
	founder.install(g.operator.signed[0])
	if asInstalled {
		founder.restore(emptyDisks())
		founder.format()
		image = founder.clone()
	}
	g.Swap(founder, image)
	return founder, put
}

func TestFoundersThatLostTheirManifestsDoNotGoOnWithoutThem(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			tell(t, Options{Replicas: size}, func(g *stage) {
				g.Add(protocol.Seat(size))
				put, founders := g.Put("feeder/7"), g.nodes[:size]
				g.ConvergesWithin(time.Second)
				g.CutOff(g.nodes[size])
				for _, n := range founders {
					n.kill()
					n.install(g.operator.signed[0])
					reboot(n)
				}
				g.AnswersNothing(5*time.Second, founders...)
				g.Heal()
				g.ConvergesWithin(bound)
				g.Reads(put)
				g.Demand(g.resets() == 0, "it took a reset")
			})
		})
	}
}

// The members dial a machine that has booted within 1.25 s, and it knows none of their addresses.
func TestRevivedFounderWaitsToHearOfLaterMembers(t *testing.T) {
	variants(t, Options{Replicas: 1}, map[string]bool{"as it was installed": true, "after a write": false}, func(g *stage, asInstalled bool) {
		founder, put := g.ReviveTheFounder(asInstalled)
		for range 25 {
			g.get(founder, put.key)
			g.Run(50 * time.Millisecond)
		}
		g.Demand(!founder.view().Accepting, "the founder serves by itself")
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.KeptItsEpoch()
	})
}

// This is outside the assumption: the only founder is restored with its manifest, and serves beside the real group.
// Its clock is fast, so only its log and its landmark show how high the next epoch must be.
func TestRevivedFounderYieldsToTheRealGroup(t *testing.T) {
	type meeting struct{ booted, noLandmark bool }
	variants(t, Options{Replicas: 1}, map[string]meeting{
		"that has booted": {booted: true}, "that serves": {}, "without its landmark": {noLandmark: true},
	}, func(g *stage, m meeting) {
		founder := g.nodes[0]
		g.Put("early")
		image := founder.clone()
		g.Add(1, 2)
		put := g.Put("feeder/7")
		g.AllowUntracedLoss()
		g.checker.judgeFrom = never
		g.CutOff(founder)
		founder.kill()
		founder.install(g.operator.signed[0])
		founder.clockOffset = 3600 * protocol.Second
		g.Swap(founder, image)
		g.Run(3 * time.Second)
		stray := g.await(g.put(founder, "stray"))
		if g.Run(time.Second); m.booted { // voters would refuse its log however that ranked
			reboot(g.nodes[1:]...)
		}
		if m.noLandmark {
			founder.kill()
			g.LoseLandmarks(founder)
			founder.install(g.operator.latest())
			founder.start()
		}
		g.Heal()
		g.Run(5 * time.Second)
		g.ConvergesWithin(bound)
		g.checker.judgeFrom, g.clients.newest = g.now, stamp{}
		g.Reads(put)
		now := g.Put("probe").stamp
		g.Demand(now.epoch > stray.stamp.epoch && now.index > stray.stamp.index, "%v follows %v", now, stray)
		g.Exports([]*node{founder}, stray)
	})
}

func TestReplicaThatLostOnlyItsManifestWaitsForIt(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.Add(3)
		n, blanks := g.nodes[0], g.checker.notices[protocol.NoticeBlank]
		g.CutOff(n)
		n.kill()
		n.install(g.operator.signed[0])
		n.start()
		g.Run(3 * time.Second)
		g.Heal()
		g.ConvergesWithin(5 * time.Second)
		g.Demand(g.checker.notices[protocol.NoticeBlank] == blanks, "it has given up its mark")
	})
}

func TestEvictedSecretForgesNoSeal(t *testing.T) {
	tell(t, Options{Replicas: 4}, func(g *stage) {
		g.Put("feeder/7")
		forged := g.clients.seal
		forged.Position += 1000
		g.seal(&forged)
		g.Reach(change.Goal{Remove: new(protocol.Seat(3)), Evict: true})
		for _, n := range g.nodes {
			g.present(n, forged)
		}
		g.Run(3 * time.Second)
		g.KeptItsEpoch()
	})
}

func TestLeasesExpireOnceAllFoundersHaveGone(t *testing.T) {
	slow.Test(t)
	tell(t, Options{Replicas: 1}, func(g *stage) {
		ask := func(request *pb.Request) *pb.Response {
			encoded := pb.WrapRequest(request)
			response, err := pb.UnwrapResponse(g.Ask(encoded, request.GetStatus() != nil), encoded)
			g.Demand(err == nil, "%v", err)
			return response
		}
		leases := func() int64 {
			return ask(&pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}}).GetStatus().GetLeases()
		}
		g.Authority()
		granted := g.now
		ask(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 20}}})
		g.Add(1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
		for seat := range protocol.Seat(9) {
			g.Remove(seat)
		}
		g.Run(granted + 19900*time.Millisecond - g.now)
		g.Demand(g.now < granted+20*time.Second && leases() == 1, "the lease has ended early")
		g.Run(4 * time.Second)
		g.Demand(leases() == 0, "the lease has not ended")
	})
}

// One copy of the authority signs a manifest that nobody gets, and old images lose its record and its pledges. Another copy then
// signs a second of that number, under which the group works until the first turns up. Either may have the higher hash.
func TestOfTwoManifestsOfOneNumberTheForgottenOneYields(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string][2]protocol.Seat{"r4 first": {3, 4}, "r5 first": {4, 3}}, func(g *stage, removed [2]protocol.Seat) {
		o := g.Authority()
		goBack := g.OldDisks()
		g.SignOnly(change.Goal{Remove: &removed[0]}, 1)
		forgotten := o.latest()
		o.signed, o.forgotten = o.signed[:1], forgotten
		g.AllowUntracedLoss()
		g.ForgetPledges()
		g.Rises(goBack)
		g.Remove(removed[1])
		puts := g.Fill()
		command := change.Change{Group: o, Authority: o.authority, Latest: forgotten}
		g.Demand(command.Survey() == nil && command.Latest.Compare(o.latest()) == 0, "the first copy keeps its manifest")
		g.Run(time.Second)
		g.ConvergesWithin(bound)
		g.Reads(puts...)
		g.CalledTheRoll(1)
	})
}

// As above, but the second command is interrupted too. The first is run again, and the second only after some writes.
func TestTwoInterruptedChangesLoseNoWrite(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		o := g.Authority()
		first, second := change.Goal{Remove: new(protocol.Seat(3))}, change.Goal{Remove: new(protocol.Seat(4))}
		goBack := g.OldDisks()
		g.SignOnly(first, 1)
		firstCopy := o.kept
		o.signed, o.forgotten = o.signed[:1], o.latest()
		g.AllowUntracedLoss()
		g.ForgetPledges()
		g.Rises(goBack)
		g.SignOnly(second, 1)
		secondCopy := o.kept

		g.Demand(o.run(first, firstCopy, bound) == nil, "the first change does not end")
		put := g.Put("breaker/7")
		g.Demand(o.run(second, secondCopy, bound) == nil, "the second change does not end")
		o.dismiss()
		g.ConvergesWithin(bound)
		g.Reads(put)
		g.CalledTheRoll(1)
		g.Demand(g.members().Seats() == seatsOf(g.nodes[:3]...), "the members are %v", g.members())
	})
}
