package checkpoint

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

var testKey = checksum.NewKey([32]byte{1})

const (
	testSlice = 4096
	testKeys  = 3000
)

var small = merkle.Options{Key: testKey, ChunkSize: 256}

// group is some shelves, a network between them, and a store to save.
type group struct {
	*testing.T
	*rand.Rand
	slice     int
	state     *merkle.Store
	dirs      []*disk.Memory
	stores    []*Store
	reachable uint16
	// carry says what arrives of a message, and after how many ticks.
	carry   func(from int, m Message) (copies [][]byte, ticks int)
	transit []envelope
	now     int
	record  string // for the message of a failure
}

type envelope struct {
	from, due int
	Message
}

func newGroup(t *testing.T, seats int, seed uint64) *group {
	return newSlicedGroup(t, seats, seed, testSlice)
}

func newSlicedGroup(t *testing.T, seats int, seed uint64, slice int) *group {
	g := &group{T: t, slice: slice, Rand: rand.New(rand.NewPCG(seed, 1)), state: merkle.New(small), reachable: 1<<seats - 1}
	g.carry = func(_ int, m Message) ([][]byte, int) { return [][]byte{m.Data}, 0 }
	g.stores = make([]*Store, seats)
	for seat := range seats {
		g.dirs = append(g.dirs, disk.NewMemory(0))
		g.reopen(seat)
	}
	g.write(2 * testKeys)
	return g
}

func (g *group) reopen(seat int) *Store {
	if old := g.stores[seat]; old != nil {
		old.Close()
	}
	s, err := Open(g.dirs[seat], Options{Key: testKey, Seat: seat, Nonce: g.Uint64(), SliceSize: g.slice})
	if err != nil {
		g.Fatal(err)
	}
	g.stores[seat] = s
	return s
}

func (g *group) write(count int) {
	for range count {
		g.state.Put(fmt.Appendf(nil, "key/%04d", g.IntN(testKeys)), fmt.Appendf(nil, "%x%x", g.Uint64(), g.Uint64()))
	}
}

// save has these seats hold the state, and keep nothing else.
func (g *group) save(seats ...int) checksum.Hash {
	g.Helper()
	root := g.state.Root()
	for _, seat := range seats {
		g.stores[seat].Save(g.state.Snapshot())
	}
	g.untilHeld(root, 1, seats...)
	for _, seat := range seats {
		g.stores[seat].Keep([]checksum.Hash{root})
	}
	return root
}

// narrow makes all that the others send partition one link, of so many bytes a tick.
func (g *group) narrow(perTick int) {
	busyUntil := 0
	g.carry = func(from int, m Message) ([][]byte, int) {
		if from == 0 {
			return [][]byte{m.Data}, 0
		}
		busyUntil = max(busyUntil, g.now*perTick) + len(m.Data)
		return [][]byte{m.Data}, busyUntil/perTick - g.now
	}
}

func (g *group) tick() {
	g.now++
	for _, s := range g.stores {
		s.Tick(g.reachable)
	}
	for range 10 { // round trips in a tick
		for seat, s := range g.stores {
			for steps, more := 0, true; more; steps++ {
				if _, more = s.Step(); steps > 1e5 {
					g.Fatalf("seat %d never rests; %s", seat, g.record)
				}
			}
			for _, m := range s.Messages() {
				copies, ticks := g.carry(seat, m)
				for _, data := range copies {
					g.transit = append(g.transit, envelope{seat, g.now + ticks, Message{m.To, data}})
				}
			}
		}
		before := len(g.transit)
		g.transit = slices.DeleteFunc(g.transit, func(p envelope) bool {
			if p.due <= g.now && p.To >= 0 && p.To < len(g.stores) && g.reachable>>p.To&1 == 1 {
				g.stores[p.To].Receive(p.from, p.Data)
			}
			return p.due <= g.now
		})
		if len(g.transit) == before {
			return
		}
	}
}

func (g *group) run(ticks int) {
	for range ticks {
		g.tick()
	}
}

