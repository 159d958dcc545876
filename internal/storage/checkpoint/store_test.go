package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestEmptyStoreIsAlwaysHeld(t *testing.T) {
	g := newGroup(t, 1, 0)
	g.stores[0].Save(merkle.New(small).Snapshot())
	if r := g.stores[0].Report(); !slices.Equal(r.Held, roots(merkle.EmptyRoot(&testKey))) || r.Saving != (checksum.Hash{}) {
		t.Fatalf("report: %+v", r)
	}
	g.whole(0, merkle.EmptyRoot(&testKey))
}

func TestSaveWritesOnlyWhatChanged(t *testing.T) {
	g := newGroup(t, 1, 0)
	first := g.save(0)
	before := g.dirs[0].Used()
	g.write(1)
	g.stores[0].Save(g.state.Snapshot())
	second := g.state.Root()
	g.write(testKeys) // must not show in the checkpoint
	g.tick()
	if grew := g.dirs[0].Used() - before; grew > testSlice {
		t.Fatalf("one write cost %d bytes", grew)
	}
	if held := g.reopen(0).Report().Held; !slices.Equal(held, roots(merkle.EmptyRoot(&testKey), second, first)) {
		t.Fatalf("Open found %v", held)
	}
	g.whole(0, first)
	g.whole(0, second)
}

func TestPowerCutAtAnyMomentKeepsWhatWasHeld(t *testing.T) {
	slow.Test(t)
	g := newGroup(t, 1, 0)
	kept := g.save(0)
	for cut := range 400 {
		s := g.stores[0]
		s.Keep(roots(kept))
		g.write(300)
		next := g.state.Root()
		s.Save(g.state.Snapshot())
		g.dirs[0].CutPowerAt(1 + cut%150)
		if g.tick(); g.holds(0, next) {
			kept = next
			s.Keep(roots(kept))
			g.tick()
		}
		g.dirs[0].Crash(g.Rand)
		g.dirs[0].CutPowerAt(0)
		for _, root := range append(g.reopen(0).Report().Held, kept) {
			g.whole(0, root)
		}
	}
}

func TestDiskStaysFlat(t *testing.T) {
	g := newGroup(t, 1, 0)
	s, kept := g.stores[0], g.save(0)
	for range 150 {
		g.write([]int{10, 100, 600, 3000}[g.IntN(4)])
		s.Save(g.state.Snapshot())
		// Chunks of 256 bytes have a third as much again in frames, rows and nodes.
		limit := g.state.Size()*4/3*23/10 + 6*16*testSlice // six segments of slack
		for more := true; more; {
			if _, more = s.Step(); g.dirs[0].Used() > limit {
				t.Fatalf("%d bytes on disk for a state of %d", g.dirs[0].Used(), g.state.Size())
			}
		}
		g.whole(0, kept)
		kept = g.save(0)
	}
	if lost := s.Report().BlobsLost; lost > 0 || hurrying(s) {
		t.Fatalf("a healthy shelf saw damage, and lost %d pieces", lost)
	}
}

func TestNothingIsDroppedBeforeKeep(t *testing.T) {
	g := newGroup(t, 1, 0)
	var all []checksum.Hash
	for range 12 {
		g.write(testKeys)
		all = append(all, g.state.Root())
		g.stores[0].Save(g.state.Snapshot())
		g.run(3)
	}
	for _, root := range all {
		g.whole(0, root)
	}
}

func TestPreservedFilesStayAndLaterOnesAreCleaned(t *testing.T) {
	g := newGroup(t, 1, 0)
	unnamed, before := g.save(0), g.dirs[0].Used()
	g.stores[0].Close()
	var err error
	if g.stores[0], err = Open(g.dirs[0], Options{Key: testKey, SliceSize: g.slice, Preserve: true}); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		g.write(testKeys)
		g.save(0)
		g.run(3)
	}
	if g.whole(0, unnamed); g.dirs[0].Used() > 5*before {
		t.Errorf("the files have grown from %d bytes to %d", before, g.dirs[0].Used())
	}
}

