package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Unlike in Raft, a commit is not enough to reply: a flipped bit in one replica's memory turns
// a correct log into a wrong result. So each replica signs the state that applying an entry gave,
// which is a confirmation. A majority's confirmations of one state are a seal, and a result
// leaves only when a seal covers it.

// confirmer collects confirmations, and holds results until they are sealed.
//
// Invariant: a result leaves only if a majority and this replica confirmed one state, at or
// after the result's, and the state has not been loaded again since the result was made.
// Restored: nothing here is believed unless its signatures verify, and every replica sends its
// latest confirmation again at each tick. Each result is verified as it leaves, a result from
// beyond the state fails, and the oldest results give way to new ones.
type confirmer struct {
	// confirmations has what each seat confirmed at a position, modulo the slice's length.
	confirmations [][MaxSeats]Confirmation
	// fresh has this replica's own confirmations since its last heartbeat to everybody,
	// and sent says how many of them each seat has been sent.
	fresh []Confirmation
	sent  [MaxSeats]uint64
	// latest is the position of the last of those. It is only for the view.
	latest uint64
	// confirmed is the latest seal on this replica's own state.
	confirmed Seal
	// ahead is the highest seal seen that lies beyond the tip.
	ahead Seal
	// results wait for a seal, oldest first.
	results    []Result
	divergence divergence
}

// at returns the confirmations of a position.
func (c *confirmer) at(env *environment, position uint64) *[MaxSeats]Confirmation {
	if len(c.confirmations) != env.Confirmations {
		c.confirmations = make([][MaxSeats]Confirmation, env.Confirmations)
	}
	return &c.confirmations[position%uint64(len(c.confirmations))]
}

func (c *confirmer) own(env *environment, position uint64) *Confirmation {
	return &c.at(env, position)[env.self()]
}

// signed reports whether this replica has confirmed a state since the last load.
func (c *confirmer) signed(env *environment, state AppliedState) bool {
	own := c.own(env, state.Position)
	return own.AppliedState == state && env.Signer.VerifiesConfirmation(env.self(), own)
}

// aloneAndOffSeal reports whether a group of one has confirmed another state at the same entry. No peer would outvote what follows from it.
func (c *confirmer) aloneAndOffSeal(env *environment, state AppliedState) bool {
	own := c.own(env, state.Position)
	return env.majority() == 1 && own.Point == state.Point && own.AppliedState != state && env.Signer.VerifiesConfirmation(env.self(), own)
}

// forgetOwn withdraws all that came from the state machine since its last load.
func (c *confirmer) forgetOwn(env *environment) {
	for i := range c.confirmations {
		c.confirmations[i][env.self()] = Confirmation{}
	}
	for _, result := range c.results {
		failResult(env, result)
	}
	c.confirmed, c.results, c.divergence.duration, c.divergence.belied = Seal{}, nil, 0, belied{}
	c.forgetSent()
}

// mayConfirm reports whether a state is to be signed because its entry is committed, and is of the same
// ballot as the commit point. As with Raft's rule for commits, that ensures that the log of every later
// leader has each sealed entry. The only other reason to sign a state is [voteCounter.ownCovers].
//
// A replica whose last seal the log may never have heard of confirms nothing until a leader has named
// it. So it shows no client that log, and its mark keeps the seal for the reset that may be due.
func (c *confirmer) mayConfirm(env *environment, mark *markState, log *chainLog, state AppliedState) bool {
	if log.mayPredate(&mark.Seal) && !mark.inRoster(env, log.tip()) {
		return false
	}
	committed := log.committed()
	isCommitted := state.Ballot == committed.Ballot && state.Position <= committed.Position && state.Position != 0
	return isCommitted && state.Epoch == log.tip().Epoch && !c.signed(env, state) && log.commitVerifies(env)
}

func (c *confirmer) sign(env *environment, state AppliedState) Confirmation {
	confirmation := env.Signer.NewConfirmation(state)
	c.fresh, c.latest = append(c.fresh, confirmation), state.Position
	return confirmation
}

