package consensus

import . "github.com/keelhaul/keelhaul/internal/consensus/protocol"

// What a leader puts in an entry besides batches: admissions and checkpoints.
//
// Checkpoints are taken through the log, in two steps. The leader orders a checkpoint, and every
// replica saves its state after that entry, so all save the same bytes. When a majority has
// signed for the checkpoint's root, the leader names it as the base, and the log below may go.

// pacing is the part of the leadership that times checkpoints, and holds back batches.
type pacing struct {
	// sinceOrder is the time since the leader last ordered a checkpoint or saw one being
	// written. sinceSaved is the time for which a majority has held that checkpoint.
	sinceOrder, sinceSaved ticks
	// applyLag is how long a majority has been taking to apply the position awaited.
	applyLag ticks
	awaited  uint64
	// runStart is the last entry with batches that was not queued.
	runStart uint64
}

// These count log in units of [applier.checkpointWeight].
const (
	// patientBacklog is how much log may gather while a minority is saving or fetching a checkpoint.
	patientBacklog = 4
	// maxBacklog is how much log may gather before the leader orders no more batches.
	maxBacklog = 12
	// costlySave is how much a checkpoint must write to count as costly, as it does when
	// writes are spread evenly over a large state.
	costlySave = 6
)

// busyTickBytes is about how much a group logs in a tick at 50,000 operations a second.
const busyTickBytes = 128 << 10

func (l *leadership) tickPacing(env *environment, peers *peerTable, log *chainLog, state *applier) {
	committed := log.committed().Position
	l.sinceOrder.up()
	l.applyLag.up()
	l.awaited = min(l.awaited, committed)
	if state.majorityApplied(env, peers, l.awaited) {
		l.applyLag, l.awaited = 0, committed
	}
}

// roomForBatches reports whether the group keeps up with applying its log, and with trimming it. Batches that
// are ordered faster are applied after their clients have given up and sent them again. So they wait outside the log.
func (l *leadership) roomForBatches(env *environment, state *applier, e *Entry) bool {
	return l.applyLag < oneSecond/2 && state.roomInLog(env, e) && !nearTheLine(&env.clock, &state.State, lineMargin)
}

func (a *applier) roomInLog(env *environment, e *Entry) bool {
	return e.Position-e.Base.Position < uint64(env.Log) && a.weight(env, e) < maxBacklog*a.checkpointWeight(env)
}

// markQueued makes an entry part of the current run, until a majority has applied that run's first entry.
// A leader cannot tell what a batch will cost, and commits hundreds of entries before applyLag shows that
// they are slow. A run's entries share one limit on work, and at most two runs wait to be applied.
func (l *leadership) markQueued(env *environment, peers *peerTable, state *applier, e *Entry) {
	l.runStart = min(l.runStart, e.Position-1)
	if e.Queued = !state.majorityApplied(env, peers, l.runStart); !e.Queued && len(e.Batches) > 0 {
		l.runStart = e.Position
	}
}

// admit puts a new incarnation in an entry's roster, once the incarnation has promised the leader's
// ballot and its log has reached an entry of that ballot. A replica that loses its mark, or whose
// machine boots, may have forgotten its promises, so it has no vote until it sees this entry
// committed.
//
// The change is a compare-and-swap on the holder that the newcomer's own log shows, so that a late
// message from a dead incarnation cannot evict its successor. An entry admits one replica at most,
// so that no corruption of the leader's memory can unseat a majority at once.
func admit(env *environment, peers *peerTable, e *Entry) {
	for seat := range peers.newcomers(env, e.Certificate.Ballot).Each() {
		s := &peers.seats[seat].status
		if s.Incarnation != e.Roster[seat] && s.Tip.Roster[seat] == e.Roster[seat] {
			e.Roster[seat] = s.Incarnation
			e.Founders &^= 1 << seat
			return
		}
	}
}

// newcomers returns the live members that have no vote, but have promised a ballot and reached one of its entries.
func (t *peerTable) newcomers(env *environment, ballot Ballot) Seats {
	return t.among(t.standbys(env)|t.live(env)&t.present(env), func(seat Seat, p *peer) bool {
		s, vote := &p.status, &p.vote
		hasPromised := vote.Incarnation == s.Incarnation && vote.Promise == ballot
		caughtUp := s.Condition == Whole && s.Tip.Certificate.Ballot == ballot
		return !vote.Counts && !s.Voter && hasPromised && caughtUp && t.vote(env, seat) != nil
	})
}

// awaitsAdmission reports whether a newcomer has yet to see the entry that admits it committed. The majority that it
// hears includes itself, so it may hear too few voters. A link with a long queue could not bear their votes.
func (p *peer) awaitsAdmission(seat Seat, tip *Entry) bool {
	admitted := p.status.Incarnation == tip.Roster[seat] && !tip.Founders.Has(seat)
	return admitted && !p.status.Voter && p.silence < leaderTimeout && p.delay <= relayDelay
}

// backlogReaches reports whether so much log has come since the last checkpoint was ordered.
func backlogReaches(env *environment, state *applier, e *Entry, backlog uint64) bool {
	return state.weight(env, e) >= backlog*state.checkpointWeight(env) || e.Position-e.Saving >= uint64(env.Log/4)
}

// resetsAboveBase reports whether an epoch has opened between an entry's base and the entry. A salvage
// of that base could not always replay the epoch's writes: see kv/salvage.go. The empty state needs none, since it cannot be damaged.
func (l *chainLog) resetsAboveBase(e *Entry) bool {
	first := l.at(e.Base.Position + 1)
	return e.Base.Position > 0 && first != nil && (first.Resets() || first.Epoch != e.Epoch)
}

