package shelf

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

const (
	testSlice = 4096
	testKeys  = 3000
)

var small = store.Options{ChunkSize: 256}

// group is some shelves, a network between them, and a store to save.
type group struct {
	*testing.T
	*rand.Rand
	slice     int
	state     *store.Store
	dirs      []*disk.Memory
	shelves   []*Shelf
	reachable uint16
	// carry says what arrives of a message, and after how many ticks.
	carry   func(from int, m Message) (copies [][]byte, ticks int)
	transit []parcel
	now     int
	note    string // for the message of a failure
}

type parcel struct {
	from, due int
	Message
}

func newGroup(t *testing.T, seats int, seed uint64) *group {
	return newSlicedGroup(t, seats, seed, testSlice)
}

func newSlicedGroup(t *testing.T, seats int, seed uint64, slice int) *group {
	g := &group{T: t, slice: slice, Rand: rand.New(rand.NewPCG(seed, 1)), state: store.New(small), reachable: 1<<seats - 1}
	g.carry = func(_ int, m Message) ([][]byte, int) { return [][]byte{m.Data}, 0 }
	g.shelves = make([]*Shelf, seats)
	for seat := range seats {
		g.dirs = append(g.dirs, disk.NewMemory(0))
		g.reopen(seat)
	}
	g.write(2 * testKeys)
	return g
}

func (g *group) reopen(seat int) *Shelf {
	if old := g.shelves[seat]; old != nil {
		old.Close()
	}
	s, err := Open(g.dirs[seat], Options{Seat: seat, Nonce: g.Uint64(), SliceSize: g.slice})
	if err != nil {
		g.Fatal(err)
	}
	g.shelves[seat] = s
	return s
}

func (g *group) write(count int) {
	for range count {
		g.state.Put(fmt.Appendf(nil, "key/%04d", g.IntN(testKeys)), fmt.Appendf(nil, "%x%x", g.Uint64(), g.Uint64()))
	}
}

// save has these seats hold the state, and keep nothing else.
func (g *group) save(seats ...int) sum.Hash {
	g.Helper()
	root := g.state.Root()
	for _, seat := range seats {
		g.shelves[seat].Save(g.state.Snapshot())
	}
	g.untilHeld(root, 1, seats...)
	for _, seat := range seats {
		g.shelves[seat].Keep([]sum.Hash{root})
	}
	return root
}

// narrow makes all that the others send share one link, of so many bytes a tick.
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
	for _, s := range g.shelves {
		s.Tick(g.reachable)
	}
	for range 10 { // round trips in a tick
		for seat, s := range g.shelves {
			for steps, more := 0, true; more; steps++ {
				if _, more = s.Step(); steps > 1e5 {
					g.Fatalf("seat %d never rests; %s", seat, g.note)
				}
			}
			for _, m := range s.Messages() {
				copies, ticks := g.carry(seat, m)
				for _, data := range copies {
					g.transit = append(g.transit, parcel{seat, g.now + ticks, Message{m.To, data}})
				}
			}
		}
		before := len(g.transit)
		g.transit = slices.DeleteFunc(g.transit, func(p parcel) bool {
			if p.due <= g.now && p.To >= 0 && p.To < len(g.shelves) && g.reachable>>p.To&1 == 1 {
				g.shelves[p.To].Receive(p.from, p.Data)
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
	g.Fatalf("not %s after %d ticks; %s", what, ticks, g.note)
}

func (g *group) holds(seat int, root sum.Hash) bool {
	return slices.Contains(g.shelves[seat].Report().Held, root)
}

func (g *group) stuck(seat int) bool {
	return slices.ContainsFunc(g.shelves[seat].Report().Lacking, func(l Lack) bool { return l.Stuck })
}

func (g *group) untilHeld(root sum.Hash, ticks int, seats ...int) {
	g.Helper()
	g.until("held", ticks, func() bool {
		return !slices.ContainsFunc(seats, func(seat int) bool { return !g.holds(seat, root) })
	})
}

// whole checks that a seat's disk, and not only its shelf, has all of a checkpoint.
func (g *group) whole(seat int, root sum.Hash) *store.Store {
	g.Helper()
	s, err := Open(g.dirs[seat].Clone(), Options{SliceSize: testSlice})
	if err != nil {
		g.Fatal(err)
	}
	loaded, err := s.Load(root, nil, small, new(sync.Mutex), func() {})
	if err != nil || loaded.Root() != root {
		g.Fatalf("seat %d cannot load %v: %v; %s", seat, root, err, g.note)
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

// rot flips a bit of a piece on a seat's disk.
func (g *group) rot(seat int, hash sum.Hash) {
	file, offset := g.shelves[seat].pieces.Where(hash)
	size, _ := g.shelves[seat].pieces.Size(hash)
	g.dirs[seat].Bytes(file)[offset+g.IntN(size)] ^= 1 << g.IntN(8)
}

// pieces lists what a seat has at one height, oldest first.
func (g *group) pieces(seat, height int) []sum.Hash {
	hashes := slices.Collect(g.shelves[seat].pieces.Newest(height))
	slices.Reverse(hashes)
	return hashes
}

// peek reads what a shelf's set of pieces keeps to itself.
func peek(s *Shelf, path ...string) reflect.Value {
	v := reflect.ValueOf(s.pieces).Elem()
	for _, name := range path {
		v = v.FieldByName(name)
	}
	return v
}

func hurrying(s *Shelf) bool { return peek(s, "scrubber", "hurry").Int() > 0 }

func roots(hashes ...sum.Hash) []sum.Hash { return hashes }
