package kv

// After a salvage the old log is replayed on a state that has lost some ranges. That
// is exact until a request looks into one. From there a guard may go the other way,
// which renumbers every later revision, and so turns guards on keys that were never
// lost. So the replay stops at that request, which is rolled back, and the reset
// announces the true state that it had reached.

// stoppedKey names a row that is there from then until the reset.
func (m *Machine) stoppedKey() []byte { return m.key(metadata, []byte("stopped")) }

// guessed reports whether anything since begin has looked into a lost range.
func (m *Machine) guessed() bool { return m.store.Guesses() != m.guesses }

// stopped reports whether an entry is not to be applied at all.
func (m *Machine) stopped() bool {
	if !m.store.Incomplete() {
		return false
	}
	_, found := m.store.Get(m.stoppedKey())
	return found || m.guessed()
}

func (m *Machine) stop() { m.store.Put(m.stoppedKey(), nil) }
