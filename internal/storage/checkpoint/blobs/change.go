package blobs

import (
	"math/bits"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// proposal is a patch that may be written in place of a staged chunk. The chunk is written after all if
// the one below has gone by then.
type proposal struct {
	below checksum.Hash
	body  []byte
	memo
	checksum uint64 // of the body, from before it was tried
}

func (o *proposal) sum(e *entry) uint64 {
	return checksum.OfNumbers(checksum.OfBytes(o.body), checksum.OfBytes(o.below[:]), checksum.OfBytes(e.hash[:]), uint64(e.shape))
}

// AddChange is Add for a chunk that has replaced another, and writes only a patch if that pays. Before is
// nil if that one is not known. A chunk that is here is written again if it has aged.
func (p *Set) AddChange(hash checksum.Hash, chunk []byte, beforeHash checksum.Hash, before []byte) bool {
	if c := p.follow(hash); c.complete() {
		// The pins go over to these bytes, so they must be right.
		again := p.aged(&c) && p.key.Of(chunk) == hash
		if again {
			p.stage(p.supplant(c.head()), chunk)
		}
		return again
	}
	s := staged{entry: entry{hash: hash, shape: shapeOf(0, len(chunk))}}
	switch below := p.follow(beforeHash); {
	case !below.complete():
	case p.aged(&below):
		s.stream = lasting
	default:
		s.proposal = p.propose(&s.entry, chunk, below.pieces(), before)
		s.stream = p.streamFor(&s, below.head())
	}
	p.stage(s, chunk)
	return true
}

// streamFor guesses whether a change will soon be replaced. It will if the last change is in one of the
// newest files, unless that is chance: so it must also replace the last, or that must have been busy too.
func (p *Set) streamFor(s *staged, last piece) stream {
	i, written := p.search(last.segment)
	replaces := s.proposal == nil || s.proposal.below != last.hash
	if !written || len(p.segments)-i <= len(p.segments)/32+int(streams) && (replaces || p.segments[i].busy) {
		return busy
	}
	return lasting
}

// propose returns a patch on some piece of a chain whose head makes before, or nil if none pays.
//
// A fault here would spoil every replica's disk alike. So the patch is tried: on before, which must have
// the head's hash, or for a lower piece, on the stand-in that the edits above it leave.
func (p *Set) propose(e *entry, chunk []byte, chain []piece, before []byte) *proposal {
	edit, ok := merkle.Diff(before, chunk)
	if !ok || p.key.Of(before) != chain[0].hash {
		return nil
	}
	scratch := &p.patching
	for crowded := len(chain) > maxDepth; chain[0].patch != nil; chain = chain[1:] {
		lower, known := chain[0].patch.knownEdit()
		merged := lower.Then(edit)
		// A patch takes in those that it overwrites. If it has to take in one, it goes on while they are small.
		has, more := bits.OnesCount64(edit.Fresh), bits.OnesCount64(merged.Fresh&^edit.Fresh)
		if !known || len(chain) <= maxDepth && more > 0 && (!crowded || more > has/2) {
			break
		}
		scratch[0], scratch[1] = lower.AppendStandIn(scratch[1][:0], before), scratch[0]
		edit, before = merged, scratch[0]
	}
	scratch[2] = edit.AppendPatch(scratch[2][:0], chunk)
	// With tiny slices, as in the simulator, the overhead counts for less, or its tiny chunks would get no patch.
	if len(chain) > maxDepth || len(scratch[2])+min(patchOverhead, p.slice/256) > Span(len(chunk))/2 {
		return nil
	}
	o := &proposal{below: chain[0].hash, body: p.keepBody(scratch[2]), memo: newMemo(e.hash, chain[0].hash, edit)}
	o.checksum = o.sum(e)
	if scratch[1], ok = merkle.ApplyPatch(scratch[1][:0], before, o.body, len(chunk)); !ok || p.key.Of(scratch[1]) != e.hash || !e.usable(scratch[1]) {
		p.wrongPatches++
		return nil
	}
	return o
}

// keepBody returns a copy that lasts until nothing is staged.
func (p *Set) keepBody(body []byte) []byte {
	if len(p.bodies) > segmentSlices*p.slice {
		p.bodies = nil
	}
	p.bodies = append(p.bodies, body...)
	return slices.Clip(p.bodies[len(p.bodies)-len(body):])
}

// WrongPatches counts the patches that did not make their chunk, before they were written or after. Each
// is a bug, or corrupt memory.
func (p *Set) WrongPatches() uint64 { return p.wrongPatches }

// fate is what a flush does with a staged blob.
type fate uint8

const (
	asWhole fate = iota
	asPatch
	later // the piece below it is staged too
)

// fateOf also returns the piece below a patch, and gives that chain its pins.
func (p *Set) fateOf(s *staged) (fate, piece) {
	if s.proposal == nil || s.proposal.checksum != s.proposal.sum(&s.entry) {
		return asWhole, piece{}
	}
	switch below := p.follow(s.proposal.below); {
	case !below.complete() || below.length > maxDepth:
	case below.base().segment != none:
		below.hold(0, s.users())
		return asPatch, below.head()
	case below.base().offset < s.offset:
		return later, piece{}
	}
	return asWhole, piece{}
}
