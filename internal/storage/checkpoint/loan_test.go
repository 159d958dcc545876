package checkpoint

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/merkle/storetest"
)

// These tests run in simulated time, with 2 GB, 40 MiB/s and 1 Gbit/s all divided by 400.
const (
	coldKeys  = 40_000 // of 125 bytes
	coldDisk  = 40 << 20 / 400
	coldLink  = 1e9 / 8 / 400
	coldSlice = 8 << 10
	coldPage  = 256

	tick = 25 * time.Millisecond
	// loadBound leaves 8 of the promised 30 s for opening the files and replaying the log.
	loadBound = 22 * time.Second
)

var cold = merkle.Options{Key: testKey, ChunkSize: 1024}

// pipe carries so many bytes a second, in the order in which they are given to it.
type pipe struct {
	rate int
	free time.Time
}

func (p *pipe) takes(bytes int) time.Duration {
	p.free = time.Now().Add(max(time.Until(p.free), 0) + time.Duration(bytes)*time.Second/time.Duration(p.rate))
	return time.Until(p.free)
}

// turn is a lock for which simulated time does not stand still.
type turn chan struct{}

func (l turn) Lock()   { l <- struct{}{} }
func (l turn) Unlock() { <-l }

// machine is a seat's disk, with a page cache that starts empty, and its link.
type machine struct {
	disk.Dir
	mu       sync.Mutex
	disk, in pipe
	cached   map[page]bool
	lock     turn
	mail     chan envelope
	lag      time.Duration // of the processor, at each look at the clock

	took time.Duration
	err  error
}

type page struct {
	file   string
	number int64
}

type coldFile struct {
	disk.File
	name    string
	machine *machine
}

func (m *machine) Open(name string) (disk.File, error) {
	file, err := m.Dir.Open(name)
	return coldFile{file, name, m}, err
}

func (f coldFile) ReadAt(data []byte, offset int64) (int, error) {
	m, missed, wait := f.machine, 0, time.Duration(0)
	m.mu.Lock()
	for at := offset / coldPage; at*coldPage < offset+int64(len(data)); at++ {
		if !m.cached[page{f.name, at}] {
			m.cached[page{f.name, at}], missed = true, missed+coldPage
		}
	}
	if missed > 0 {
		wait = m.disk.takes(missed)
	}
	m.mu.Unlock()
	time.Sleep(wait)
	return f.File.ReadAt(data, offset)
}

// blackout is a group whose seats all load at once.
type blackout struct {
	*group
	machines []*machine
	roots    []checksum.Hash // what each seat loads, if anything
	// alter says what arrives of a message, if anything.
	alter func(from int, data []byte) []byte
	// ticked, if set, is called with the lock after each tick.
	ticked func(seat int, s *Store)
}

func newBlackout(t *testing.T, seats int) *blackout {
	b := &blackout{group: newSlicedGroup(t, 1, 0, coldSlice), alter: func(_ int, data []byte) []byte { return data }}
	b.state, b.reachable = merkle.New(cold), 1<<seats-1
	b.put(coldKeys, func(i int) int { return i })
	root := b.save(0)
	b.stores[0].Close()
	saved := b.dirs[0]
	b.dirs, b.stores = nil, make([]*Store, seats)
	for range seats {
		b.dirs, b.roots = append(b.dirs, saved.Clone()), append(b.roots, root)
		b.machines = append(b.machines, &machine{disk: pipe{rate: coldDisk}, in: pipe{rate: coldLink}, cached: map[page]bool{}})
	}
	return b
}

func (b *blackout) put(count int, key func(int) int) {
	for i := range count {
		b.state.Put(fmt.Appendf(nil, "key/%05d", key(i)), fmt.Appendf(nil, "%116x", b.Uint64()))
	}
}

// each opens every seat's store, for a test to prepare the files.
func (b *blackout) each(prepare func()) {
	for seat := range b.stores {
		b.reopen(seat)
	}
	prepare()
	for _, s := range b.stores {
		s.Close()
	}
}

