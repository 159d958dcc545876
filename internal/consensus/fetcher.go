package consensus

import (
	"cmp"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// fetcher asks peers for the records that the log lacks.
//
// Invariant: none is needed. The log lists its gaps, and the fetcher only paces the requests.
// Restored: each timer runs out within fetchBackoff, unless a large reply has really been slower.
type fetcher struct {
	last request
	late late
	// took is how long the last large reply took. A wrong value could hold up a fetch for
	// long, so it counts only while it is in range and tookCheck is its complement.
	took, tookCheck ticks
	// laggards is the seats that have been slow or silent since the log last had no gap. They are asked last.
	laggards Seats
	// lossy runs for a while after a peer has missed a few beats. A reply that is late may then have been lost.
	lossy ticks
}

// patience is how long a reply may take, to judge by the last large one. Replies have a lane of their
// own, so the heartbeats need not show their queue.
func (f *fetcher) patience() ticks {
	if f.tookCheck != ^f.took || f.took > maxTicks+1 { // a count near its limit is the complement of one near zero
		return 0
	}
	return 3 * min(f.took, slowestReply/3)
}

func (f *fetcher) longestWait() ticks { return max(fetchBackoff, f.patience()) }

// timeout is how long the next fetch for a gap may take. Each repeat is answered in full, and makes
// every later reply later still. So the wait grows fourfold while live peers leave the gap unanswered.
func (f *fetcher) timeout(gap *item, delay ticks) ticks {
	return max(min(fetchTimeout+delay+3*min(gap.pending, fetchBackoff), fetchBackoff), f.patience())
}

// spareTime is how long the reply for a gap may take while the group works. It gets only what the clients leave of a link.
func (v fetchView) spareTime(gap *item) ticks {
	if !v.trustsLeader || !v.env.isMajority(v.peers.live(v.env)&v.holders(gap)) {
		return 0
	}
	return ticks(min(v.log.weightBelow(gap)/(tickBytes/2), uint64(fetchBackoff)))
}

// request is the last fetch of its kind, and how long the next fetch waits for the answer to it.
// So on a slow link each fetch takes the place of another, and none adds to the queue.
type request struct {
	Fetch
	timer ticks
}

func (r *request) onAnswer(reply *Fetched) {
	if reply.Fetch == r.Fetch {
		r.timer = 0
	}
}

// fetchView is the other parts, as far as the fetcher reads them.
type fetchView struct {
	env   *environment
	peers *peerTable
	inbox *inbox
	log   *chainLog
	// ballot is the promised ballot, and trustsLeader says whether its leader is alive.
	ballot       Ballot
	trustsLeader bool
	// working is the seats that can be asked.
	working, stragglers Seats
	// needsCheckpoint is set while the log is of no use until a checkpoint has been fetched.
	needsCheckpoint bool
}

// maxFetches bounds how many fetches are under way.
const maxFetches = 8

// fetch asks for what the gaps need, from one peer after another, and returns what it asked for.
// A record that all peers have refused is asked for again every second.
func (f *fetcher) fetch(v fetchView) (requests []gapRequest) {
	env := v.env
	overdue := f.late.overdue(v)
	if overdue != nil {
		f.late.askForOverdue(v, overdue)
	}
	others, room, delay := v.working.Without(env.self()), maxFetches, v.peers.linkDelay(env)
	ask := func(seats Seats, gap *item, timeout ticks) {
		fetch := v.log.fetchFor(gap)
		f.last.Fetch, requests = fetch, append(requests, gapRequest{gap, seats, timeout})
		env.send(seats, &fetch)
		// On a link with a queue, each fetch that is repeated for being late makes the others later,
		// so fetches go one at a time. A checkpoint that is being fetched leaves room for small
		// fetches only. A refusal loads no link, so a refused gap must not take the others' turn.
		small := gap.complete() && fetch.Count <= forkCount
		if linkBusy := delay > idleLinkDelay || v.needsCheckpoint && !small; linkBusy && gap.refused == 0 {
			f.last.timer = min(2*(fetchTimeout+delay), oneSecond)
		}
	}
	for _, gap := range v.log.gaps {
		if room == 0 || f.last.timer > 0 {
			break
		}
		untried := others &^ gap.refused
		switch {
		case overdue != nil && !gap.complete() && gap.Certificate.Ballot == v.ballot: // late.go asks for these
		case untried != 0 && (gap.wait > 0 || v.probablyArriving(gap)):
			room--
		case gap.wait > 0 || others == 0:
		case untried != 0:
			room--
			// Live peers whose votes show the record are asked first. But not for ever, since they may be unable to send it.
			likely := v.peers.live(env) & v.holders(gap)
			if untried&likely != 0 && gap.age < 2*fetchTimeout {
				untried &= likely
			}
			unasked := untried &^ gap.asked
			seats := Seats(1) << env.anyOf(cmp.Or(unasked&^f.laggards, unasked, untried))
			// The last peers to be asked may never answer, and one that refused may have the record by now.
			if refusers := others & gap.refused; refusers != 0 && gap.asked.Includes(untried) {
				seats = seats.With(env.anyOf(refusers)).With(env.anyOf(cmp.Or(refusers&v.holders(gap), refusers)))
			}
			ask(seats, gap, max(f.timeout(gap, delay), v.spareTime(gap)))
		default:
			ask(others, gap, oneSecond)
		}
	}
	return requests
}

// parallelGaps is how many gaps a long one is split into at a time.
const parallelGaps = 4

// splitGap asks for one entry, by its position alone, a little above the bottom of the first long gap. A gap is filled from
// its top, by one peer at a time. Split, it is filled by several, and the log can be applied while the rest arrives.
func (v fetchView) splitGap() {
	log, stride := v.log, 2*uint64(v.env.Window)
	if len(log.gaps) == 0 || len(log.gaps) >= parallelGaps || len(log.wants) > 0 || !v.trustsLeader || v.peers.linkDelay(v.env) > idleLinkDelay {
		return
	}
	known := log.tip().Position
	for _, it := range log.unlinked {
		if it.Position > known+2*stride {
			if holders := v.peers.live(v.env) & v.holders(it); holders != 0 {
				v.env.send(1<<v.env.anyOf(holders), &FetchPart{Fetch: Fetch{Position: known + stride, Count: 1}, Omit: ^Seats(0)})
			}
			return
		}
		known = max(known, it.Position)
	}
}

// onFetched takes a reply, how long it took or zero if no gap was waiting, and the seats that were asked earlier in vain.
func (f *fetcher) onFetched(from Seat, reply *Fetched, took ticks, overtaken Seats) {
	f.last.onAnswer(reply)
	if f.laggards |= overtaken; took > fetchTimeout {
		f.laggards = f.laggards.With(from)
	}
	if took > 0 && isLarge(reply) {
		f.took = max(took, f.patience()/4)
		f.tookCheck = ^f.took
	}
}

// isLarge reports whether a reply could have been late for its size alone.
func isLarge(reply *Fetched) bool {
	size := 0
	for i := range reply.Records {
		size += (&item{Record: reply.Records[i]}).size()
	}
	return size > fetchTimeout*tickBytes
}

func (f *fetcher) onFetchedPart(reply *Fetched) { f.late.last.onAnswer(reply) }

func (f *fetcher) tick(v fetchView) {
	f.last.timer.down(oneSecond)
	f.late.tick(v)
	if f.lossy.down(fetchBackoff); v.peers.present(v.env)&v.peers.silent(v.env) != 0 {
		f.lossy = fetchBackoff
	}
	if len(v.log.gaps) == 0 {
		f.laggards = 0
	}
	if len(v.log.gaps) == 0 && f.patience() > 0 { // the link may be better by the next time
		f.took--
		f.tookCheck = ^f.took
	}
}

// holders returns the seats whose votes say that they have stored an entry.
func (v fetchView) holders(it *item) Seats {
	return v.peers.where(v.env, func(_ Seat, p *peer) bool { return !it.Point().Above(p.vote.Head) })
}

// probablyArriving reports whether a new entry's batches are probably still on their way, to
// a replica that has a checkpoint to fetch first and so is in no hurry.
func (v fetchView) probablyArriving(it *item) bool {
	isNew := it.age < fetchTimeout && it.Certificate.Ballot == v.ballot
	return !it.complete() && isNew && v.needsCheckpoint
}
