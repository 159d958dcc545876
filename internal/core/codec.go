package core

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Bounds on what a decoder will allocate for.
const (
	// maxBatches also keeps an entry small enough for the mark.
	maxBatches       = 64
	maxConfirmations = 256
)

// coder writes or reads, so that each type lists its fields once, and what is
// sent, stored, hashed and signed cannot drift apart.
type coder struct {
	bytes           []byte
	reading, failed bool
}

var coders = sync.Pool{New: func() any { return new(coder) }}

// spell returns a statement's bytes, in a coder that must be released.
func spell(p purpose, s statement) *coder {
	c := coders.Get().(*coder)
	c.bytes = append(c.bytes[:0], byte(p))
	// Called through the interface, code would move whatever is signed to the heap.
	switch s := s.(type) {
	case *wordBody:
		s.code(c)
	case *entryBody:
		s.code(c)
	case *batchBody:
		s.code(c)
	case *resultBody:
		s.code(c)
	case *markBody:
		s.code(c)
	case *queryBody:
		s.code(c)
	case *Ballot:
		s.code(c)
	case *Point:
		s.code(c)
	case *Stamp:
		s.code(c)
	case *Checkpoint:
		s.code(c)
	default:
		panic("a kind of statement that cannot be spelled")
	}
	return c
}

func (c *coder) release() { coders.Put(c) }

func hashOf(s statement) sum.Hash {
	c := spell(0, s)
	defer c.release()
	return sum.Of(c.bytes)
}

// take reads n bytes, or fails and returns none.
func (c *coder) take(n uint64) (taken []byte) {
	if c.failed = c.failed || n > uint64(len(c.bytes)); c.failed {
		return nil
	}
	taken, c.bytes = c.bytes[:n:n], c.bytes[n:]
	return taken
}

func number[T ~uint8 | ~uint16 | ~uint64](c *coder, v *T) {
	switch {
	case c.reading:
		n, size := binary.Uvarint(c.bytes)
		c.failed = c.failed || size <= 0 || uint64(T(n)) != n
		c.take(uint64(size))
		*v = T(n)
	case *v < 0x80:
		c.bytes = append(c.bytes, byte(*v))
	default:
		c.bytes = binary.AppendUvarint(c.bytes, uint64(*v))
	}
}

func random[T ~uint64](c *coder, v *T) {
	if !c.reading {
		c.bytes = binary.LittleEndian.AppendUint64(c.bytes, uint64(*v))
	} else if b := c.take(8); b != nil {
		*v = T(binary.LittleEndian.Uint64(b))
	}
}

func (c *coder) flags(flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if number(c, &bits); c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

func (c *coder) hash(h *sum.Hash) {
	if c.reading {
		copy(h[:], c.take(uint64(len(h))))
	} else {
		c.bytes = append(c.bytes, h[:]...)
	}
}

// data does not copy what it reads.
func (c *coder) data(data *[]byte) {
	n := uint64(len(*data))
	if number(c, &n); c.reading {
		*data = c.take(n)
	} else {
		c.bytes = append(c.bytes, *data...)
	}
}

func list[T any, P interface {
	*T
	statement
}](c *coder, items *[]T, limit uint64) {
	n := uint64(len(*items))
	if number(c, &n); c.reading {
		if c.failed = c.failed || n > min(limit, uint64(len(c.bytes))); c.failed || n == 0 {
			return
		}
		*items = make([]T, n)
	}
	for i := range *items {
		P(&(*items)[i]).code(c)
	}
}

func optional[T any, P interface {
	*T
	statement
}](c *coder, item *P) {
	present := *item != nil
	if c.flags(&present); present {
		if c.reading {
			*item = new(T)
		}
		(*item).code(c)
	}
}

func (s *Signature) code(c *coder) {
	switch present := *s != (Signature{}); {
	case c.reading:
		if c.flags(&present); present {
			random(c, &s[0])
			random(c, &s[1])
		}
	case present:
		c.bytes = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(c.bytes, 1), s[0]), s[1])
	default:
		c.bytes = append(c.bytes, 0)
	}
}

func (s *Signatures) code(c *coder) {
	for i := range s {
		s[i].code(c)
	}
}

func (b *Ballot) code(c *coder) {
	number(c, &b.Era)
	number(c, &b.Round)
	number(c, &b.Seat)
	random(c, &b.Nonce)
}

