package checkpoint

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestOnlyACompleteCheckpointIsFoundUnloadable(t *testing.T) {
	g := newGroup(t, 1, 1)
	root, s := g.save(0), g.stores[0]
	if merkle.Unloadable(testKey, root, s.source) {
		t.Error("a sound checkpoint is unloadable")
	}
	for hash := range s.blobs.Newest(0) {
		g.corrupt(0, hash)
		break
	}
	if merkle.Unloadable(testKey, root, s.source) {
		t.Error("a checkpoint that a peer could repair is unloadable")
	}
}

func TestFindingOfUnloadableExpires(t *testing.T) {
	g := newGroup(t, 1, 1)
	root := g.save(0)
	g.stores[0].checkpoint(root).unloadable = newDecision(root, ownDecision, unloadableTicks)
	if g.stores[0].Want(roots(root)); g.holds(0, root) || !g.stuck(0) {
		t.Fatal("an unloadable checkpoint is not reported as lost")
	}
	g.untilHeld(root, unloadableTicks, 0)
}

// Under a damaged key every blob would look corrupt, and be struck from its file.
func TestDamagedKeyDestroysNothing(t *testing.T) {
	uses := map[string]func(*group, *Store){
		"scrub": func(g *group, _ *Store) { g.run(100) },
		"save":  func(g *group, s *Store) { g.write(10); s.Save(g.state.Snapshot()); g.run(100) },
		"load":  func(g *group, s *Store) { s.Load(g.state.Root(), nil, small, new(sync.Mutex), func() {}) },
	}
	for name, use := range uses {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 1)
			root, s, before := g.save(0), g.stores[0], g.dirs[0].Clone()
			*(*byte)(unsafe.Pointer(s.blobs.Key())) ^= 1
			if use(g, s); !errors.Is(s.Err(), ErrConfused) {
				t.Fatal("the shelf says", s.Err())
			}
			names, _ := before.List()
			if slices.ContainsFunc(names, func(name string) bool { return !bytes.Equal(before.Bytes(name), g.dirs[0].Bytes(name)) }) {
				t.Error("a file has changed")
			}
			g.whole(0, root)
		})
	}
}
