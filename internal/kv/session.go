package kv

import (
	"encoding/binary"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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
	in := Reader{Rest: row}
	s := session{id: id, owner: owner, used: in.Number(), floor: uint64(in.Number()), highest: uint64(in.Number()), olderBytes: in.Number(), name: Owner(in.Number())}
	s.loaded, s.responses = !in.Broken, in.Rest
	s.saved, s.savedBytes = true, s.bytes()
	return s
}

func (s *session) newest() uint64 { return s.highest / bucketSize }
func (s *session) bytes() int64   { return s.olderBytes + int64(len(s.responses)) }

func needsSession(r *pb.Request) bool {
	return r.Session != nil && r.GetSessionOpen() == nil && r.GetSessionClose() == nil && !ReadOnly(r)
}

// sessionKeeper owns the sessions and their buckets. See also evict.go.
type sessionKeeper struct {
	*transaction
	accounts *accountKeeper
	// current is the session used last, which is not yet in the store.
	current session
}

func (k *sessionKeeper) begin() { k.current.loaded = false }

func (k *sessionKeeper) clear() {
	k.drop(buckets.all())
	k.drop(sessions.all())
}

// recall makes a write's session the current one. If the write has been applied, it returns the wrapped response.
func (k *sessionKeeper) recall(r *pb.Session, wrapped []byte) (first []byte, err error) {
	s, sequence := &k.current, r.Sequence
	switch {
	case r.Epoch != uint64(k.meta.epoch):
		return nil, pb.Error_ERROR_SESSION_EPOCH
	case !k.load(int64(r.Id)):
		return nil, pb.Error_ERROR_SESSION_NOT_FOUND
	case sequence < s.floor:
		return nil, pb.Error_ERROR_SESSION_FORGOTTEN
	}
	k.raiseFloor(min(r.AnsweredBelow, sequence))
	for in := (Reader{Rest: k.bucket(sequence / bucketSize)}); sequence <= s.highest && in.More(); {
		if slot, first := in.Number(), in.Bytes(); uint64(slot) == sequence%bucketSize {
			return k.repeat(sequence, first, wrapped)
		}
	}
	// The oldest write always runs, since the floor cannot rise without it.
	if !k.checkSessionMargin(s.bytes()) || sequence > s.floor && k.isFull() {
		return nil, pb.Error_ERROR_BUSY
	}
	return nil, nil
}

// repeat returns the response to a retry, given what the write's place in its bucket holds.
func (k *sessionKeeper) repeat(sequence uint64, first, wrapped []byte) ([]byte, error) {
	if k.rationing && (len(first) == 0 || len(first) > rationBytes) {
		return nil, pb.Error_ERROR_BUSY
	}
	if len(first) == 0 {
		first = k.largeResponse(sequence)
	}
	if !pb.Answers(first, wrapped) {
		if k.approximate() { // it may be padded
			k.spentBytes += int64(len(first))
			k.chargeResponse(len(first))
		}
		return nil, pb.Error_ERROR_SESSION_FORGOTTEN
	}
	k.chargeResponse(len(first))
	return first, nil
}

func (k *sessionKeeper) isFull() bool {
	s, free := &k.current, k.limits.SessionBytes-k.meta.sessionBytes
	return s.bytes() > max((free+s.savedBytes)/sessionShare, k.limits.SessionBytes/leastSessionShare)
}

// requireMemorable fails a write whose response its session could not keep.
func (k *sessionKeeper) requireMemorable(r *pb.Request, response *pb.Response) {
	if !k.failed() && needsSession(r) && k.withMargin(int64(response.SizeVT()))+k.request.padding > k.limits.SessionBytes/responseShare {
		k.fail(pb.Error_ERROR_TOO_MUCH_WORK)
	}
}

// bucket returns an encoded bucket: a slot and a wrapped response for each write in it.
func (k *sessionKeeper) bucket(number uint64) []byte {
	s := &k.current
	switch {
	case number > s.newest():
		return nil
	case number == s.newest():
		return s.responses
	}
	responses, _ := k.store.Get(k.bucketKey(number))
	return responses
}

// sessionKey includes the owner, so nobody else can find the session.
func (k *sessionKeeper) sessionKey(owner Owner, id int64) []byte {
	return k.key(sessions, nil, k.meta.epoch, int64(owner), id)
}

func (k *sessionKeeper) bucketKey(number uint64) []byte {
	return k.key(buckets, nil, k.meta.epoch, k.current.id, int64(number))
}

// piecesOf is where the pieces of a large response are.
func (k *sessionKeeper) piecesOf(sequence uint64) span {
	return buckets.under(k.meta.epoch, k.current.id, largeResponses, int64(sequence))
}

