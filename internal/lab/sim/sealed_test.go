package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A lie is the changes that make each further entry of a forged log.
type lie []func(*protocol.Entry)

func nextRound(e *protocol.Entry)  { e.Certificate.Ballot.Round++ }
func openBallot(e *protocol.Entry) { e.Certificate.Ballot.Round++; e.Opened = e.Position }

func openEpoch(e *protocol.Entry) {
	ballot := &e.Certificate.Ballot
	ballot.Era, ballot.Round = ballot.Era+1, 0
	e.Opened, e.Epoch, e.Lineage = e.Position, ballot.Epoch(), protocol.Lineage{Epoch: ballot.Epoch()}
	e.Reset = protocol.Reset{Index: 1 << 40, Horizon: 1 << 50, Lossy: true}
}

var lies = map[string]lie{
	"a higher round": {nextRound},
	"a higher era":   {func(e *protocol.Entry) { e.Certificate.Ballot.Era += 1000 }},
	"an election":    {openBallot},
	"five elections": {openBallot, openBallot, openBallot, openBallot, openBallot},
}

// Lie boots a replica on old disks, whose log goes on with entries that bear everybody's signature.
func (g *stage) Lie(liar *node, before disks, changes lie) {
	g.Swap(liar, before)
	liar.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
		e := &mark.Head
		for _, change := range changes {
			e.Position, e.Prev, e.Batches = e.Position+1, e.Hash, nil
			change(e)
			g.certify(e)
			records = append(records, protocol.Record{Entry: *e})
		}
		mark.Promise = e.Certificate
		g.signer(liar.seat).SignMark(mark)
		return records
	})
}

// ImageOfAFollower returns the cast, and the disks of its second replica.
func (g *stage) ImageOfAFollower() (cast []*node, image disks) {
	g.AllowResets()
	g.Put("feeder/6")
	g.ConvergesWithin(time.Second)
	cast = g.Cast()
	return cast, cast[1].clone()
}

func (g *stage) outlivesALie(changes lie) {
	cast, image := g.ImageOfAFollower()
	put := g.Put("feeder/7")
	g.Run(100 * time.Millisecond)
	g.Lie(cast[1], image, changes)
	until := g.now + 300*time.Millisecond // so that no election overtakes the lie
	g.network.tamper = func(_, _ *node, message protocol.Message) protocol.Message {
		if heartbeat, ok := message.(*protocol.Heartbeat); ok && g.now < until {
			without := *heartbeat
			without.PreVote = protocol.Signature{}
			return &without
		}
		return message
	}
	g.Run(3 * time.Second)
	g.ConvergesWithin(time.Second)
	g.Reads(put)
	g.KeptItsEpoch()
}

func TestOneForgedLogUndoesNoWrite(t *testing.T) {
	for _, size := range []int{3, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { variants(t, Options{Replicas: size}, lies, (*stage).outlivesALie) })
	}
}

func TestOneForgedEpochUndoesNoWrite(t *testing.T) {
	tell(t, nine, func(g *stage) { g.outlivesALie(lie{openEpoch}) })
}

func TestForgedLogThatWaitsForABlackoutUndoesNoWrite(t *testing.T) {
	variants(t, nine, lies, func(g *stage, changes lie) {
		cast, image := g.ImageOfAFollower()
		put := g.Put("feeder/7")
		g.Run(100 * time.Millisecond)
		g.PowerCycle(g.nodes...)
		g.Lie(cast[1], image, changes)
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
		g.Demand(g.resets() == 0, "it took a reset")
	})
}

// Those that missed the write have no seal by which to refuse the log, and with the liar they are a majority.
func TestForgedLogThatAMajorityHasTakenUndoesNoWrite(t *testing.T) {
	slow.Test(t)
	variants(t, nine, lies, func(g *stage, changes lie) {
		put, _, _ := g.WriteOnFive(func(e *node, before disks) {
			g.AllowResets()
			g.Lie(e, before, changes)
		})
		g.Run(3 * time.Second)
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(put)
	})
}

// The horizon moves, so a ballot that was just beyond it becomes valid, and outranks all that came since.
func TestBallotThatTheHorizonHasPassedUndoesNoEpoch(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		kept, late := g.Put("kept"), g.nodes[2]
		g.Run(time.Second)
		g.AllowResets()
		forged := g.Mark(late).Head
		forged.Certificate.Ballot.Era = (late.clock() + 100*protocol.Year).Seconds() + 10
		forged.Position, forged.Prev, forged.Batches = forged.Position+1, forged.Hash, nil
		g.certify(&forged)
		for _, n := range g.nodes {
			n.rewriteDisk(func(mark *protocol.Mark, records []protocol.Record) []protocol.Record {
				mark.Head, mark.Promise = forged, forged.Certificate
				g.signer(n.seat).SignMark(mark)
				return append(records, protocol.Record{Entry: forged})
			})
		}
		late.kill()
		g.CutOff(late)
		g.GoOnWithoutTheAbsent()
		put := g.Put("feeder/7")
		g.Run(15 * time.Second)
		g.Heal()
		late.start()
		g.Run(3 * time.Second)
		g.ConvergesWithin(bound)
		g.Reads(kept, put)
		g.ResetOnce()
	})
}

func TestWriteThatWasGivenUpStaysAwayIfAMarkRemembersThat(t *testing.T) {
	tell(t, Options{Replicas: 5}, func(g *stage) {
		kept, cast := g.Put("feeder/6"), g.Cast()
		g.ConvergesWithin(time.Second)
		g.AllowResets()
		g.CutOff(cast[3:]...)
		put := g.Put("feeder/7")
		g.CutOff(cast[:2]...)
		g.WipeAndGoOn(cast[2])
		g.Lost(g.ResetOnce(), put)
		for _, n := range cast[2:] {
			g.Swap(n, disks{disk.NewMemory(0), disk.NewMemory(0), n.marks.Clone()})
		}
		g.Heal()
		g.ConvergesWithin(bound)
		g.Reads(kept)
		g.Lost(g.Resets()[len(g.Resets())-1], put)
		g.Exports(cast[:2], put)
	})
}