func TestFullDiskIsWaitedOut(t *testing.T) {
	g := newGroup(t, 1, 0)
	first := g.save(0)
	g.dirs[0].SetCapacity(g.dirs[0].Used() * 3 / 2)
	g.write(3 * testKeys)
	g.stores[0].Save(g.state.Snapshot())
	g.run(2 * restTicks)
	if r := g.stores[0].Report(); !errors.Is(r.WriteErr, disk.ErrFull) || g.holds(0, g.state.Root()) || !g.holds(0, first) {
		t.Fatalf("report: %+v", r)
	}
	g.whole(0, first)
	g.dirs[0].SetCapacity(0)
	g.untilHeld(g.state.Root(), 2, 0)
	g.whole(0, g.state.Root())
}

func TestEmptyStoreFillsFromSeveralPeers(t *testing.T) {
	g := newGroup(t, 5, 0)
	root := g.save(1, 2, 3)
	g.stores[0].Want(roots(root))
	g.until("held", 40, func() bool {
		if g.stuck(0) {
			t.Fatal("stuck beside peers that have it all")
		}
		return g.holds(0, root)
	})
	g.whole(0, root)
	for seat := 1; seat <= 3; seat++ {
		if served := g.stores[seat].Report().BytesServed; int64(served) < g.state.Size()/5 {
			t.Errorf("seat %d served only %d bytes", seat, served)
		}
	}
}

func TestRepairSurvivesABadNetwork(t *testing.T) {
	for seed := range uint64(10) {
		g := newGroup(t, 3, seed)
		root := g.save(1)
		g.carry = func(_ int, m Message) (copies [][]byte, ticks int) {
			for range []int{0, 1, 1, 1, 2}[g.IntN(5)] {
				data := slices.Clone(m.Data)
				if g.IntN(4) == 0 {
					data[g.IntN(len(data))] ^= 1 << g.IntN(8)
				}
				copies = append(copies, data)
			}
			return copies, g.IntN(3) * g.IntN(3)
		}
		g.stores[0].Want(roots(root))
		g.until("held", 3000, func() bool {
			if g.stuck(0) {
				t.Fatal("stuck beside a peer that has it all")
			}
			return g.holds(0, root)
		})
		g.whole(0, root)
	}
}

func TestSlowLinkIsFilledAndNotWasted(t *testing.T) {
	// At full scale the first is 100 Mbit/s and the second 10.
	for _, perTick := range []int{1200, 120} {
		g := newGroup(t, 4, 0)
		root := g.save(1, 2, 3)
		g.narrow(perTick)
		size := int(g.state.Size()) * 11 / 10 // with the nodes
		g.stores[0].Want(roots(root))
		g.untilHeld(root, size/perTick*5/4, 0)
		if received := int(g.stores[0].Report().BytesReceived); received > size*11/10 {
			t.Errorf("received %d bytes for %d", received, size)
		}
	}
}

// At full scale these are the largest values, and the link is 4 Mbit/s. Asks were made
// again before any reply could arrive, until every reply was too late to be taken.
func TestSlowLinkCarriesHugeBlobs(t *testing.T) {
	const perTick = 48
	g := newGroup(t, 9, 0)
	g.state = merkle.New(small)
	for i := range 70 {
		g.state.Put(fmt.Appendf(nil, "key/%04d", i), make([]byte, testSlice*3/2))
	}
	root := g.save(1, 2, 3, 4, 5, 6, 7, 8)
	g.narrow(perTick)
	g.stores[0].Want(roots(root))
	g.untilHeld(root, 2*int(g.state.Size())/perTick, 0)
}

func TestWantWithANonsenseHeightIsDropped(t *testing.T) {
	g := newGroup(t, 2, 0)
	root, s := g.save(1), g.stores[0]
	s.Want(roots(root))
	s.Tick(g.reachable)
	s.Step()
	s.requests.open[0].wants[0].height = 200
	g.untilHeld(root, 200, 0)
	g.whole(0, root)
}

func TestManyWhoFetchFromOneFetchFromEachOther(t *testing.T) { refillFromOne(t, false, 0) }

func TestALittleCorruptionOnTheOneDoesNotEndTheSharing(t *testing.T) { refillFromOne(t, true, 0) }

func TestStallsOfTheOneDoNotEndTheSharing(t *testing.T) { refillFromOne(t, false, 30) }

