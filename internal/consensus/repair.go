package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// onRecovered starts the node from what its disk holds.
func (n *Node) onRecovered(found *Recovered) {
	env := &n.env
	if taken := n.mark.recover(env, found); !taken {
		return
	}
	n.peers.clearOwnVote(env)
	n.checkpoints.onRecovered()
	n.landmarks.recover(env, found.Landmarks)
	// The mark file may be lost or old while the data is not. The copy in the log then
	// says which checkpoint the log starts from, and how much of the log was sealed.
	if env.Signer.Owns(&found.Copy) {
		if found.Copy.Anchor.Position > n.mark.Anchor.Position {
			n.mark.setAnchor(env, found.Copy.Anchor)
		}
		n.onSeal(&found.Copy.Seal)
	}
	for _, e := range n.log.recover(env, &n.mark, found.Entries) {
		n.promise(&e.Certificate)
	}
	n.leader.suspect()
}

// learn adds an entry, from any replica, if the entry ranks above the tip. An entry that follows a
// reset which may have lost writes is ignored until this replica knows what its own disk holds. The
// disk may have history that the reset lacked, which must then force another reset or be saved for
// export. The mark alone does not tell, since it may belong with other data.
func (n *Node) learn(e *Entry) {
	informed := n.checkpoints.reported || e.Lineage == n.mark.Head.Lineage && !n.log.hasOnlyOthers(e.Lineage)
	if informed && e.Point().Above(n.log.tip().Point()) && !n.overtaken(e) {
		n.addEntry(e)
	}
}

// addEntry returns an entry's item, or nil if the log does not take the entry. Its ballot is promised.
func (n *Node) addEntry(e *Entry) *item {
	it, added := n.log.add(&n.env, &n.mark, &n.checkpoints, e)
	if added {
		n.promise(&e.Certificate)
	}
	return it
}

// catchUp extends the chain as far as it can, and fetches what is missing for a better log.
func (n *Node) catchUp(ticked bool) {
	env := &n.env
	if !n.checkpoints.reported {
		return
	}
	turn := n.log.reviewTurn(env, ticked)
	if ticked {
		n.learn(&n.mark.Head) // the mark's head is wanted even if no peer mentions it
		n.log.reconsider(&n.checkpoints)
	}
	if n.log.reviewDue(env, turn) {
		n.reviewLog()
	} else if ticked && len(n.log.unlinked) > env.ManyUnlinked {
		n.log.fillNewest(env, &n.inbox)
	}
	if trimmed := n.log.trimToBase(env, &n.checkpoints); trimmed {
		n.mark.setAnchor(env, n.log.anchor)
	}
	if trimmed := n.log.trimToSaved(env, &n.checkpoints, n.mark.Saved, n.applier.checkpointWeight(env)); trimmed {
		n.mark.setAnchor(env, n.log.anchor)
	}
	if len(n.log.gaps) > 0 && !n.log.backlogged(env) {
		n.log.onRequested(n.fetcher.fetch(n.fetchView()))
		if ticked && env.beat%statusInterval == 0 {
			n.fetchView().splitGap()
		}
	}
	if ticked {
		n.retainCheckpoints()
	}
}

// reviewLog links the unlinked items that it can, and finds out what is missing for the rest.
func (n *Node) reviewLog() {
	env, mark := &n.env, &n.mark
	wasWhole, guard := n.log.whole(mark), sealGuard{env, n.guardedSeal(), &mark.Head, n.canDoWithout}
	if extended := n.log.extend(env, mark, &n.checkpoints, &n.inbox, &guard); extended {
		mark.setAnchor(env, n.log.anchor)
	}
	if n.log.contradictsSeal(guard.seal) { // the next load would forget it
		n.onSeal(guard.seal)
	}
	n.log.findMissing(mark, &n.checkpoints, n.resets.decision != Elect)
	if !wasWhole && n.log.whole(mark) && mark.listening.done {
		env.notify(NoticeHolesFilled, "whole through %v", n.log.tip().Point())
	}
	if best := n.log.best(); best.Epoch > n.log.tip().Epoch && !n.canDoWithout(best) {
		n.log.unlinkIfObsolete(&n.checkpoints)
	}
}

