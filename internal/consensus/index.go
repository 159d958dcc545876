package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// An epoch's index must lie above that of every earlier write, even one of which nothing is left.
// So it is read from the era, which is a majority's reading of the clock: see package timeline.
// Seals and the landmark matter only where the index has got ahead of that.

// blindSlack is two days of writes at 50,000 a second.
const blindSlack = 10_000_000_000

// placeIndex sets the index and the horizon in an epoch's first entry.
func placeIndex(env *environment, e *Entry, seals []*Seal, landmark *Landmark) {
	reset := &e.Reset
	reset.Horizon = uint64(env.clock.horizon())
	highest := new(Seal)
	for _, seal := range append(seals, &landmark.Seal) {
		if seal.Index >= highest.Index && seal.Index < reset.Horizon && env.validSeal(seal) {
			highest = seal
		}
	}
	used := highest.Index
	if highest.Position == 0 && env.LongIndexes {
		used = timeline.Short
	}
	reset.Index = timeline.Lift(max(timeline.Of(used).At(e.Epoch), highest.Index+1), e.Epoch)
	if reset.Lossy {
		reset.Index += indexSlack(env, e, highest.Epoch)
	}
	if above := landmark.Ceiling().Index + 1; above > reset.Index && above < reset.Horizon {
		reset.Index = timeline.Lift(above, e.Epoch)
	}
}

// indexSlack returns how many indexes a lossy epoch skips for the writes that may have followed the
// last seal. It needs none unless the index is ahead of the clock, as after a restore or a long burst.
// It skips no more than the timeline has risen since that seal's epoch, so that epochs in quick succession
// add up to no more than one. If eras are ahead of the clock too, they do not show how long that has been.
func indexSlack(env *environment, e *Entry, sealedEpoch uint64) uint64 {
	const usualLead = 10 // seconds
	reset, line, now := &e.Reset, timeline.Of(e.Reset.Index), env.clock.now().Seconds()+usualLead
	ahead := reset.Index - min(reset.Index, line.At(now))
	written := uint64(blindSlack)
	if timeline.Era(e.Epoch) <= now {
		written = line.At(e.Epoch) - min(line.At(sealedEpoch), line.At(e.Epoch))
	}
	room := reset.Horizon - min(reset.Horizon, reset.Index)
	return min(ahead, written, room/2)
}

// lineMargin is how many writes short of the line a leader stops, for the entries that it has made and not yet applied.
const lineMargin = 50_000

// nearTheLine reports whether a state's index, plus a margin, has reached the one at which an epoch would open
// if all were forgotten. No client may see that index yet. The clock ends the wait within a few seconds.
// An index or an epoch that is further ahead of the clock did not get there by writes, and no short wait would help.
func nearTheLine(c *clock, state *AppliedState, margin uint64) bool {
	const farAhead = 2 // seconds
	now, era, line := c.now().Seconds(), timeline.Era(state.Epoch), timeline.Of(state.Index)
	if stopped := c.now() != c.median; stopped || era > now+1 {
		return false
	}
	next, index := max(now, era+1), state.Index+margin
	return line.At(timeline.Epoch(next, 0)) <= index && state.Index < line.At(timeline.Epoch(next+farAhead, 0))
}

// sealedBefore returns [Entry.Sealed] for a new entry. A ballot's first may follow entries that are not on the chain, or that only peers saw sealed.
func (n *Node) sealedBefore(e *Entry) (sealed SealedIndex) {
	seals, precedes := []*Seal{&n.confirmer.confirmed}, func(s *Seal) bool { return n.log.has(s.Position, s.Hash) }
	if e.Opened == e.Position {
		ancestors := n.log.ancestors(e)
		seals, precedes = n.confirmer.knownSeals(&n.env, &n.peers, &n.mark), func(s *Seal) bool {
			return slices.ContainsFunc(ancestors, func(it *item) bool { return it.Hash == s.Hash })
		}
	}
	for _, s := range seals {
		if s.Position > sealed.Position && precedes(s) && n.env.validSeal(s) {
			sealed = SealedIndex{Position: s.Position, Index: s.Index}
		}
	}
	return sealed
}