// withdraw forgets this replica's confirmations beyond a position, whose entries have been undone. Applied again,
// they may give other results, and a seal on the states that they first gave must not release those.
func (c *confirmer) withdraw(env *environment, after uint64) {
	for i := range c.confirmations {
		if own := &c.confirmations[i][env.self()]; own.Position > after {
			*own = Confirmation{}
		}
	}
	if c.latest = min(c.latest, after); c.confirmed.Position > after {
		c.confirmed = Seal{}
	}
}

// takeFor returns the confirmations for a peer's next heartbeat: those that the peer
// has not been sent, or else, at each tick, the latest again.
func (c *confirmer) takeFor(env *environment, state *applier, to Seat, ticked bool) []Confirmation {
	all := uint64(len(c.fresh))
	unsent := c.fresh[min(c.sent[to], all):]
	c.sent[to] = all
	if len(unsent) == 0 && ticked && c.signed(env, state.State) {
		return []Confirmation{*c.own(env, state.State.Position)}
	}
	return unsent[max(0, len(unsent)-MaxConfirmations):]
}

func (c *confirmer) forgetSent() { c.fresh, c.sent = nil, [MaxSeats]uint64{} }

// tally takes one confirmation, and makes a seal if it completes a majority. It reports whether
// that majority has another state than this replica, whose own state is then wrong.
func (c *confirmer) tally(env *environment, from Seat, confirmation *Confirmation) (outvoted bool) {
	c.at(env, confirmation.Position)[from] = *confirmation
	own := c.own(env, confirmation.Position)
	agrees := own.AppliedState == confirmation.AppliedState
	if own.Point != confirmation.Point || agrees && !confirmation.Above(c.confirmed.Point) {
		return false
	}
	seal, count := c.collect(env, confirmation.AppliedState)
	if count < env.majority() || !env.validSeal(&seal) {
		return false
	}
	if agrees {
		c.confirmed = seal
		c.divergence.onAgreed(seal.Position)
	}
	return !agrees
}

// collect returns the signatures that have been heard for a state, without verifying them.
func (c *confirmer) collect(env *environment, state AppliedState) (seal Seal, count int) {
	heard := c.at(env, state.Position)
	seal.AppliedState = state
	for seat := range env.seats() {
		if heard[seat].AppliedState == state {
			seal.Signatures[seat] = heard[seat].Signature
			count++
		}
	}
	return seal, count
}

// verifySeal drops the latest seal if it has been corrupted. The peers repeat their confirmations, which makes it again.
func (c *confirmer) verifySeal(env *environment) {
	if !c.signed(env, c.confirmed.AppliedState) || !env.validSeal(&c.confirmed) {
		c.confirmed = Seal{}
	}
}

// onSealAhead keeps a seal that lies beyond the tip. It makes the next ballot higher than
// the seal's own, and the log of that ballot shows whether the sealed entry has been lost.
func (c *confirmer) onSealAhead(env *environment, s *Seal) {
	if s.Above(c.ahead.Point) && env.validSeal(s) {
		c.ahead = *s
	}
}

func (c *confirmer) takeAhead() (ahead Seal) {
	ahead, c.ahead = c.ahead, Seal{}
	return ahead
}

// highestBallot returns the highest ballot that is known to have been certified.
func (c *confirmer) highestBallot(env *environment, mark *markState) Ballot {
	if c.ahead.Ballot.Above(mark.promised()) && env.validSeal(&c.ahead) {
		return c.ahead.Ballot
	}
	return mark.promised()
}

// alarmed reports whether this replica holds evidence that the epoch must end: a seal
// that shows a rollback or an overflow, or states that differ, from each other or from a seal, however often they are replayed.
func (c *confirmer) alarmed(env *environment, mark *markState, log *chainLog) bool {
	return log.endsEpoch(env, &mark.Seal) && env.validSeal(&mark.Seal) || c.divergence.incurable() || c.divergence.belied.holds(env, log)
}

