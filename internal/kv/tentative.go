package kv

import "slices"

// An entry may be applied before it is committed. The store can take it back, and all else that a call leaves
// behind is the timers. They may time a renewal that is then undone, which is no sooner than its client sent it. But
// the owner must keep their votes and claims until it knows that the state from which they were made is committed.

// ApplyTentatively applies an entry that may never be committed. Its claims prove nothing yet, so they buy the timers no
// time until they are passed to [Machine.Credit].
func (m *Machine) ApplyTentatively(e Entry, keepSeat int) (outcome Outcome, claims [][]byte) {
	onlyLeasesEnd := m.endings.onlyLeasesEnd(&e)
	m.tx.store.Run(func() { outcome = m.apply(&e, keepSeat, onlyLeasesEnd) })
	claims, m.claims = m.claims, nil
	return outcome, claims
}

// Credit takes this replica's claims in an entry that is committed.
func (m *Machine) Credit(claims [][]byte) {
	for _, claim := range claims {
		m.Timers.onApplied(claim)
	}
}

// Serial returns the number of the latest renewal so far, for [Timers.ForgetAfter].
func (m *Machine) Serial() int64 {
	m.begin()
	return m.tx.meta.serial
}

// ForgetAfter is for when the entries since a [Machine.Serial] are taken back, by an undo or by a load.
// Other renewals and cohorts will get the numbers that theirs had, and must not inherit their time.
func (t *Timers) ForgetAfter(serial int64) {
	for i := len(t.timers) - 1; i >= 0; i-- {
		if t.timers[i].renewal > serial {
			t.removeAt(i)
		}
	}
	t.stopwatches = slices.DeleteFunc(t.stopwatches, func(s stopwatch) bool { return s.last > serial })
	t.sinceClaim = claimInterval + claimLeeway // the last claim may have been dropped with them
}
