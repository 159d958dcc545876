package checkpoint

import (
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Message is for the store in another seat, which takes it with Receive. It may
// be lost, repeated, delayed or damaged. It is at most about a
// slice long, plus one chunk.
type Message struct {
	To   int
	Data []byte
}

const maxOutbox = 4 * maxRequests

// Messages returns what is to be sent, once.
func (s *Store) Messages() []Message {
	messages := s.outbox
	s.outbox = nil
	return messages
}

// Receive takes a message from the store in another seat, and does not keep data.
func (s *Store) Receive(from int, data []byte) {
	if s.err != nil || from < 0 || from >= maxSeats {
		return
	}
	defer s.catch()
	switch m := decode(data); m.kind {
	case requestKind:
		s.serve(from, m, checksum.Of(data))
	case responseKind:
		s.counters.BytesReceived += uint64(len(data))
		s.take(from, m)
		s.fetchSome()
	}
}

// There are two messages:
//
//	request:  1, nonce, the root that is being fetched, and for each blob its hash and its slot
//	response: 2, the request's nonce, items
//	item: a length and that much of a blob; or zero and a hash that the responder lacks
//
// The slot is a hint, by which a blob is found in memory. Its top bits are the height. A response need not mention every hash. To lack the checksum of the request itself is
// to lack all that it names. Neither message has a checksum of its own: a
// damaged blob or hash is just one that nobody asked for.
const (
	requestKind  = 1
	responseKind = 2
	// foreseenKind is followed by slots, and is for a [Start].
	foreseenKind = 3

	hashSize         = len(checksum.Hash{})
	wantSize         = hashSize + 4
	heightShift      = 28
	maxLength        = 256 // hashes in a request
	maxRequestHashes = 512 // for a peer that has been refusing, and whose replies are short
)

var le = binary.LittleEndian

type message struct {
	kind   byte
	nonce  uint64
	root   checksum.Hash
	hashes []checksum.Hash // asked for, or lacking
	slots  []uint32
	blobs  [][]byte
}

func begin(kind byte, nonce uint64) []byte { return le.AppendUint64([]byte{kind}, nonce) }

func encodeRequest(nonce uint64, root checksum.Hash, wants []want) []byte {
	data := append(slices.Grow(begin(requestKind, nonce), hashSize+len(wants)*wantSize), root[:]...)
	for _, w := range wants {
		data = le.AppendUint32(append(data, w.hash[:]...), uint32(w.height)<<heightShift|w.number)
	}
	return data
}

func appendBlob(to, blob []byte) []byte {
	return append(le.AppendUint32(to, uint32(len(blob))), blob...)
}

func appendLacking(to []byte, hash checksum.Hash) []byte {
	return append(le.AppendUint32(to, 0), hash[:]...)
}

// decode returns as much of a message as makes sense.
func decode(data []byte) (m message) {
	if len(data) < 9 {
		return m
	}
	m.kind, m.nonce, data = data[0], le.Uint64(data[1:]), data[9:]
	if m.kind == requestKind && len(data) >= hashSize {
		m.root, data = checksum.Hash(data), data[hashSize:]
		for ; len(data) >= wantSize && len(m.hashes) < maxRequestHashes; data = data[wantSize:] {
			m.hashes, m.slots = append(m.hashes, checksum.Hash(data)), append(m.slots, le.Uint32(data[hashSize:]))
		}
	}
	for m.kind == responseKind && len(data) >= 4 && len(m.hashes)+len(m.blobs) < maxRequestHashes {
		size, rest := le.Uint32(data), data[4:]
		switch {
		case size == 0 && len(rest) >= hashSize:
			m.hashes, data = append(m.hashes, checksum.Hash(rest)), rest[hashSize:]
		case size > 0 && size <= blobs.MaxSize && int(size) <= len(rest):
			m.blobs, data = append(m.blobs, rest[:size]), rest[size:]
		default:
			return m
		}
	}
	return m
}
