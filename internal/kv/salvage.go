package kv

// After a salvage, the old log is replayed on a state that has lost some ranges of keys. The replay
// is exact until a request touches a lost range. From there a transaction's comparison may go the
// other way, which renumbers every later revision, and so changes comparisons on keys that were
// never lost. So the replay stops at that request, which is rolled back, and the reset announces
// the true state that the replay had reached.

// stoppedKey is the key of a row that exists from when the replay stops until the reset.
func (m *Machine) stoppedKey() []byte { return m.key(metadata, []byte("stopped")) }

// guessed reports whether anything since begin has touched a lost range, or has reached a limit on
// work in a store that has lost ranges. Chunks do not merge with a lost chunk, so a request's
// charges may differ from its charges when it first ran. Charges count double, for a margin.
func (m *Machine) guessed() bool {
	return m.store.Guesses() != m.guesses || m.workDecided && m.store.Incomplete()
}

// stopped reports whether an entry is not to be applied at all.
func (m *Machine) stopped() bool {
	if !m.store.Incomplete() {
		return false
	}
	_, found := m.store.Get(m.stoppedKey())
	return found || m.guessed()
}

func (m *Machine) stop() { m.store.Put(m.stoppedKey(), nil) }
