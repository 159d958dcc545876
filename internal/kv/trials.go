package kv

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Some of what a replay cannot tell of a lost key (see salvage.go) is a question with two answers: whether
// a comparison held, an add was accepted, or a deletion found the key. The log has no outcomes, but
// each entry names the sealed index of an earlier one. So an entry that raises a question waits, with those behind it, for
// such an index. Then they are tried with every choice of answers, one of which is the true one.
// If no trial stops, and only one reaches that index, it is the true one. Otherwise the replay stops at the question.
//
// Invariant: few entries wait, and all trials together do bounded work.
// Restored: an entry that finds too many applies them without answers, and so does a reset.

const (
	maxTrials, maxWaiting = 256, 64
	// maxWaitingBytes keeps their row no larger than a key's can be.
	maxWaitingBytes = MaxRequestBytes
	// maxTrialBytes bounds the changes that a trial must be able to take back, apart from its last entry's.
	maxTrialBytes = 16 << 20
	maxTrialWork  = 2 * protocol.SaveWork
)

// answers are those of one trial, in the order of its questions.
type answers struct {
	given []bool
	asked int
}

func (s *salvage) answerWith(a *answers) { s.answers = a }

// suppose answers a question, if this is a trial.
func (s *salvage) suppose() (answer, ok bool) {
	a := s.answers
	if a == nil || s.failed() {
		return false, false
	}
	if a.asked++; a.asked > len(a.given) {
		a.given = append(a.given, false)
	}
	return a.given[a.asked-1], true
}

// following returns the answers with which the next trial begins, or nil after the last.
func (a *answers) following() *answers {
	for i, answer := range slices.Backward(a.given) {
		if !answer {
			return &answers{given: append(slices.Clone(a.given[:i]), true)}
		}
	}
	return nil
}

// undecided is the entries that wait, and the work of all trials so far.
type undecided struct {
	entries []Entry
	work    int64
}

func (s *salvage) undecidedKey() []byte { return s.key(metadata, []byte("undecided")) }

// The flags of an entry that waits. Rules after the seventh are in the bits from rulesShift on.
const isQueued, hasRules7, rulesShift = 1, 2, 2

func (u *undecided) encode() []byte {
	row := AppendNumbers(nil, u.work)
	for _, e := range u.entries {
		var flags int64
		if e.Queued {
			flags |= isQueued
		}
		if e.Rules > format.Rules7 {
			flags |= int64(e.Rules) << rulesShift
		} else if e.Rules == format.Rules7 && len(e.Batches) > 0 {
			flags |= hasRules7
		}
		row = AppendNumbers(row, int64(e.Position), flags, int64(len(e.Batches)))
		for _, batch := range e.Batches {
			row = AppendBytes(AppendNumbers(row, int64(batch.Seat)), batch.Data)
		}
	}
	return row
}

// takeUndecided removes their row from the store.
func (s *salvage) takeUndecided() (u undecided) {
	row, found := s.store.Get(s.undecidedKey())
	if !found {
		return u
	}
	in := Reader{Rest: slices.Clone(row)}
	s.store.Delete(s.undecidedKey())
	for u.work = max(in.Number(), 0); in.More() && len(u.entries) < maxWaiting; {
		position, flags := in.Number(), in.Number()
		e := Entry{Position: uint64(position), Rules: format.Rules(flags >> rulesShift), Queued: flags&isQueued != 0}
		if flags&hasRules7 != 0 {
			e.Rules = format.Rules7
		}
		for batches := min(in.Number(), protocol.MaxBatches); batches > 0; batches-- {
			e.Batches = append(e.Batches, Batch{int(in.Number()), in.Bytes()})
		}
		u.entries = append(u.entries, e)
	}
	return u
}

func (s *salvage) saveUndecided(u undecided) {
	if len(u.entries) > 0 || u.work > 0 {
		s.store.Put(s.undecidedKey(), u.encode())
	}
}

