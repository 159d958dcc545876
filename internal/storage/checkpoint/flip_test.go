package checkpoint

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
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

func TestAFlipInAPinCostsNoChunk(t *testing.T) {
	g := newGroup(t, 1, 0)
	s := g.stores[0]
	g.save(0)
	g.write(2 * testKeys) // so that the first file has few chunks of the next checkpoint, and is soon emptied
	root := g.save(0)
	flipped := false
	for _, entry := range peek(s, "segments").Index(0).Elem().FieldByName("entries").Seq2() {
		if pins := entry.FieldByName("pins"); !flipped && !pins.IsZero() && entry.FieldByName("shape").Uint()>>28 == 0 {
			writable(pins.Index(0)).SetZero()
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
	g.whole(0, root)
}

// One number is damaged just before the cleaner has much to do.
func TestNoDamageToMemoryLetsTheCleanerDeleteWhatIsKept(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keepsDespite(t, seed, func(g *patching) { g.record = storetest.Scramble(g.Rand, g.stores[0]) })
		})
	}
}

func TestTheCleanerDoubtsWhatItActsOn(t *testing.T) {
	slow.Test(t)
	inEachFile := func(list string, damage func(reflect.Value)) func(*Store) {
		return func(s *Store) {
			for _, file := range peek(s, "segments").Seq2() {
				damage(writable(file.Elem().FieldByName(list)))
			}
		}
	}
	halve := func(list reflect.Value) { list.SetLen(list.Len() / 2) }
	zero := func(field string) func(reflect.Value) {
		return func(list reflect.Value) {
			for _, entry := range list.Seq2() {
				writable(entry.FieldByName(field).Index(0)).SetZero()
			}
		}
	}
	for name, damage := range map[string]func(*Store){
		"the roots to keep":     func(s *Store) { clear(s.keep.kept) },
		"their number":          func(s *Store) { s.keep.kept = nil },
		"the index":             func(s *Store) { writable(peek(s, "index", "rows")).Clear() },
		"the number of blobs":   inEachFile("entries", halve),
		"the number of patches": inEachFile("patches", halve),
		"the hashes of blobs":   inEachFile("entries", zero("hash")),
		"the hashes of patches": inEachFile("patches", zero("hash")),
		"what patches rest on":  inEachFile("patches", zero("below")),
		"the pins of blobs":     inEachFile("entries", zero("pins")),
		"the pins of bases":     inEachFile("entries", zero("under")),
		"the pins of patches":   inEachFile("patches", zero("pins")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsDespite(t, 0, func(g *patching) { damage(g.stores[0]) })
		})
	}
}

func keepsDespite(t *testing.T, seed uint64, damage func(*patching)) {
	g := newPatching(t, 1, seed)
	var earlier []checksum.Hash
	for range 12 { // so that each file has a little of the last
		earlier = append(earlier, g.state.Root())
		g.change(300)
		g.age(1, earlier...)
	}
	root := g.state.Root()
	g.stores[0].Keep(roots(root))
	damage(g)
	g.run(3)
	g.whole(0, root)
}
