package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// session remembers the responses to a client's writes, in buckets of
// consecutive sequence numbers. The newest bucket is in the session's own row,
// so a client with few writes in flight costs one row.
//
// Invariant: a sequence number at or above floor was applied if and only if it
// is in its bucket. Forgetting anything raises floor or ends the session, and
// neither is ever undone, so no retry is applied twice however late it comes.
type session struct {
	loaded bool
	id     int64
	owner  Owner
	// opened is 1 until the session is first saved, and so counted.
	opened int64

	floor uint64
	// used is the serial of its latest use.
	used int64
	// highest is the greatest sequence number applied. Its bucket is in responses.
	highest uint64
	// olderBytes is the size of the buckets before that.
	olderBytes int64
	responses  []byte

	// The session's state when it was loaded.
	saved      bool
	savedFloor uint64
	savedBytes int64
}

const (
	bucketSize = 32
	// maxBucketBytes bounds a bucket, because a row is never split: it goes to a peer in one
	// message, which has a size limit and must cross a slow link in a few seconds. The bound allows
	// 4 MiB of values, and the rest of their responses.
	maxBucketBytes = 4<<20 + 64<<10
)

// Shares of Limits.SessionBytes.
const (
	sessionShare  = 8  // a session that holds more forgets its oldest responses
	responseShare = 64 // for a larger response, only the fact that the write was applied is kept
)

func decodeSession(owner Owner, id int64, row []byte) session {
	in := reader{rest: row}
	s := session{id: id, owner: owner, used: in.number(), floor: uint64(in.number()), highest: uint64(in.number()), olderBytes: in.number()}
	s.loaded, s.responses = !in.broken, in.rest
	s.saved, s.savedFloor, s.savedBytes = true, s.floor, s.bytes()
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
	s.floor = max(s.floor, min(r.Session.AnsweredBelow, sequence))
	for in := (reader{rest: m.bucket(sequence / bucketSize)}); sequence <= s.highest && in.more(); {
		if slot, first := in.number(), in.bytes(); uint64(slot) == sequence%bucketSize {
			if !pb.Answers(first, wrapped) {
				return m.appendError(buffer, pb.Error_ERROR_SESSION_FORGOTTEN, wrapped)
			}
			if len(first) > rationBytes && m.rationing {
				return m.appendError(buffer, pb.Error_ERROR_BUSY, wrapped)
			}
			m.chargeResponse(len(first))
			return append(buffer, first...)
		}
	}
	start := len(buffer)
	response := m.execute(r)
	refused := response.Error == pb.Error_ERROR_BUSY
	if buffer = m.appendResponse(buffer, response, wrapped); !refused {
		m.keepResponse(sequence, buffer[start:])
	}
	return buffer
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

// keepResponse stores a response or, if there is no room, only the fact that the write was applied.
func (m *Machine) keepResponse(sequence uint64, wrapped []byte) {
	s, number := &m.session, sequence/bucketSize
	bucket := m.bucket(number)
	if int64(len(wrapped)) > m.limits.SessionBytes/responseShare || len(bucket)+len(wrapped) > maxBucketBytes {
		wrapped = nil
	}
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
	row, _ := m.store.Get(m.sessionKey(m.client, id))
	buffer := reuse(m.session.responses)
	m.session = decodeSession(m.client, id, row)
	m.session.responses = append(buffer, m.session.responses...)
	return m.session.loaded
}

func (m *Machine) saveSession() {
	s := &m.session
	if !s.loaded {
		return
	}
	// A retry changes nothing, and must not cost as much as the write did.
	if s.saved && s.floor == s.savedFloor {
		s.loaded = false
		return
	}
	m.forgetOlder()
	row := appendNumbers(reuse(m.rowBuffer), m.meta.nextSerial(), int64(s.floor), int64(s.highest), s.olderBytes)
	head := len(row)
	row = s.appendUnanswered(row)
	m.store.Put(m.sessionKey(s.owner, s.id), row)
	m.rowBuffer, s.loaded = row, false
	m.spentBytes += int64(len(row))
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

// forgetOlder drops the buckets below the floor, and more if the session is too large.
func (m *Machine) forgetOlder() {
	s := &m.session
	tooLarge := func() bool { return s.olderBytes > m.limits.SessionBytes/sessionShare }
	if s.olderBytes == 0 || s.floor/bucketSize == s.savedFloor/bucketSize && !tooLarge() {
		return
	}
	older := buckets.under(m.meta.epoch, s.id)
	m.scan(older, func(key, responses []byte) bool {
		number := uint64(lastNumber(key))
		if number >= s.floor/bucketSize && !tooLarge() {
			return false
		}
		s.floor = max(s.floor, (number+1)*bucketSize)
		s.olderBytes -= int64(len(responses))
		return true
	})
	m.drop(span{older.from, m.bucketKey(s.floor / bucketSize)})
}

func (m *Machine) openSession() *pb.SessionOpenResponse {
	m.saveSession()
	m.session = session{loaded: true, id: m.meta.nextSerial(), owner: m.client, opened: 1}
	m.saveSession()
	return &pb.SessionOpenResponse{Id: uint64(m.session.id)}
}

// closeSession succeeds if the session has already ended.
func (m *Machine) closeSession(r *pb.SessionCloseRequest) *pb.SessionCloseResponse {
	m.saveSession()
	if r.Epoch == uint64(m.meta.epoch) {
		m.endSession(m.client, int64(r.Id))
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
