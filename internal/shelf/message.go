package shelf

import (
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/shelf/pieces"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Message is for the shelf in another seat, which takes it with Receive. It may
// be lost, repeated, delayed or damaged. It is at most about a
// slice long, plus one chunk.
type Message struct {
	To   int
	Data []byte
}

const maxOutbox = 4 * maxWindow

// Messages returns what is to be sent, once.
func (s *Shelf) Messages() []Message {
	messages := s.outbox
	s.outbox = nil
	return messages
}

// Receive takes a message from the shelf in another seat, and does not keep data.
func (s *Shelf) Receive(from int, data []byte) {
	if s.err != nil || from < 0 || from >= maxSeats {
		return
	}
	defer s.catch()
	switch m := decode(data); m.kind {
	case askKind:
		s.serve(from, m, sum.Of(data))
	case giveKind:
		s.counters.BytesReceived += uint64(len(data))
		s.take(from, m)
		s.fetchSome()
	}
}

// There are two messages:
//
//	ask:  1, nonce, the root that is being fetched, hashes
//	give: 2, the ask's nonce, items
//	item: a length and that much of a piece; or zero and a hash that the giver lacks
//
// A give need not mention every hash. To lack the checksum of the ask itself is
// to lack all that it names. Neither message has a checksum of its own: a
// damaged piece or hash is just one that nobody asked for.
const (
	askKind  = 1
	giveKind = 2

	hashSize     = len(sum.Hash{})
	askHashes    = 32
	maxAskHashes = 512 // for a peer that has been refusing, and whose replies are short
)

var le = binary.LittleEndian

type message struct {
	kind   byte
	nonce  uint64
	root   sum.Hash
	hashes []sum.Hash // asked for, or lacking
	pieces [][]byte
}

func begin(kind byte, nonce uint64) []byte { return le.AppendUint64([]byte{kind}, nonce) }

func encodeAsk(nonce uint64, root sum.Hash, wants []want) []byte {
	data := append(slices.Grow(begin(askKind, nonce), (1+len(wants))*hashSize), root[:]...)
	for _, w := range wants {
		data = append(data, w.hash[:]...)
	}
	return data
}

func appendGiven(to, piece []byte) []byte {
	return append(le.AppendUint32(to, uint32(len(piece))), piece...)
}

func appendLacking(to []byte, hash sum.Hash) []byte {
	return append(le.AppendUint32(to, 0), hash[:]...)
}

// decode returns as much of a message as makes sense.
func decode(data []byte) (m message) {
	if len(data) < 9 {
		return m
	}
	m.kind, m.nonce, data = data[0], le.Uint64(data[1:]), data[9:]
	if m.kind == askKind && len(data) >= hashSize {
		m.root, data = sum.Hash(data), data[hashSize:]
		for ; len(data) >= hashSize && len(m.hashes) < maxAskHashes; data = data[hashSize:] {
			m.hashes = append(m.hashes, sum.Hash(data))
		}
	}
	for m.kind == giveKind && len(data) >= 4 && len(m.hashes)+len(m.pieces) < maxAskHashes {
		size, rest := le.Uint32(data), data[4:]
		switch {
		case size == 0 && len(rest) >= hashSize:
			m.hashes, data = append(m.hashes, sum.Hash(rest)), rest[hashSize:]
		case size > 0 && size <= pieces.MaxSize && int(size) <= len(rest):
			m.pieces, data = append(m.pieces, rest[:size]), rest[size:]
		default:
			return m
		}
	}
	return m
}
