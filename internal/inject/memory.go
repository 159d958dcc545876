package inject

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// inMemory runs a fault on the worker's memory, or on the supervisor's.
func inMemory(fault func(j *job, pid int, m *memory) error) func(*job) error {
	return func(j *job) error {
		supervisor, pid := j.Processes()
		if j.Supervisor {
			pid = supervisor
		}
		if pid == 0 {
			return fmt.Errorf("%w: the process is not running", ErrNoTarget)
		}
		m, err := openMemory(pid)
		if err == nil {
			defer m.Close()
			err = fault(j, pid, m)
		}
		// Dying of the first few bytes is one way to take an injection. A process
		// that has started itself afresh keeps its id, and its old memory just ends.
		afresh := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ESRCH)
		if a, b := j.Processes(); afresh || err != nil && a != pid && b != pid {
			j.say("process %d ended meanwhile", pid)
			return nil
		}
		return err
	}
}

func scribbleMemory(j *job, pid int, m *memory) error {
	regions := slices.DeleteFunc(m.regions, func(r region) bool {
		return !(j.In == "" || j.In == r.part() || j.In == Small && r.part() != Chunks)
	})
	sizes := make([]int64, len(regions))
	for i, r := range regions {
		sizes[i] = r.size
	}
	return j.scatter(sizes, func(i int, offset int64) error {
		r := regions[i]
		what, err := j.damage(m, r.start+offset, r.size-offset)
		if errors.Is(err, syscall.EIO) {
			what, err = "no longer mapped", nil
		}
		j.say("process %d, %s, %#x: %s", pid, r.part(), r.start+offset, what)
		return err
	})
}

// overflowCounters needs no symbols: a counter is a word that has risen a
// little each time that it is looked at. That finds heartbeats, ticks,
// positions and indexes, and the runtime's own counters too.
func overflowCounters(j *job, pid int, m *memory) error {
	const interval, smallStep = 100 * time.Millisecond, 1 << 14
	type counter struct {
		address int64
		value   uint64
	}
	rose := func(from, to uint64) bool { return 0 < from && from < to && to-from < smallStep }
	var counters []counter
	images := m.copyHeap()
	time.Sleep(interval)
	for _, before := range images {
		after := make([]byte, len(before.data))
		if _, err := m.ReadAt(after, before.start); err != nil {
			continue
		}
		for at := 0; at < len(after); at += 8 {
			if now := binary.NativeEndian.Uint64(after[at:]); rose(binary.NativeEndian.Uint64(before.data[at:]), now) && !m.maps(now) {
				counters = append(counters, counter{before.start + int64(at), now})
			}
		}
	}
	for range 2 {
		time.Sleep(interval)
		var rising []counter
		for _, c := range counters {
			var word [8]byte
			if _, err := m.ReadAt(word[:], c.address); err == nil && rose(c.value, binary.NativeEndian.Uint64(word[:])) {
				rising = append(rising, counter{c.address, binary.NativeEndian.Uint64(word[:])})
			}
		}
		counters = rising
	}
	if len(counters) == 0 {
		return fmt.Errorf("%w: no word of the heap is counting", ErrNoTarget)
	}
	for _, i := range j.some(len(counters)) {
		c, huge := counters[i], j.nearMaximum()
		if _, err := m.WriteAt(binary.NativeEndian.AppendUint64(nil, huge), c.address); err != nil {
			return err
		}
		j.say("process %d, %#x, one of %d counters: %d became %d", pid, c.address, len(counters), c.value, huge)
	}
	return nil
}

// maps reports that a word may be a pointer.
func (m *memory) maps(word uint64) bool {
	return slices.ContainsFunc(m.regions, func(r region) bool { return word-uint64(r.start) < uint64(r.size) })
}

func (j *job) nearMaximum() uint64 { return math.MaxUint64 - j.random.Uint64N(4) }

// piece is some bytes of the process, that may be a chunk or a node of the tree.
type piece struct {
	address int64
	data    []byte
}

// forgeChunk changes a record in a live chunk, and then every hash above it up
// to the root, so that nothing but the other replicas can tell. It knows a
// piece by finding its hash in the heap.
func forgeChunk(j *job, pid int, m *memory) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // it may have ended
	time.Sleep(10 * time.Millisecond)

	heap := m.copyHeap()
	chunk, holders := findNamed(heap, slabStarts(j, m))
	if holders == nil {
		return fmt.Errorf("%w: found no chunk in memory", ErrNoTarget)
	}
	forged := slices.Clone(chunk.data)
	forged[len(forged)-1] ^= 1 << j.random.IntN(8)
	if _, err := m.WriteAt(forged, chunk.address); err != nil {
		return err
	}
	levels := 0
	for ; holders != nil; levels++ {
		hash := sum.Of(forged)
		var nodes []piece
		for _, address := range holders {
			if _, err := m.WriteAt(hash[:], address); err != nil {
				return err
			}
			nodes = append(nodes, nodesAround(heap, address)...)
		}
		var node piece
		if node, holders = findNamed(heap, nodes); holders != nil {
			forged = make([]byte, store.NodeSize)
			if _, err := m.ReadAt(forged, node.address); err != nil {
				return err
			}
		}
	}
	j.say("process %d, %#x: changed the last record of a %d-byte chunk, and %d of the %d hashes above it", pid, chunk.address, len(chunk.data), levels, store.Height+1)
	return nil
}

// slabStarts returns every length that the first chunk of a few slabs may have.
func slabStarts(j *job, m *memory) []piece {
	var starts []int64
	for _, r := range m.regions {
		for at := r.start; r.part() == Chunks && at < r.start+r.size; at += slabSize {
			starts = append(starts, at)
		}
	}
	var pieces []piece
	for _, i := range j.random.Perm(len(starts))[:min(len(starts), 8)] {
		data := make([]byte, store.DefaultChunkSize)
		n, _ := m.ReadAt(data, starts[i])
		for size := 64; size <= n; size++ {
			pieces = append(pieces, piece{starts[i], data[:size]})
		}
	}
	return pieces
}

// nodesAround returns every node that a hash at this address may be part of.
func nodesAround(heap []image, address int64) (nodes []piece) {
	for _, in := range heap {
		for child := range int64(store.Fanout) {
			if at := address - child*int64(len(sum.Hash{})) - in.start; at >= 0 && at+int64(store.NodeSize) <= int64(len(in.data)) {
				nodes = append(nodes, piece{in.start + at, in.data[at:][:store.NodeSize]})
			}
		}
	}
	return nodes
}

// findNamed returns the first candidate whose hash is in the heap, and everywhere that it is.
func findNamed(heap []image, candidates []piece) (piece, []int64) {
	holders := map[sum.Hash][]int64{}
	var sieve [1 << 16]bool
	for _, c := range candidates {
		hash := sum.Of(c.data)
		holders[hash], sieve[binary.LittleEndian.Uint16(hash[:])] = nil, true
	}
	for _, in := range heap {
		for at := 0; at+len(sum.Hash{}) <= len(in.data); at += 8 {
			if word := binary.LittleEndian.Uint64(in.data[at:]); word != 0 && sieve[uint16(word)] {
				if found, ok := holders[sum.Hash(in.data[at:])]; ok {
					holders[sum.Hash(in.data[at:])] = append(found, in.start+int64(at))
				}
			}
		}
	}
	for _, c := range candidates {
		if found := holders[sum.Of(c.data)]; found != nil {
			return c, found
		}
	}
	return piece{}, nil
}