func TestFetchersWhoLearnLateOfEachOtherAgreeOnThePartitions(t *testing.T) {
	var early, late partitions
	early.record(1, 0, 1)
	for i := range uint32(4 * partitionRun) {
		early.add(want{number: i}, 0)
		late.add(want{number: 4*partitionRun - 1 - i}, 1)
	}
	late.divide(1)
	if late.record(0, 0, 1); !late.divided {
		late.divide(1)
	}
	for seat := range 2 {
		if len(late.wants[seat]) != 2*partitionRun || !slices.Equal(early.wants[seat], late.wants[seat]) {
			t.Errorf("they differ on the share of seat %d", seat)
		}
	}
}

func refillFromOne(t *testing.T, corrupted bool, stall int) {
	slow.Test(t)
	g := newSlicedGroup(t, 9, 0, 64<<10) // so many chunks to a slice as in a real store
	for i := range 800_000 {
		g.state.Put(fmt.Appendf(nil, "more/%06d", i), fmt.Appendf(nil, "%x%x", g.Uint64(), g.Uint64()))
	}
	root := g.save(0)
	for i, chunk := range g.blobs(0, 0) {
		if corrupted && i%1500 == 0 {
			g.corrupt(0, chunk)
		}
	}
	const perTick = 160_000
	var busyUntil [9]int
	g.carry = func(from int, m Message) ([][]byte, int) {
		busyUntil[from] = max(busyUntil[from], g.now*perTick) + len(m.Data)
		if from == 0 && g.now%100 == 50 {
			busyUntil[0] = max(busyUntil[0], (g.now+stall)*perTick)
		}
		return [][]byte{m.Data}, busyUntil[from]/perTick - g.now
	}
	for _, s := range g.stores[1:] {
		s.Want(roots(root))
	}
	if !corrupted {
		g.untilHeld(root, 5000, 1, 2, 3, 4, 5, 6, 7, 8)
	} else {
		g.until("all are stuck", 5000, func() bool {
			return !slices.ContainsFunc([]int{1, 2, 3, 4, 5, 6, 7, 8}, func(seat int) bool { return !g.stuck(seat) })
		})
	}
	if copies := float64(g.stores[0].Report().BytesServed) / float64(g.state.Size()); copies > 1.6 {
		t.Errorf("the one sent %.1f copies", copies)
	} else {
		t.Logf("the one sent %.1f copies, in %d ticks", copies, g.now)
	}
}

func TestFetchedBlobsCountForTheNextRoot(t *testing.T) {
	g := newGroup(t, 2, 0)
	s := g.stores[0]
	s.Keep(nil)
	s.Want(roots(g.save(1)))
	g.until("under way", 100, func() bool { return int64(s.Report().BytesReceived) > g.state.Size()/2 })
	s.Want(nil)
	g.write(5)
	root := g.save(1)
	g.run(50)
	s.Want(roots(root))
	g.untilHeld(root, 100, 0)
	if received := int64(s.Report().BytesReceived); received > g.state.Size()*13/10 {
		t.Fatalf("received %d bytes for a state of %d", received, g.state.Size())
	}
}

func TestOneFlippedBitCostsOneBlob(t *testing.T) {
	g := newGroup(t, 2, 0)
	root := g.save(0, 1)
	for i := range 200 {
		s := g.stores[0]
		if i%2 == 0 {
			names := g.files(0)
			data := g.dirs[0].Bytes(names[g.IntN(len(names))])
			data[g.IntN(len(data))] ^= 1 << g.IntN(8)
			s = g.reopen(0)
		} else {
			all := g.blobs(0, g.IntN(merkle.Height+1))
			g.corrupt(0, all[g.IntN(len(all))])
		}
		s.Keep(roots(root))
		s.Want(roots(root))
		before := s.Report().BytesReceived
		g.run(100)
		if cost := s.Report().BytesReceived - before; cost > 300 || !g.holds(0, root) {
			t.Fatalf("flip %d cost %d bytes; held: %v", i, cost, g.holds(0, root))
		}
		g.whole(0, root)
	}
}

var damages = map[string]func(g *group, dir *disk.Memory, name string){
	"deleted":   func(_ *group, dir *disk.Memory, name string) { dir.Delete(name) },
	"wiped":     func(_ *group, dir *disk.Memory, _ string) { dir.Restore(disk.NewMemory(0)) },
	"zeroed":    func(_ *group, dir *disk.Memory, name string) { clear(dir.Bytes(name)) },
	"truncated": func(_ *group, dir *disk.Memory, name string) { dir.Overwrite(name, dir.Bytes(name)[:999]) },
	"random": func(g *group, dir *disk.Memory, name string) {
		for i, data := 100, dir.Bytes(name); i < len(data)-9000; i++ {
			data[i] = byte(g.Uint32())
		}
	},
	"overwritten by another": func(g *group, dir *disk.Memory, name string) {
		dir.Replace(name, slices.Clone(dir.Bytes(g.files(0)[2])))
	},
	"another group's": func(g *group, dir *disk.Memory, _ string) {
		other := newGroup(g.T, 1, 99)
		other.save(0)
		dir.Restore(other.dirs[0])
	},
}

