package checkpoint

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var startOptions = Options{Key: testKey, SliceSize: testSlice}

// saver is a group of one that makes savepoints, and remembers what each of them held.
type saver struct {
	*group
	contents map[checksum.Hash]checksum.Hash
	kept     []checksum.Hash
}

func newSaver(t *testing.T, seed uint64) *saver {
	v := &saver{group: newGroup(t, 1, seed), contents: map[checksum.Hash]checksum.Hash{}}
	v.checkpoint()
	v.run(2)
	return v
}

func contentOf(s *merkle.Store) checksum.Hash {
	var all []byte
	s.Scan(nil, nil, func(key, value []byte) bool {
		all = fmt.Appendf(all, "%s=%s\n", key, value)
		return true
	})
	return checksum.Of(all)
}

// change overwrites keys, and deletes a range of them, so that chunks split and merge.
func (v *saver) change() {
	v.write(60)
	from := v.IntN(testKeys)
	v.state.DeleteRange(fmt.Appendf(nil, "key/%04d", from), fmt.Appendf(nil, "key/%04d", from+20))
}

func (v *saver) cut(checkpoint checksum.Hash, maxBytes int) {
	active, _ := v.stores[0].Mapping()
	v.stores[0].SaveChanges(Savepoint{Changes: v.state.Cut(!active, maxBytes), Checkpoint: checkpoint})
}

func (v *saver) savepoint() {
	v.change()
	v.cut(checksum.Hash{}, 1<<20)
	v.tick()
}

// checkpoint keeps two, as a replica does.
func (v *saver) checkpoint() {
	v.change()
	root := v.state.Root()
	v.kept = append(v.kept[max(len(v.kept)-1, 0):], root)
	v.stores[0].Save(v.state.Snapshot())
	v.stores[0].Keep(v.kept)
	v.cut(root, 0)
	v.tick()
}

func (v *saver) remember() { v.contents[v.state.Root()] = contentOf(v.state) }

// resume returns a copy of the disk's savepoint, with no way to find a chunk but by its place.
func (v *saver) resume(dir disk.Dir) (*Start, *merkle.Store) {
	start := FindStart(dir, startOptions)
	if start == nil {
		return nil, nil
	}
	state, _ := start.Resume(small, func(checksum.Hash) []byte { return nil }, func() {})
	return start, state
}

// boot loses what was not synced, and goes on from the disk's savepoint.
func (v *saver) boot() (start *Start) {
	v.Helper()
	v.dirs[0].Crash(v.Rand)
	if start, v.state = v.resume(v.dirs[0]); start == nil {
		v.Fatal("there is no start")
	}
	v.stores[0] = nil
	for opening := BeginOpen(v.dirs[0], startOptions, start); v.stores[0] == nil; {
		var err error
		if v.stores[0], err = opening.Step(); err != nil {
			v.Fatal(err)
		}
	}
	return start
}

func (v *saver) resumesAt(root checksum.Hash) {
	v.Helper()
	_, state := v.resume(v.dirs[0].Clone())
	if state == nil || state.Root() != root || contentOf(state) != v.contents[root] {
		v.Fatalf("no start from the last savepoint; %s", v.record)
	}
}

func (v *saver) mapFile() (name string) {
	names, _ := v.dirs[0].List()
	for _, other := range names {
		if strings.HasPrefix(other, slotmap.Prefix) {
			name = other
		}
	}
	return name
}

func TestStartFindsEveryChunkWhileFilesComeAndGo(t *testing.T) {
	v := newSaver(t, 1)
	first := v.stores[0].blobs.Extents()[0]
	for i := range 200 {
		if i%5 == 4 && i%50 < 25 { // savepoints by themselves fill some files
			v.checkpoint()
		} else {
			v.savepoint()
		}
		v.remember()
		v.resumesAt(v.state.Root())
	}
	if v.mapFile() < slotmap.Prefix+"00000003" || v.stores[0].blobs.Extents()[0] == first {
		t.Errorf("the map is %s, and the cleaner has left %v", v.mapFile(), first)
	}
}

