package kv

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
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

// Entry is a log entry that opens no epoch.
type Entry struct {
	Position uint64
	Batches  []Batch
	// Queued is as for [Machine.ApplyTentatively]. Opens is set for a ballot's first entry, after which the members may change.
	Queued, Opens bool
	Sealed        protocol.SealedIndex
}

// answers are those of one trial, in the order of its questions.
type answers struct {
	given []bool
	asked int
}

// suppose answers a question, if this is a trial.
func (m *Machine) suppose() (answer, ok bool) {
	a := m.answers
	if a == nil || m.failed() {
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

func (m *Machine) undecidedKey() []byte { return m.key(metadata, []byte("undecided")) }

func (u *undecided) encode() []byte {
	row := appendNumbers(nil, u.work)
	for _, e := range u.entries {
		queued := int64(0)
		if e.Queued {
			queued = 1
		}
		row = appendNumbers(row, int64(e.Position), queued, int64(len(e.Batches)))
		for _, batch := range e.Batches {
			row = appendBytes(appendNumbers(row, int64(batch.Seat)), batch.Data)
		}
	}
	return row
}

// takeUndecided removes their row from the store.
func (m *Machine) takeUndecided() (u undecided) {
	row, found := m.store.Get(m.undecidedKey())
	if !found {
		return u
	}
	in := reader{rest: slices.Clone(row)}
	m.store.Delete(m.undecidedKey())
	for u.work = max(in.number(), 0); in.more() && len(u.entries) < maxWaiting; {
		e := Entry{Position: uint64(in.number()), Queued: in.number() != 0}
		for batches := min(in.number(), protocol.MaxBatches); batches > 0; batches-- {
			e.Batches = append(e.Batches, Batch{int(in.number()), in.bytes()})
		}
		u.entries = append(u.entries, e)
	}
	return u
}

// Replay takes the place of Apply on a store that has lost ranges. While entries wait, its outcome is that of a replay that has stopped.
func (m *Machine) Replay(e Entry, keepSeat int) (outcome Outcome) {
	u := m.decide(e.Sealed)
	mayWait := e.Sealed.Position > 0 && !e.Opens && u.work < maxTrialWork && m.prepareTrials()
	for u.entries = append(u.entries, e); len(u.entries) > 0; u.entries = u.entries[1:] {
		apply := func(a *answers) Outcome {
			if len(u.entries) > 1 {
				return m.applyLate(u.entries[0], a)
			}
			return m.applyWith(e, keepSeat, a)
		}
		var probe answers
		if mayWait && m.store.Try(func() bool { outcome = apply(&probe); return probe.asked == 0 }) {
			continue
		}
		if mayWait && len(u.entries) <= maxWaiting && len(u.encode()) <= maxWaitingBytes {
			outcome = Outcome{Epoch: m.Epoch(), Index: m.Index(), NeedsReset: true}
			break
		}
		outcome, mayWait = apply(nil), false
	}
	m.saveUndecided(u)
	return outcome
}

// prepareTrials makes the traces, so that no trial takes them back. It reports whether the replay goes on.
func (m *Machine) prepareTrials() bool {
	if m.begin(); !m.resumeReplay() {
		return false
	}
	m.saveReplay()
	return true
}

func (m *Machine) saveUndecided(u undecided) {
	if len(u.entries) > 0 || u.work > 0 {
		m.store.Put(m.undecidedKey(), u.encode())
	}
}

// endWaiting applies all the entries that wait.
func (m *Machine) endWaiting(sealed protocol.SealedIndex) {
	u := m.decide(sealed)
	for _, e := range u.entries {
		m.applyLate(e, nil)
	}
	m.saveUndecided(undecided{work: u.work})
}

// decide applies the entries that have waited for a sealed index, and returns the others.
func (m *Machine) decide(sealed protocol.SealedIndex) undecided {
	u := m.takeUndecided()
	if count := 1 + slices.IndexFunc(u.entries, func(e Entry) bool { return e.Position == sealed.Position }); count > 0 {
		truth := m.findAnswers(u.entries[:count], sealed.Index, &u.work)
		for _, e := range u.entries[:count] {
			m.applyLate(e, truth)
		}
		u.entries = u.entries[count:]
	}
	return u
}

// findAnswers returns the only answers with which some entries can have reached an index, or nil.
func (m *Machine) findAnswers(entries []Entry, index uint64, work *int64) (truth *answers) {
	for trial, a := 0, new(answers); a != nil; trial, a = trial+1, a.following() {
		reached, told := m.try(entries, a, work)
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
func (m *Machine) try(entries []Entry, a *answers, work *int64) (index uint64, told bool) {
	m.store.Try(func() bool {
		changed := 0
		for _, e := range entries {
			outcome := m.applyLate(e, a)
			*work += m.store.Work() - m.replay.worstCaseWork
			changed += len(m.changes)
			if index, told = outcome.Index, !outcome.NeedsReset && *work < maxTrialWork && changed < maxTrialBytes; !told {
				break
			}
		}
		return false
	})
	return index, told
}

// applyLate is applyWith for an entry of an earlier call, of which nobody hears any more.
func (m *Machine) applyLate(e Entry, a *answers) Outcome {
	onWrite := m.OnWrite
	m.OnWrite = nil
	defer func() { m.OnWrite = onWrite }()
	return m.applyWith(e, -1, a)
}

func (m *Machine) applyWith(e Entry, keepSeat int, a *answers) Outcome {
	m.answers = a
	defer func() { m.answers = nil }()
	outcome, _ := m.ApplyTentatively(e.Batches, keepSeat, e.Queued) // the reset will restart the timers
	return outcome
}
