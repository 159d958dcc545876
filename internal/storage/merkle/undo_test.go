package merkle

import (
	"bytes"
	"maps"
	"testing"
)

// One store tries writes and takes them back. It must go on exactly like one that never saw them.
func TestUndoLeavesNoTrace(t *testing.T) {
	for seed := range uint64(10) {
		options := Options{Key: testKey, ChunkSize: 256}
		tried, plain := New(options), New(options)
		w := newWorld(seed, tried, plain)
		for round := range 60 {
			if round%20 == 10 {
				defer tried.Snapshot().Close()
			}
			step := func(w *world) {
				tried.BeginStep()
				tried.Run(func() {
					for range w.IntN(200) {
						w.write(t)
					}
				})
			}
			step(w)
			lost, steps := &world{w.Rand, maps.Clone(w.model), []*Store{tried}}, 1+w.IntN(3)
			for range steps {
				step(lost)
			}
			tried.KeepSteps(steps)
			tried.Undo()
			for !tried.Scrub(1<<20) && tried.Err() == nil {
			}
			if tried.Err() != nil || tried.Root() != plain.Root() || tried.Size() != plain.Size() {
				t.Fatalf("seed %d, round %d: the stores differ, with the error %v", seed, round, tried.Err())
			}
		}
	}
}

func TestStepThatIsTooLargeHoldsNoMemoryAndFailsItsUndo(t *testing.T) {
	s := New(Options{Key: testKey})
	s.BeginStep()
	for i := range byte(20) {
		s.Put([]byte("key"), bytes.Repeat([]byte{i}, 1<<20))
	}
	if held := len(s.undo.steps[0].removed); held > 0 {
		t.Errorf("it holds %d bytes", held)
	}
	if s.Undo(); s.Err() == nil {
		t.Error("the undo passes for a success")
	}
}

func TestATryIsTakenBackHoweverLargeOrJoinsItsStep(t *testing.T) {
	s := New(Options{Key: testKey})
	empty := s.Root()
	s.BeginStep()
	s.Try(func() bool {
		s.Put([]byte("key"), []byte("first"))
		s.Put([]byte("key"), []byte("kept"))
		return true
	})
	kept := s.Root()
	s.Try(func() bool {
		for i := range byte(20) {
			s.Put([]byte("key"), bytes.Repeat([]byte{i}, 1<<20))
		}
		return false
	})
	if s.Root() != kept || kept == empty {
		t.Error("the store does not have just the first try")
	}
	if s.Undo(); s.Err() != nil || s.Root() != empty {
		t.Errorf("the undo leaves something of it, with the error %v", s.Err())
	}
}

func TestLargeStepsReuseTheirMemoryUntilTheScrubberFreesIt(t *testing.T) {
	s, key, value := New(Options{Key: testKey}), []byte("key"), make([]byte, 2000)
	pipeline := func() {
		for range 8 {
			s.BeginStep()
			for range 1000 {
				s.Put(key, value)
			}
		}
		s.KeepSteps(0)
	}
	if allocations := testing.AllocsPerRun(3, pipeline); allocations > 0 {
		t.Errorf("eight steps of 2 MB take %v allocations", allocations)
	}
	if !s.Scrub(1<<20) || len(s.undo.spares) > 0 {
		t.Errorf("%d spares outlast a pass", len(s.undo.spares))
	}
}
