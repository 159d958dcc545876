package checkpoint

import (
	"errors"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

func writable(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

func TestAFileThatDropsOutOfTheListStopsTheStore(t *testing.T) {
	g := newGroup(t, 1, 0)
	root := g.save(0)
	files := writable(peek(g.stores[0], "segments"))
	files.SetLen(files.Len() - 1)
	if g.stores[0].Step(); !errors.Is(g.stores[0].Err(), ErrConfused) {
		t.Fatalf("the store goes on, with %v", g.stores[0].Err())
	}
	g.reopen(0)
	g.whole(0, root)
}

// Only the next walk of the checkpoint brings the pin back.
func TestKnownBugAFlipInAPinLetsTheCleanerDeleteAChunk(t *testing.T) {
	g := newGroup(t, 1, 0)
	s := g.stores[0]
	g.save(0)
	g.write(2 * testKeys) // so that the first file has few chunks of the next checkpoint, and is soon emptied
	root := g.save(0)
	flipped := false
	for _, entry := range peek(s, "segments").Index(0).Elem().FieldByName("entries").Seq2() {
		if pins := entry.FieldByName("pins"); !flipped && !pins.IsZero() && entry.FieldByName("shape").Uint()>>28 == 0 {
			writable(pins).SetZero()
			flipped = true
		}
	}
	if !flipped {
		t.Fatal("the first file has no chunk of the checkpoint")
	}
	for range 12 {
		g.write(testKeys)
		s.Save(g.state.Snapshot())
		s.Keep(roots(root, g.state.Root()))
		g.run(3)
	}
	var wrong error
	if g.reopen(0).Seek(root); !g.holds(0, root) {
		wrong = errors.New("one flipped bit has cost a checkpoint that was to be kept")
	}
	knownbug.Shows(t, wrong)
}
