package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Tests of the notes that founders await, so that no short roll call misses their epoch.

// OnOpening runs until a ballot's first entry opens an epoch, and calls do before the entry travels.
func (g *stage) OnOpening(do func(winner *node, e *protocol.Entry)) {
	g.t.Helper()
	g.onMail = func(n *node, mail any) {
		if e, ok := sent[*protocol.Entry](mail); ok && e.Resets() {
			g.onMail = nil
			do(n, e)
		}
	}
	g.Demand(g.RunUntil(bound, func() bool { return g.onMail == nil }), "no epoch opens")
}

// TryPut returns a put if it is acknowledged within a second.
func (g *stage) TryPut(through *node) []*operation {
	g.Run(100 * time.Millisecond)
	if put := g.put(through, "feeder/7"); g.RunUntil(time.Second, func() bool { return put.outcome == answered }) {
		return []*operation{put}
	}
	return nil
}

// A bare majority hears that the epoch has opened. Then two of them die, and the rest go back to their last words.
func TestEpochThatFewKnowOfTakesNoWrite(t *testing.T) {
	slow.Test(t)
	type opening struct{ seats, away, unwarned int }
	t.Parallel()
	for name, o := range map[string]opening{"roll call": {9, 0, 0}, "short roll call": {9, 2, 0}, "precaution": {10, 1, 4}} {
		t.Run(name, func(t *testing.T) {
			tell(t, Options{Replicas: o.seats}, func(g *stage) {
				g.Put("feeder/7")
				g.ConvergesWithin(time.Second)
				cast := g.Cast()
				unwarned := cast[o.away:][:o.unwarned]
				for _, n := range unwarned {
					n.cutPower()
					g.AllowResets()
				}
				halted := g.WarnedBlackout(cast[:o.away]...)
				g.Start(cast...)
				var holders []*node
				g.OnOpening(func(winner *node, _ *protocol.Entry) {
					holders = with([]*node{winner}, without(cast[o.away:], winner)[:g.majority()-1]...)
					g.partition(seatsOf(holders...))
				})
				puts := g.TryPut(holders[0])
				// The unwarned die first, since a majority with last words must be left.
				warned := without(holders, unwarned...)
				holders = with(without(holders, warned...), warned...)
				g.Blackout(holders[:2]...)
				for _, n := range holders[2:] {
					n.restore(halted[n])
				}
				g.ComesBackUnaided()
				g.Reads(puts...)
			})
		})
	}
}

// starve lets only heartbeats reach some nodes.
func (g *stage) starve(nodes ...*node) {
	(&storm{Group: g.Group}).dropData(func(_, to *node) bool { return slices.Contains(nodes, to) })
}

// Two cannot fetch what they lack, and two never hear of the epoch. The notes of the first two let the others go on, and later stop a short roll call on the old log.
func TestFoundersThatAreBehindNoteTheEpoch(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		cast := g.Cast()
		g.WriteOnlyOnFive(cast)
		halted := g.WarnedBlackout()
		g.starve(cast[5:]...)
		g.Start(cast...)
		g.OnOpening(func(*node, *protocol.Entry) { g.partition(seatsOf(cast[7:]...)) })
		g.checker.away = seatsOf(cast[5:]...)
		g.ConvergesWithin(3 * time.Second)
		put := g.Put("feeder/7")
		g.Blackout(cast[:2]...)
		for _, n := range cast[2:5] {
			n.restore(halted[n])
		}
		// A replica may drop an entry that is not on its log, so only the notes are sure to be left.
		g.starve(cast[5:7]...)
		starve := g.network.tamper
		g.network.tamper = func(from, to *node, message protocol.Message) protocol.Message {
			return withStatus(starve(from, to, message), func(status *protocol.Status) { status.Best = status.Tip })
		}
		g.WaitsAndKeeps(put, cast[:2]...)
	})
}

// A rival with a higher ballot is frozen one vote short, and three who gave it theirs get old disks. A short
// roll call of eight goes on without it. Then the rival meets one of the eight, who has been a voter throughout.
func TestRivalOfAShortRollCallCannotWinWithoutItsWrites(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, notes := range map[string]bool{"the voter notes the epoch": true, "it does not hear of it": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, nine, func(g *stage) {
				g.Put("feeder/7")
				rival, voter, rest := g.FreezeRival()
				g.starve(voter)
				rest[0].shutDown()
				g.Start(g.nodes...)
				// The voter's promise comes last, so that all eight are founders.
				voter.diskDelay = 300 * time.Millisecond
				g.OnOpening(func(*node, *protocol.Entry) {
					if !notes {
						g.partition(seatsOf(voter))
					}
				})
				g.Run(time.Second)
				puts := g.TryPut(rest[0])
				g.Demand(!notes || puts != nil, "the epoch takes no write")

				g.CutOff(rival, voter)
				voter.diskDelay = time.Millisecond
				rival.resume()
				g.Run(time.Second)
				g.Heal()
				g.ConvergesWithin(bound)
				g.Reads(puts...)
			})
		})
	}
}