func (x *Certificate) code(c *coder) {
	x.Ballot.code(c)
	x.Signatures.code(c)
}

func (p *Point) code(c *coder) {
	p.Ballot.code(c)
	number(c, &p.Position)
	c.hash(&p.Hash)
}

func (x *Checkpoint) code(c *coder) {
	number(c, &x.Position)
	c.hash(&x.Entry)
	c.hash(&x.Root)
}

func (s *Stamp) code(c *coder) {
	s.Point.code(c)
	number(c, &s.Epoch)
	number(c, &s.Index)
	c.hash(&s.Root)
}

func (s *Seal) code(c *coder) {
	s.Stamp.code(c)
	s.Signatures.code(c)
}

func (x *Confirmation) code(c *coder) {
	x.Stamp.code(c)
	x.Signature.code(c)
}

func (n *BatchName) code(c *coder) {
	number(c, &n.Seat)
	c.hash(&n.Hash)
}

// The body types are the parts of a value that its hash or signature covers.
type (
	entryBody Entry
	markBody  Mark
	wordBody  Word
	// batchBody and resultBody have the hash of their bulk in place of it.
	batchBody  Batch
	resultBody Result
)

func (e *entryBody) code(c *coder) {
	e.Certificate.Ballot.code(c)
	number(c, &e.Position)
	c.hash(&e.Prev)
	number(c, &e.Epoch)
	for seat := range MaxSeats {
		number(c, &e.Roster[seat])
		number(c, &e.Lanes[seat])
	}
	number(c, &e.Founders)
	e.Base.code(c)
	number(c, &e.Saving)
	number(c, &e.Weight)
	list(c, &e.Batches, maxBatches)
	number(c, &e.Reset.Index)
	number(c, &e.Reset.Horizon)
	number(c, &e.Reset.LostThrough)
	c.flags(&e.Reset.Lossy, &e.Reset.Salvaged, &e.Reset.Forked)
}

func (e *Entry) hash() sum.Hash { return hashOf((*entryBody)(e)) }

func (e *Entry) code(c *coder) {
	(*entryBody)(e).code(c)
	e.Certificate.Signatures.code(c)
	c.hash(&e.Hash)
	e.Signature.code(c)
}

func (b *batchBody) code(c *coder) {
	number(c, &b.Seat)
	number(c, &b.Epoch)
	number(c, &b.Sequence)
	random(c, &b.Ticket)
	data := sum.Of(b.Data)
	c.hash(&data)
}

func (b *Batch) hash() sum.Hash { return hashOf((*batchBody)(b)) }

func (b *Batch) code(c *coder) {
	b.BatchName.code(c)
	number(c, &b.Epoch)
	number(c, &b.Sequence)
	random(c, &b.Ticket)
	c.data(&b.Data)
}

func (r *Record) code(c *coder) {
	r.Entry.code(c)
	list(c, &r.Bodies, maxBatches)
}

func (r *resultBody) code(c *coder) {
	random(c, &r.Ticket)
	r.Stamp.code(c)
	for _, reply := range r.Replies {
		data := sum.Of(reply)
		c.hash(&data)
	}
}

// NewResult binds replies to their ticket and stamp, where they are made.
func NewResult(ticket Nonce, stamp Stamp, replies [][]byte) Result {
	result := Result{Ticket: ticket, Stamp: stamp, Replies: replies}
	result.Sum = hashOf((*resultBody)(&result))
	return result
}

// Intact reports whether a result is as it was made.
func (r *Result) Intact() bool { return r.Sum == hashOf((*resultBody)(r)) }

func (m *markBody) code(c *coder) {
	random(c, &m.Incarnation)
	c.flags(&m.Voter)
	m.Promise.code(c)
	m.Head.code(c)
	m.Anchor.code(c)
	m.Saved.code(c)
	m.Seal.code(c)
}

func (m *Mark) code(c *coder) {
	(*markBody)(m).code(c)
	m.Signature.code(c)
}

func (q *queryBody) code(c *coder) {
	random(c, &q.ticket)
	for i := range q.probes {
		random(c, &q.probes[i])
	}
	q.after.code(c)
}

func (w *wordBody) code(c *coder) {
	number(c, &w.Incarnation)
	c.flags(&w.Counts)
	w.Promise.code(c)
	w.Head.code(c)
	for seat := range w.Probes {
		number(c, &w.Probes[seat])
	}
}

