package core

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// MaxSeats is the size of the largest group.
const MaxSeats = 9

// Seat is a replica's fixed place in its group, from 0.
type Seat uint8

func (s Seat) String() string { return fmt.Sprintf("r%d", int(s)+1) }

// Seats is a set of seats.
type Seats uint16

// Has reports whether the set holds the seat.
func (s Seats) Has(seat Seat) bool { return s&(1<<seat) != 0 }

// With returns the set with the seat added.
func (s Seats) With(seat Seat) Seats { return s | 1<<seat }

func (s Seats) without(seat Seat) Seats { return s &^ (1 << seat) }

// Count returns the size of the set.
func (s Seats) Count() int { return bits.OnesCount16(uint16(s)) }

func (s Seats) includes(other Seats) bool { return other&^s == 0 }

// Names returns the seats' names, in order.
func (s Seats) Names() (names []string) {
	for seat := range Seat(MaxSeats) {
		if s.Has(seat) {
			names = append(names, seat.String())
		}
	}
	return names
}

func (s Seats) String() string { return "{" + strings.Join(s.Names(), " ") + "}" }

// Nonce is a random number, only ever compared for equality. It has no maximum
// that corruption could drive it to.
type Nonce uint64

// Incarnation tells apart the successive holders of a seat. A replica that
// loses its mark has forgotten its promises, and so is somebody else.
type Incarnation Nonce

// Roster names the incarnation that holds each seat.
type Roster [MaxSeats]Incarnation

// Ballot is one attempt to lead. Round 0 opens an era, which only a reset may do.
// The nonce makes sure that no ballot is led twice, whatever its seat forgets.
type Ballot struct {
	Era, Round uint64
	Seat       Seat
	Nonce      Nonce
}

// Compare orders ballots.
func (b Ballot) Compare(o Ballot) int {
	switch {
	case b.Era != o.Era:
		return cmp.Compare(b.Era, o.Era)
	case b.Round != o.Round:
		return cmp.Compare(b.Round, o.Round)
	case b.Seat != o.Seat:
		return cmp.Compare(b.Seat, o.Seat)
	}
	return cmp.Compare(b.Nonce, o.Nonce)
}

func (b Ballot) above(o Ballot) bool { return b.Compare(o) > 0 }

func (b Ballot) String() string { return fmt.Sprintf("%d.%d.%v", b.Era, b.Round, b.Seat) }

// Point names an entry, and through its hash the whole log up to it.
type Point struct {
	Ballot   Ballot
	Position uint64
	Hash     sum.Hash
}

// Compare ranks logs by their last entry's ballot, then by length.
func (p Point) Compare(o Point) int {
	if p.Ballot != o.Ballot {
		return p.Ballot.Compare(o.Ballot)
	}
	return cmp.Compare(p.Position, o.Position)
}

func (p Point) above(o Point) bool { return p.Compare(o) > 0 }

func (p Point) String() string { return fmt.Sprintf("%v@%d", p.Ballot, p.Position) }

// Checkpoint names the state after an entry by the root of its hash tree. The
// zero Checkpoint is the empty state, which everybody has.
type Checkpoint struct {
	Position uint64
	Entry    sum.Hash
	Root     sum.Hash
}

// Entry is one position of the log. It carries forward all that the protocol
// needs to know of the entries before it, so a log's last entry speaks for the
// whole, and nothing has to be derived, cached or kept in step.
type Entry struct {
	Certificate Certificate
	Position    uint64
	Prev        sum.Hash
	// Epoch is the era of the last reset in this log.
	Epoch  uint64
	Roster Roster
	// Founders are the seats that this ballot's reset filled.
	Founders Seats
	// Lanes has the sequence number of each seat's last batch in this log.
	Lanes [MaxSeats]uint64
	// Base is the newest checkpoint that a majority holds. The log needs no
	// entry at or below it.
	Base Checkpoint
	// Saving is the position at which the latest checkpoint was ordered, and
	// Weight the bytes logged since.
	Saving, Weight uint64

	Batches []BatchName
	Reset   Reset

	Hash      sum.Hash
	Signature Signature
}

// Point returns the entry's name.
func (e *Entry) Point() Point { return Point{e.Certificate.Ballot, e.Position, e.Hash} }

// above ranks entries as their points would, without copying those out.
func (e *Entry) above(o *Entry) bool {
	if e.Certificate.Ballot != o.Certificate.Ballot {
		return e.Certificate.Ballot.above(o.Certificate.Ballot)
	}
	return e.Position > o.Position
}

// Saves reports whether a checkpoint is to be taken after this entry.
func (e *Entry) Saves() bool { return e.Saving == e.Position }

// Resets reports whether this entry opens an epoch.
func (e *Entry) Resets() bool { return e.Reset.Index != 0 }

// Reset is what the first entry of an epoch tells the state machine.
type Reset struct {
	// Index is the least index of the new epoch. An old index beyond Horizon
	// is insane, and need not be exceeded.
	Index, Horizon uint64
	// Lossy is set unless the log provably holds every acknowledged write.
	// Positions after the entry's predecessor are known to be lost through
	// LostThrough, and more may be.
	Lossy       bool
	LostThrough uint64
	// Forked is set if the log went another way than a sealed one, from nobody knows where.
	Forked bool
	// Salvaged means that the entry's Base was put together for this reset, so
	// that replaying the old log does not lead to it.
	Salvaged bool
}

// Batch is requests that one replica gathered. It is hashed where it is made,
// and travels and rests as the same bytes.
type Batch struct {
	BatchName
	Epoch, Sequence uint64
	// Ticket is how the maker will know the replies.
	Ticket Nonce
	Data   []byte
}

// BatchName is how an entry refers to a batch.
type BatchName struct {
	Seat Seat
	Hash sum.Hash
}

func (b *Batch) intact() bool { return b.Hash == b.hash() }

// Record is an entry with its batches. An entry is held, acknowledged and named
// by a mark only as a whole record.
type Record struct {
	Entry
	Bodies []Batch
}

// Intact reports whether the record's bytes are those that its hash names.
func (r *Record) Intact() bool {
	return r.Hash == r.hash() && slices.EqualFunc(r.Batches, r.Bodies,
		func(name BatchName, body Batch) bool { return name == body.BatchName && body.intact() })
}

// Stamp says what applying the log through a point gave. The root covers the
// whole state and, through a running hash in it, every earlier root and result.
type Stamp struct {
	Point
	Epoch, Index uint64
	Root         sum.Hash
}

// Checkpoint names the stamped state.
func (s Stamp) Checkpoint() Checkpoint { return Checkpoint{s.Position, s.Hash, s.Root} }
