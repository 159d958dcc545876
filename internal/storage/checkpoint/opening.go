package checkpoint

import (
	"errors"
	"runtime"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Opening is [Open] in steps, beside a store that has been resumed. To read the tables and to walk
// the checkpoints takes a tenth as long as a load, which is too long to wait for.
type Opening struct {
	dir     disk.Dir
	options Options
	start   *Start
	blobs   *blobs.Opening
	store   *Store // once the tables have been read
	// Steps counts them.
	Steps uint64
}

// BeginOpen returns nil if the directory cannot be read. The store will go on with the Start's map.
func BeginOpen(dir disk.Dir, options Options, start *Start) *Opening {
	opening := blobs.BeginOpen(dir, options.Key, options.slice(), options.Workers)
	if opening == nil {
		return nil
	}
	start.warmer.opening = true
	return &Opening{dir: dir, options: options, start: start, blobs: opening}
}

// Step reads a table or some nodes. In the end it returns the store. After an error, call Close.
func (o *Opening) Step() (opened *Store, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			opened, err = nil, errors.Join(ErrConfused, cause)
		default:
			panic(cause)
		}
	}()
	if o.Steps++; o.store == nil {
		set, err := o.blobs.Step()
		if set != nil {
			o.store = newStore(o.dir, o.options, set)
			o.store.keepFirst(o.roots())
		}
		return nil, err
	}
	s := o.store
	if s.walk() {
		return nil, nil
	}
	s.endRounds()
	s.continueMap(o.start)
	o.start.warmer.opening = false
	if o.resumed() {
		s.blobs.JustRead(^blobs.Pins(0)) // by the sweep. A second pass in a hurry would hold up the savepoints for minutes.
	}
	return s, s.blobs.Err()
}

func (o *Opening) resumed() bool { return o.start.byHash != nil }

// roots returns the checkpoints to walk. An owner that has resumed knows which it needs, and looks for no others.
func (o *Opening) roots() []checksum.Hash {
	if o.resumed() {
		return o.start.Held
	}
	return append(o.store.newest(), o.start.Held...)
}

// Close gives up.
func (o *Opening) Close() {
	if o.start.warmer.opening = false; o.store != nil {
		o.store.Close()
	} else {
		o.blobs.Close()
	}
}

// continueMap goes on from a Start's savepoint. Until [Store.pinStart] is through, nothing is cleaned.
func (s *Store) continueMap(t *Start) {
	v := &s.savepoints
	v.writer.Continue(t.slots)
	v.recorded, v.covers, v.mapped = t.Summary, 1, 1
	if base := s.checkpoint(t.Base); base != nil {
		base.cover = 1
	}
	s.Attend(t)
}
