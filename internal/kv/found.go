package kv

// Found gives a new group's empty state its first epoch. Nothing came before, so
// the index stays, and no record says that anything may be lost.
func (m *Machine) Found(epoch uint64) Outcome {
	m.begin()
	m.tx.meta.epoch = int64(epoch)
	return m.finish(Outcome{})
}