// load returns how long the slowest seat took to load, from when its store was open.
func (b *blackout) load() (slowest time.Duration) {
	synctest.Test(b.T, func(t *testing.T) {
		booted := time.Now()
		var opens, loads, owners sync.WaitGroup
		for seat, m := range b.machines {
			m.Dir, m.lock, m.mail = b.dirs[seat], make(turn, 1), make(chan envelope, 4096)
			clock := func() time.Duration {
				time.Sleep(m.lag)
				return time.Since(booted)
			}
			opens.Go(func() {
				b.stores[seat], m.err = Open(m, Options{Key: testKey, Seat: seat, SliceSize: coldSlice, Clock: clock})
			})
		}
		opens.Wait()
		began, done := time.Now(), make(chan struct{})
		for seat, m := range b.machines {
			owners.Go(func() { b.own(seat, done) })
			if root := b.roots[seat]; root != (checksum.Hash{}) {
				loads.Go(func() {
					loaded, err := b.stores[seat].Load(root, nil, cold, m.lock, func() {})
					if m.took, m.err = time.Since(began), err; err == nil {
						if loaded.Scrub(1 << 30); loaded.Err() != nil || loaded.Root() != root {
							t.Errorf("seat %d loaded a wrong state: %v", seat, loaded.Err())
						}
					}
				})
			}
		}
		loads.Wait()
		close(done)
		owners.Wait()
	})
	for _, m := range b.machines {
		slowest, m.disk.rate, m.disk.free = max(slowest, m.took), 1<<62, time.Time{}
	}
	b.Logf("the slowest load took %v", slowest)
	return slowest
}

// own runs a store as its owner does. Ticks that come while it waits for its disk are dropped.
func (b *blackout) own(seat int, done chan struct{}) {
	s, m, ticker := b.stores[seat], b.machines[seat], time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
			m.lock.Lock()
			s.Tick(b.reachable)
			if s.Step(); b.ticked != nil {
				b.ticked(seat, s)
			}
		case e := <-m.mail:
			m.lock.Lock()
			s.Receive(e.from, e.Data)
		}
		messages := s.Messages()
		m.lock.Unlock()
		for _, message := range messages {
			if message.Data = b.alter(seat, message.Data); message.Data != nil && message.To < len(b.machines) {
				to := b.machines[message.To]
				to.mu.Lock()
				time.AfterFunc(to.in.takes(len(message.Data))+time.Millisecond, func() { to.mail <- envelope{seat, 0, message} })
				to.mu.Unlock()
			}
		}
	}
}

func (b *blackout) mustLoadIn(bound time.Duration) {
	b.Helper()
	if took := b.load(); took > bound {
		b.Errorf("a load took %v, which is over %v", took, bound)
	}
	for seat, m := range b.machines {
		if m.err != nil {
			b.Errorf("seat %d: %v", seat, m.err)
		}
	}
}

func TestNineSlowDisksLoadInTimeAfterABlackout(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 9)
	b.mustLoadIn(loadBound)
	for seat, s := range b.stores {
		if written := s.Report().BytesWritten; written > 0 || hurrying(s) || !b.holds(seat, b.roots[seat]) {
			t.Errorf("seat %d wrote %d bytes, or hurries, or doubts its checkpoint", seat, written)
		}
	}
}

func TestSeatsThatLoadDifferentCheckpointsLendToEachOther(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 9)
	b.each(func() {
		b.put(coldKeys/40, func(int) int { return b.IntN(coldKeys) })
		root := b.save(0, 2, 4, 6, 8)
		b.roots[0], b.roots[2], b.roots[4] = root, root, root
	})
	b.mustLoadIn(30 * time.Second) // a lender has to read what is not in its own checkpoint
}

func TestStripesOfAbsentAndWipedSeatsAreSharedOut(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 9)
	b.reachable &^= 0b11
	clear(b.roots[:4])
	b.dirs[2], b.dirs[3] = disk.NewMemory(0), disk.NewMemory(0)
	b.mustLoadIn(loadBound)
}

func TestLoadBorrowsNothingUnlessItsDiskHoldsItUp(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*machine){
		"a fast disk":      func(m *machine) { m.disk.rate *= 10 },
		"a slow processor": func(m *machine) { m.disk.rate, m.lag = 10*m.disk.rate, 2*time.Millisecond },
	} {
		b := newBlackout(t, 3)
		for _, m := range b.machines {
			change(m)
		}
		b.mustLoadIn(time.Minute)
		if received := b.stores[0].Report().BytesReceived; received > 0 {
			t.Errorf("with %s it borrowed %d bytes", name, received)
		}
	}
}

func TestUselessPeersDoNotSlowALoad(t *testing.T) {
	t.Parallel()
	alone := newBlackout(t, 1).load()
	for name, alter := range map[string]func(int, []byte) []byte{
		"silent": func(int, []byte) []byte { return nil },
		"garbling": func(_ int, data []byte) []byte {
			for i := 100; data[0] == responseKind && i < len(data); i += 1001 {
				data[i]++
			}
			return data
		},
		"slow": nil,
	} {
		t.Run(name, func(t *testing.T) {
			b := newBlackout(t, 3)
			if alter != nil {
				b.alter = alter
			} else {
				for _, m := range b.machines {
					m.in.rate /= 1000
				}
			}
			b.mustLoadIn(alone + alone/10)
		})
	}
}

