package consensus

import (
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// The path of a request, in order. A write is a batch (onSubmit), which the leader names in an
// entry (propose). Each replica stores the entry (writeToDisk) and votes (onWritten). Each counts
// the votes (commit), applies the entry (feedStateMachine) and confirms the new state (onProgress).
// When a majority has confirmed the same state (onConfirmation), the confirmer releases the reply.
// A replica that keeps up applies and confirms sooner, while it stores the entry: see tentative.go.
// A read skips the log (advanceReads), and then waits for a seal like a write.

func (n *Node) onSubmit(s Submit) {
	env := &n.env
	switch {
	case !s.ReadOnly && n.outbox.isRepeat(s.Ticket):
	case !n.accepting():
		env.emit(Failure{Ticket: s.Ticket, Refused: true})
	case s.ReadOnly:
		n.reads.add(env, s)
	default:
		if batch := n.outbox.add(env, &n.log, s); batch != nil {
			n.onBatch(batch)
			env.send(env.everyone(), batch)
		}
	}
}

func (n *Node) onBatch(batch *Batch) {
	if isNew := n.inbox.add(&n.env, batch); isNew {
		n.log.onBatchArrived()
	}
}

// propose makes the leader's next entry, if there is anything to put in it.
func (n *Node) propose(ticked bool) {
	env, tip := &n.env, n.log.tip()
	// The first entry of the ballot must have committed, and the pipeline must have room.
	if !n.leadership.hasToken() || n.log.committed().Ballot != n.mark.promised() || tip.Position-n.log.commit.Position >= uint64(env.Pipeline) {
		return
	}
	if !n.leadership.isLeader(env, &n.mark, &n.log) || n.log.backlogged(env) {
		return
	}
	e := n.log.successor(env, &n.mark, &n.checkpoints)
	var bodies []Batch
	if n.leadership.roomForBatches(env, &n.applier, e) && n.inbox.unordered(env, &n.peers, tip) {
		bodies = n.inbox.order(env, e)
	}
	n.leadership.markQueued(env, &n.peers, &n.applier, e)
	if ticked {
		admit(env, &n.peers, e)
		n.leadership.nameBase(env, &n.peers, &n.log, &n.applier, e)
		n.leadership.orderCheckpoint(env, &n.peers, &n.checkpoints, &n.log, &n.applier, e)
	}
	changes := len(bodies) > 0 || e.Roster != tip.Roster || e.Base != tip.Base || e.Saves()
	if changes && n.fit() && env.validEntry(tip) {
		n.appendEntry(e, bodies)
	}
}

// appendEntry signs a leader's entry and sends it. It does not wait for the leader's
// own disk, whose vote counts like any other.
func (n *Node) appendEntry(e *Entry, bodies []Batch) {
	env := &n.env
	settleHandovers(env, &n.peers, e)
	e.Rules, e.Sealed = format.Current, n.sealedBefore(e)
	env.Signer.SignEntry(e)
	n.leadership.onAppended(env, e)
	if it := n.addEntry(e); it != nil {
		n.log.fill(env, it, bodies)
		n.reviewLog()
	}
	// A leader sends only an entry whose batches it holds. Otherwise nobody might have them.
	if n.log.tip().Point() == e.Point() {
		env.send(env.everyone(), e)
	}
}

// writeToDisk writes the new records and then the mark. One write is in flight at a time, which batches them.
func (n *Node) writeToDisk(ticked bool) {
	env, mark := &n.env, &n.mark
	if mark.isWriting() {
		return
	}
	n.advanceHead()
	mark.note(env, n.log.best())
	if due := mark.writeDue(ticked) || len(n.log.unwritten) > 0; !due || !env.Signer.Owns(&mark.Mark) {
		return
	}
	// A write cannot be undone, so the mark and the log in memory are verified now, without waiting
	// for the audit.
	switch {
	case mark.Incarnation != mark.own || olderThanVote(&mark.Mark, n.peers.vote(env, env.self())):
		n.restart("the mark in memory is older than the one on disk")
	case !n.log.anchored(env, mark): // the anchor says what the disk may delete
		n.restart("the anchor is not the mark's")
	case !n.log.writesAllAbove(n.peers.own(env).vote.Head.Position):
		n.restart("a record of the log would not be written")
	default:
		write := n.log.nextWrite(mark)
		write.Mark = mark.beginWrite()
		env.emit(write)
	}
}

// advanceHead moves the mark's head up to the log's tip. The next write has every record
// that is not on disk yet, so the mark never names a record that is not there.
func (n *Node) advanceHead() {
	env, mark, tip := &n.env, &n.mark, n.log.tip()
	// A founder is a replica that a reset or a roll call put in the roster. A founder becomes a voter
	// by storing the entry, since there may be no voters left to commit the entry. But see notes.go.
	named := tip.Founders.Has(env.self()) && mark.inRoster(env, tip) && tip.Certificate.Ballot == mark.promised()
	founder := named && !mark.Voter && n.peers.hasNotes(env, tip)
	if advances := founder || tip.Above(&mark.Head); !advances || !n.log.whole(mark) || !env.validEntry(tip) {
		return
	}
	n.promise(&tip.Certificate)
	if mark.strangerTo(env, tip) && !n.log.has(mark.Head.Position, mark.Head.Hash) {
		env.notify(NoticeEvicted, "its history is not that of epoch %d", tip.Epoch)
		mark.becomeStranger(env)
		n.peers.clearOwnVote(env)
	}
	mark.setHead(env, tip)
	if founder {
		mark.becomeVoter(env, tip)
		env.notify(NoticeAdmitted, "a founder of ballot %v", mark.promised())
	}
}

// onWritten turns a mark that is now on disk into this replica's vote, and has the vote sent.
func (n *Node) onWritten(w *Write) {
	env := &n.env
	if current := n.mark.onWritten(env, &n.peers, &w.Mark); !current {
		return
	}
	n.log.onWritten(env, w, n.applier.fed)
	n.peers.setOwnVote(env, &w.Mark)
	n.peers.owe(env, env.everyone())
}

// commit commits the last entry of the promised ballot that a majority of voters has on disk.
func (n *Node) commit() {
	env, tip, known := &n.env, n.log.tip(), n.log.committed()
	// If the tip's roster disagrees with the mark on whether this replica is a voter, the votes are
	// counted even for entries known to be committed, because obeyRoster runs only after a count.
	seatSettled := n.mark.Voter == n.mark.inRoster(env, tip)
	if known == tip.Point() && seatSettled {
		return
	}
	heads := n.votes().acknowledged(func(vote *Vote) bool { return vote.Head.Position > known.Position || !seatSettled })
	if heads == nil {
		return
	}
	position := min(heads[len(heads)-env.majority()], tip.Position)
	it := n.log.at(position)
	if it == nil || it.Certificate.Ballot != n.mark.promised() || it.Position != position || !env.validEntry(tip) {
		return
	}
	n.commitThrough(it)
	n.obeyRoster(&it.Entry)
}

func (n *Node) commitThrough(it *item) {
	if moved := n.log.commitThrough(&n.env, it); moved {
		n.leadership.madeProgress()
		n.inbox.onCommitted(&it.Entry)
	}
}

// obeyRoster makes this replica a voter if a committed entry's roster names its incarnation. A voter
// that the roster does not name becomes a new incarnation. Nothing changes while the tip's roster
// disagrees with the committed entry's about this replica.
func (n *Node) obeyRoster(committed *Entry) {
	env, mark, tip := &n.env, &n.mark, n.log.tip()
	listed := mark.inRoster(env, committed)
	if listed == mark.Voter || listed != mark.inRoster(env, tip) || !n.log.whole(mark) {
		return
	}
	if !env.validEntry(committed) || !env.validEntry(tip) || !env.Signer.Owns(&mark.Mark) {
		return
	}
	if listed {
		env.notify(NoticeAdmitted, "at %v", committed.Point())
		mark.becomeVoter(env, tip)
		return
	}
	// Another incarnation held the seat meanwhile, and made promises that this replica knows nothing of.
	env.notify(NoticeEvicted, "at %v", committed.Point())
	mark.newIncarnation(env)
	n.peers.clearOwnVote(env)
}

// feedStateMachine gives the state machine what it needs next: a checkpoint to load, or committed entries.
func (n *Node) feedStateMachine() {
	var load bool
	switch state := &n.applier; {
	case !state.loadAnswered() || len(n.log.chain) == 0:
	case len(n.log.superseded) > 0 && state.Loaded && !state.onChain(&n.log): // it may have what the history will lack
	case !state.loaded():
		// If a newer checkpoint is being fetched, loading the old one would only delay it.
		load = len(n.log.wants) == 0 || !n.leaderHeard() || n.settled()
	case !state.onChain(&n.log):
		// Until the group has moved on, this state may be the best that a reset could save.
		load = n.log.committed().Ballot == n.mark.promised() && n.log.whole(&n.mark)
	default:
		save := persistenceOf(&n.env, &n.peers, &n.mark, &n.checkpoints, &n.log, state)
		from, to := state.feed(&n.env, &n.log, save)
		n.log.onFed(from, to)
		n.tentative.feed(&n.env, &n.mark, &n.log, state, from != to)
	}
	if load && n.applier.beginLoad(&n.env) {
		n.forgetResults()
		n.requestLoad()
	}
}

func (n *Node) requestLoad() {
	if !n.log.anchored(&n.env, &n.mark) {
		n.restart("the anchor is not the mark's")
	} else if len(n.log.chain) > 0 {
		n.env.emit(Load{LoadID: n.applier.requestedLoad, Checkpoint: n.log.anchor, Savepoint: n.savepoint(), Superseded: n.log.supersededEpoch()})
	}
}

// forgetResults withdraws all that the state machine has produced since it was last loaded.
func (n *Node) forgetResults() {
	n.tentative.giveUp()
	n.confirmer.forgetOwn(&n.env)
	n.reads.rerun()
}

// onProgress confirms the state machine's new state, and holds its results until that state is sealed.
func (n *Node) onProgress(p *Progress) {
	env, before := &n.env, n.applier.State
	taken, unloaded := n.applier.onProgress(env, &n.mark, &n.log, p)
	if !taken {
		return
	}
	if unloaded {
		n.forgetResults()
	}
	if p.Saved != n.mark.Saved && n.applier.savedLatest(&n.log) {
		n.mark.setSaved(env, p.Saved)
	}
	if !n.applier.onChain(&n.log) {
		return
	}
	if n.confirmer.aloneAndOffSeal(env, before) {
		n.discardState(NoticeStateDamaged, before.Position)
		return
	}
	if seal := n.applier.refutation(env, &n.peers, &n.mark); seal != nil && p.State != before && p.State.Epoch == n.log.best().Epoch {
		if discard := n.confirmer.onRefuted(env, seal, p.State); discard {
			n.discardState(NoticeOutvoted, p.State.Position)
			return
		}
		env.notify(NoticeBelied, "at %v", seal.Point)
	}
	if n.confirmer.mayConfirm(env, &n.mark, &n.log, p.State) {
		n.onOwnConfirmation(n.confirmer.sign(env, p.State))
	}
	for _, result := range p.Results {
		// A result without a ticket has the entry's changes, for watchers. Any other must be for a request of this replica's.
		switch {
		case result.State != p.State:
		case result.Ticket == 0 || n.outbox.remove(result.Ticket):
			n.confirmer.hold(result)
		default:
			n.reads.onResult(result)
		}
	}
	n.confirmer.boundResults(env)
}

func (n *Node) onOwnConfirmation(confirmation Confirmation) {
	n.peers.owe(&n.env, n.env.everyone())
	n.onConfirmation(n.env.self(), &confirmation)
}

func (n *Node) onConfirmation(from Seat, confirmation *Confirmation) {
	if outvoted := n.confirmer.tally(&n.env, from, confirmation); outvoted {
		n.discardState(NoticeOutvoted, confirmation.Position)
	}
}

// discardState has the state loaded again, because other replicas have a different state at this position.
func (n *Node) discardState(kind NoticeKind, position uint64) {
	n.env.notify(kind, "at position %d", position)
	n.forgetResults()
	n.applier.discardState()
	n.confirmer.onDiscarded(position, n.savepoint())
	if kind == NoticeOutvoted {
		n.confirmer.onOutvoted(&n.env)
	}
}

func (n *Node) tickConfirmations() {
	env, state := &n.env, n.applier.State
	n.confirmer.verifySeal(env)
	// In a group of one no peer repeats a confirmation, so the replica's own must make the seal again.
	if n.confirmer.confirmed.Position == 0 && n.confirmer.signed(env, state) {
		n.onConfirmation(env.self(), n.confirmer.own(env, state.Position))
	}
	if discard := n.confirmer.tickDivergence(env, &n.peers, &n.mark, &n.log, &n.applier); discard {
		n.discardState(NoticeSplit, state.Position)
	}
	n.tickDissent()
	if discard := n.confirmer.tickBelied(env, &n.peers, &n.log); discard {
		n.discardState(NoticeOutvoted, n.confirmer.divergence.belied.seal.Position)
	}
}

func (n *Node) advanceReads() {
	if len(n.reads.queries) == 0 {
		return
	}
	if n.reads.needsProbe() {
		n.reads.drawProbe(&n.env, &n.tentative)
		n.peers.owe(&n.env, n.env.everyone())
	}
	for _, result := range n.reads.advance(&n.env, n.votes(), &n.log, &n.applier, &n.tentative) {
		n.confirmer.hold(result)
		n.confirmer.boundResults(&n.env)
	}
}