func (g *group) until(what string, ticks int, done func() bool) {
	g.Helper()
	for range ticks {
		if g.tick(); done() {
			return
		}
	}
	g.Fatalf("not %s after %d ticks; %s", what, ticks, g.record)
}

func (g *group) holds(seat int, root checksum.Hash) bool {
	return slices.Contains(g.stores[seat].Report().Held, root)
}

func (g *group) stuck(seat int) bool {
	return slices.ContainsFunc(g.stores[seat].Report().Lacking, func(l Lack) bool { return l.Stuck })
}

func (g *group) untilHeld(root checksum.Hash, ticks int, seats ...int) {
	g.Helper()
	g.until("held", ticks, func() bool {
		return !slices.ContainsFunc(seats, func(seat int) bool { return !g.holds(seat, root) })
	})
}

// whole checks that a seat's disk, and not only its store, has all of a checkpoint.
func (g *group) whole(seat int, root checksum.Hash) *merkle.Store {
	g.Helper()
	s, err := Open(g.dirs[seat].Clone(), Options{Key: testKey, SliceSize: testSlice})
	if err != nil {
		g.Fatal(err)
	}
	loaded, err := s.Load(root, nil, small, new(sync.Mutex), func() {})
	if err != nil || loaded.Root() != root {
		g.Fatalf("seat %d cannot load %v: %v; %s", seat, root, err, g.record)
	}
	return loaded
}

func (g *group) files(seat int) []string {
	names, _ := g.dirs[seat].List()
	return names
}

func (g *group) filesCalled(seat int, prefix string) []string {
	return slices.DeleteFunc(g.files(seat), func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func segmentName(number int) string { return fmt.Sprintf("pieces-%08x", number) }

// corrupt flips a bit of a blob on a seat's disk.
func (g *group) corrupt(seat int, hash checksum.Hash) {
	size, _ := g.stores[seat].blobs.Size(hash)
	g.flip(seat, hash, size == merkle.NodeSize) // a node has a second copy
}

func (g *group) flip(seat int, hash checksum.Hash, inEveryCopy bool) {
	file, offset := g.stores[seat].blobs.Where(hash)
	size, _ := g.stores[seat].blobs.Size(hash)
	blob, at, bit := slices.Clone(g.dirs[seat].Bytes(file)[offset:][:size]), g.IntN(size), byte(1)<<g.IntN(8)
	g.dirs[seat].Bytes(file)[offset+at] ^= bit
	if inEveryCopy {
		names, _ := g.dirs[seat].List()
		for _, name := range names {
			if offset := bytes.Index(g.dirs[seat].Bytes(name), blob); offset >= 0 {
				g.dirs[seat].Bytes(name)[offset+at] ^= bit
			}
		}
	}
}

// loseParity leaves some seats no way to mend a blob by themselves.
func (g *group) loseParity(seats ...int) {
	const parityHeight = 15
	for _, seat := range seats {
		for _, hash := range g.blobs(seat, parityHeight) {
			g.flip(seat, hash, true) // the two copies of some nodes may have the same parity
		}
	}
}

// blobs lists what a seat has at one height, oldest first.
func (g *group) blobs(seat, height int) []checksum.Hash {
	hashes := slices.Collect(g.stores[seat].blobs.Newest(height))
	slices.Reverse(hashes)
	seen := map[checksum.Hash]bool{}
	return slices.DeleteFunc(hashes, func(hash checksum.Hash) (again bool) {
		again, seen[hash] = seen[hash], true
		return again
	})
}

// peek reads what a store's set of blobs keeps to itself.
func peek(s *Store, path ...string) reflect.Value {
	v := reflect.ValueOf(s.blobs).Elem()
	for _, name := range path {
		v = v.FieldByName(name)
	}
	return v
}

func hurrying(s *Store) bool { return peek(s, "scrubber", "hurry").Int() > 0 }

func roots(hashes ...checksum.Hash) []checksum.Hash { return hashes }
