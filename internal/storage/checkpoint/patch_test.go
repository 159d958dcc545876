package checkpoint

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

// A patch pays only on chunks that are longer than these tests' usual ones.
var roomy = merkle.Options{Key: testKey, ChunkSize: 2048}

// patching is a group whose first seat saves its changes as a replica does, and whose others save whole chunks.
type patching struct {
	*group
	// chunks has every version that was cut, by hash.
	chunks map[checksum.Hash][]byte
}

func newPatching(t *testing.T, seats int, seed uint64) *patching {
	g := &patching{newGroup(t, seats, seed), map[checksum.Hash][]byte{}}
	g.state = merkle.New(roomy)
	g.write(3 * testKeys)
	g.checkpoint(true)
	return g
}

// change writes mostly to a few keys, and deletes some.
func (g *patching) change(count int) {
	for range count {
		key := fmt.Appendf(nil, "key/%04d", g.IntN(1+g.IntN(testKeys))*7%testKeys)
		if g.IntN(10) == 0 {
			g.state.Delete(key)
		} else {
			g.state.Put(key, fmt.Appendf(nil, "%x%x", g.Uint64(), g.Uint64()))
		}
	}
}

func (g *patching) cut(whole bool, checkpoint checksum.Hash) {
	g.state.Touch(g.stores[0].Aged(100))
	changes := g.state.Cut(whole, 1<<20)
	for _, c := range changes.Chunks {
		g.chunks[c.Hash] = c.AppendChunk(nil)
	}
	g.stores[0].SaveChanges(Savepoint{Changes: changes, Checkpoint: checkpoint})
}

// savepoints changes so many keys before each of so many savepoints.
func (g *patching) savepoints(count, keys int) {
	for range count {
		g.change(keys)
		g.cut(false, checksum.Hash{})
		g.tick()
	}
}

// begin starts a checkpoint, as a replica does.
func (g *patching) begin(whole bool) checksum.Hash {
	root := g.state.Root()
	g.stores[0].Save(g.state.Snapshot())
	g.cut(whole, root)
	return root
}

// checkpoint has the first seat hold the state, and keep only that and some others.
func (g *patching) checkpoint(whole bool, others ...checksum.Hash) checksum.Hash {
	g.Helper()
	root := g.begin(whole)
	g.untilHeld(root, 3, 0)
	g.stores[0].Keep(append(others, root))
	g.tick()
	return root
}

// age goes on until the files have been rewritten, and returns the last checkpoint.
func (g *patching) age(checkpoints int, others ...checksum.Hash) (root checksum.Hash) {
	for range checkpoints {
		g.savepoints(8, 40)
		root = g.checkpoint(false, others...)
	}
	return root
}

// leaves lists the hashes of the state's chunks.
func (g *patching) leaves() (hashes []checksum.Hash) {
	snapshot := g.state.Snapshot()
	defer snapshot.Close()
	level := []want{{hash: snapshot.Root(), height: merkle.Height}}
	for ; len(level) > 0; level = level[1:] {
		w := level[0]
		if !w.isNode() {
			hashes = append(hashes, w.hash)
			continue
		}
		node, _ := snapshot.AppendBlob(nil, int(w.height), w.number, w.hash)
		for i := range merkle.Fanout {
			if child := merkle.Child(node, i); child != (checksum.Hash{}) {
				level = append(level, want{hash: child, number: w.number*merkle.Fanout + uint32(i), height: w.height - 1})
			}
		}
	}
	return hashes
}

// patched lists the state's chunks that the first seat does not have whole.
func (g *patching) patched() []checksum.Hash {
	g.Helper()
	whole := g.blobs(0, 0)
	patched := slices.DeleteFunc(g.leaves(), func(hash checksum.Hash) bool { return slices.Contains(whole, hash) })
	if len(patched) < len(g.leaves())/4 {
		g.Fatalf("only %d of %d chunks are patched", len(patched), len(g.leaves()))
	}
	return patched
}

func (g *patching) healthy() {
	g.Helper()
	if r := g.stores[0].Report(); r.BlobsLost+r.WrongPatches > 0 || g.stores[0].Err() != nil {
		g.Fatalf("a healthy store reports %+v, %v", r.Counters, g.stores[0].Err())
	}
}

func TestChangesCostFarLessThanTheirChunks(t *testing.T) {
	g := newPatching(t, 1, 0)
	g.age(1)
	before, whole := g.stores[0].Report().BytesWritten, 0
	clear(g.chunks)
	g.savepoints(20, 40)
	for _, chunk := range g.chunks {
		whole += len(chunk)
	}
	// That includes the rows of the map.
	if written := int(g.stores[0].Report().BytesWritten - before); written > whole/2 {
		t.Errorf("%d bytes were written for chunks of %d", written, whole)
	}
	g.whole(0, g.checkpoint(false))
	g.healthy()
}

