package watch

// A gateway's feed has only the keys that are marked: see [backend.Remote]. A replica's has all.
//
// Invariant: each watcher's keys have been marked since before the barrier that created it.
// Restored: the audit ends a stream that has a watcher without a mark.

func (b *Broker) mark(start, end string) {
	if b.remote != nil {
		b.remote.Mark(start, end)
	}
}

func (b *Broker) unmark(start, end string) {
	if b.remote != nil {
		b.remote.Unmark(start, end)
	}
}

func (b *Broker) marked(start, end string) bool {
	return b.remote == nil || b.remote.Marked(start, end)
}