func TestDamageIsNoticedAndRepaired(t *testing.T) {
	for name, damage := range damages {
		for _, how := range []string{"peer", "peer after restart", "memory"} {
			t.Run(name+"/"+how, func(t *testing.T) {
				g := newGroup(t, 2, 0)
				root := g.save(0, 1)
				damage(g, g.dirs[0], g.files(0)[1])
				if how == "peer after restart" {
					g.reopen(0).Keep(roots(root))
				}
				g.until("noticed", 60, func() bool { return !g.holds(0, root) })
				g.run(20)
				if how == "memory" {
					g.stores[0].Save(g.state.Snapshot())
				} else {
					g.stores[0].Want(roots(root))
				}
				g.untilHeld(root, 100, 0)
				g.whole(0, root)
			})
		}
	}
}

func TestStrangersWriteIsNoticedBeforeTheScrubberComes(t *testing.T) {
	g := newGroup(t, 1, 0)
	root := g.save(0)
	s, dir := g.stores[0], g.dirs[0]
	g.until("the scrubber is at ease", 1000, func() bool { return !hurrying(s) && peek(s, "scrubber", "cursor", "segment").Uint() == 2 })
	data := slices.Clone(dir.Bytes(segmentName(1)))
	_, offset := s.blobs.Where(g.blobs(0, 0)[0]) // the file's first blob that has no second copy
	data[offset] ^= 1
	dir.Overwrite(segmentName(1), data)
	g.until("noticed", 20, func() bool { return !g.holds(0, root) })
}

func TestNineStoresEachDamagedLoseNothing(t *testing.T) {
	g := newGroup(t, 9, 0)
	seats := []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	root := g.save(seats...)
	for height := range merkle.Height + 1 {
		for _, hash := range g.blobs(0, height) {
			spared := g.IntN(9)
			for _, seat := range seats {
				if seat != spared {
					g.corrupt(seat, hash)
				}
			}
		}
	}
	for _, s := range g.stores {
		s.Want(roots(root))
	}
	for range 300 {
		if g.tick(); slices.ContainsFunc(seats, g.stuck) {
			t.Fatal("stuck, though every piece is somewhere")
		}
	}
	g.untilHeld(root, 1, seats...)
	for _, seat := range seats {
		g.whole(seat, root)
	}
}

func TestBlobsAmidGarbageAreFoundBeforeAnyIsCalledLost(t *testing.T) {
	g := newGroup(t, 1, 0)
	root, dir := g.save(0), g.dirs[0]
	for _, name := range g.files(0) {
		// The frames end up between the first two samples.
		data := dir.Bytes(name)
		buried := make([]byte, 64*len(data))
		copy(buried[testSlice:], data)
		dir.Overwrite(name, buried)
	}
	s := g.reopen(0)
	if s.Want(roots(root)); !peek(s, "segments").Index(0).Elem().FieldByName("unscanned").Bool() {
		t.Fatal("the samples found a frame")
	}
	g.until("held", 100, func() bool { return g.stuck(0) || g.holds(0, root) })
	if !g.holds(0, root) {
		t.Fatal("it is stuck")
	}
}

func TestFetchedChunksSpareTheLoadItsReading(t *testing.T) {
	g := newGroup(t, 2, 0)
	root := g.save(1)
	g.stores[0].preloadCache.options = &small
	g.stores[0].Want(roots(root))
	g.untilHeld(root, 1000, 0)
	for _, hash := range g.blobs(0, 0) {
		g.corrupt(0, hash)
	}
	if loaded, err := g.stores[0].Load(root, nil, small, new(sync.Mutex), func() {}); err != nil || loaded.Root() != root {
		t.Fatal(err)
	}
}

