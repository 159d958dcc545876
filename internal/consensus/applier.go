package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// applier feeds the state machine, and keeps its last report.
//
// Invariant: the state is the anchor with the chain applied, up to some point.
// Restored: a state that is corrupt, off the chain or outvoted is loaded from the anchor
// again, and the log is replayed. So corruption of the state in memory, on any number of
// replicas, loses nothing. The other fields are overwritten by the report at each tick.
type applier struct {
	Progress
	// requestedLoad names the last [Load]. A report with another LoadID is stale.
	requestedLoad Nonce
	// fed is the last position sent to the state machine, and idle the time for which it has been reporting
	// without applying one. reported is set if it has reported since the last tick.
	fed      uint64
	idle     ticks
	reported bool
	// rereadTimer delays the next read of records from disk, and reloadTimer the next load.
	rereadTimer, reloadTimer ticks
	// sinceSave is the time since the state machine began its last checkpoint.
	sinceSave ticks
	// wrong is set when the state must be loaded again.
	wrong bool
}

// loadAnswered reports whether the state machine has reported on the last load.
func (a *applier) loadAnswered() bool { return a.LoadID == a.requestedLoad }

func (a *applier) loaded() bool { return a.loadAnswered() && a.Loaded && !a.wrong }

// onChain reports whether the state is loaded, and is that of an entry of the chain.
func (a *applier) onChain(log *chainLog) bool {
	return a.loaded() && log.has(a.State.Position, a.State.Hash)
}

// onProgress takes the state machine's report, unless it is stale. unloaded is set if
// the state machine has found its own state corrupt, so that its results must be discarded.
func (a *applier) onProgress(env *environment, mark *markState, log *chainLog, p *Progress) (taken, unloaded bool) {
	if a.requestedLoad == 0 {
		// The node has restarted, and has forgotten the last root, by which it could tell that the
		// state had changed without an entry. In a group of one no peer can tell it that either.
		a.requestedLoad, a.LoadID, a.wrong = p.LoadID, p.LoadID, env.majority() == 1
	}
	if p.LoadID != a.requestedLoad && a.loadAnswered() {
		a.wrong, a.Loaded = true, false
	}
	if p.LoadID != a.requestedLoad || !mark.recovered() {
		return false, false
	}
	switch {
	case !a.loaded():
	case !p.Loaded:
		env.notify(NoticeStateDamaged, "at position %d", a.State.Position)
		unloaded = true
	case !canFollow(p, a.State):
		env.notify(NoticeStateDamaged, "it changed by itself at position %d", a.State.Position)
		a.wrong = true
	case p.State.Checkpoint() != p.Origin && mislabelled(log, p.State): // a state that has just been loaded has no ballot
		env.notify(NoticeStateDamaged, "its stamp is not that of the entry at position %d", p.State.Position)
		a.wrong = true
	}
	if p.State != a.State {
		a.idle = 0
	}
	if p.Saved != a.Saved {
		a.sinceSave = 0
	}
	a.Progress = *p
	a.Results, a.reported = nil, true
	return true, unloaded
}

// canFollow reports whether a report can come after a state of the same load. A state
// never goes back, and changes only by applying an entry.
func canFollow(p *Progress, last AppliedState) bool {
	if p.State.Position == last.Position+1 && p.Before != last.Root {
		return false
	}
	return p.State.Position > last.Position || p.State == last
}

// mislabelled reports whether a state names an entry of the chain, but with another ballot
// or epoch. Such a state would never be confirmed, and so would never be outvoted.
func mislabelled(log *chainLog, state AppliedState) bool {
	it := log.at(state.Position)
	return it != nil && it.Hash == state.Hash && (it.Point() != state.Point || it.Epoch != state.Epoch)
}

// savedLatest reports whether the state is that of the checkpoint which the log last ordered. Only
// the state's own root is ever compared with other replicas', so a checkpoint is believed only then.
// A state that is known to be wrong runs on until it is loaded again. If it became the base, no replay would meet the seal that refutes it.
func (a *applier) savedLatest(log *chainLog) bool {
	saved := a.Saved
	return a.loaded() && saved == a.State.Checkpoint() && saved.Position >= log.tip().Saving && log.has(saved.Position, saved.Entry)
}

// feed sends the state machine the committed records, at most a window ahead of what it has
// applied. It has sent the positions after from, through to.
func (a *applier) feed(env *environment, log *chainLog, save persistence) (from, to uint64) {
	committed, applied, window := log.committed(), a.State.Position, uint64(env.Window)
	if a.fed-applied > window {
		a.fed = applied
	}
	for from = a.fed; a.fed < committed.Position && a.fed-applied < window; a.fed++ {
		it := log.at(a.fed + 1)
		switch {
		case it == nil:
			return from, a.fed
		case it.Reset.Salvaged && it.Base == log.anchor && !a.isOrWas(it.Base):
			a.wrong = true // the new epoch goes on from a checkpoint that this state does not lead to
			return from, a.fed
		case !it.cached():
			a.reread(env, log, a.fed+1)
			return from, a.fed
		}
		env.emit(Apply{
			Record: it.Record, Outdated: it.Position < log.tip().Base.Position || save.finishes,
			Replayed: committed.Position-it.Position > 4*window, Persists: save.lags,
		})
	}
	return from, a.fed
}

