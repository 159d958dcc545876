package shelf

import "github.com/keelhaul/keelhaul/internal/store"

// stash keeps in memory the chunks that are fetched before the first Load, which
// then need not read them back. Load checks all that it finds there, so nothing
// here needs to be right.
type stash struct {
	options *store.Options // nil once there is no use for it
	store   *store.Store
}

// put passes over a slot that is beyond what the nodes here could name.
func (t *stash) put(w want, chunk []byte, pieces *pieces) {
	if t.options != nil && int(w.number) < store.Fanout*len(pieces.index.rows) {
		t.store = store.Stash(t.store, *t.options, w.number, chunk)
	}
}

// replace ends the stashing. If there is a stash, it takes the place of an old store.
func (t *stash) replace(old *store.Store) *store.Store {
	stashed := t.store
	if *t = (stash{}); stashed == nil {
		return old
	}
	if old != nil {
		old.Close()
	}
	return stashed
}

func (t *stash) close() {
	if stashed := t.replace(nil); stashed != nil {
		stashed.Close()
	}
}