func TestLoadOfTheEmptyStateLeavesThePreloadCache(t *testing.T) {
	g := newGroup(t, 2, 0)
	root, s := g.save(1), g.stores[0]
	s.preloadCache.options = &small
	empty, _ := s.Load(merkle.EmptyRoot(&testKey), nil, small, new(sync.Mutex), func() {})
	s.Want(roots(root))
	g.untilHeld(root, 1000, 0)
	for _, hash := range g.blobs(0, 0) {
		g.corrupt(0, hash)
	}
	if loaded, err := s.Load(root, empty, small, new(sync.Mutex), func() {}); err != nil || loaded.Root() != root {
		t.Fatal(err)
	}
}

func TestSameFileLostOnEveryDiskCostsOnlyItsShare(t *testing.T) {
	for _, file := range []int{1, 2, 3} {
		g := newGroup(t, 3, 0)
		root := g.save(0, 1, 2)
		for seat, dir := range g.dirs {
			dir.Delete(segmentName(file))
			g.reopen(seat).Want(roots(root))
		}
		g.until("whole or stuck", 400, func() bool { return g.holds(0, root) || g.stuck(0) })
		for _, lack := range g.stores[0].Report().Lacking {
			if size := g.state.Size(); lack.Surviving < size/2 {
				t.Errorf("without file %d, %d of %d bytes survive", file, lack.Surviving, size)
			}
		}
	}
}

func TestStuckOnlyWhileEveryReachableSeatRefuses(t *testing.T) {
	g := newGroup(t, 4, 0)
	root := g.save(0, 1, 3)
	hash := g.blobs(0, 0)[7]
	g.corrupt(0, hash)
	g.corrupt(1, hash)
	g.loseParity(0, 1)
	g.reachable = 0b0111
	g.stores[0].Want(roots(root))
	g.until("stuck", 100, func() bool { return g.stuck(0) })
	for range 3 * decisionTicks {
		g.tick()
		lack := g.stores[0].Report().Lacking[0]
		if lost := g.state.Size() - lack.Surviving; !lack.Stuck || lack.Refused != 0b0110 || lost <= 0 || lost > 256 {
			t.Fatalf("lack: %+v", lack)
		}
	}

	// Seat 3 returns, and at first says nothing.
	carry := g.carry
	g.reachable, g.carry = 0b1111, func(from int, m Message) ([][]byte, int) {
		if from == 3 {
			return nil, 0
		}
		return carry(from, m)
	}
	for range 3 * decisionTicks {
		if g.tick(); g.stuck(0) {
			t.Fatal("stuck without an answer from seat 3")
		}
	}
	g.carry = carry
	g.untilHeld(root, 20, 0)
}

func TestALoneSurvivorMendsAFlippedBit(t *testing.T) {
	for height := range merkle.Height + 1 {
		g := newGroup(t, 2, 0)
		root := g.save(0)
		g.corrupt(0, g.blobs(0, height)[0])
		g.reopen(0).Want(roots(root))
		g.stores[1].Want(roots(root))
		g.untilHeld(root, 400, 0, 1)
		g.whole(1, root)
	}
}

// A history that is set aside is only kept, so no fetch ends in a try of the parity.
func TestTheCleanerTriesTheParityOfACheckpointThatIsOnlyKept(t *testing.T) {
	g := newGroup(t, 2, 0)
	g.save(0)
	g.write(testKeys / 2)
	kept, store := g.save(0, 1), g.stores[0]
	chunks := g.blobs(0, 0)
	oldest := chunks[slices.IndexFunc(chunks, g.stores[1].blobs.Has)]
	file, _ := store.blobs.Where(oldest)
	g.corrupt(0, oldest)
	for saves := 0; slices.Contains(g.files(0), file); saves++ {
		if saves == 200 {
			t.Fatal("the cleaner has not come to the file")
		}
		g.write(testKeys / 20)
		store.Save(g.state.Snapshot())
		store.Keep(roots(kept, g.state.Root()))
		g.untilHeld(g.state.Root(), 20, 0)
	}
	g.untilHeld(kept, 100, 0)
	g.whole(0, kept)
}

