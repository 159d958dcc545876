package merkle

import "slices"

// Writes can be taken back, in steps. A step keeps only the bytes that its writes replaced, so it costs about as much
// as they are long. Nothing here is verified, or need be: the owner compares the root with the one that it expects.

// maxStepBytes bounds a step. One that outgrows it cannot be undone.
const maxStepBytes = 16 << 20

// Spares have room for a busy group's whole pipeline. Steps are largest at the peak, and one that starts
// afresh makes five times its size in garbage.
const maxSpares, maxSpareBytes = 16, 2 * maxStepBytes

// undoLog has the steps that can still be undone, oldest first.
//
// Invariant: none is needed.
// Restored: [Store.KeepSteps] drops all but the number that the owner asks for.
type undoLog struct {
	steps []undoStep
	// spares are a few dropped steps, whose memory the next reuse. Each pass of the scrubber frees them.
	spares []undoStep
}

type undoStep struct {
	edits []edit
	// removed has the bytes that the edits removed, in order.
	removed  []byte
	tooLarge bool
	// boundless is set for the step of [Store.Try].
	boundless bool
}

// edit says that some bytes at an offset of a slot's chunk were replaced.
type edit struct{ slot, at, removed, inserted uint32 }

const editSize = 16

func (u *undoStep) memory() int { return cap(u.removed) + editSize*cap(u.edits) }

// BeginStep makes the writes from here on a step that [Store.Undo] can take back.
func (s *Store) BeginStep() {
	u := &s.undo
	var spare undoStep
	if n := len(u.spares); n > 0 {
		spare = u.spares[n-1]
		u.spares = slices.Delete(u.spares, n-1, n)
	}
	u.steps = append(u.steps, undoStep{edits: spare.edits[:0], removed: spare.removed[:0]})
}

// KeepSteps makes all steps final but the last few. With none left, writes are not recorded.
func (s *Store) KeepSteps(last int) {
	u := &s.undo
	if final := len(u.steps) - max(last, 0); final > 0 {
		room := maxSpareBytes
		for i := range u.spares {
			room -= u.spares[i].memory()
		}
		for _, step := range u.steps[:final] {
			if len(u.spares) < maxSpares && step.memory() <= room {
				u.spares, room = append(u.spares, step), room-step.memory()
			}
		}
		u.steps = slices.Delete(u.steps, 0, final)
	}
}

// note records an edit that is about to be made, if a step has begun.
func (u *undoLog) note(slot uint32, at int, removed []byte, inserted int) {
	if len(u.steps) == 0 {
		return
	}
	step := &u.steps[len(u.steps)-1]
	if step.tooLarge || len(step.removed)+len(removed)+editSize*len(step.edits) > maxStepBytes && !step.boundless {
		*step = undoStep{tooLarge: true}
		return
	}
	step.edits = append(step.edits, edit{slot, uint32(at), uint32(len(removed)), uint32(inserted)})
	step.removed = append(step.removed, removed...)
}

// Try takes back the writes of some work, however large, unless that returns true. They are then part of the current step.
func (s *Store) Try(work func() (keep bool)) (kept bool) {
	u := &s.undo
	last := len(u.steps)
	s.BeginStep()
	if u.steps[last].boundless = true; !work() {
		s.UndoLast()
		return false
	}
	step := u.steps[last]
	u.steps = slices.Delete(u.steps, last, last+1)
	for _, e := range step.edits {
		u.note(e.slot, int(e.at), step.removed[:e.removed], int(e.inserted))
		step.removed = step.removed[e.removed:]
	}
	return true
}

// UndoLast takes back the last step alone, and reports whether it did. One that is too large stays as it is.
func (s *Store) UndoLast() bool {
	steps, last := s.undo.steps, len(s.undo.steps)-1
	if last < 0 || steps[last].tooLarge {
		return false
	}
	s.undo.steps = steps[last:]
	s.Undo()
	s.undo.steps = steps[:last]
	return true
}

// Undo takes back every step that is not final. The store then has the chunks and slots that it had
// before them, and so the same root, unless it is corrupt. If a step was too large, Err is set.
func (s *Store) Undo() {
	steps := s.undo.steps
	if s.undo.steps = nil; s.err != nil {
		return
	}
	defer s.catch()
	s.endRun()
	var slots []uint32
	for _, step := range steps {
		check(!step.tooLarge, "a step is too large to be undone")
		for _, e := range step.edits {
			slots = append(slots, e.slot)
		}
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)

	// Ranges overlap while the edits are taken back, so the chunks leave the index meanwhile.
	for _, slot := range slots {
		if s.blocks[slot].size > 0 {
			if low := s.prove(slot).low; len(low) > 0 {
				s.unlink(low)
			}
			s.taken.clear(slot)
		}
	}
	for _, step := range slices.Backward(steps) {
		s.takeBack(step)
	}
	for _, slot := range slots {
		if s.blocks[slot].size > 0 {
			s.link(s.peek(slot).low, slot)
			s.recount(s.peek(slot))
			s.taken.set(slot)
		}
	}
}

func (s *Store) takeBack(step undoStep) {
	rest := step.removed
	for _, e := range slices.Backward(step.edits) {
		now, start := s.bytesOf(e.slot), len(rest)-int(e.removed)
		s.scratch[0] = append(append(append(s.scratch[0][:0], now[:e.at]...), rest[start:]...), now[e.at+e.inserted:]...)
		if rest = rest[:start]; len(s.scratch[0]) > 0 {
			s.replace(e.slot, s.scratch[0])
		} else {
			s.replace(e.slot, nil)
		}
	}
}

// bytesOf returns what a slot holds, which may be nothing.
func (s *Store) bytesOf(slot uint32) []byte {
	if b := s.blocks[slot]; b.size > 0 {
		return s.arena.bytes(b)
	}
	return nil
}
