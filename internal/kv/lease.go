package kv

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// lease is the replicated part of a lease. It holds no time: see Timers.
type lease struct {
	ttl int64
	// renewal names the grant or the latest renewal.
	renewal int64
	// votes has a bit for each seat that timed that renewal out in epoch.
	votes, epoch int64
	// owner granted it. The row leaves out the zero Owner.
	owner Owner
}

func decodeLease(row []byte) (l lease, ok bool) {
	in := reader{rest: row}
	if l = (lease{in.number(), in.number(), in.number(), in.number(), 0}); in.more() {
		l.owner = Owner(in.number())
	}
	l.ttl = min(max(l.ttl, 1), maxTTL)
	return l, !in.broken
}

func (m *Machine) lease(id int64) (l lease, found bool) {
	row, _ := m.store.Get(m.key(leases, nil, id))
	return decodeLease(row)
}

func (m *Machine) saveLease(id int64, l lease) {
	m.rowBuffer = appendNumbers(reuse(m.rowBuffer), l.ttl, l.renewal, l.votes, l.epoch)
	if l.owner != 0 {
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
	if l, found = m.lease(id); !found || !m.client.sees(l.owner) {
		m.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return lease{}, false
	}
	return l, true
}

// requireLease is mustLease for a put, where 0 means none.
func (m *Machine) requireLease(id int64) {
	if id != 0 {
		m.mustLease(id)
	}
}

func (m *Machine) grant(r *pb.LeaseGrantRequest) *pb.LeaseGrantResponse {
	id := r.Id
	if id == 0 {
		id = m.newLeaseID()
	}
	if _, found := m.lease(id); found {
		m.fail(pb.Error_ERROR_LEASE_EXISTS)
	} else if m.meta.dataBytes > m.settings().QuotaBytes-keyOverhead || m.meta.leases >= m.limits.Leases {
		m.fail(pb.Error_ERROR_NO_SPACE)
	}
	if m.failed() {
		return nil
	}
	m.meta.countLease(+1)
	ttl := max(r.Ttl, minTTL)
	m.startLease(id, ttl, m.client)
	return &pb.LeaseGrantResponse{Id: id, Ttl: ttl}
}

// newLeaseID scatters ids over 63 bits, so that the holder of a lease that a
// reset lost does not go on to renew somebody else's.
func (m *Machine) newLeaseID() int64 {
	seed := appendNumbers(bytes.Clone(m.meta.results[:]), m.meta.epoch, m.meta.nextSerial())
	return int64(xxh3.Hash(seed)>>1 | 1)
}

func (t *meta) countLease(sign int64) {
	t.leases += sign
	t.dataBytes += sign * keyOverhead
}

func (m *Machine) renew(id int64) *pb.LeaseRenewResponse {
	l, found := m.mustLease(id)
	if !found {
		return nil
	}
	m.startLease(id, l.ttl, l.owner)
	return &pb.LeaseRenewResponse{Id: id, Ttl: l.ttl}
}

func (m *Machine) startLease(id, ttl int64, owner Owner) {
	l := lease{ttl: ttl, renewal: m.meta.nextSerial(), owner: owner}
	m.saveLease(id, l)
	m.meta.longestTTL = max(m.meta.longestTTL, ttl)
	m.Timers.restart(id, l, m.meta.epoch)
}

// revoke is not charged for its work: a lease must be able to end.
func (m *Machine) revoke(id int64) *pb.LeaseRevokeResponse {
	if _, found := m.mustLease(id); !found {
		return nil
	}
	keys, size := m.attachedKeys(id), 0
	for _, key := range keys {
		found := m.current(key)
		size += removalSize(key, &found)
	}
	m.expectChanges(size)
	for _, key := range keys {
		if found := m.current(key); found.live() && found.lease == id {
			m.remove(key, found)
		}
	}
	m.store.Delete(m.key(leases, nil, id))
	m.meta.countLease(-1)
	m.Timers.remove(id)
	return new(pb.LeaseRevokeResponse)
}

func (m *Machine) attachedKeys(id int64) (keys [][]byte) {
	attached := attachments.under(id)
	m.scan(attached, func(key, _ []byte) bool {
		keys = append(keys, m.keep(bytes.TrimPrefix(key, attached.from)))
		return true
	})
	return keys
}

// countVotes ends each lease whose latest renewal a majority has now timed out,
// in a revision of its own.
func (m *Machine) countVotes(r *pb.ExpiryVotes, seat int) {
	if r.Epoch != uint64(m.meta.epoch) || seat < 0 || seat >= m.limits.Seats {
		return
	}
	for _, vote := range r.Votes {
		l, found := m.lease(vote.Id)
		if !found || uint64(l.renewal) != vote.Renewal || m.meta.restoring != 0 && vote.Id != restoreLease {
			continue
		}
		if l.epoch != m.meta.epoch {
			l.votes, l.epoch = 0, m.meta.epoch
		}
		l.votes |= 1 << seat
		if bits.OnesCount64(uint64(l.votes)) <= m.limits.Seats/2 {
			m.saveLease(vote.Id, l)
			continue
		}
		m.startRequest()
		m.revoke(vote.Id)
		m.commit()
	}
}

// timeToLive leaves it to a read to say how much time is left.
func (m *Machine) timeToLive(r *pb.LeaseTimeToLiveRequest) *pb.LeaseTimeToLiveResponse {
	l, found := m.mustLease(r.Id)
	response := &pb.LeaseTimeToLiveResponse{Id: r.Id, Ttl: l.ttl, GrantedTtl: l.ttl}
	if found && r.Keys {
		response.Keys = m.attachedKeys(r.Id)
	}
	for _, key := range response.Keys {
		m.reserve(len(key))
		m.spend(1, len(key))
	}
	return response
}

func (m *Machine) listLeases() *pb.LeaseListResponse {
	response := new(pb.LeaseListResponse)
	m.eachLease(0, func(id int64, l lease) bool {
		if !m.client.sees(l.owner) {
			return m.spend(1, 0)
		}
		response.Ids = append(response.Ids, id)
		return m.reserve(0)
	})
	return response
}