func TestSweepWarmsAStoreThatAsksForNothing(t *testing.T) {
	v := newSaver(t, 2)
	v.savepoint()
	start, state := v.resume(v.dirs[0])
	for ticks := 0; !start.Finished(); ticks++ {
		for start.Tick(false, Serving); start.Step(); {
		}
		if start.Feed(state); state.Misses() > 0 || ticks > 50 {
			t.Fatalf("%d misses in %d ticks: %v", state.Misses(), ticks, state.Err())
		}
	}
	if start.Close(); contentOf(state) != contentOf(v.state) {
		t.Error(state.Err())
	}
}

func TestPowerCutAtAnyStepLeavesASavepoint(t *testing.T) {
	slow.Test(t)
	for cut := 1; ; cut += 1 + cut/40 {
		v := newSaver(t, 3)
		v.remember()
		durable := v.state.Root()
		v.dirs[0].CutPowerAt(cut)
		for i := 0; i < 40 && !v.dirs[0].PowerIsOff(); i++ {
			if durable = v.state.Root(); i%4 == 3 {
				v.checkpoint()
			} else {
				v.savepoint()
			}
			v.remember()
		}
		if !v.dirs[0].PowerIsOff() {
			return
		}
		v.dirs[0].Crash(rand.New(rand.NewPCG(uint64(cut), 0)))
		if start, _ := v.resume(v.dirs[0]); start != nil && start.Root == v.state.Root() {
			durable = start.Root
		}
		v.record = fmt.Sprint("cut at ", cut)
		v.resumesAt(durable)
	}
}

// The state is never warm, and the cleaner works between the blackouts.
func TestBlackoutsWhileWarming(t *testing.T) {
	v := newSaver(t, 4)
	warm := merkle.New(small)
	v.state.Scan(nil, nil, func(key, value []byte) bool {
		warm.Put(key, value)
		return true
	})
	for round := range 12 {
		root := v.state.Root()
		start := v.boot()
		if start.Root != root {
			t.Fatalf("round %d starts from an old state", round)
		}
		for v.stores[0].Keep(v.kept); !start.pagesAreAtHand(); {
			start.Step()
		}
		seed := v.Uint64()
		v.Rand = rand.New(rand.NewPCG(seed, 0))
		for i := range 5 {
			if i == round%7 {
				v.checkpoint()
			} else {
				v.savepoint()
			}
		}
		twin := &saver{group: &group{state: warm, Rand: rand.New(rand.NewPCG(seed, 0))}}
		for range 5 {
			twin.change()
		}
		v.contents[v.state.Root()] = contentOf(warm)
		v.resumesAt(v.state.Root())
	}
}

func TestDamagedMapGivesAnOlderStateOrNone(t *testing.T) {
	v := newSaver(t, 5)
	v.remember()
	old := bytes.Clone(v.dirs[0].Bytes(v.mapFile()))
	for range 3 {
		v.savepoint()
		v.remember()
	}
	name, outcomes := v.mapFile(), map[string]int{}
	for i := range 400 {
		dir := v.dirs[0].Clone()
		data := dir.Bytes(name)
		switch at := v.IntN(len(data)); {
		case i == 0:
			dir.Delete(name)
		case i == 1:
			dir.Overwrite(name, old)
		case i%3 == 0:
			dir.Overwrite(name, data[:at])
		case i%3 == 1:
			data[at] ^= 1 << v.IntN(8)
		default:
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data[at:min(at+1<<v.IntN(17), len(data))])
		}
		switch _, state := v.resume(dir); {
		case state == nil:
			outcomes["none"]++
		case contentOf(state) == v.contents[state.Root()]:
			outcomes["right"]++
		case state.Err() != nil:
			outcomes["failed"]++
		default:
			t.Fatalf("damage %d gives a state that never existed", i)
		}
	}
	if len(outcomes) != 3 {
		t.Error(outcomes)
	}
}

