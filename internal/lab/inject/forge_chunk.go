package inject

import (
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// candidate is some bytes of the process that may be a chunk or a node of the tree.
type candidate struct {
	address int64
	data    []byte
}

// forgeChunk changes a record in a live chunk, and then every hash above it up
// to the root, so that nothing but the other replicas can tell. It recognises
// a chunk or a node by finding its hash in the heap.
func forgeChunk(j *job, pid int, m *memory) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }() // it may have ended
	time.Sleep(10 * time.Millisecond)

	heap := m.copyHeap()
	chunk, holders := findNamed(&j.HashKey, heap, slabStarts(j, m))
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
		hash := j.HashKey.Of(forged)
		var nodes []candidate
		for _, address := range holders {
			if _, err := m.WriteAt(hash[:], address); err != nil {
				return err
			}
			nodes = append(nodes, nodesAround(heap, address)...)
		}
		var node candidate
		if node, holders = findNamed(&j.HashKey, heap, nodes); holders != nil {
			forged = make([]byte, merkle.NodeSize)
			if _, err := m.ReadAt(forged, node.address); err != nil {
				return err
			}
		}
	}
	j.say("process %d, %#x: changed the last record of a %d-byte chunk, and %d of the %d hashes above it", pid, chunk.address, len(chunk.data), levels, merkle.Height+1)
	return nil
}

// slabStarts returns every length that the first chunk of a few slabs may have.
func slabStarts(j *job, m *memory) []candidate {
	var starts []int64
	for _, r := range m.regions {
		for at := r.start; r.part() == Chunks && at < r.start+r.size; at += slabSize {
			starts = append(starts, at)
		}
	}
	var found []candidate
	for _, i := range j.random.Perm(len(starts))[:min(len(starts), 8)] {
		data := make([]byte, merkle.DefaultChunkSize)
		n, _ := m.ReadAt(data, starts[i])
		for size := 64; size <= n; size++ {
			found = append(found, candidate{starts[i], data[:size]})
		}
	}
	return found
}

// nodesAround returns every node that a hash at this address may be part of.
func nodesAround(heap []image, address int64) (nodes []candidate) {
	for _, in := range heap {
		for child := range int64(merkle.Fanout) {
			if at := address - child*int64(len(checksum.Hash{})) - in.start; at >= 0 && at+int64(merkle.NodeSize) <= int64(len(in.data)) {
				nodes = append(nodes, candidate{in.start + at, in.data[at:][:merkle.NodeSize]})
			}
		}
	}
	return nodes
}

// findNamed returns the first candidate whose hash is in the heap, and everywhere that it is.
func findNamed(key *checksum.Key, heap []image, candidates []candidate) (candidate, []int64) {
	holders := map[checksum.Hash][]int64{}
	var sieve [1 << 16]bool
	for _, c := range candidates {
		hash := key.Of(c.data)
		holders[hash], sieve[binary.LittleEndian.Uint16(hash[:])] = nil, true
	}
	for _, in := range heap {
		for at := 0; at+len(checksum.Hash{}) <= len(in.data); at += 8 {
			if word := binary.LittleEndian.Uint64(in.data[at:]); word != 0 && sieve[uint16(word)] {
				if found, ok := holders[checksum.Hash(in.data[at:])]; ok {
					holders[checksum.Hash(in.data[at:])] = append(found, in.start+int64(at))
				}
			}
		}
	}
	for _, c := range candidates {
		if found := holders[key.Of(c.data)]; found != nil {
			return c, found
		}
	}
	return candidate{}, nil
}