func (k *sessionKeeper) largeResponse(sequence uint64) []byte {
	var pieces [][]byte
	k.scan(k.piecesOf(sequence), func(_, piece []byte) bool {
		pieces = append(pieces, slices.Clone(piece))
		return true
	})
	return slices.Concat(pieces...)
}

func (k *sessionKeeper) keepResponse(sequence uint64, wrapped []byte) {
	s, number := &k.current, sequence/bucketSize
	wrapped = append(wrapped, make([]byte, k.request.padding)...)
	if len(wrapped) > smallResponseBytes {
		for at := 0; at < len(wrapped); at += pieceBytes {
			key := binary.BigEndian.AppendUint64(k.piecesOf(sequence).from, uint64(at))
			k.store.Put(key, wrapped[at:min(at+pieceBytes, len(wrapped))])
		}
		s.olderBytes += int64(len(wrapped))
		wrapped = nil
	}
	bucket := k.bucket(number)
	s.saved = false
	if number > s.newest() {
		if s.newest() >= s.floor/bucketSize && len(s.responses) > 0 {
			k.store.Put(k.bucketKey(s.newest()), s.responses)
			s.olderBytes += int64(len(s.responses))
		}
		s.responses = s.responses[:0]
	}
	if s.highest = max(s.highest, sequence); number == s.newest() {
		s.responses = AppendBytes(AppendNumbers(s.responses, int64(sequence%bucketSize)), wrapped)
		return
	}
	k.rowBuffer = AppendBytes(AppendNumbers(append(reuse(k.rowBuffer), bucket...), int64(sequence%bucketSize)), wrapped)
	s.olderBytes += int64(len(k.rowBuffer) - len(bucket))
	k.store.Put(k.bucketKey(number), k.rowBuffer)
}

// load holds one session outside the store, since a batch tends to have
// runs of writes from one client.
func (k *sessionKeeper) load(id int64) (found bool) {
	if k.current.loaded && k.current.id == id && k.current.owner == k.client {
		return true
	}
	k.save()
	buffer, s := reuse(k.current.responses), &k.current
	*s = k.find(id)
	s.responses = append(buffer, s.responses...)
	if s.loaded && s.owner != k.client {
		// The name's rights have changed. The session moves, so that it counts against the right share.
		k.store.Delete(k.sessionKey(s.owner, id))
		k.accounts.countSession(s.owner, -1, s.savedBytes, 0)
		s.owner, s.name, s.opened, s.saved, s.savedBytes = k.client, k.clientsName(), 1, false, 0
	}
	return s.loaded
}

// find returns the client's session, even if that was opened with other rights.
func (k *sessionKeeper) find(id int64) session {
	row, _ := k.store.Get(k.sessionKey(k.client, id))
	if s := decodeSession(k.client, id, row); s.loaded || k.named == 0 {
		return s
	}
	former := Owner(0)
	if k.client == 0 {
		former = k.named.WithLimitedRights()
	}
	row, _ = k.store.Get(k.sessionKey(former, id))
	if s := decodeSession(former, id, row); former != 0 || s.name.SameName(k.named) {
		return s
	}
	return session{}
}

func (k *sessionKeeper) clientsName() Owner {
	if k.client != 0 {
		return 0
	}
	return k.named
}

func (k *sessionKeeper) save() {
	s := &k.current
	if !s.loaded {
		return
	}
	// A retry changes nothing, and must not cost as much as the write did.
	if s.saved {
		s.loaded = false
		return
	}
	row := AppendNumbers(reuse(k.rowBuffer), k.meta.nextSerial(), int64(s.floor), int64(s.highest), s.olderBytes, int64(s.name))
	head := len(row)
	row = s.appendUnanswered(row)
	k.store.Put(k.sessionKey(s.owner, s.id), row)
	k.rowBuffer, s.loaded = row, false
	k.spentBytes += k.withMargin(int64(len(row)))
	k.checkSessionMargin(s.bytes())
	if k.accounts.countSession(s.owner, s.opened, s.savedBytes, s.olderBytes+int64(len(row)-head)) {
		k.evictOwn(s.owner)
	}
	k.evict()
}

// appendUnanswered appends the responses of the newest bucket from the floor on.
func (s *session) appendUnanswered(row []byte) []byte {
	first := s.newest() * bucketSize
	if s.floor <= first {
		return append(row, s.responses...)
	}
	for in := (Reader{Rest: s.responses}); in.More(); {
		if slot, wrapped := in.Number(), in.Bytes(); first+uint64(slot) >= s.floor {
			row = AppendBytes(AppendNumbers(row, slot), wrapped)
		}
	}
	return row
}