func TestNoStartWithoutEveryFile(t *testing.T) {
	v := newSaver(t, 6)
	names, _ := v.dirs[0].List()
	for _, name := range names {
		missing, short := v.dirs[0].Clone(), v.dirs[0].Clone()
		missing.Delete(name)
		short.Overwrite(name, short.Bytes(name)[:len(short.Bytes(name))/2])
		if FindStart(missing, startOptions) != nil || FindStart(short, startOptions) != nil {
			t.Errorf("it starts without %s", name)
		}
	}
}

func TestNoStartOnceTheCleanerMayHaveTakenAChunk(t *testing.T) {
	v := newSaver(t, 7)
	v.savepoint()
	v.write(10 * testKeys)
	v.save(0)
	if v.run(5); FindStart(v.dirs[0], startOptions) != nil {
		t.Error("the savepoint outlives its base")
	}
}

// Whenever a Save ends, later changes already wait for the next.
func TestMapOutlastsABurstThatTheDiskCannotFollow(t *testing.T) {
	v := newSaver(t, 8)
	for i := range 3 * maxWaited {
		root := v.state.Root()
		v.kept = append(v.kept[len(v.kept)-1:], root)
		v.stores[0].Save(v.state.Snapshot())
		v.stores[0].Keep(v.kept)
		v.cut(root, 0)
		if active, _ := v.stores[0].Mapping(); !active {
			t.Fatalf("there is no map after %d checkpoints", i)
		}
		v.change()
		v.cut(checksum.Hash{}, 0)
		v.tick()
	}
	v.checkpoint()
	v.remember()
	v.resumesAt(v.state.Root())
}

func TestOpeningTakesTheShareOfTheDiskThatItIsLeft(t *testing.T) {
	v := newSaver(t, 9)
	for duty, share := range map[Duty]time.Duration{NoDuty: 0, Serving: 0, Replaying: replayShare} {
		start, _ := v.resume(v.dirs[0])
		var now, taken time.Duration
		start.clock = func() time.Duration { return now }
		pager{start}.beginWait()
		for now < time.Minute {
			if start.Tick(false, duty); !start.InSpareTime(func() { now, taken = now+time.Millisecond, taken+time.Millisecond }) {
				now += time.Millisecond
			}
		}
		if (taken - now/(1+share)).Abs() > stint {
			t.Errorf("with duty %d it takes %v of a minute", duty, taken)
		}
	}
}

// The map is told of the cleaner's moves only when their file goes, and a crash loses the list of them.
func TestMapLearnsOfTheMovesBeforeACrash(t *testing.T) {
	v := newSaver(t, 10)
	for round := range 60 {
		for v.dirs[0].CutPowerAt(100 + v.IntN(200)); !v.dirs[0].PowerIsOff(); v.checkpoint() {
			v.savepoint()
			v.savepoint()
		}
		start := v.boot()
		s := v.stores[0]
		start.byHash, v.kept = s.Blob, []checksum.Hash{start.Base}
		for s.Keep(start.Held); !start.Finished() || s.NeedsStart(); v.tick() {
			for start.Step() {
			}
			start.Feed(v.state)
		}
		s.Attend(nil)
		v.savepoint()
		next, _ := v.resume(v.dirs[0].Clone())
		for slot := range uint32(len(next.slots.Outline.Pages) * merkle.PageSlots) {
			if hash, at := next.locate(slot); at != s.blobs.Place(hash) {
				t.Fatalf("round %d: the map has slot %d at %x, and not at %x", round, slot, at, s.blobs.Place(hash))
			}
		}
	}
}

// The replay is short of the processor, and so reads only in some ticks.
func TestOneLongStepGivesAReplayTheDiskForLong(t *testing.T) {
	v := newSaver(t, 9)
	start, _ := v.resume(v.dirs[0])
	var now time.Duration
	start.clock = func() time.Duration { return now }
	start.InSpareTime(func() { now += time.Millisecond })
	steps := 0
	for tick := 0; now < 5*time.Second; tick, now = tick+1, now+25*time.Millisecond {
		if tick%4 == 0 {
			pager{start}.noteMiss()
		}
		start.Tick(false, Replaying)
		start.InSpareTime(func() { now, steps = now+400*time.Millisecond, steps+1 })
	}
	if steps != 1 {
		t.Errorf("it searches %d files", steps)
	}
}