// Parity cannot mend this, and a lost top node would cost the whole state.
func TestALoneSurvivorThatLosesAnyOneFileKeepsMostOfItsState(t *testing.T) {
	for file := 0; ; file++ {
		g := newGroup(t, 1, 0)
		root := g.save(0)
		names, _ := g.dirs[0].List()
		if len(names) < 3 {
			t.Fatalf("there are only %d files", len(names))
		} else if file == len(names) {
			return
		}
		g.dirs[0].Delete(names[file])
		g.reopen(0).Want(roots(root))
		g.until("whole or stuck", 400, func() bool { return g.holds(0, root) || g.stuck(0) })
		for _, lack := range g.stores[0].Report().Lacking {
			if size := g.state.Size(); lack.Surviving < size/2 {
				t.Errorf("without file %d, %d of %d bytes survive", file, lack.Surviving, size)
			}
		}
	}
}

// A reset waits while anybody is unsure, and its candidate is silent while it salvages.
func TestRefusalOutlastsAPeersSilence(t *testing.T) {
	g := newGroup(t, 2, 0)
	root := g.save(0)
	g.corrupt(0, g.blobs(0, 0)[7])
	g.loseParity(0)
	g.stores[0].Want(roots(root))
	g.until("stuck", 100, func() bool { return g.stuck(0) })
	g.carry = func(int, Message) ([][]byte, int) { return nil, 0 }
	const fiveSeconds = 200
	if g.run(fiveSeconds); !g.stuck(0) {
		t.Fatal("the refusal has lapsed")
	}
	if g.run(fiveSeconds); g.stuck(0) {
		t.Fatal("the refusal counts for ever")
	}
}

func TestPeerThatIsSavingDoesNotRefuse(t *testing.T) {
	g := newGroup(t, 2, 0)
	g.dirs[1].SetCapacity(testSlice)
	g.stores[1].Save(g.state.Snapshot())
	g.stores[0].Want(roots(g.state.Root()))
	for range 100 {
		if g.tick(); g.stuck(0) {
			t.Fatal("stuck beside a peer that has it all in memory")
		}
	}
	g.dirs[1].SetCapacity(0)
	g.untilHeld(g.state.Root(), 100, 0, 1)
}

func TestSalvageKeepsAllThatCanBeProved(t *testing.T) {
	for _, height := range []int{0, 1, merkle.Height} {
		g := newGroup(t, 2, 0)
		root := g.save(0, 1)
		for i, hash := range g.blobs(0, height) {
			if i%10 == 0 {
				g.corrupt(0, hash)
				g.corrupt(1, hash)
			}
		}
		g.loseParity(0, 1)
		if _, err := g.stores[0].Salvage(root); !errors.Is(err, merkle.ErrIncomplete) {
			t.Fatalf("Salvage over unknown rot: %v", err)
		}
		g.stores[0].Want(roots(root))
		g.stores[1].Want(roots(root))
		g.until("stuck", 200, func() bool { return g.stuck(0) && g.stuck(1) })
		surviving := g.stores[0].Report().Lacking[0].Surviving
		salvaged, err := g.stores[0].Salvage(root)
		if other, _ := g.stores[1].Salvage(root); err != nil || other != salvaged {
			t.Fatalf("salvaged %v and %v: %v", salvaged, other, err)
		}
		g.untilHeld(salvaged, 2, 0, 1)

		loaded := g.whole(0, salvaged)
		lost := loaded.TakeLost()
		if len(lost) == 0 || loaded.TakeLost() != nil || (surviving == 0) != (height == merkle.Height) ||
			height < merkle.Height && surviving < g.state.Size()*8/10 || loaded.Size() < surviving {
			t.Fatalf("%d ranges lost, %d bytes of %d survive", len(lost), surviving, g.state.Size())
		}
		g.state.Scan(nil, nil, func(key, want []byte) bool {
			announced := slices.ContainsFunc(lost, func(r merkle.Range) bool {
				return bytes.Compare(r.From, key) <= 0 && (len(r.To) == 0 || bytes.Compare(key, r.To) < 0)
			})
			if got, found := loaded.Get(key); found == announced || found && !bytes.Equal(got, want) {
				t.Fatalf("%q: found %v, announced as lost %v", key, found, announced)
			}
			return true
		})
	}
}