// raiseFloor drops the buckets and the large responses that are below a new floor.
func (k *sessionKeeper) raiseFloor(floor uint64) {
	s := &k.current
	old := s.floor
	if floor <= old {
		return
	}
	s.floor, s.saved = floor, false
	if floor/bucketSize > old/bucketSize {
		k.forget(span{buckets.append(nil, k.meta.epoch, s.id), buckets.append(nil, k.meta.epoch, s.id, int64(floor/bucketSize))})
	}
	if s.olderBytes > smallResponseBytes {
		k.forget(span{k.piecesOf(0).from, k.piecesOf(floor).from})
	}
}

// forget drops some of the rows that olderBytes counts.
func (k *sessionKeeper) forget(rows span) {
	s := &k.current
	before := s.olderBytes
	if before == 0 {
		return
	}
	k.scan(rows, func(_, row []byte) bool {
		s.olderBytes -= int64(len(row))
		return true
	})
	if s.olderBytes != before {
		s.saved = false
		k.drop(rows)
	}
}

// forgetAnswered lets go of the responses that the client says it has stopped waiting for. A late
// copy of such a write still finds its place in a bucket, and is refused.
func (k *sessionKeeper) forgetAnswered(r *pb.SessionCloseRequest) {
	k.raiseFloor(r.AnsweredBelow)
	answered := func(sequence uint64) bool {
		i := sequence - r.AnsweredBelow
		return i/8 < uint64(len(r.Answered)) && r.Answered[i/8]>>(i%8)&1 != 0
	}
	s := &k.current
	older := span{buckets.append(nil, k.meta.epoch, s.id, 0), buckets.append(nil, k.meta.epoch, s.id, largeResponses)} // which sort last
	for key := range k.keysOf(older, nil) {
		bucket, _ := k.store.Get(key)
		k.spentBytes += int64(len(bucket))
		if rest := without(answered, uint64(lastNumber(key)), bucket); len(rest) < len(bucket) {
			s.olderBytes, s.saved = s.olderBytes-int64(len(bucket)-len(rest)), false
			k.store.Put(key, rest)
		}
	}
	if rest := without(answered, s.newest(), s.responses); len(rest) < len(s.responses) {
		s.responses, s.saved = rest, false
	}
	large := buckets.under(k.meta.epoch, s.id, largeResponses)
	first := func(key, _ []byte) bool { return lastNumber(key) == 0 }
	for key := range k.keysOf(large, first) {
		if sequence := uint64(lastNumber(key[:len(key)-8])); answered(sequence) {
			k.forget(k.piecesOf(sequence))
		}
	}
}

// without returns a copy of a bucket in which the places of the answered writes are empty.
func without(answered func(sequence uint64) bool, number uint64, bucket []byte) (rest []byte) {
	for in := (Reader{Rest: bucket}); in.More(); {
		slot, wrapped := in.Number(), in.Bytes()
		if answered(number*bucketSize + uint64(slot)) {
			wrapped = nil
		}
		rest = AppendBytes(AppendNumbers(rest, slot), wrapped)
	}
	return rest
}

func (k *sessionKeeper) open() *pb.SessionOpenResponse {
	k.save()
	k.current = session{loaded: true, id: k.meta.nextSerial(), owner: k.client, name: k.clientsName(), opened: 1}
	k.save()
	return &pb.SessionOpenResponse{Id: uint64(k.current.id)}
}

// close succeeds if the session has already ended.
func (k *sessionKeeper) close(r *pb.SessionCloseRequest) *pb.SessionCloseResponse {
	k.save()
	switch {
	case r.Epoch != uint64(k.meta.epoch):
	case r.AnsweredBelow == 0:
		if s := k.find(int64(r.Id)); s.loaded {
			k.end(s.owner, s.id)
		}
	case k.rationing:
		k.fail(pb.Error_ERROR_BUSY) // It cannot be stopped part of the way.
	case k.load(int64(r.Id)):
		k.forgetAnswered(r)
	}
	return new(pb.SessionCloseResponse)
}

func (k *sessionKeeper) end(owner Owner, id int64) (found bool) {
	row, _ := k.store.Get(k.sessionKey(owner, id))
	s := decodeSession(owner, id, row)
	if !k.store.Delete(k.sessionKey(owner, id)) {
		return false
	}
	k.drop(buckets.under(k.meta.epoch, id))
	k.accounts.countSession(owner, -1, s.bytes(), 0)
	return true
}