// isOrWas reports whether the state equals a checkpoint, or was loaded from it.
func (a *applier) isOrWas(c Checkpoint) bool { return a.Origin == c || a.State.Root == c.Root }

// reread asks the disk for a window of records, from a position on.
func (a *applier) reread(env *environment, log *chainLog, from uint64) {
	if a.rereadTimer > 0 {
		return
	}
	a.rereadTimer = rereadTimeout
	request := ReadRecords{To: env.self()}
	for position := from; position < from+uint64(env.Window) && log.at(position) != nil; position++ {
		request.Records = append(request.Records, log.at(position).Record)
	}
	env.emit(request)
}

func (a *applier) onReread() { a.rereadTimer = 0 }

// refeed has the entries after the state sent again.
func (a *applier) refeed() { a.fed = a.State.Position }

// discardState has the state loaded again.
func (a *applier) discardState() { a.wrong = true }

// beginLoad forgets the state and names a new load, unless the last load was too recent.
func (a *applier) beginLoad(env *environment) bool {
	if a.reloadTimer > 0 {
		return false
	}
	*a = applier{requestedLoad: env.nonce(), reloadTimer: reloadInterval}
	return true
}

// tick sends entries again if the state machine has applied none for a while, since mail
// may be dropped. A state machine that is silent is busy, and copies would only pile up in its
// mailbox. tick reports whether the request to load is to be sent again.
func (a *applier) tick() (repeatLoad bool) {
	a.rereadTimer.down(rereadTimeout)
	a.reloadTimer.down(reloadInterval)
	a.sinceSave.up()
	if !a.reported && a.loadAnswered() {
		return false
	}
	a.idle, a.reported = (a.idle+1)%refeedInterval, false
	if a.idle != 0 {
		return false
	}
	a.refeed()
	return !a.loadAnswered()
}

// checkpointWeight is how many bytes of log come between two checkpoints. Less log is replayed
// sooner after a restart. More log lets a checkpoint write each hot chunk once for many changes.
func (a *applier) checkpointWeight(env *environment) uint64 {
	return max(env.SaveBytes, min(a.Size, 1<<40)/20)
}

// weight is the bytes of log from the last order of a checkpoint to an entry. If that log has been
// costly to apply it weighs more, since a restart must do the work again.
func (a *applier) weight(env *environment, e *Entry) uint64 {
	if a.State.Position < e.Saving {
		return e.Weight
	}
	return max(e.Weight, min(a.Work/(SaveWork/16), 1<<16)*(min(a.checkpointWeight(env), 2*env.SaveBytes)/16))
}

// majorityApplied reports whether a majority has applied a position. The leader's own
// seal cannot tell that, since the leader has none while its own state is wrong.
func (a *applier) majorityApplied(env *environment, peers *peerTable, position uint64) bool {
	return env.isMajority(peers.where(env, func(seat Seat, p *peer) bool {
		return p.latest.Position >= position || seat == env.self() && a.State.Position >= position
	}))
}

// cannotMake reports whether this replica will not make a checkpoint itself in good time: it has
// passed that position without saving, or it has not even reached the checkpoint before.
func (a *applier) cannotMake(held *checkpoints, log *chainLog, c Checkpoint) bool {
	// A replica that skipped the checkpoint, to finish the save that is now its anchor, will make the next.
	skipped := a.Saved == log.anchor && 0 < a.Saved.Position && a.Saved.Position < c.Position
	failed := a.State.Position > c.Position && !held.Busy && a.sinceSave > saveStartTimeout && !skipped
	ordered := log.at(c.Position)
	return failed || ordered != nil && max(log.anchor.Position, a.State.Position) < ordered.Base.Position
}

// refuted reports whether anybody has a seal on another state at the same entry. Without
// a log nothing else compares the two, and a reset would make the wrong values the group's.
func (a *applier) refuted(env *environment, peers *peerTable, mark *markState) bool {
	return a.refutation(env, peers, mark) != nil
}

// refutation returns such a seal, or nil.
func (a *applier) refutation(env *environment, peers *peerTable, mark *markState) *Seal {
	refutes := func(s *Seal) bool { return s.Point == a.State.Point && s.Root != a.State.Root && env.validSeal(s) }
	if refutes(&mark.Seal) {
		return &mark.Seal
	}
	for seat := range env.seats() {
		status := &peers.seats[seat].status
		for _, seal := range [...]*Seal{&status.Seal, &status.Ahead} {
			if refutes(seal) {
				return seal
			}
		}
	}
	return nil
}

// betterThanRemains reports whether this replica's own whole state loses fewer bytes than
// what survives of a later checkpoint, once the state machine has compared them. A reset
// goes on from one or the other, since a mixture would be a state that never existed.
func (a *applier) betterThanRemains(env *environment, held *checkpoints, log *chainLog, c Checkpoint) (better, known bool) {
	switch {
	case len(log.chain) == 0 || log.tip().Epoch != log.best().Epoch || a.loaded() && !a.onChain(log):
		return false, true // it has no state of that epoch to offer
	case !a.loaded() || a.State.Position < log.committed().Position:
		return false, false
	}
	question := Compare{Root: c.Root, Surviving: held.remains(c).Surviving, Position: a.State.Position}
	if a.Compared != question && env.beat%salvageInterval == 0 {
		env.emit(question)
	}
	return a.Better, a.Compared == question
}
