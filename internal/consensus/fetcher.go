package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// fetcher asks peers for the records that the log lacks.
//
// Invariant: none is needed. The log lists its gaps, and the fetcher only paces the requests.
// Restored: each timer here runs out within a second.
type fetcher struct {
	last request
	late late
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
	working Seats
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
		f.last.Fetch, requests = fetch, append(requests, gapRequest{gap, timeout})
		env.send(seats, &fetch)
		// On a link with a queue, each fetch that is repeated for being late makes the others later,
		// so fetches go one at a time. A checkpoint that is being fetched leaves room for small
		// fetches only. A refusal loads no link, so a refused gap must not take the others' turn.
		small := gap.complete() && fetch.Count <= forkCount
		if linkBusy := delay > idleLinkDelay || v.needsCheckpoint && !small; linkBusy && gap.refused == 0 {
			f.last.timer = 2 * (fetchTimeout + delay)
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
			ask(1<<env.anyOf(untried), gap, fetchTimeout+delay)
		default:
			ask(others, gap, oneSecond)
		}
	}
	return requests
}

func (f *fetcher) onFetched(reply *Fetched)     { f.last.onAnswer(reply) }
func (f *fetcher) onFetchedPart(reply *Fetched) { f.late.last.onAnswer(reply) }

func (f *fetcher) tick(v fetchView) {
	f.last.timer.down(oneSecond)
	f.late.tick(v)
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