// FreezeRival pauses a candidate that has three votes, and gives those three their disks from before. Its era is
// an hour ahead. The first of the rest is the old leader, which has an entry that nobody else has.
func (g *stage) FreezeRival() (rival, voter *node, rest []*node) {
	g.ConvergesWithin(time.Second)
	s, leader := &storm{Group: g.Group}, g.leader()
	others := without(g.nodes, leader)
	shiftClocks := func(by time.Duration) {
		for _, n := range g.nodes {
			n.clockOffset += protocol.Time(by.Microseconds())
		}
	}
	shiftClocks(time.Hour)
	rival, voter, rest = others[0], others[7], with([]*node{leader}, others[4:7]...)
	for _, n := range others[1:] { // so that no other gets pre-votes first
		for _, to := range others[1:] {
			g.network.lag[n.seat][to.seat] = 400 * time.Millisecond
		}
	}
	g.Demand(s.standsForRollCall(rival, others), "%v does not stand", rival)
	clear(g.network.lag[:])
	before := []disks{others[1].clone(), others[2].clone(), others[3].clone()}
	s.runOnly(others[:4]...)
	g.Run(100 * time.Millisecond)
	for i, n := range others[1:4] {
		n.cutPower()
		n.restore(before[i])
	}
	s.runOnly(leader)
	g.put(leader, "feeder/8")
	g.Run(50 * time.Millisecond)
	shiftClocks(-time.Hour)
	s.runOnly(without(g.nodes, rival)...)
	return rival, voter, rest
}

// Each hears a majority, but only the first hears enough notes by itself.
func TestFoundersGetNotesThroughTheLeader(t *testing.T) {
	tell(t, nine, func(g *stage) {
		put := g.Put("feeder/7")
		g.Blackout()
		for _, n := range g.nodes[1:5] {
			g.network.cut[n.seat] = seatsOf(g.nodes[5:]...)
		}
		g.Start(g.nodes...)
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
		g.Heal()
	})
}

// A deposed leader's tail makes it the winner. To the rest it is then one machine that is away after a blackout.
func TestTenOutliveAWinnerThatIsCutOffAsItsEpochOpens(t *testing.T) {
	slow.Test(t)
	tell(t, ten, func(g *stage) {
		put := g.Put("feeder/7")
		g.LeaveATail()
		g.Blackout()
		g.Start(g.nodes...)
		g.OnOpening(func(winner *node, _ *protocol.Entry) { g.CutOff(winner) })
		g.ConvergesWithin(20 * time.Second)
		g.Reads(put)
	})
}

// Nothing has been committed, and the rest cannot know that. They say so at once, and take an order.
func TestFounderThatDiesBeforeItsNoteIsWaitedFor(t *testing.T) {
	slow.Test(t)
	tell(t, nine, func(g *stage) {
		put, cast := g.Put("feeder/7"), g.Cast()
		dead := cast[:2]
		g.WarnedBlackout(dead...)
		g.Start(cast...)
		g.OnOpening(func(winner *node, _ *protocol.Entry) {
			dead = with(dead, without(cast[2:], winner)[0])
			dead[2].cutPower()
		})
		g.checker.away = seatsOf(dead...)
		g.WaitsFor(dead...)
		g.checker.declaredDead = seatsOf(dead...)
		defer g.keepOrdering(seatsOf(dead...), cast...)()
		g.ConvergesWithin(5 * time.Second)
		g.Reads(put)
	})
}

// Two notes were enough among three. A short roll call of four may hear neither.
func TestNoShortRollCallBeforeAManifestHasAnEntry(t *testing.T) {
	tell(t, Options{Replicas: 3}, func(g *stage) {
		g.SignOnly(change.Goal{Add: g.Authority().newcomer(3)}, 2)
		g.Run(time.Second)
		halted := g.WarnedBlackout()
		g.Start(g.nodes...)
		var holder, forgetful *node
		g.OnOpening(func(winner *node, _ *protocol.Entry) {
			holder, forgetful = winner, without(g.nodes, winner)[0]
			g.partition(seatsOf(holder, forgetful))
		})
		puts := g.TryPut(holder)
		g.Blackout(holder)
		for _, n := range g.nodes {
			n.adopt(g.operator.latest())
		}
		forgetful.restore(halted[forgetful])
		g.WaitsAndKeeps(puts[0], holder)
	})
}
