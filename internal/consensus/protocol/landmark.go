package protocol

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Landmark is a sealed entry of the last epoch. A replica keeps one with its keys, which outlive its data and
// its mark. See landmark.go in package consensus.
type Landmark struct {
	// Entry is the one that Seal is on. Its lineage says what has been given up.
	Entry Entry
	Seal  Seal
	// Headroom is how far the index may pass the seal's before another landmark must have been kept.
	Headroom uint64
	// Resumed has what no lineage names: the entries from which the last roll calls of this history went on, as far as they are known.
	Resumed Resumptions
	Sum     checksum.Hash
}

// Resumption is the entry from which a roll call opened an epoch.
type Resumption struct {
	Epoch, Position uint64
	Hash            checksum.Hash
}

// Resumptions has the latest first, and then zeros.
type Resumptions [8]Resumption

// Count returns how many there are.
func (r *Resumptions) Count() int {
	count := len(r)
	for count > 0 && r[count-1] == (Resumption{}) {
		count--
	}
	return count
}

// Add appends one that is earlier than all so far, if there is room.
func (r *Resumptions) Add(next Resumption) {
	if count := r.Count(); count == 0 || count < len(r) && next.Epoch < r[count-1].Epoch {
		r[count] = next
	}
}

// Headroom begins below what the timeline rises in a second, so a quiet group's next epoch opens on that line.
// It grows with the epoch's writes, until half of it lasts for five minutes at 50,000 writes a second.
const leastHeadroom, mostHeadroom = 50_000, 30_000_000

// Ceiling is an epoch, and an index that it has not passed.
type Ceiling struct{ Epoch, Index uint64 }

// Compare orders ceilings by epoch, and then by index.
func (c Ceiling) Compare(o Ceiling) int {
	return cmp.Or(cmp.Compare(c.Epoch, o.Epoch), cmp.Compare(c.Index, o.Index))
}

// Covers reports whether a state's stamp is at or below the ceiling.
func (c Ceiling) Covers(s *AppliedState) bool { return c.Compare(Ceiling{s.Epoch, s.Index}) >= 0 }

// Ceiling returns the highest stamp that the landmark allows for.
func (l *Landmark) Ceiling() Ceiling {
	return Ceiling{l.Seal.Epoch, l.Seal.Index + min(l.Headroom, mostHeadroom)}
}

// Serves reports whether a state is of the landmark's epoch, and has used less than half of its headroom.
func (l *Landmark) Serves(s *AppliedState) bool {
	return s.Epoch == l.Seal.Epoch && s.Index < l.Seal.Index+min(l.Headroom, mostHeadroom)/2
}

// Next returns the landmark that follows this one.
func (l *Landmark) Next(e *Entry, s *Seal) Landmark {
	next := Landmark{Entry: *e, Seal: *s, Headroom: leastHeadroom}
	if s.Epoch == l.Seal.Epoch {
		next.Headroom = min(max(l.Headroom+s.Index-l.Seal.Index, leastHeadroom), mostHeadroom)
	}
	return next.Resuming(Resumptions{})
}

// Resuming returns the landmark with those entries as the ones from which its history went on.
func (l Landmark) Resuming(from Resumptions) Landmark {
	l.Resumed = from
	l.Sum = hashOf((*landmarkBody)(&l))
	return l
}

// Sound reports whether a majority of this group has sealed the landmark's entry, and nothing in it has changed.
func (l *Landmark) Sound(signer *Signer) bool {
	return l.Sum == hashOf((*landmarkBody)(l)) && l.Entry.Point() == l.Seal.Point && l.Entry.Hashed() && signer.Seals(&l.Seal)
}

// The effect that keeps a landmark, and the event that answers it.
type (
	// Keep asks for a landmark to be stored beside the keys, unless it is there.
	Keep struct{ Landmark Landmark }

	// Kept reports that a [Keep] is over, whether or not the disk took it.
	Kept struct{ Ceiling Ceiling }
)

func (Keep) effect() {}
func (Kept) event()  {}

type landmarkBody Landmark

func (l *landmarkBody) code(c *coder) {
	l.Entry.code(c)
	l.Seal.code(c)
	// Up to format 7 the headroom came at once, and was never zero.
	plain := l.Headroom
	if l.Resumed.Count() > 0 {
		plain = 0
	}
	if number(c, &plain); plain == 0 {
		l.Resumed.code(c, l.Seal.Epoch)
		number(c, &l.Headroom)
	} else if c.reading {
		l.Headroom, l.Resumed = plain, Resumptions{}
	}
}

// code has a short form for that of the landmark's own epoch alone. The long one begins with a position of zero.
func (r *Resumptions) code(c *coder, epoch uint64) {
	count, only := uint64(r.Count()), r[0]
	if count != 1 || only.Epoch != epoch {
		only.Position = 0
	}
	if number(c, &only.Position); only.Position != 0 {
		if c.hash(&only.Hash); c.reading {
			*r = Resumptions{{epoch, only.Position, only.Hash}}
		}
		return
	}
	if number(c, &count); c.reading {
		*r, c.failed = Resumptions{}, c.failed || count > uint64(len(r))
	}
	for i := range min(count, uint64(len(r))) {
		number(c, &r[i].Epoch)
		number(c, &r[i].Position)
		c.hash(&r[i].Hash)
	}
}

func (l *Landmark) code(c *coder) {
	(*landmarkBody)(l).code(c)
	c.hash(&l.Sum)
}

func (*Landmark) kind() uint8 { return kindLandmark }