// trials is a machine that may apply an entry late, and many times over.
type trials struct{ *Machine }

// replay is as [Machine.Replay].
func (t trials) replay(e Entry, keepSeat int) (outcome Outcome) {
	u := t.decide(e.Sealed)
	mayWait := e.Sealed.Position > 0 && !e.Opens && u.work < maxTrialWork && t.prepareTrials()
	for u.entries = append(u.entries, e); len(u.entries) > 0; u.entries = u.entries[1:] {
		apply := func(a *answers) Outcome {
			if len(u.entries) > 1 {
				return t.applyLate(u.entries[0], a)
			}
			return t.applyWith(e, keepSeat, a)
		}
		var probe answers
		if mayWait && t.tx.store.Try(func() bool { outcome = apply(&probe); return probe.asked == 0 }) {
			continue
		}
		if mayWait && len(u.entries) <= maxWaiting && len(u.encode()) <= maxWaitingBytes {
			outcome = Outcome{Epoch: t.Epoch(), Index: t.Index(), NeedsReset: true}
			break
		}
		outcome, mayWait = apply(nil), false
	}
	t.salvage.saveUndecided(u)
	return outcome
}

// prepareTrials makes the traces, so that no trial takes them back. It reports whether the replay goes on.
func (t trials) prepareTrials() bool {
	if t.begin(); t.tx.salvage == nil || !t.salvage.resume() {
		return false
	}
	t.salvage.save()
	return true
}

// endWaiting applies all the entries that wait.
func (t trials) endWaiting(sealed protocol.SealedIndex) {
	u := t.decide(sealed)
	for _, e := range u.entries {
		t.applyLate(e, nil)
	}
	t.salvage.saveUndecided(undecided{work: u.work})
}

// decide applies the entries that have waited for a sealed index, and returns the others.
func (t trials) decide(sealed protocol.SealedIndex) undecided {
	u := t.salvage.takeUndecided()
	if count := 1 + slices.IndexFunc(u.entries, func(e Entry) bool { return e.Position == sealed.Position }); count > 0 {
		truth := t.findAnswers(u.entries[:count], sealed.Index, &u.work)
		for _, e := range u.entries[:count] {
			t.applyLate(e, truth)
		}
		u.entries = u.entries[count:]
	}
	return u
}

// findAnswers returns the only answers with which some entries can have reached an index, or nil.
func (t trials) findAnswers(entries []Entry, index uint64, work *int64) (truth *answers) {
	for trial, a := 0, new(answers); a != nil; trial, a = trial+1, a.following() {
		reached, told := t.try(entries, a, work)
		if !told || trial == maxTrials || reached == index && truth != nil {
			return nil
		}
		if reached == index {
			truth = &answers{given: a.given}
		}
	}
	return truth
}

// try returns the index that some entries would reach, if it can tell. It leaves the store as it was.
func (t trials) try(entries []Entry, a *answers, work *int64) (index uint64, told bool) {
	t.tx.store.Try(func() bool {
		changed := 0
		for _, e := range entries {
			outcome := t.applyLate(e, a)
			*work += t.tx.store.Work() - t.salvage.replay.worstCaseWork
			changed += len(t.tx.changes)
			if index, told = outcome.Index, !outcome.NeedsReset && *work < maxTrialWork && changed < maxTrialBytes; !told {
				break
			}
		}
		return false
	})
	return index, told
}

// applyLate is applyWith for an entry of an earlier call, of which nobody hears any more.
func (t trials) applyLate(e Entry, a *answers) Outcome {
	onWrite := t.OnWrite
	t.OnWrite = nil
	defer func() { t.OnWrite = onWrite }()
	return t.applyWith(e, -1, a)
}

func (t trials) applyWith(e Entry, keepSeat int, a *answers) Outcome {
	t.salvage.answerWith(a)
	defer t.salvage.answerWith(nil)
	outcome, _ := t.ApplyTentatively(e, keepSeat) // the reset will restart the timers
	return outcome
}