// Replies that queue on a link delay the heartbeats, and a replica then counts itself as cut off.
func TestLoanLeavesSlowLinksEmpty(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 9)
	for _, m := range b.machines {
		m.in.rate /= 100
	}
	var full atomic.Int64
	b.ticked = func(seat int, _ *Store) {
		m := b.machines[seat]
		m.mu.Lock()
		defer m.mu.Unlock()
		if time.Until(m.in.free) > 0 {
			full.Add(1)
		}
	}
	b.mustLoadIn(time.Minute)
	if busy := time.Duration(full.Load()) * tick / 9; busy > 20*time.Second {
		t.Errorf("a link was full for %v", busy)
	}
}

// The others lend well, so the borrowing goes on. Each request would add a reply to the queue on one thin link.
func TestOverdueLenderIsNotAskedAgain(t *testing.T) {
	t.Parallel()
	const thin = 8
	b := newBlackout(t, 9)
	b.alter = func(from int, data []byte) []byte {
		if from == thin && data[0] == responseKind {
			return nil
		}
		return data
	}
	var overdue [9]bool
	var again atomic.Bool
	b.ticked = func(seat int, s *Store) {
		if s.loan == nil {
			return
		}
		for _, a := range s.loan.requests.open {
			if a.seat == thin && !a.late && overdue[seat] {
				again.Store(true)
			}
			overdue[seat] = overdue[seat] || a.seat == thin && a.age >= overdueTicks
		}
	}
	b.mustLoadIn(30 * time.Second)
	if again.Load() || !overdue[0] {
		t.Errorf("asked again: %t; overdue: %v", again.Load(), overdue)
	}
}

func TestDamageUnderABorrowedChunkIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 3)
	root := b.roots[0]
	b.each(func() {
		chunks := b.blobs(0, 0)
		slots := make([]uint32, len(chunks))
		for i := range slots {
			slots[i] = uint32(i)
		}
		stripes := inStripes(slots)
		b.corrupt(0, chunks[stripes[10].from+5]) // seat 1's to read
	})
	b.mustLoadIn(loadBound)
	b.stores[0].Want(roots(root))
	if b.stores[0].Report().BlobsLost > 0 {
		t.Fatal("the chunk was not borrowed")
	}
	b.until("found", restTicks, func() bool { return b.stores[0].Report().BlobsLost > 0 })
	b.untilHeld(root, 100, 0)
}

func TestHurriedScrubFollowsALoan(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 3)
	b.mustLoadIn(loadBound)
	b.until("hurrying", restTicks, func() bool { return hurrying(b.stores[0]) })
}

func TestLoadReadsAllOfADiskThatShowsDamage(t *testing.T) {
	t.Parallel()
	const rotten = 50
	b := newBlackout(t, 9)
	b.each(func() {
		chunks := b.blobs(0, 0)
		for i := range rotten {
			b.corrupt(0, chunks[i*len(chunks)/rotten])
		}
	})
	b.load()
	if lost := b.stores[0].Report().BlobsLost; lost != rotten {
		t.Errorf("it found %d rotten chunks of %d", lost, rotten)
	}
	for seat, m := range b.machines[1:] {
		if m.err != nil || m.took > 30*time.Second {
			t.Errorf("seat %d took %v: %v", seat+1, m.took, m.err)
		}
	}
}

// A load may fail, but it ends, and load checks every state that it returns.
func TestScrambledLoanGivesNoWrongState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		b, random := newBlackout(t, 2), rand.New(rand.NewPCG(seed, 0))
		b.ticked = func(seat int, s *Store) {
			if n := s.loan; seat == 0 && n != nil && random.IntN(40) == 0 {
				// The loader reads the other fields without the lock.
				storetest.Scramble(random, &struct {
					requests       *requests
					lenders        *uint16
					supplied, next *[maxSeats]int
					unasked        *[maxSeats][]want
					arrived        *[]borrowed
					waiting        *int
				}{&n.requests, &n.lenders, &n.supplied, &n.next, &n.unasked, &n.arrived, &n.waiting})
			}
		}
		if took := b.load(); took > time.Minute || b.machines[1].err != nil {
			t.Errorf("seed %d: it took %v, and the other seat says %v", seed, took, b.machines[1].err)
		}
	}
}

func TestChunkThatNobodyHasFailsEveryLoad(t *testing.T) {
	t.Parallel()
	b := newBlackout(t, 3)
	b.each(func() {
		chunks := b.blobs(0, 0)
		for seat := range b.stores {
			b.corrupt(seat, chunks[len(chunks)/2])
		}
	})
	b.load()
	for seat, m := range b.machines {
		if !errors.Is(m.err, merkle.ErrIncomplete) || slices.Contains(b.stores[seat].Report().Held, b.roots[seat]) {
			t.Errorf("seat %d: %v", seat, m.err)
		}
	}
}
