package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// To apply an entry only after its commit would cost a hop: one for the votes, and another for the confirmations.
// So a replica applies an entry tentatively while it stores it, and its vote and its confirmation leave together.
//
// The state machine's reports on such entries wait here, and no other part sees one before its entry is committed.
// So results, checkpoints, resets and the view know only of committed states. If the entry is replaced, or is
// slow to commit, the reports are dropped and the state machine undoes it.

// tentative has the reports on entries that are not known to be committed.
//
// Invariant: the reports are of one attempt, on the chain, and few.
// Restored: otherwise the attempt is given up at the next step. A report is checked before it is
// confirmed, and again when its entry commits, as if it had just arrived.
type tentative struct {
	// attempt names the entries that have been sent since the last undo, through the position sent.
	attempt Nonce
	sent    uint64
	reports []Progress
	// The commit point has been at committed, and behind the tip, for waited ticks.
	committed uint64
	waited    ticks
}

// feed sends the state machine the entries beyond the commit point, if it has been sent all the others.
// resend is set if it has just been sent some, since it ignored any that came before their turn.
func (t *tentative) feed(env *environment, mark *markState, log *chainLog, state *applier, resend bool) {
	committed, tip := log.committed(), log.tip()
	if resend || t.sent < committed.Position || t.sent > tip.Position {
		t.sent = committed.Position
	}
	if committed.Ballot != mark.promised() || committed.Ballot != tip.Certificate.Ballot || state.fed != committed.Position || t.stuck() {
		return
	}
	for ; t.sent-state.State.Position <= uint64(env.Pipeline); t.sent++ {
		it := log.at(t.sent + 1)
		if it == nil || !it.cached() || it.Saves() {
			return
		}
		if t.attempt == 0 {
			t.attempt = env.nonce()
		}
		env.emit(Apply{Record: it.Record, Attempt: t.attempt})
	}
}

// hold keeps a report on a tentative state. If that is left from an attempt which has been given up, it asks again for the undo.
func (t *tentative) hold(env *environment, state *applier, p *Progress) {
	switch n := len(t.reports); {
	case p.Attempt != t.attempt:
		t.settle(env, state)
	case n == 0 || t.reports[n-1].State != p.State || len(p.Results) > 0:
		t.reports = append(t.reports, *p)
	}
}

// take removes the oldest report, if it is of an entry on the chain, at or below a position.
func (t *tentative) take(log *chainLog, through uint64) (p Progress, ok bool) {
	if len(t.reports) > 0 {
		p = t.reports[0]
		if ok = p.State.Position <= through && log.has(p.State.Position, p.State.Hash); ok {
			t.reports = slices.Delete(t.reports, 0, 1)
		}
	}
	return p, ok
}

// settle tells the state machine which entries are final.
func (t *tentative) settle(env *environment, state *applier) {
	env.emit(Settle{Through: state.State.Point, Attempt: t.attempt})
}

// applied is the last position that the state machine has reported, tentatively or not.
func (t *tentative) applied(state *applier) uint64 {
	if n := len(t.reports); n > 0 {
		return t.reports[n-1].State.Position
	}
	return state.State.Position
}

func (t *tentative) stuck() bool { return t.waited > tentativeTimeout }

// hopeless reports whether the attempt is to be given up. While it lasts, reads wait for its entries.
func (t *tentative) hopeless(env *environment, log *chainLog) bool {
	offChain := func(p Progress) bool { return !log.has(p.State.Position, p.State.Hash) }
	return len(t.reports) > 0 && (t.stuck() || len(t.reports) > 8*env.Window || slices.ContainsFunc(t.reports, offChain))
}

func (t *tentative) giveUp() { t.attempt, t.sent, t.reports = 0, 0, nil }

func (t *tentative) tick(log *chainLog) {
	committed := log.committed().Position
	if t.waited.up(); committed != t.committed || committed == log.tip().Position {
		t.committed, t.waited = committed, 0
	}
}

// onReport takes any report of the state machine's.
func (n *Node) onReport(p *Progress) {
	switch {
	case p.Loaded && p.Attempt != 0:
		n.tentative.hold(&n.env, &n.applier, p)
		return
	case p.Loaded && p.LoadID == n.applier.LoadID: // it was sent a later entry as committed
		n.takeReports(p.State.Position)
	}
	if len(n.tentative.reports) > 0 {
		n.undo()
	}
	n.onProgress(p)
}

// takeReports handles the reports on the entries through a position, which is committed. It returns whether there were any.
func (n *Node) takeReports(through uint64) (took bool) {
	for {
		p, ok := n.tentative.take(&n.log, through)
		if !ok {
			return took
		}
		n.onProgress(&p)
		n.log.onApplied(p.State.Position)
		took = true
	}
}

// advanceTentative lets the reports on committed entries through, and confirms the others or gives them up.
func (n *Node) advanceTentative() {
	if len(n.tentative.reports) == 0 {
		return
	}
	n.confirmStored()
	if seal := &n.confirmer.confirmed; seal.Position > n.log.committed().Position {
		n.onSeal(seal) // which shows a commit too
	}
	took := n.takeReports(n.log.committed().Position)
	if n.tentative.hopeless(&n.env, &n.log) {
		n.undo()
	} else if took {
		n.tentative.settle(&n.env, &n.applier)
	}
}

// confirmStored confirms the tentative states that follow from the applied state, as far as this replica's vote covers them.
func (n *Node) confirmStored() {
	env, last := &n.env, n.applier.State
	// A report on a committed entry is confirmed when it is taken.
	for i := 0; i < len(n.tentative.reports) && n.applier.onChain(&n.log) && !n.confirmer.aloneAndOffSeal(env, last); i++ {
		p := &n.tentative.reports[i]
		if p.State == last {
			continue
		}
		it := n.log.at(last.Position + 1)
		if it == nil || it.Point() != p.State.Point || it.Epoch != p.State.Epoch || !canFollow(p, last) {
			return
		}
		last = p.State
		if last.Position > n.log.committed().Position && !n.confirmer.signed(env, last) && n.votes().ownCovers(&it.Entry) {
			n.onOwnConfirmation(n.confirmer.sign(env, last))
		}
	}
}

// undo takes back all that the state machine has done beyond the applied state.
func (n *Node) undo() {
	n.tentative.giveUp()
	n.tentative.settle(&n.env, &n.applier)
	n.applier.refeed()
	n.confirmer.withdraw(&n.env, n.applier.State.Position)
	n.reads.rerun()
}
