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
	// Resumed is the entry from which a roll call opened the epoch, which no lineage names. It is zero if there was none, or it is not known.
	Resumed Place
	Sum     checksum.Hash
}

// Place names an entry whose ballot is not known.
type Place struct {
	Position uint64
	Hash     checksum.Hash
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
	return next.Resuming(Place{})
}

// Resuming returns the landmark with that entry as the one from which its epoch went on.
func (l Landmark) Resuming(from Place) Landmark {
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
	if l.Resumed != (Place{}) {
		plain = 0
	}
	if number(c, &plain); plain == 0 {
		number(c, &l.Resumed.Position)
		c.hash(&l.Resumed.Hash)
		number(c, &l.Headroom)
	} else if c.reading {
		l.Headroom, l.Resumed = plain, Place{}
	}
}

func (l *Landmark) code(c *coder) {
	(*landmarkBody)(l).code(c)
	c.hash(&l.Sum)
}

func (*Landmark) kind() uint8 { return kindLandmark }