// orderCheckpoint has every replica save its state after this entry, if a checkpoint is due.
// There is one checkpoint at a time, but an order that came to nothing is repeated.
func (l *leadership) orderCheckpoint(env *environment, peers *peerTable, held *checkpoints, log *chainLog, state *applier, e *Entry) {
	present := peers.present(env)
	busy := present & peers.where(env, func(_ Seat, p *peer) bool { return p.status.Busy })
	var due bool
	var carried uint64
	switch {
	case e.Saving <= e.Base.Position: // the last checkpoint has become the base
		// A new save replaces an unfinished one, and has more to write. So a replica that was late
		// once would never finish another, unless it is waited for. And a checkpoint that is costly
		// to write costs a replica that is fetching the state more than the replay that it spares.
		fetching := peers.among(present|peers.standbys(env), func(_ Seat, p *peer) bool {
			return p.status.Condition != Starting && p.status.Tip.Position < e.Base.Position
		})
		backlog := uint64(1)
		costly := fetching != 0 && held.LastSave > costlySave*state.checkpointWeight(env)
		if busy != 0 || costly {
			backlog = patientBacklog
		}
		// In a quiet group no backlog gathers, so the checkpoint after a reset waits only for what will end.
		saving := busy & peers.where(env, func(_ Seat, p *peer) bool { return !p.status.SaveStalled })
		afterReset := saving == 0 && !costly && log.resetsAboveBase(e)
		due = backlogReaches(env, state, e, backlog) || afterReset || peers.needCheckpoint(env) && l.sinceOrder > progressTimeout
	case env.isMajority(busy) || !state.majorityApplied(env, peers, e.Saving): // the checkpoint is on its way
		l.sinceOrder = 0
	default:
		// If no majority can save without a slow replica, a new order would only make that replica begin
		// again. It would also restart the backlog, which is what holds the writes back for it.
		// That holds for a save that has stalled too, or the log would fill the disks that work.
		saved := peers.where(env, func(_ Seat, p *peer) bool { return p.status.Saved.Position == e.Saving })
		needed := !env.isMajority(present&^busy) && env.isMajority(busy|saved)
		due = l.sinceOrder > progressTimeout && (busy == 0 || !needed && l.sinceOrder > saveTimeout || l.sinceOrder >= maxTicks)
		// In the end it is repeated, in case only memory has stalled the save. That makes no room.
		if !env.isMajority(present & peers.where(env, func(_ Seat, p *peer) bool { return !p.status.SaveStalled })) {
			carried = e.Weight
		}
	}
	if due {
		e.Saving, e.Weight, l.sinceOrder = e.Position, carried, 0
	}
}

// nameBase makes a checkpoint that a majority holds the entry's base, which lets the log be trimmed. A replica
// that is behind the base has to fetch a checkpoint in place of a log, so stragglers are given some time.
func (l *leadership) nameBase(env *environment, peers *peerTable, log *chainLog, state *applier, e *Entry) {
	if e.Saving <= e.Base.Position {
		l.sinceSaved = 0
		return
	}
	saved, holders := newestSaved(env, peers, log)
	if holders == 0 {
		l.sinceSaved = 0
		return
	}
	l.sinceOrder = 0
	l.sinceSaved.up()
	// A replica loses nothing if it has the log up to the checkpoint, or is behind the old base already.
	unharmed := holders | peers.among(peers.present(env)|peers.standbys(env), func(_ Seat, p *peer) bool {
		return p.status.Condition != Starting && (p.status.Tip.Position > saved.Position || max(p.latest.Position, p.status.Head.Position) < e.Base.Position)
	})
	harmed := (env.all() | peers.standbys(env)) &^ unharmed
	spare := spareLog(env, peers, log, state, e, harmed)
	grace := max(stragglerGrace, ticks(spare/busyTickBytes))
	full := e.Position-e.Base.Position >= uint64(env.Log) // writes must not wait for the stragglers
	if harmed == 0 || full || l.sinceSaved > grace || backlogReaches(env, state, e, max(spare/state.checkpointWeight(env), 1)) {
		e.Base = saved
	}
}

// spareLog returns how many bytes of log may gather for the sake of some replicas. A few seconds of writes change
// chunks that are ten times their size, so under load a replica that has to fetch a checkpoint takes minutes to catch up.
func spareLog(env *environment, peers *peerTable, log *chainLog, state *applier, e *Entry, behind Seats) uint64 {
	couldUse := peers.among(behind, func(_ Seat, p *peer) bool {
		has := max(p.latest.Position, p.status.Head.Position)
		return e.Base.Position <= has && has < e.Saving
	})
	if couldUse == 0 || peers.needCheckpoint(env) || log.resetsAboveBase(e) {
		return 0
	}
	return min(env.SpareLog, state.Size, overgrownBacklog*state.checkpointWeight(env))
}

func (t *peerTable) needCheckpoint(env *environment) bool {
	return t.among(t.present(env), func(_ Seat, p *peer) bool { return p.status.NeedsCheckpoint }) != 0
}

// newestSaved returns the checkpoint that was last ordered and the seats that hold it, if a majority has signed for one root.
func newestSaved(env *environment, peers *peerTable, log *chainLog) (Checkpoint, Seats) {
	ordered := log.at(log.tip().Saving)
	if ordered == nil {
		return Checkpoint{}, 0
	}
	for seat := range env.seats() {
		c := peers.seats[seat].status.Saved
		if c.Position != ordered.Position || c.Entry != ordered.Hash {
			continue
		}
		holders := peers.where(env, func(seat Seat, p *peer) bool { return env.Signer.VerifiesHolding(seat, c, p.status.Holding) })
		if env.isMajority(holders) {
			return c, holders
		}
	}
	return Checkpoint{}, 0
}