func TestTheCleanerKeepsEveryChainOfEveryKeptCheckpoint(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(3) {
		g := newPatching(t, 1, seed)
		oldest := g.age(2)
		last := oldest
		for range 60 {
			next := g.age(1, oldest, last)
			for _, root := range roots(oldest, last, next) {
				g.whole(0, root)
			}
			// Three checkpoints and their savepoints pin four times the state. Besides four segments of slack, two
			// are active, one is a spare, and one's blobs are being copied into two. Each has a table.
			if last = next; g.dirs[0].Used() > 4*g.state.Size()*8/7+9*18*testSlice {
				t.Fatalf("%d bytes on disk for a state of %d", g.dirs[0].Used(), g.state.Size())
			}
		}
		g.healthy()
	}
}

// A start has only the places, and the moves that the cleaner reported.
func TestAStartReadsEveryChainByItsPlace(t *testing.T) {
	startAfterEach(t, func(g *patching) { g.savepoints(g.IntN(5), 40) })
}

// A chunk then goes back to a version that lies below it, or to one that was never saved.
func TestPatchesFollowWritesThatAreUndone(t *testing.T) {
	startAfterEach(t, func(g *patching) {
		for range 3 {
			g.change(g.IntN(20))
			root := g.state.Root()
			g.state.BeginStep()
			first := g.IntN(testKeys)
			g.state.DeleteRange(fmt.Appendf(nil, "key/%04d", first), fmt.Appendf(nil, "key/%04d", first+g.IntN(100)))
			g.state.Put(fmt.Appendf(nil, "key/%04d", g.IntN(testKeys)), make([]byte, g.IntN(roomy.ChunkSize)))
			g.savepoints(g.IntN(3), 40)
			g.change(20)
			if g.state.Undo(); g.state.Root() != root {
				t.Fatal("the undo has failed: ", g.state.Err())
			}
			g.savepoints(1, g.IntN(20))
		}
		g.healthy()
	})
}

func startAfterEach(t *testing.T, play func(*patching)) {
	g := newPatching(t, 1, 0)
	for round := range 80 {
		g.whole(0, g.age(1))
		play(g)
		start := FindStart(g.dirs[0].Clone(), Options{Key: testKey, SliceSize: testSlice})
		if start == nil {
			t.Fatalf("round %d: there is no savepoint", round)
		}
		cold, err := start.Resume(roomy, func(checksum.Hash) []byte { return nil }, func() {})
		if err != nil {
			t.Fatal(err)
		}
		g.state.Scan(nil, nil, func(key, want []byte) bool {
			if got, _ := cold.Get(key); !bytes.Equal(got, want) {
				t.Fatalf("round %d: %s is %q: %v", round, key, got, cold.Err())
			}
			return true
		})
		start.Close()
	}
}

func TestASweepFindsEveryChain(t *testing.T) {
	g := newPatching(t, 1, 0)
	g.age(40)
	g.savepoints(2, 40) // since the cleaner may just have been round
	g.patched()
	set, leaves := g.stores[0].blobs, g.leaves()
	sweep, found := blobs.OpenReader(g.dirs[0], testKey, set.Extents()).Sweep(len(leaves)), 0
	for i, hash := range leaves {
		sweep.Add(set.Place(hash), uint32(i))
	}
	for sweep.Step(testSlice, func(i uint32, chunk []byte) {
		if testKey.Of(chunk) == leaves[i] {
			found++
		}
	}).Reads > 0 {
	}
	if found != len(leaves) {
		t.Errorf("it found %d of %d chunks", found, len(leaves))
	}
}

func TestANarrowGapSpendsReadsToSkipDeadBytes(t *testing.T) {
	g := newPatching(t, 1, 0)
	g.age(20)
	set := g.stores[0].blobs
	cost := func(gap int) (sum blobs.Cost) {
		sweep := blobs.OpenReader(g.dirs[0], testKey, set.Extents()).Sweep(len(g.leaves()))
		for i, hash := range g.leaves() {
			sweep.Add(set.Place(hash), uint32(i))
		}
		sweep.Gap = gap
		for step := (blobs.Cost{Reads: 1}); step.Reads > 0; sum = (blobs.Cost{Reads: sum.Reads + step.Reads, Bytes: sum.Bytes + step.Bytes}) {
			step = sweep.Step(1<<20, func(uint32, []byte) {})
		}
		return sum
	}
	if narrow, wide := cost(1<<10), cost(64<<10); narrow.Bytes >= wide.Bytes || narrow.Reads <= wide.Reads {
		t.Errorf("a narrow gap costs %+v, and a wide one %+v", narrow, wide)
	}
}