// onFetched takes records from a peer, or from this replica's own disk.
func (n *Node) onFetched(from Seat, reply *Fetched) {
	env := &n.env
	fromPeer := from != env.self()
	if fromPeer && n.log.backlogged(env) {
		return // records that there is no room for must not pass for a refusal
	}
	var took ticks
	var overtaken Seats
	if fromPeer {
		took, overtaken = n.log.onAnswered(from, reply)
	}
	n.fetcher.onFetched(from, reply, took, overtaken)
	if fromPeer && took == 0 && isLarge(reply) {
		n.log.onRepeatedAnswer(n.fetcher.patience())
	}
	for i := range reply.Records {
		record := &reply.Records[i]
		if !record.Intact() || !fromPeer && n.log.find(record.Position, record.Hash) == nil {
			continue
		}
		if it := n.addEntry(&record.Entry); it != nil {
			n.log.onFetchedRecord(env, it, record.Bodies)
		}
	}
	if fromPeer {
		n.log.hurryReview(reply)
	} else {
		n.applier.onReread()
	}
}

// onFetchedPart takes late batches from a peer, as if they had come from their origins.
func (n *Node) onFetchedPart(reply *Fetched) {
	if n.log.backlogged(&n.env) {
		return
	}
	n.fetcher.onFetchedPart(reply)
	for i := range reply.Records {
		record := &reply.Records[i]
		n.learn(&record.Entry)
		for j := range record.Bodies {
			n.onBatch(&record.Bodies[j])
		}
	}
	n.log.hurryReview(reply)
}

func (n *Node) onCheckpointReport(report CheckpointReport) {
	env, mark, held := &n.env, &n.mark, &n.checkpoints
	if report.Presumed && !presume(env, mark, held, &n.log, n.resets.decision, &report) {
		return
	}
	if changed := held.onReport(report); changed {
		n.log.requestReview()
	}
	// The first report on the anchor ends the reading of the disk: the log can now be put on its checkpoint.
	if mark.recovered() && !held.reported && held.learnOfAnchor(env, &mark.Mark, n.log.withStranded(n.log.strays(mark, held), mark, held)) {
		n.reviewLog()
		// A new group's first mark may be installed without a log, and names only its own entry.
		if !n.log.whole(mark) && mark.Head.Position != 1 {
			env.notify(NoticeRecordLost, "its disk does not reach its mark, at %v", mark.Head.Point())
		}
	}
	if !held.holds(n.log.anchor) && !n.mayAwaitRepair() {
		env.notify(NoticeAnchorLost, "the checkpoint at position %d", n.log.anchor.Position)
		if anchor := n.log.anchor; held.holdsPartOf(anchor) { // see withStranded
			env.emit(FindCheckpoint{Root: anchor.Root, Strays: roots([]Checkpoint{anchor})})
		}
		n.log.unlinkFrom(0)
		n.undo()
		env.emit(Save{}) // most of what the disk has lost is still in memory
	}
}

// mayAwaitRepair reports whether the log may go on using a damaged anchor while the anchor is
// repaired, for at most anchorRepairTimeout. Otherwise the anchor counts as lost, and the whole chain
// is unlinked. Waiting is as safe as finding the damage a little later, and lets a group go on serving
// while all its disks are being repaired.
func (n *Node) mayAwaitRepair() bool {
	// A replica that has no state loaded, and is refused the missing blobs, had better fetch a newer checkpoint.
	repairLikely := n.leaderHeard() && !n.checkpoints.stuck(n.log.anchor)
	return n.checkpoints.repairing < anchorRepairTimeout && (n.applier.loaded() || repairLikely) && n.resets.decision <= Elect
}

