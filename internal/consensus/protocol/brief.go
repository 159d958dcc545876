package protocol

import (
	"encoding/binary"
	"reflect"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// A heartbeat names the same few ballots, hashes and certificates many times, so its values have a brief
// form, in which each is written once. A number that is short only in a group's first epoch gets its full width
// from the start, so a link that bears the heartbeats of a new group bears them after a blackout too.
//
// No heartbeat refers to another, so there is nothing to heal. Stored and signed bytes never have the brief form.

// earlier is what a heartbeat has spelled out so far.
type earlier struct {
	ballots    []Ballot
	hashes     []checksum.Hash
	signatures []Signatures
}

// maxEarlier bounds each list, and so the search.
const maxEarlier = 16

var earliers = sync.Pool{New: func() any { return new(earlier) }}

func (c *coder) beginBrief() {
	e := earliers.Get().(*earlier)
	c.brief, *e = e, earlier{e.ballots[:0], e.hashes[:0], e.signatures[:0]}
}

func (c *coder) endBrief() {
	earliers.Put(c.brief)
	c.brief = nil
}

// once codes a value by one byte if it is zero or has come before, and otherwise calls spell.
func once[T comparable](c *coder, before *[]T, v *T, spell func()) {
	const zero, spelled, first = 0, 1, 2
	var name uint8
	if !c.reading && *v != *new(T) {
		name = uint8(first + slices.Index(*before, *v))
	}
	switch number(c, &name); {
	case name == spelled:
		if spell(); len(*before) < maxEarlier && *v != *new(T) {
			*before = append(*before, *v)
		}
	case name == zero || !c.reading:
	case int(name-first) < len(*before):
		*v = (*before)[name-first]
	default:
		c.failed = true
	}
}

// bySeat codes the set of seats whose values are not zero, and then those values.
func bySeat[T comparable](c *coder, table *[MaxSeats]T, code func(Seat)) {
	var set Seats
	for seat := range Seat(MaxSeats) {
		if table[seat] != *new(T) {
			set = set.With(seat)
		}
	}
	number(c, &set)
	if c.failed = c.failed || set >= 1<<MaxSeats; !c.failed {
		for seat := range set.Each() {
			code(seat)
		}
	}
}

// wide codes a number whose brief form has at least so many bytes.
func wide(c *coder, v *uint64, width int) {
	if c.brief == nil {
		number(c, v)
		return
	}
	var low [8]byte
	binary.LittleEndian.PutUint64(low[:], *v)
	fixed := width - 1
	high := *v >> (8 * fixed)
	c.fixed(low[:fixed])
	clear(low[fixed:])
	if number(c, &high); c.reading {
		*v = binary.LittleEndian.Uint64(low[:]) | high<<(8*fixed)
	}
}

// An era is a time in seconds, an epoch adds four digits, and an index has 14.
const eraBytes, epochBytes, indexBytes = 5, 2, 7

func (c *coder) incarnation(i *Incarnation) {
	if c.brief == nil {
		number(c, i)
	} else {
		random(c, i)
	}
}

// epoch codes the epoch of a ballot's entry, which is usually one of the ballot's era.
func (c *coder) epoch(epoch *uint64, of *Ballot) {
	if c.brief == nil {
		number(c, epoch)
		return
	}
	floor := timeline.Epoch(of.Era-1, 0)
	above := *epoch - floor
	if wide(c, &above, epochBytes); c.reading {
		*epoch = floor + above
	}
}

// codeEntries codes the tip and the best entry, which are usually the same.
func (s *Status) codeEntries(c *coder) {
	same := !c.reading && reflect.DeepEqual(&s.Tip, &s.Best)
	c.flags(&same)
	if s.Tip.code(c); !same {
		s.Best.code(c)
	} else if c.reading {
		s.Best = s.Tip
		s.Best.Batches, s.Best.Handovers = slices.Clone(s.Tip.Batches), slices.Clone(s.Tip.Handovers)
	}
}