// provisional reports whether an entry is a provisional reset of whose epoch no seal is known.
func (c *confirmer) provisional(mark *markState, e *Entry) bool {
	return e.Reset.Provisional && max(mark.Seal.Epoch, c.confirmed.Epoch, c.ahead.Epoch) < e.Epoch
}

// overtaken reports whether an entry is a provisional reset, and a replica that missed the
// reset has come back with more of the old history. Nobody then takes that entry or votes
// with it, and its holders still count as corrupt. So the grounds for the reset remain, and
// the next reset goes on from that replica. That needs a candidate that can write, and whose
// own log does not end in the entry. This replica's reach is worked out afresh, since its last status may be from before it read its disk.
func (c *confirmer) overtaken(env *environment, peers *peerTable, mark *markState, ownReach func() Point, e *Entry) bool {
	if !c.provisional(mark, e) {
		return false
	}
	present := peers.present(env)
	further := peers.where(env, func(seat Seat, p *peer) bool {
		reach := p.status.Reach
		if seat == env.self() {
			reach = ownReach()
		}
		return reach.Above(e.Reset.Reach) && reach.Ballot.Era < timeline.Era(e.Epoch)
	})
	candidates := peers.where(env, func(_ Seat, p *peer) bool { return !p.status.Stalled && p.status.Tip.Hash != e.Hash })
	return present&further&^e.Founders != 0 && present&candidates != 0
}

// maxWaitingBytes bounds the replies that wait for a seal, apart from those of the newest result.
const maxWaitingBytes = 256 << 20

// hold keeps a result until it is sealed.
func (c *confirmer) hold(result Result) { c.results = append(c.results, result) }

// boundResults fails the oldest results while too many wait.
func (c *confirmer) boundResults(env *environment) {
	for len(c.results) > env.Confirmations+4*env.Window || c.waitingBytes() > maxWaitingBytes {
		failResult(env, c.results[0])
		c.results[0], c.results = Result{}, c.results[1:]
	}
}

func (c *confirmer) waitingBytes() (size int) {
	for _, result := range c.results[:max(len(c.results)-1, 0)] {
		for _, reply := range result.Replies {
			size += len(reply)
		}
	}
	return size
}

func failResult(env *environment, result Result) {
	if result.Ticket != 0 {
		env.emit(Failure{Ticket: result.Ticket})
	}
}

// release answers with the results that the latest seal covers, and fails those that no seal ever will.
func (c *confirmer) release(env *environment, peers *peerTable, mark *markState, log *chainLog, state *applier) {
	seal := &c.confirmed
	if len(c.results) == 0 {
		return
	}
	traced := peers.traced(env, seal.Point)
	awaitsSeal := func(r *Result) bool {
		return r.State.Above(seal.Point) && !r.State.Above(state.State.Point) || r.State.Position > traced && sealCovers(seal, r.State)
	}
	if awaitsSeal(&c.results[0]) && c.results[0].Intact() {
		return
	}
	if !c.signed(env, seal.AppliedState) || !env.validSeal(seal) {
		return
	}
	mayAnswer := !c.alarmed(env, mark, log) && !log.overflows(env, seal) && seal.Epoch == log.tip().Epoch
	c.results = slices.DeleteFunc(c.results, func(result Result) bool {
		intact := result.Intact()
		switch {
		case intact && awaitsSeal(&result):
			return false
		case intact && mayAnswer && sealCovers(seal, result.State):
			env.emit(Answer{Result: result, Seal: *seal})
		default:
			failResult(env, result)
		}
		return true
	})
}

// sealCovers reports whether a seal is on a state, or on a later state of the same epoch.
// Each root covers the roots before it, so the later seal vouches for the earlier state.
func sealCovers(seal *Seal, state AppliedState) bool {
	earlier := state.Position < seal.Position && state.Epoch == seal.Epoch && !state.Above(seal.Point)
	return earlier || state == seal.AppliedState
}