// retainCheckpoints tells the checkpointer which checkpoints to keep, and which to fetch.
func (n *Node) retainCheckpoints() {
	env, mark, held, log := &n.env, &n.mark, &n.checkpoints, &n.log
	base, working := log.tip().Base, n.sources()
	finishes := persistenceOf(env, &n.peers, mark, held, log, &n.applier).finishes
	// Nothing is cleaned away while it might belong to a checkpoint that is kept.
	unlessSkipped := func(c Checkpoint) Checkpoint {
		if finishes && !held.holds(c) {
			return mark.Saved
		}
		return c
	}
	keep := []Checkpoint{
		log.anchor, unlessSkipped(base), unlessSkipped(mark.Head.Base), mark.Anchor, mark.Saved,
		mark.syncedAnchor, mark.writingAnchor, mark.syncedSaved, n.leadership.salvaged,
	}
	for _, history := range log.superseded {
		keep = append(keep, history.Anchor)
	}
	for _, state := range n.strandedStates() {
		keep = append(keep, state.Checkpoint())
	}
	var want []Checkpoint
	if damaged := held.tickRepair(env, log.anchor); damaged {
		want = append(want, log.anchor)
	}
	if offer, found := n.bestOffer(); found {
		want = append(want, offer.Checkpoint())
	}
	// A replica whose disk is dead never refuses, and to give a choice up takes no proof.
	started := n.peers.among(working, func(_ Seat, p *peer) bool { return p.status.Condition != Starting })
	want = append(want, held.chooseTargets(log.wants, log.hasUnfillableGap(env, working&started))...)
	if savepoint, found := n.damagedSavepoint(); found {
		want = append(want, savepoint)
	}
	// A replica makes its own checkpoints. It fetches the base only if it cannot, or if its own would be wrong.
	if !held.holds(base) && (n.applier.cannotMake(held, log, base) && !finishes || n.confirmer.divergence.replayFailed()) {
		want = append(want, base)
	}
	// Requests to a dead disk would fill the window of a refill, which a working majority can serve.
	if len(log.wants) > 0 && n.leaderHeard() {
		working &= started
	}
	// Replicas that wait for their files count as hung, and yet each may have what the other cannot read. Or it offers its state.
	if mark.diskErrors || n.awaitsOffer() {
		working |= n.peers.present(env)
	}
	var current *Entry
	if tip := log.tip(); mark.Voter && n.leaderHeard() && tip.Certificate.Ballot == mark.promised() && log.committed().Ballot == mark.promised() {
		current = tip
	}
	held.retain(env, working, keep, want, n.leadership.salvaging, current, vouched(env, &n.peers, &n.applier, &n.confirmer))
}

// A seal that the log contradicts reveals a rollback that no other check catches, as when every disk
// is replaced by an older copy. A replica that was absent may bring that seal, and so may a client.
// Only a seal counts as evidence, since it takes a majority to make a seal. A seal causes at most one
// reset, since afterwards the seal belongs to an earlier epoch.

// onSeal learns what it can from a seal, whoever brought it.
func (n *Node) onSeal(s *Seal) {
	env, mark, log := &n.env, &n.mark, &n.log
	// The replicas that sealed an overflowing index may have moved on, and will not help to seal it again.
	if log.overflows(env, s) && !log.endsEpoch(env, &mark.Seal) && env.validSeal(s) {
		mark.setSeal(env, s)
	}
	switch it := log.at(s.Position); {
	case !mark.recovered() || s.Position == 0:
	case log.contradictsSeal(s):
		if !log.contradictsSeal(&mark.Seal) && env.validSeal(s) {
			env.notify(NoticeRollback, "the log lacks %v of epoch %d", s.Point, s.Epoch)
			mark.setSeal(env, s)
		}
	case s.Above(log.tip().Point()):
		n.confirmer.onSealAhead(env, s)
	case it == nil || it.Point() != s.Point:
	case s.Position > log.committed().Position && env.validSeal(s):
		n.commitThrough(it)
	}
}

// tickSeals judges the seals that are kept against the log as it is now, and puts the latest seal in the mark.
func (n *Node) tickSeals() {
	env, mark := &n.env, &n.mark
	own := mark.Seal
	if own != (Seal{}) && !env.validSeal(&own) {
		own = Seal{}
		mark.setSeal(env, &own)
	}
	ahead := n.confirmer.takeAhead()
	n.onSeal(&ahead)
	n.onSeal(&own)
	n.markSeal(&n.confirmer.confirmed)
}

// markSeal puts a seal on one of this replica's own states in the mark, unless the mark has a later one, or evidence.
func (n *Node) markSeal(confirmed *Seal) {
	env, mark := &n.env, &n.mark
	newer := confirmed.Position != 0 && confirmed.AppliedState != mark.Seal.AppliedState && !mark.Seal.Above(confirmed.Point)
	if newer && !n.log.endsEpoch(env, &mark.Seal) && !n.confirmer.divergence.belied.holds(env, &n.log) {
		mark.advanceSeal(env, confirmed)
	}
}
