package kv

import (
	"bytes"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// lease is the replicated part of a lease. It holds no time: see Timers.
type lease struct {
	// ttl is zero if the lease has ended, and some of its keys are still to be deleted.
	ttl int64
	// renewal is the serial number of the grant or the latest renewal.
	renewal int64
	// votes has a bit for each seat that has voted, during epoch, that this renewal has expired.
	// The first of them voted at votedAt, by the replicated clock.
	votes, epoch, votedAt int64
	// owner is the client that granted the lease. The row omits a zero Owner.
	owner Owner
	// deposed says that it cannot be renewed: see forgotten.go. The row then has the owner, and one more number.
	deposed bool
}

func decodeLease(row []byte) (l lease, ok bool) {
	in := reader{rest: row}
	if l = (lease{in.number(), in.number(), in.number(), in.number(), in.number(), 0, false}); in.more() {
		l.owner = Owner(in.number())
		l.deposed = in.more()
	}
	l.ttl = min(max(l.ttl, 0), maxTTL)
	return l, !in.broken
}

func (m *Machine) lease(id int64) (l lease, found bool) {
	row, _ := m.store.Get(m.key(leases, nil, id))
	return decodeLease(row)
}

func (m *Machine) saveLease(id int64, l lease) {
	m.rowBuffer = appendNumbers(reuse(m.rowBuffer), l.ttl, l.renewal, l.votes, l.epoch, l.votedAt)
	if l.deposed {
		m.rowBuffer = appendNumbers(m.rowBuffer, int64(l.owner), 1)
	} else if l.owner != 0 {
		m.rowBuffer = appendNumbers(m.rowBuffer, int64(l.owner))
	}
	m.store.Put(m.key(leases, nil, id), m.rowBuffer)
}

// eachLease shows the leases from an id on, in the order of unsigned numbers.
func (m *Machine) eachLease(from int64, visit func(id int64, l lease) bool) {
	m.scan(span{leases.append(nil, from), leases.all().to}, func(key, row []byte) bool {
		l, ok := decodeLease(row)
		return !ok || len(key) != 1+8 || visit(lastNumber(key), l)
	})
}

// mustLease fails the request if the client has no such lease.
func (m *Machine) mustLease(id int64) (l lease, found bool) {
	if l, found = m.lease(id); !found || l.ttl == 0 || !m.client.sees(l.owner) {
		m.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return lease{}, false
	}
	return l, true
}

// requireLease fails a put unless its lease is 0 or the client's own. That holds for a
// client with all rights too, since a lease's owner can delete every key on the lease.
// Clients with all rights share the leases that they granted.
func (m *Machine) requireLease(id int64) {
	if id == 0 {
		return
	}
	if l, found := m.mustLease(id); found && l.owner.limited() != m.client && !l.owner.sameName(m.named) {
		m.fail(pb.Error_ERROR_DENIED)
	}
}

func (m *Machine) grant(r *pb.LeaseGrantRequest) *pb.LeaseGrantResponse {
	id := r.Id
	if id == 0 {
		m.requireExact()
		id = m.newLeaseID()
	}
	if _, found := m.lease(id); found {
		m.awaitSweep(id)
		m.fail(pb.Error_ERROR_LEASE_EXISTS)
	}
	if m.requireRoom(keyOverhead, 1); m.failed() {
		return nil
	}
	m.countLease(m.client, +1)
	ttl := max(r.Ttl, minTTL)
	m.startLease(id, ttl, m.named)
	return &pb.LeaseGrantResponse{Id: id, Ttl: ttl}
}

// newLeaseID scatters ids over 63 bits, so that the holder of a lease that a
// reset lost does not go on to renew somebody else's.
func (m *Machine) newLeaseID() int64 {
	seed := appendNumbers(bytes.Clone(m.meta.results[:]), m.meta.epoch, m.meta.nextSerial())
	return int64(xxh3.Hash(seed)>>1 | 1)
}

func (m *Machine) renew(id int64) *pb.LeaseRenewResponse {
	l, found := m.mustLease(id)
	if !found || l.deposed {
		m.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return nil
	}
	m.startLease(id, l.ttl, l.owner)
	response := m.spares.renew.take()
	response.Id, response.Ttl = id, l.ttl
	return response
}

func (m *Machine) startLease(id, ttl int64, owner Owner) {
	l := lease{ttl: ttl, renewal: m.meta.nextSerial(), owner: owner}
	m.saveLease(id, l)
	m.meta.longestTTL = max(m.meta.longestTTL, ttl)
	m.Timers.restart(id, l, m.meta.epoch)
}

// revoke ends a lease, and reports whether all of its keys are gone.
//
// A lease must be able to end however many keys it has. So revoke deletes as many as one
// request may, which is nearly always all. If some remain, the lease stays with a TTL of
// zero: clients no longer find it, and it runs out again at once, a slice of keys each time. See endings.go.
func (m *Machine) revoke(id int64) (finished bool) {
	l, found := m.lease(id)
	if !found || !m.client.sees(l.owner) {
		m.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return false
	}
	if m.client != 0 && l.ttl > 0 && !m.mayWriteAttached(id) {
		m.fail(pb.Error_ERROR_DENIED)
		return false
	}
	begins := l.ttl > 0 && m.meta.format7
	if begins && m.request.deletion == pb.AuditKind_AUDIT_KIND_REVOKE && !m.audit.admitsRevocation(id) {
		return false
	}
	m.request.maxWork = min(m.request.maxWork, m.limits.maxWorkFor(l.owner.limited()))
	if l.ttl == 0 {
		m.request.maxWork = min(m.request.maxWork, m.limits.sliceWork())
	}
	m.request.ending = m.endingOf(id)
	finished = m.removeAttached(id)
	if e := m.request.ending; e != nil {
		e.finished = finished
	} else if !finished && len(m.request.pending) > 0 && m.meta.format5 {
		m.request.ending = &ending{lease: id, next: m.firstMoment()}
		if begins {
			m.request.ending.cause = &cause{m.request.deletion, m.audit.label.GetName(), m.audit.label.GetAddress()}
		}
	}
	switch {
	case m.failed() || m.guessed():
		m.fail(pb.Error_ERROR_BUSY)
	case finished:
		m.dropLease(id, l)
	case m.rationing && l.ttl > 0:
		m.fail(pb.Error_ERROR_BUSY) // with a whole request's limits it may end at once
	default:
		m.startLease(id, 0, l.owner)
	}
	return finished
}

func (m *Machine) dropLease(id int64, l lease) {
	m.store.Delete(m.key(leases, nil, id))
	m.countLease(l.owner, -1)
	m.Timers.remove(id)
}

func (m *Machine) isEnding(id int64) bool {
	l, found := m.lease(id)
	return found && l.ttl == 0 && m.client.sees(l.owner)
}

// removeAttached deletes a lease's keys until the request reaches a limit, and reports whether none is left.
func (m *Machine) removeAttached(id int64) (finished bool) {
	attached := attachments.under(id)
	var size int64
	m.scan(attached, func(stored, _ []byte) bool {
		key := bytes.TrimPrefix(stored, attached.from)
		guesses := m.store.Guesses()
		size += changeSize(key, m.current(key).encoded, nil)
		m.excuse(guesses, 1)
		return size < m.roomForChanges() && m.requestWork() < m.request.maxWork/4
	})
	m.expectChanges(min(size, m.roomForChanges()))
	for stored := range m.keysOf(attached, nil) {
		key := bytes.TrimPrefix(stored, attached.from)
		guesses := m.store.Guesses()
		found := m.current(key)
		lost := m.touchedLoss(guesses)
		if lost {
			found = m.latest(key)
		}
		full := changeSize(key, found.encoded, nil) > m.roomForChanges()
		if m.requestWork() > m.request.maxWork || full {
			m.workDecided = m.workDecided || !full || m.approximate()
			if len(m.request.pending) > 0 || full {
				return false
			}
		}
		switch {
		case found.live() && found.lease == id:
			m.remove(key, found)
		case lost && found.hasNoValue(): // nothing has changed it since it was attached
			m.remove(key, found)
			m.store.Delete(stored)
		default:
			m.store.Delete(stored) // a stale attachment, which would otherwise come first in every slice
		}
		if m.touchedLoss(guesses) {
			m.passOver(guesses, key, &found, use{replaces: true})
		}
		if m.lacksLabel() {
			return false
		}
	}
	return true
}

// countVotes ends each lease whose latest renewal a majority has now timed out,
// in a revision of its own.
func (m *Machine) countVotes(r *pb.ExpiryVotes, seat int) {
	if r.Epoch != uint64(m.meta.epoch) || !m.limits.isMember(seat) {
		return
	}
	for _, vote := range r.Votes {
		l, found := m.lease(vote.Id)
		if !found || uint64(l.renewal) != vote.Renewal || m.meta.restoring != 0 && vote.Id != restoreLease {
			continue
		}
		if m.votesHaveLapsed(l) {
			l.votes, l.epoch, l.votedAt = 0, m.meta.epoch, m.meta.clock
		}
		l.votes |= 1 << seat
		if !m.limits.Members.IsMajority(protocol.Seats(l.votes)) || !m.expire(vote.Id, l) {
			m.saveLease(vote.Id, l)
		}
	}
}

// expire ends a lease that has run out. If the entry has no work budget left for that, expire
// reports false and the next vote tries again: replicas repeat their votes every second.
//
// A small lease still ends then, on a ration, so that large ones delay nobody's locks.
func (m *Machine) expire(id int64, l lease) bool {
	late, owner := m.expiryWork > m.limits.sliceWork(), l.owner.limited()
	if late && (l.ttl == 0 || !m.hasRationLeft(owner)) || m.hasSpent(m.limits.ceiling()) {
		m.workDecided = true
		return false
	}
	m.chargeTo(owner)
	defer m.chargeTo(0)
	m.rationing = m.shareIsSpent() || late
	m.workDecided = m.workDecided || late
	m.startRequest()
	m.ration(nil)
	m.request.deletion = pb.AuditKind_AUDIT_KIND_EXPIRE
	m.revoke(id)
	if m.failed() {
		m.rollBack()
	} else {
		m.commit()
	}
	if m.expiryWork += m.requestWork(); late && owner == 0 {
		m.lateWork += m.requestWork()
	}
	return !m.failed()
}

// hasRationLeft bounds the work on rationed leases: by its allowance for a limited name, and by a slice for all others.
func (m *Machine) hasRationLeft(owner Owner) bool {
	if owner == 0 {
		return m.lateWork <= m.limits.sliceWork()
	}
	return m.spending.byOwner[owner].work <= allowanceWork
}

// timeToLive reports the granted TTL as the time left. Timers differ between replicas, so only
// Machine.read fills in the real time left.
func (m *Machine) timeToLive(r *pb.LeaseTimeToLiveRequest) *pb.LeaseTimeToLiveResponse {
	l, found := m.mustLease(r.Id)
	response := &pb.LeaseTimeToLiveResponse{Id: r.Id, Ttl: l.ttl, GrantedTtl: l.ttl}
	if found && r.Keys {
		attached := attachments.under(r.Id)
		m.scan(attached, func(stored, _ []byte) bool {
			key := bytes.TrimPrefix(stored, attached.from)
			response.Keys = append(response.Keys, m.keep(key))
			return m.reserve(len(key))
		})
	}
	return response
}

func (m *Machine) listLeases(r *pb.LeaseListRequest) *pb.LeaseListResponse {
	response := new(pb.LeaseListResponse)
	holder := OwnerOf(r.GetHolder())
	m.eachLease(0, func(id int64, l lease) bool {
		if l.ttl == 0 || !m.client.sees(l.owner) || r.GetHolder() != "" && !l.owner.sameName(holder) || l.ttl < r.GetMinTtl() {
			return m.withinLimit()
		}
		response.Ids = append(response.Ids, id)
		return m.reserve(0)
	})
	return response
}
