package pace

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// A frame costs far more than its bytes, and each entry costs every replica two syncs. So a busy group works in
// rounds, and has one clock: the leader's entries. A replica speaks when it has news of an entry, and its batches,
// probes, echoes and ticks ride on that frame. A group that makes no entries has no rounds, and answers at once.

const (
	// A round is half of what an entry takes to be sealed, up to fullRound, and beyond that a quarter. Whatever
	// makes a majority slow, be it processors, packets or disks, thus makes rounds longer and fewer.
	minRound, fullRound, maxRound = time.Millisecond, 10 * time.Millisecond, 16 * time.Millisecond
	// patience is how long after its last news a replica waits for the next, to send the rest with it.
	patience = maxRound * 3 / 2
	// Outside rounds, a replica that has just spoken keeps quiet for an eighth of what a request takes, within these bounds.
	minQuiet, maxQuiet = time.Millisecond, 5 * time.Millisecond
	// A thrifty replica stretches both rounds and quiet to a quarter of what a request takes, up to maxStretch.
	maxStretch = 24 * time.Millisecond
	// longestSample keeps one stall from distorting an average for long.
	longestSample = 240 * time.Millisecond
)

// PendingWrites is how many of a replica's batches of writes may await their replies at once.
const PendingWrites = 16

// Host is what a [Pacer] drives: the node, and the clients' queues.
type Host interface {
	// Step gives the node its mail, and reports whether the node has sent anything to a peer.
	Step(mail []any) (spoke bool)
	// Latest returns the node's view after its last step.
	Latest() *consensus.View
	// Cut appends batches of the queued requests to the mail, and reports whether any remain queued.
	Cut(mail []any) (_ []any, more bool)
	// Latency returns what [Average] has made of the batches' waits.
	Latency() time.Duration
}

// Average returns a moving average, after one more sample.
func Average(before, sample time.Duration) time.Duration {
	before = min(max(before, 0), longestSample)
	return before + (min(sample, longestSample)-before)/32
}

// Pacer decides when the node takes new batches and speaks to its peers, and, if it leads, when it makes an entry.
//
// Invariant: none is needed.
// Restored: whatever the times here are, no wait is longer than two rounds, and a tick waits only for the next.
type Pacer struct {
	// Thrifty says that the cores are short, so that fewer frames are worth a longer wait.
	Thrifty bool

	// spoke is when the node last sent anything. told is the news that it last sent, at toldAt.
	spoke, toldAt time.Duration
	told          news
	// storedAt is when the disk had stored the log through the position stored.
	storedAt time.Duration
	stored   uint64
	// tick has not been given to the node yet, if ticked is set.
	tick   replica.Tick
	ticked bool
	// cut is set if the node took new batches when it was last let speak.
	cut    bool
	rounds rounds
}

// news is what the others wait for.
type news struct{ stored, signed uint64 }

func newsIn(view *consensus.View) news { return news{view.Stored, view.Signed} }

// left returns how much of a span remains. A start that corruption has put in the future counts as past.
func left(span, start, now time.Duration) time.Duration { return span - (now - start).Abs() }

// Turn gives the node its mail at once, except for a tick. But the node may send, and take new batches, only when
// that is due. If alarm is positive, the owner must call Turn again after that time, with or without mail.
func (p *Pacer) Turn(host Host, mail []any, now time.Duration) (alarm time.Duration) {
	if p.rounds.stretch = 0; p.Thrifty {
		p.rounds.stretch = min(max(host.Latency(), 0)/4, maxStretch)
	}
	if i := slices.IndexFunc(mail, isTick); i >= 0 {
		tick := mail[i].(replica.Tick)
		if mail = slices.Delete(mail, i, i+1); p.ticked {
			mail = append(mail, p.tick)
		}
		p.tick, p.ticked = tick, true
	}
	if p.untilFrame(host, now) > 0 && len(mail) > 0 {
		p.step(host, append(mail, protocol.DeferSend{Entries: true, Heartbeats: true}), now)
		mail = mail[:0]
	}
	if wait := p.untilFrame(host, now); wait > 0 {
		return wait
	}

	view, cuts, more := host.Latest(), true, true
	if p.rounds.untilEntry(view, now) > 0 {
		mail = append(mail, protocol.DeferSend{Entries: true})
	} else {
		if p.ticked {
			mail, p.ticked = append(mail, p.tick), false
		}
		if view.Unordered { // even if the log has no room for them
			p.rounds.began = now
			// An entry would wait on the link behind the leader's own new batches. Those go with its vote, as a follower's do.
			cuts = !view.Leads || !p.cut || p.rounds.sealing < fullRound
		}
	}
	if p.cut = cuts; cuts {
		mail, more = host.Cut(mail)
	}
	p.step(host, mail, now)
	if view = host.Latest(); newsIn(view) != p.told {
		p.told, p.toldAt = newsIn(view), now
	}
	switch {
	case more:
		return max(p.untilFrame(host, now), minQuiet)
	case p.ticked || view.Leads && view.Unordered:
		return max(p.rounds.untilEntry(view, now), minQuiet/10)
	}
	return 0
}

func isTick(mail any) bool {
	_, ok := mail.(replica.Tick)
	return ok
}

func (p *Pacer) step(host Host, mail []any, now time.Duration) {
	if spoke := host.Step(mail); spoke {
		p.spoke = now
	}
	view := host.Latest()
	if view.Stored != p.stored {
		p.stored, p.storedAt = view.Stored, now
	}
	p.rounds.observe(view, now)
}

// untilFrame returns how much longer the node should keep quiet.
func (p *Pacer) untilFrame(host Host, now time.Duration) time.Duration {
	view := host.Latest()
	quiet := min(host.Latency()/8, maxQuiet)
	if view.Ahead != 0 { // each batch that it forwards costs a peer a frame to everybody
		quiet = min(host.Latency()/4, maxRound)
	}
	wait := left(max(quiet, minQuiet, p.rounds.stretch), p.spoke, now)
	// A replica that is catching up has news all the time, and nobody waits for it.
	keepsUp := view.Leader != protocol.Ballot{} && view.Tip-view.Applied.Position <= uint64(protocol.DefaultLimits.Pipeline)
	newsIsComing := view.Unordered || view.Confirmed.Position < view.Tip
	switch untilGivingUp := left(max(patience, p.rounds.stretch*3/2), p.toldAt, now); {
	case keepsUp && view.Applying && view.Signed == p.told.signed && p.told.stored+1 == view.Stored:
		wait = left(fullRound, p.storedAt, now) // the vote waits a little for its confirmation
	case keepsUp && newsIn(view) != p.told:
		return 0
	case keepsUp && newsIsComing && untilGivingUp > 0:
		wait = untilGivingUp
	case p.ticked && !view.Leads:
		return 0
	}
	if view.Leads && (view.Unordered || p.ticked) {
		if untilEntry := p.rounds.untilEntry(view, now); wait > 0 {
			return min(wait, untilEntry)
		}
	}
	return wait
}
