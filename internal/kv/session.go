package kv

import (
	"encoding/binary"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// session remembers the responses to a client's writes, in buckets of
// consecutive sequence numbers. The newest bucket is in the session's own row,
// so a client with few writes in flight costs one row. A large response has rows
// of its own, and an empty place in its bucket.
//
// A response is kept until the client has stopped waiting for it, or the session ends. So
// what bounds a session is that a full one refuses writes.
//
// Invariant: a sequence number at or above floor was applied if and only if it
// is in its bucket. Forgetting anything raises floor or ends the session, and
// neither is ever undone, so no retry is applied twice however late it comes.
type session struct {
	loaded bool
	id     int64
	owner  Owner
	// name is whose it is, if owner is zero. Clients with all rights share that owner.
	name Owner
	// opened is 1 until the session is first saved, and so counted.
	opened int64

	floor uint64
	// used is the serial of its latest use.
	used int64
	// highest is the greatest sequence number applied. Its bucket is in responses.
	highest uint64
	// olderBytes is the size of the buckets before that, and of the large responses.
	olderBytes int64
	responses  []byte

	// The session's state when it was loaded.
	saved      bool
	savedBytes int64
}

const (
	bucketSize = 32
	// A row is never split: it goes to a peer in one message, which must cross a slow link in a few
	// seconds. So a response over smallResponseBytes is not in a bucket, but in pieces.
	smallResponseBytes, pieceBytes = 16 << 10, 256 << 10
	// largeResponses is the number that their keys have in place of a bucket's.
	largeResponses = -1
)

// Shares of Limits.SessionBytes.
const (
	sessionShare       = 8    // of what is free: a session that holds more is full
	leastSessionShare  = 128  // a session that holds less is not
	responseShare      = 4    // a write with a larger response is refused
	sparedSessionShare = 2048 // a session that holds more is never too small to evict
)

func decodeSession(owner Owner, id int64, row []byte) session {
	in := reader{rest: row}
	s := session{id: id, owner: owner, used: in.number(), floor: uint64(in.number()), highest: uint64(in.number()), olderBytes: in.number(), name: Owner(in.number())}
	s.loaded, s.responses = !in.broken, in.rest
	s.saved, s.savedBytes = true, s.bytes()
	return s
}

func (s *session) newest() uint64 { return s.highest / bucketSize }
func (s *session) bytes() int64   { return s.olderBytes + int64(len(s.responses)) }

func needsSession(r *pb.Request) bool {
	return r.Session != nil && r.GetSessionOpen() == nil && r.GetSessionClose() == nil && !ReadOnly(r)
}

// applyOnce is applyRequest for a write in a session.
func (m *Machine) applyOnce(buffer []byte, r *pb.Request, wrapped []byte) []byte {
	s, sequence := &m.session, r.Session.Sequence
	switch {
	case r.Session.Epoch != uint64(m.meta.epoch):
		return m.appendError(buffer, pb.Error_ERROR_SESSION_EPOCH, wrapped)
	case !m.loadSession(int64(r.Session.Id)):
		return m.appendError(buffer, pb.Error_ERROR_SESSION_NOT_FOUND, wrapped)
	case sequence < s.floor:
		return m.appendError(buffer, pb.Error_ERROR_SESSION_FORGOTTEN, wrapped)
	}
	m.raiseFloor(min(r.Session.AnsweredBelow, sequence))
	for in := (reader{rest: m.bucket(sequence / bucketSize)}); sequence <= s.highest && in.more(); {
		if slot, first := in.number(), in.bytes(); uint64(slot) == sequence%bucketSize {
			if m.rationing && (len(first) == 0 || len(first) > rationBytes) {
				return m.appendError(buffer, pb.Error_ERROR_BUSY, wrapped)
			}
			if len(first) == 0 {
				first = m.largeResponse(sequence)
			}
			if !pb.Answers(first, wrapped) {
				if m.approximate() { // it may be padded
					m.spentBytes += int64(len(first))
					m.chargeResponse(len(first))
				}
				return m.appendError(buffer, pb.Error_ERROR_SESSION_FORGOTTEN, wrapped)
			}
			m.chargeResponse(len(first))
			return append(buffer, first...)
		}
	}
	// The oldest write always runs, since the floor cannot rise without it.
	if m.requireRoomySessions(); m.replay.doubted || sequence > s.floor && m.sessionIsFull() {
		return m.appendError(buffer, pb.Error_ERROR_BUSY, wrapped)
	}
	start := len(buffer)
	response := m.execute(r)
	refused := response.Error == pb.Error_ERROR_BUSY || m.lacksLabel()
	if buffer = m.appendResponse(buffer, response, wrapped); !refused {
		m.keepResponse(sequence, append(buffer[start:], make([]byte, m.request.padding)...))
	}
	return buffer
}

func (m *Machine) sessionIsFull() bool {
	s, free := &m.session, m.limits.SessionBytes-m.meta.sessionBytes
	return s.bytes() > max((free+s.savedBytes)/sessionShare, m.limits.SessionBytes/leastSessionShare)
}

// requireMemorable fails a write whose response its session could not keep.
func (m *Machine) requireMemorable(r *pb.Request, response *pb.Response) {
	if !m.failed() && needsSession(r) && m.withMargin(int64(response.SizeVT()))+m.request.padding > m.limits.SessionBytes/responseShare {
		m.fail(pb.Error_ERROR_TOO_MUCH_WORK)
	}
}

// bucket returns an encoded bucket: a slot and a wrapped response for each write in it.
func (m *Machine) bucket(number uint64) []byte {
	s := &m.session
	switch {
	case number > s.newest():
		return nil
	case number == s.newest():
		return s.responses
	}
	responses, _ := m.store.Get(m.bucketKey(number))
	return responses
}

// sessionKey includes the owner, so nobody else can find the session.
func (m *Machine) sessionKey(owner Owner, id int64) []byte {
	return m.key(sessions, nil, m.meta.epoch, int64(owner), id)
}

func (m *Machine) bucketKey(number uint64) []byte {
	return m.key(buckets, nil, m.meta.epoch, m.session.id, int64(number))
}

// piecesOf is where the pieces of a large response are.
func (m *Machine) piecesOf(sequence uint64) span {
	return buckets.under(m.meta.epoch, m.session.id, largeResponses, int64(sequence))
}

func (m *Machine) largeResponse(sequence uint64) []byte {
	var pieces [][]byte
	m.scan(m.piecesOf(sequence), func(_, piece []byte) bool {
		pieces = append(pieces, slices.Clone(piece))
		return true
	})
	return slices.Concat(pieces...)
}

func (m *Machine) keepResponse(sequence uint64, wrapped []byte) {
	s, number := &m.session, sequence/bucketSize
	if len(wrapped) > smallResponseBytes {
		for at := 0; at < len(wrapped); at += pieceBytes {
			key := binary.BigEndian.AppendUint64(m.piecesOf(sequence).from, uint64(at))
			m.store.Put(key, wrapped[at:min(at+pieceBytes, len(wrapped))])
		}
		s.olderBytes += int64(len(wrapped))
		wrapped = nil
	}
	bucket := m.bucket(number)
	s.saved = false
	if number > s.newest() {
		if s.newest() >= s.floor/bucketSize && len(s.responses) > 0 {
			m.store.Put(m.bucketKey(s.newest()), s.responses)
			s.olderBytes += int64(len(s.responses))
		}
		s.responses = s.responses[:0]
	}
	if s.highest = max(s.highest, sequence); number == s.newest() {
		s.responses = appendBytes(appendNumbers(s.responses, int64(sequence%bucketSize)), wrapped)
		return
	}
	m.rowBuffer = appendBytes(appendNumbers(append(reuse(m.rowBuffer), bucket...), int64(sequence%bucketSize)), wrapped)
	s.olderBytes += int64(len(m.rowBuffer) - len(bucket))
	m.store.Put(m.bucketKey(number), m.rowBuffer)
}

// loadSession holds one session outside the store, since a batch tends to have
// runs of writes from one client.
func (m *Machine) loadSession(id int64) (found bool) {
	if m.session.loaded && m.session.id == id && m.session.owner == m.client {
		return true
	}
	m.saveSession()
	buffer, s := reuse(m.session.responses), &m.session
	*s = m.findSession(id)
	s.responses = append(buffer, s.responses...)
	if s.loaded && s.owner != m.client {
		// The name's rights have changed. The session moves, so that it counts against the right share.
		m.store.Delete(m.sessionKey(s.owner, id))
		m.countSession(s.owner, -1, s.savedBytes, 0)
		s.owner, s.name, s.opened, s.saved, s.savedBytes = m.client, m.sessionName(), 1, false, 0
	}
	return s.loaded
}

// findSession returns the client's session, even if that was opened with other rights.
func (m *Machine) findSession(id int64) session {
	row, _ := m.store.Get(m.sessionKey(m.client, id))
	if s := decodeSession(m.client, id, row); s.loaded || m.named == 0 {
		return s
	}
	former := Owner(0)
	if m.client == 0 {
		former = m.named.withLimitedRights()
	}
	row, _ = m.store.Get(m.sessionKey(former, id))
	if s := decodeSession(former, id, row); former != 0 || s.name.sameName(m.named) {
		return s
	}
	return session{}
}

func (m *Machine) sessionName() Owner {
	if m.client != 0 {
		return 0
	}
	return m.named
}

func (m *Machine) saveSession() {
	s := &m.session
	if !s.loaded {
		return
	}
	// A retry changes nothing, and must not cost as much as the write did.
	if s.saved {
		s.loaded = false
		return
	}
	row := appendNumbers(reuse(m.rowBuffer), m.meta.nextSerial(), int64(s.floor), int64(s.highest), s.olderBytes, int64(s.name))
	head := len(row)
	row = s.appendUnanswered(row)
	m.store.Put(m.sessionKey(s.owner, s.id), row)
	m.rowBuffer, s.loaded = row, false
	m.spentBytes += m.withMargin(int64(len(row)))
	m.requireRoomySessions()
	if m.countSession(s.owner, s.opened, s.savedBytes, s.olderBytes+int64(len(row)-head)) {
		m.evictOwnSessions(s.owner)
	}
	m.evictSessions()
}

// appendUnanswered appends the responses of the newest bucket from the floor on.
func (s *session) appendUnanswered(row []byte) []byte {
	first := s.newest() * bucketSize
	if s.floor <= first {
		return append(row, s.responses...)
	}
	for in := (reader{rest: s.responses}); in.more(); {
		if slot, wrapped := in.number(), in.bytes(); first+uint64(slot) >= s.floor {
			row = appendBytes(appendNumbers(row, slot), wrapped)
		}
	}
	return row
}

// raiseFloor drops the buckets and the large responses that are below a new floor.
func (m *Machine) raiseFloor(floor uint64) {
	s := &m.session
	old := s.floor
	if floor <= old {
		return
	}
	s.floor, s.saved = floor, false
	if floor/bucketSize > old/bucketSize {
		m.forget(span{buckets.append(nil, m.meta.epoch, s.id), buckets.append(nil, m.meta.epoch, s.id, int64(floor/bucketSize))})
	}
	if s.olderBytes > smallResponseBytes {
		m.forget(span{m.piecesOf(0).from, m.piecesOf(floor).from})
	}
}

// forget drops some of the rows that olderBytes counts.
func (m *Machine) forget(rows span) {
	s := &m.session
	before := s.olderBytes
	if before == 0 {
		return
	}
	m.scan(rows, func(_, row []byte) bool {
		s.olderBytes -= int64(len(row))
		return true
	})
	if s.olderBytes != before {
		s.saved = false
		m.drop(rows)
	}
}

// forgetAnswered lets go of the responses that the client says it has stopped waiting for. A late
// copy of such a write still finds its place in a bucket, and is refused.
func (m *Machine) forgetAnswered(r *pb.SessionCloseRequest) {
	m.raiseFloor(r.AnsweredBelow)
	answered := func(sequence uint64) bool {
		i := sequence - r.AnsweredBelow
		return i/8 < uint64(len(r.Answered)) && r.Answered[i/8]>>(i%8)&1 != 0
	}
	s := &m.session
	older := span{buckets.append(nil, m.meta.epoch, s.id, 0), buckets.append(nil, m.meta.epoch, s.id, largeResponses)} // which sort last
	for key := range m.keysOf(older, nil) {
		bucket, _ := m.store.Get(key)
		m.spentBytes += int64(len(bucket))
		if rest := without(answered, uint64(lastNumber(key)), bucket); len(rest) < len(bucket) {
			s.olderBytes, s.saved = s.olderBytes-int64(len(bucket)-len(rest)), false
			m.store.Put(key, rest)
		}
	}
	if rest := without(answered, s.newest(), s.responses); len(rest) < len(s.responses) {
		s.responses, s.saved = rest, false
	}
	large := buckets.under(m.meta.epoch, s.id, largeResponses)
	first := func(key, _ []byte) bool { return lastNumber(key) == 0 }
	for key := range m.keysOf(large, first) {
		if sequence := uint64(lastNumber(key[:len(key)-8])); answered(sequence) {
			m.forget(m.piecesOf(sequence))
		}
	}
}

// without returns a copy of a bucket in which the places of the answered writes are empty.
func without(answered func(sequence uint64) bool, number uint64, bucket []byte) (rest []byte) {
	for in := (reader{rest: bucket}); in.more(); {
		slot, wrapped := in.number(), in.bytes()
		if answered(number*bucketSize + uint64(slot)) {
			wrapped = nil
		}
		rest = appendBytes(appendNumbers(rest, slot), wrapped)
	}
	return rest
}

func (m *Machine) openSession() *pb.SessionOpenResponse {
	m.saveSession()
	m.session = session{loaded: true, id: m.meta.nextSerial(), owner: m.client, name: m.sessionName(), opened: 1}
	m.saveSession()
	return &pb.SessionOpenResponse{Id: uint64(m.session.id)}
}

// closeSession succeeds if the session has already ended.
func (m *Machine) closeSession(r *pb.SessionCloseRequest) *pb.SessionCloseResponse {
	m.saveSession()
	switch {
	case r.Epoch != uint64(m.meta.epoch):
	case r.AnsweredBelow == 0:
		if s := m.findSession(int64(r.Id)); s.loaded {
			m.endSession(s.owner, s.id)
		}
	case m.rationing:
		m.fail(pb.Error_ERROR_BUSY) // It cannot be stopped part of the way.
	case m.loadSession(int64(r.Id)):
		m.forgetAnswered(r)
	}
	return new(pb.SessionCloseResponse)
}

func (m *Machine) endSession(owner Owner, id int64) (found bool) {
	row, _ := m.store.Get(m.sessionKey(owner, id))
	s := decodeSession(owner, id, row)
	if !m.store.Delete(m.sessionKey(owner, id)) {
		return false
	}
	m.drop(buckets.under(m.meta.epoch, id))
	m.countSession(owner, -1, s.bytes(), 0)
	return true
}