func TestPowerCutAtAnyStepOfPatchingKeepsWhatWasHeld(t *testing.T) {
	slow.Test(t)
	g := newPatching(t, 1, 0)
	kept := g.age(30)
	for cut := range 500 {
		g.dirs[0].CutPowerAt(1 + cut%125)
		for range 3 {
			g.savepoints(3, 60)
			next := g.begin(false)
			if g.tick(); g.holds(0, next) {
				kept = next
				g.stores[0].Keep(roots(kept))
			}
		}
		g.dirs[0].Crash(g.Rand)
		g.dirs[0].CutPowerAt(0)
		g.startsCold()
		for _, root := range append(g.reopen(0).Report().Held, kept) {
			g.whole(0, root)
		}
		g.state = g.load(kept)
		g.checkpoint(true)
		g.healthy()
	}
}

// startsCold reads all of the disk's savepoint. A chunk may have to be found by its hash: a spare that
// was being written over at a power cut brings dead chains back, at other places.
func (g *patching) startsCold() {
	g.Helper()
	dir := g.dirs[0].Clone()
	start := FindStart(dir, startOptions)
	if start == nil {
		g.Fatal("there is no savepoint")
	}
	cold, err := start.Resume(roomy, func(hash checksum.Hash) []byte {
		s, _ := Open(dir.Clone(), startOptions)
		return s.Blob(hash)
	}, func() {})
	if err != nil {
		g.Fatal(err)
	}
	if cold.Scan(nil, nil, func(_, _ []byte) bool { return true }); cold.Err() != nil {
		g.Fatal(cold.Err())
	}
}

func (g *patching) load(root checksum.Hash) *merkle.Store {
	g.Helper()
	s := g.stores[0]
	s.Seek(root)
	state, err := merkle.Load(roomy, root, nil, s.source)
	if err != nil {
		g.Fatal(err)
	}
	return state
}

func TestDamageToAnyFileOfPatchesIsNoticedAndRepaired(t *testing.T) {
	aged := newPatching(t, 2, 0)
	aged.age(20)
	old := aged.dirs[0].Clone()
	root := aged.age(3)
	aged.save(1)
	aged.patched()
	damages := map[string]func(*group, *disk.Memory, string){
		"deleted": damages["deleted"], "zeroed": damages["zeroed"], "random": damages["random"],
		"torn": func(_ *group, dir *disk.Memory, name string) {
			dir.Overwrite(name, dir.Bytes(name)[:len(dir.Bytes(name))/2])
		},
		"old": func(_ *group, dir *disk.Memory, name string) { dir.Replace(name, slices.Clone(old.Bytes(name))) },
		"another's": func(g *group, dir *disk.Memory, name string) {
			dir.Replace(name, slices.Clone(dir.Bytes(g.filesCalled(0, "pieces-")[0])))
		},
	}
	for name, damage := range damages {
		for i, file := range aged.filesCalled(0, "pieces-") {
			for _, restart := range []bool{false, true} {
				g := newGroup(t, 2, uint64(i))
				g.record = fmt.Sprint(file, " ", name, ", restart ", restart)
				for seat, dir := range g.dirs {
					dir.Restore(aged.dirs[seat])
					g.reopen(seat).Keep(roots(root))
				}
				if damage(g, g.dirs[0], file); restart {
					g.reopen(0).Keep(roots(root))
				}
				if g.run(300); g.holds(0, root) {
					g.whole(0, root)
				}
				g.stores[0].Want(roots(root))
				g.untilHeld(root, 100, 0)
				g.whole(0, root)
			}
		}
	}
}

// A shelf's files come back under other numbers.
func TestChainsOutliveARenumberingOfTheFiles(t *testing.T) {
	g := newPatching(t, 1, 0)
	root := g.age(30)
	g.patched()
	g.stores[0].Close()
	for i, name := range g.filesCalled(0, "pieces-") {
		if err := g.dirs[0].Rename(name, segmentName(1000-i)); err != nil {
			t.Fatal(err)
		}
	}
	g.whole(0, root)
}

