package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
)

// Tests of the pledges, which keep a second manifest of one number from being signed when a lossy epoch has lost the record of the first.

// Strand signs the first manifest, and gives it only to a member that is cut off at that moment, like those that are away.
func (g *stage) Strand(remove, on *node, away ...*node) *manifest.Manifest {
	g.SignOnly(change.Goal{Remove: &remove.seat}, 1)
	o := g.Authority()
	stranded := o.latest()
	o.signed = o.signed[:1]
	g.CutOff(append(away, on)...)
	on.adopt(stranded)
	return stranded
}

// ForgetPledges takes back what each machine keeps beside its keys.
func (g *stage) ForgetPledges() {
	for _, n := range g.nodes {
		n.pledge = nil
	}
}

// PledgeOnly runs a command until one more member has pledged itself.
func (g *stage) PledgeOnly(goal change.Goal, member *node) {
	o := g.Authority()
	o.onStep = func() {
		if member.pledge != nil {
			o.deadline = 0
		}
	}
	g.Demand(errors.Is(o.run(goal, o.latest(), bound), errInterrupted) && o.latest().Number() == 0, "the manifest is signed")
	o.onStep = nil
}

// The first manifest reaches only a member that is then cut off, and all the others lose its record. The second command knows nothing of it.
func TestAChangeThatALossyEpochForgotIsCompletedAndHasNoRival(t *testing.T) {
	variants(t, Options{Replicas: 5}, map[string]bool{"its holder is dead": true, "its holder returns": false}, func(g *stage, dead bool) {
		o, a, b := g.Authority(), g.nodes[0], g.nodes[1]
		g.Put("feeder/7")
		var old []disks
		for _, n := range g.nodes {
			old = append(old, n.clone())
		}
		first := g.Strand(g.nodes[3], a)
		g.AllowUntracedLoss()
		for _, n := range g.nodes[1:] {
			g.Swap(n, old[n.seat])
		}
		g.GoOn(2, a)
		g.Demand(g.Strand(g.nodes[4], b, a).Compare(first) == 0, "a rival is signed")

		o.signed = append(o.signed, first)
		if dead {
			g.CutOff(a)
		} else {
			g.CutOff(b, g.nodes[3])
		}
		g.Run(time.Second)
		o.dismiss()
		g.ConvergesWithin(bound)
		put := g.Put("breaker/7")
		if !dead {
			g.CutOff(g.nodes[3])
		}
		g.Remove(a.seat)
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

func TestMachinesThatABlackoutKilledAreReplacedWithNoFurtherStep(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		o, put, dead := g.Authority(), g.Put("feeder/7"), g.nodes[:2]
		g.Blackout(dead...)
		g.GoOn(1, dead...)
		for _, n := range dead {
			g.Reach(change.Goal{Add: o.newcomer(n.seat + 5), Remove: &n.seat})
		}
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// impatient is an operator who gives up at a wait for pledges.
type impatient struct{ *operator }

func (o impatient) Wait(reason string) error {
	if strings.Contains(reason, "pledge") {
		return errors.New(reason)
	}
	return o.operator.Wait(reason)
}

// Each of two commands gets one pledge, with a lossy epoch between them. While two are away, neither proposal can get three.
func TestPledgesThatAreSplitWaitOnlyForAMajorityThatCanAgree(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		o, a, b, c := g.Authority(), g.nodes[0], g.nodes[1], g.nodes[2]
		goal, goBack := change.Goal{Remove: &g.nodes[4].seat}, g.OldDisks()
		g.PledgeOnly(change.Goal{Remove: &g.nodes[3].seat}, a)
		g.AllowUntracedLoss()
		g.Rises(goBack)
		g.CutOff(a)
		g.PledgeOnly(goal, b)

		g.CutOff(c, g.nodes[4])
		goal.Remove = &c.seat
		o.deadline = g.now + bound
		err := (&change.Change{Group: impatient{o}, Authority: o.authority, Latest: o.latest()}).Reach(goal)
		g.Demand(err != nil && strings.Contains(err.Error(), "r1, r3, r5 have not"), "the command ends with %v", err)
		g.Heal()
		g.Reach(goal)
		g.Demand(g.members().Seats() == seatsOf(a, b, g.nodes[3]), "the members are %v", g.members())
	})
}
