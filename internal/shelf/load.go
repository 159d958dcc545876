package shelf

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	loadGap   = 32 << 10 // as maxGap, for reads that the device gets few of at a time
	loadTicks = 1200     // for which upkeep leaves the disk to a Load
	loadBatch = 256      // pieces that are looked for again at a time
)

// Load builds the store that has this root; see store.Load for what becomes of
// old, and for what is returned on failure. A piece that turns out to be rotten
// makes the root not held. The Save in progress is given up if there is an old
// store, whose memory it may be reading.
//
// A load takes seconds, so it may run beside the shelf's other calls. It holds
// their lock to find out where pieces are, and to deal with those that were not there.
// It calls progress for as long as it gets on.
func (s *Shelf) Load(root sum.Hash, old *store.Store, options store.Options, lock sync.Locker, progress func()) (*store.Store, error) {
	l := loader{shelf: s, lock: lock, progress: progress}
	l.locked(func() {
		if old != nil {
			s.AbandonSave()
		}
		// A disk that is nearly new loads the empty state before it learns how far
		// behind it is, and the stash is for the load after that.
		if root != store.EmptyRoot() {
			old = s.stash.replace(old)
		}
	})
	loaded, err := store.Load(options, root, old, l.source)
	l.locked(func() {
		switch s.upkeep.loading = 0; {
		case errors.Is(err, store.ErrIncomplete):
			s.doubt(root)
		case err == nil && l.read >= loaded.Size():
			s.vouch(root)
		}
	})
	// If the shelf fell over, the disk is not to blame, and the old store may be.
	return loaded, cmp.Or(l.err, err)
}

type loader struct {
	shelf    *Shelf
	lock     sync.Locker
	progress func()
	err      error // the shelf's
	read     int64 // bytes of chunks that were where the shelf said
}

func (l *loader) locked(do func()) {
	l.lock.Lock()
	defer l.lock.Unlock()
	defer func() { l.err = l.shelf.err }()
	defer l.shelf.catch()
	l.progress()
	do()
}

// source is a store.Source. It reads in the order of the disk, whatever that of
// the hashes: a checkpoint lies scattered over the files of forty earlier ones.
func (l *loader) source(hashes []sum.Hash, found func(int, []byte)) {
	var (
		items   []item
		files   = map[uint32]segment{}
		workers int
	)
	l.locked(func() {
		s := l.shelf
		if s.err != nil {
			return
		}
		s.upkeep.loading, workers = loadTicks, int(min(s.pieces.workers, mostWorkers))
		for _, g := range s.pieces.segments {
			files[g.number] = segment{file: g.file, size: g.size}
		}
		items = s.pieces.items(hashes, nil)
	})
	var missed []sum.Hash
	var places []int
	readRuns(inRuns(items, loadGap), files, workers, func(it item, piece []byte) {
		if l.progress(); piece == nil {
			missed, places = append(missed, it.hash), append(places, it.i)
			return
		}
		if found(it.i, piece); it.height() == 0 {
			l.read += int64(len(piece))
		}
	})
	// These are rotten, or not yet written, or have been moved meanwhile.
	for from := 0; from < len(missed); from += loadBatch {
		pieces := make([][]byte, min(len(missed)-from, loadBatch))
		l.locked(func() {
			l.shelf.source(missed[from:][:len(pieces)], func(i int, piece []byte) { pieces[i] = slices.Clone(piece) })
		})
		for i, piece := range pieces {
			if piece != nil {
				found(places[from+i], piece)
			}
		}
	}
}

// readRuns calls visit for each item, with its piece if that is intact. Workers
// read and check a few runs ahead, and are done when it returns.
func readRuns(runs [][]item, files map[uint32]segment, workers int, visit func(item, []byte)) {
	type reader struct {
		sync.WaitGroup
		scratch []byte
		pieces  [][]byte
	}
	read := func(r *reader, run []item) {
		var data []byte
		if g := files[run[0].segment]; g.file != nil {
			data = g.bytes(&r.scratch, run[0].offset, run[len(run)-1].end(), false)
		}
		for _, it := range run {
			r.pieces = append(r.pieces, it.in(data, run[0].offset))
		}
	}
	// Half of them wait for the device while the others check.
	readers := make([]reader, max(2*workers, 1))
	defer func() {
		for i := range readers {
			readers[i].Wait()
		}
	}()
	for i := range len(runs) + len(readers) {
		r := &readers[i%len(readers)]
		r.Wait()
		for j, piece := range r.pieces {
			visit(runs[i-len(readers)][j], piece)
		}
		switch r.pieces = r.pieces[:0]; {
		case i >= len(runs):
		case workers == 0:
			read(r, runs[i])
		default:
			r.Go(func() { read(r, runs[i]) })
		}
	}
}