func TestALoneSurvivorMendsAFlippedBitAnywhereInAChain(t *testing.T) {
	slow.Test(t)
	aged := newPatching(t, 1, 0)
	root := aged.age(20)
	aged.patched()
	for seed := range uint64(200) {
		g := newGroup(t, 1, seed)
		g.dirs[0].Restore(aged.dirs[0])
		files := g.filesCalled(0, "pieces-")
		data := g.dirs[0].Bytes(files[g.IntN(len(files))])
		data[g.IntN(len(data))] ^= 1 << g.IntN(8)
		g.record = fmt.Sprint("seed ", seed)
		g.reopen(0).Keep(roots(root))
		g.run(30)
		g.stores[0].Want(roots(root))
		g.untilHeld(root, 400, 0)
		g.whole(0, root)
	}
}

// The savepoints have written the chunks, so none lie between the two copies of a node.
func TestALoneSurvivorWithSavepointsKeepsItsTreeWithoutAnyOneFile(t *testing.T) {
	g := newPatching(t, 1, 0)
	root := g.age(2)
	for _, name := range g.filesCalled(0, "pieces") {
		dir := g.dirs[0].Clone()
		dir.Delete(name)
		set, err := blobs.Open(dir, testKey, testSlice, 0)
		if err != nil || !set.Has(root) {
			t.Errorf("the root went with %s: %v", name, err)
		}
	}
}

func TestAPeerFetchesWholeChunksFromChains(t *testing.T) {
	g := newPatching(t, 2, 0)
	root := g.age(5)
	g.patched()
	g.stores[1].Want(roots(root))
	g.untilHeld(root, 100, 1)
	g.whole(1, root)
}

func TestALostPatchIsMissedByEveryCheckpointAboveIt(t *testing.T) {
	g := newPatching(t, 1, 0)
	put := func(key int) checksum.Hash {
		g.state.Put(fmt.Appendf(nil, "key/%04d", key), []byte("changed"))
		return g.checkpoint(false)
	}
	put(0)
	lower := g.leaves()[0]
	root := put(1)
	file, offset := g.stores[0].blobs.Where(lower)
	if slices.Contains(g.blobs(0, 0), lower) {
		t.Fatal("it is no patch")
	}
	g.loseParity(0)
	g.dirs[0].Bytes(file)[offset] ^= 1
	g.until("noticed", 100, func() bool { return !g.holds(0, root) })
}

func TestScrambledMemoryHealsWhilePatching(t *testing.T) {
	aged := newPatching(t, 2, 0)
	root := aged.age(20)
	aged.save(1)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &patching{newGroup(t, 2, seed), map[checksum.Hash][]byte{}}
			for seat, dir := range g.dirs {
				dir.Restore(aged.dirs[seat].Clone())
				g.reopen(seat).Keep(roots(root))
			}
			g.state = g.load(root)
			g.checkpoint(true)
			g.savepoints(1+g.IntN(30), 40)
			g.change(40)
			g.cut(false, checksum.Hash{})
			s := g.stores[0]
			s.stageChanges()
			var hits []string
			for range 1 + g.IntN(20) {
				hits = append(hits, storetest.Scramble(g.Rand, s.blobs))
			}
			g.record = fmt.Sprint(hits)
			g.savepoints(10, 40)
			saved := g.begin(false)
			tend := func() bool {
				if s.Err() != nil {
					s = g.reopen(0)
				}
				s.Keep(roots(root, saved))
				if s.Want(roots(root)); s.Report().Saving != saved && !g.holds(0, saved) {
					s.Save(g.state.Snapshot())
				}
				return g.holds(0, root) && g.holds(0, saved)
			}
			for range restTicks + 1 {
				tend()
				g.stores[0].Tick(g.reachable)
				if g.now++; g.now%10 == 0 {
					g.tick()
				}
			}
			g.until("healed", 200, tend)
			g.whole(0, root)
			g.whole(0, saved)
		})
	}
}

// A supervisor replaces a worker that tells of none for some seconds, and the next would load the same files.
func TestLoadTellsOfItsProgressWhileItReadsPatches(t *testing.T) {
	g := newPatching(t, 1, 0)
	root := g.age(40)
	g.patched()
	g.stores[0].Close()
	var untold, most int
	s, err := Open(disk.Observed(g.dirs[0], func() { untold++ }), Options{Key: testKey, SliceSize: g.slice})
	if err != nil {
		t.Fatal(err)
	}
	g.stores[0], untold = s, 0
	if _, err := s.Load(root, nil, roomy, new(sync.Mutex), func() { untold, most = 0, max(most, untold) }); err != nil || most > 1 {
		t.Errorf("it made %d reads without a word: %v", most, err)
	}
}