func (w *Word) code(c *coder) {
	(*wordBody)(w).code(c)
	w.Signature.code(c)
}

func (h *Hearsay) code(c *coder) {
	number(c, &h.Seat)
	h.Word.code(c)
}

func (s *Status) code(c *coder) {
	number(c, &s.Incarnation)
	c.flags(&s.Voter, &s.Alarm, &s.Leaderless, &s.Able, &s.Busy, &s.Astray, &s.Accepting, &s.Cornered, &s.Stalled)
	number(c, &s.Condition)
	number(c, &s.Asked)
	number(c, &s.Rivals)
	number(c, &s.Clock)
	number(c, &s.Size)
	for _, part := range []statement{
		&s.Promised, &s.Canvass, &s.Saved, &s.Promise, &s.Head, &s.Tip, &s.Best, &s.Reach, &s.Seal, &s.Ahead, &s.Holding,
	} {
		part.code(c)
	}
}

func (p *Pulse) code(c *coder) {
	random(c, &p.Beat)
	random(c, &p.Echo)
	number(c, &p.Probe)
	p.Word.code(c)
	list(c, &p.Relayed, MaxSeats)
	list(c, &p.Confirmations, maxConfirmations)
	p.Endorsement.code(c)
	list(c, &p.Batches, maxBatches)
	number(c, &p.Carries)
	c.flags(&p.Leading, &p.Gathered)
	optional(c, &p.Seal)
	optional(c, &p.Status)
}

func (f *Fetch) code(c *coder) {
	number(c, &f.Position)
	c.hash(&f.Hash)
	number(c, &f.Count)
}

func (f *FetchPart) code(c *coder) {
	f.Fetch.code(c)
	number(c, &f.Omit)
}

func (f *Fetched) code(c *coder) {
	f.Fetch.code(c)
	list(c, &f.Records, fetchCount)
}

// The first byte of whatever is encoded says what it is, and so in which version.
const (
	kindPulse = iota + 1
	kindBatch
	kindEntry
	kindFetch
	kindFetched
	kindRecord
	kindMark
	kindSeal
	// A program from before these two drops them, and is asked for whole records instead.
	kindFetchPart
	kindFetchedPart
)

func (*Pulse) kind() uint8   { return kindPulse }
func (*Batch) kind() uint8   { return kindBatch }
func (*Entry) kind() uint8   { return kindEntry }
func (*Fetch) kind() uint8   { return kindFetch }
func (*Fetched) kind() uint8 { return kindFetched }
func (*Record) kind() uint8  { return kindRecord }
func (*Mark) kind() uint8    { return kindMark }
func (*Seal) kind() uint8    { return kindSeal }

func (*FetchPart) kind() uint8   { return kindFetchPart }
func (*FetchedPart) kind() uint8 { return kindFetchedPart }

// ErrMalformed means that bytes are not the encoding of what was expected.
var ErrMalformed = errors.New("malformed encoding")

// Encode appends the bytes of a message, or of a [*Record], [*Mark] or [*Seal].
func Encode(to []byte, m Message) []byte {
	c := coder{bytes: append(to, m.kind())}
	m.code(&c)
	return c.bytes
}

// Decode reads into a zero value what [Encode] wrote. The value may share the
// bytes. It checks their form only: what they say needs evidence all the same.
func Decode(bytes []byte, m Message) error {
	if len(bytes) == 0 || bytes[0] != m.kind() {
		return ErrMalformed
	}
	c := coder{bytes: bytes[1:], reading: true}
	if m.code(&c); c.failed || len(c.bytes) > 0 {
		return ErrMalformed
	}
	return nil
}

// DecodeMessage reads a message of any kind.
func DecodeMessage(bytes []byte) (Message, error) {
	if len(bytes) == 0 {
		return nil, ErrMalformed
	}
	var m Message
	switch bytes[0] {
	case kindPulse:
		m = new(Pulse)
	case kindBatch:
		m = new(Batch)
	case kindEntry:
		m = new(Entry)
	case kindFetch:
		m = new(Fetch)
	case kindFetchPart:
		m = new(FetchPart)
	case kindFetchedPart:
		m = new(FetchedPart)
	default:
		m = new(Fetched)
	}
	return m, Decode(bytes, m)
}