func TestLoadMeetsCorruptionAndIsTriedAgain(t *testing.T) {
	g := newGroup(t, 2, 0)
	root, s := g.save(0, 1), g.stores[0]
	chunks := g.blobs(0, 0)
	g.corrupt(0, chunks[5])
	partial, err := s.Load(root, nil, small, new(sync.Mutex), func() {})
	if !errors.Is(err, merkle.ErrIncomplete) || g.holds(0, root) || partial.Err() == nil {
		t.Fatalf("Load: %v", err)
	}
	s.Want(roots(root))
	g.untilHeld(root, 5, 0)
	g.corrupt(0, chunks[6]) // is in memory by now
	if loaded, err := s.Load(root, partial, small, new(sync.Mutex), func() {}); err != nil || loaded.Root() != root {
		t.Fatal(err)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(encodeRequest(1, checksum.Hash{1}, []want{{hash: checksum.Hash{2}}}))
	f.Add(appendLacking(appendBlob(begin(responseKind, 1), []byte("piece")), checksum.Hash{1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _ := Open(disk.NewMemory(0), Options{Key: testKey})
		s.Want(roots(checksum.Hash{1}))
		s.Tick(0b10)
		s.Step()
		s.Receive(1, data)
		if s.Step(); s.Err() != nil || len(s.Report().Held) != 1 {
			t.Fatal(s.Err())
		}
	})
}

func FuzzOpen(f *testing.F) {
	dir := disk.NewMemory(0)
	s, _ := Open(dir, Options{Key: testKey, SliceSize: 100})
	state := merkle.New(small)
	state.Put([]byte("key"), []byte("value"))
	s.Save(state.Snapshot())
	for more := true; more; {
		_, more = s.Step()
	}
	f.Add(dir.Bytes(segmentName(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := disk.NewMemory(0)
		dir.Replace(segmentName(1), data)
		s, _ := Open(dir, Options{Key: testKey})
		for _, root := range s.Report().Held {
			if loaded, err := s.Load(root, nil, small, new(sync.Mutex), func() {}); err == nil && loaded.Root() != root {
				t.Fatal("loaded another root")
			}
		}
		s.Tick(0)
		if s.Step(); s.Err() != nil {
			t.Fatal(s.Err())
		}
	})
}

func TestPeerThatIsPassedOverGoesOnLending(t *testing.T) {
	g := newGroup(t, 3, 1)
	old := g.save(1, 2)
	g.carry = func(from int, m Message) ([][]byte, int) {
		if from == 2 {
			return nil, 0
		}
		return [][]byte{m.Data}, 12 * from
	}
	g.stores[0].Want([]checksum.Hash{old})
	g.run(10)
	g.write(testKeys)
	g.save(1, 2)
	g.run(2 * peerPinTicks)
	if g.holds(0, old) || !g.holds(2, old) {
		t.Fatalf("fetched already: %v; still lent: %v", g.holds(0, old), g.holds(2, old))
	}
	g.untilHeld(old, 10*peerPinTicks, 0)
	g.run(2 * peerPinTicks)
	if g.holds(1, old) || g.holds(2, old) {
		t.Error("the loan never ends")
	}
}

// Saves that are given up leave files in which a few blobs are still of use.
func TestDiskFullOfItsOwnGarbageIsCleaned(t *testing.T) {
	g := newGroup(t, 1, 0)
	first, s := g.save(0), g.stores[0]
	g.dirs[0].SetCapacity(g.dirs[0].Used() * 3)
	g.write(5 * testKeys)
	for s.keep.hoarding = true; s.Report().WriteErr == nil; {
		g.write(testKeys / 8)
		s.Save(g.state.Snapshot())
		for written := 0; written < int(g.state.Size()/3) && s.Report().WriteErr == nil; {
			n, _ := s.Step()
			written += n
		}
	}
	g.untilHeld(g.state.Root(), 100, 0)
	g.whole(0, first)
	g.whole(0, g.state.Root())
}

// removals counts the files that are deleted.
type removals struct {
	disk.Dir
	count int
}

func (r *removals) Remove(name string) error {
	r.count++
	return r.Dir.Remove(name)
}

func TestSteadySavingDeletesFewFiles(t *testing.T) {
	g := newGroup(t, 1, 0)
	dir := &removals{Dir: g.dirs[0]}
	g.stores[0], _ = Open(dir, Options{Key: testKey, SliceSize: testSlice})
	for range 200 {
		g.write(20)
		g.save(0)
	}
	files, made := g.filesCalled(0, "pieces-"), 0
	fmt.Sscanf(files[len(files)-1], "pieces-%x", &made)
	if emptied := made - len(files); emptied < 10 || dir.count > emptied/4 {
		t.Errorf("%d files were deleted, of %d that were emptied", dir.count, emptied)
	}
}

func TestPowerCutWhileASpareIsWrittenOverLosesNothing(t *testing.T) {
	for cut := 1; cut < 60; cut++ {
		g := newGroup(t, 1, 0)
		s, root := g.stores[0], checksum.Hash{}
		for saves := 0; len(g.filesCalled(0, "spare-")) == 0; saves++ {
			if saves > 100 {
				t.Fatal("there is never a spare")
			}
			g.write(100)
			root = g.save(0)
			s.Keep(roots(root))
			g.run(2)
		}
		g.write(100)
		g.dirs[0].CutPowerAt(cut)
		s.Save(g.state.Snapshot())
		g.run(5)
		if g.holds(0, g.state.Root()) {
			root = g.state.Root()
		}
		g.dirs[0].Crash(g.Rand)
		s = g.reopen(0)
		s.Seek(root)
		if _, err := s.Load(root, nil, small, new(sync.Mutex), func() {}); err != nil || s.Report().BlobsLost > 0 {
			t.Fatalf("cut at change %d: %d pieces were lost, and Load says %v", cut, s.Report().BlobsLost, err)
		}
	}
}

func TestLostDiskIsRefilledFromMemoryAsFarAsThatGoes(t *testing.T) {
	g := newGroup(t, 2, 0)
	base, s := g.save(1), g.stores[0]
	size := uint64(g.state.Size())
	g.write(testKeys / 20)
	s.Save(g.state.Snapshot())
	s.Want(roots(base))
	g.untilHeld(base, 1000, 0)
	if got := s.Report(); got.BytesReceived > size/2 {
		t.Errorf("it fetched %d bytes, for a state of %d", got.BytesReceived, size)
	}
	g.whole(0, base)
	g.untilHeld(g.state.Root(), 2*retryTicks, 0)
}

// The watchdog hears of a load by this alone, and replaces a worker that is silent.
func TestLoadTellsOfItsProgressWithEveryChunk(t *testing.T) {
	g := newGroup(t, 1, 0)
	root, told := g.save(0), 0
	_, err := g.stores[0].Load(root, nil, small, new(sync.Mutex), func() { told++ })
	if chunks := len(g.blobs(0, 0)); err != nil || told < chunks {
		t.Errorf("it told of progress %d times in %d chunks: %v", told, chunks, err)
	}
}

func TestStoreThatIsAskedForWhatItOnlyThinksItHoldsLooksAgain(t *testing.T) {
	g := newGroup(t, 3, 0)
	root := g.save(2)
	g.stores[2].Close()
	wrong, requester := g.stores[0], g.stores[1]
	wrong.Keep(roots(root))
	g.run(10)
	c := wrong.checkpoint(root)
	c.round, c.held, c.rest = round{}, root, restTicks
	requester.Want(roots(root))
	g.until("it knows better", 4*retryTicks, func() bool { return !g.holds(0, root) })
}

func TestASilentPeerDoesNotKeepTheNextRootFromBeingFetched(t *testing.T) {
	g := newGroup(t, 3, 1)
	// Seat 0 has the tree of a checkpoint that seat 1 has deleted, but not its chunks. Seat 2 never answers.
	gone, s := g.save(2), g.stores[0]
	for height := 1; height <= merkle.Height; height++ {
		g.stores[2].blobs.Read(slices.Collect(g.stores[2].blobs.Newest(height)), func(_ int, node []byte) {
			s.blobs.Add(testKey.Of(node), height, node)
		})
	}
	g.write(2 * testKeys)
	newest := g.save(1)
	s.Want([]checksum.Hash{gone})
	g.carry = func(from int, m Message) ([][]byte, int) {
		if from == 2 {
			return nil, 0
		}
		return [][]byte{m.Data}, 0
	}
	// Until then seat 1's quick refusals keep the window wide.
	g.until("refused by seat 1", restTicks, func() bool {
		return s.checkpoint(gone).partitions.count() == 0 && s.requests.window == s.requests.least() && g.now > 100
	})
	s.Want([]checksum.Hash{gone, newest})
	g.until("the newest is fetched", 400, func() bool { return g.stores[0].holds(newest) })
	if lack := g.stores[0].Report().Lacking[0]; lack.Stuck || !lack.Ignored {
		t.Errorf("silence is reported as %+v", lack)
	}
}
