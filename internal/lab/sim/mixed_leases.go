package sim

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// leasing has the leases of the mixed clients, and what was heard of them. No id is granted twice.
type leasing struct {
	// holders are those that still take an interest in their leases.
	holders []*holder
	// fastest is the time by a clock that always runs as fast as the fastest replica's.
	fastest   time.Duration
	leaseNews []leaseNews
}

type holder struct {
	owner kvapi.Owner
	id    int64
	ttl   time.Duration
	// It renews at renewAt, unless it has died by then, and at probeAt looks whether the lease has lasted.
	renewAt, probeAt, diesAt time.Duration
	// revoked is when it first asked for that, by the fastest clock.
	revoked time.Duration
	// verdict is the last answer to its steps at the lock.
	verdict *pb.AcquireResponse
}

// leaseNews is an answer that a lease was granted or renewed, or else that it is gone.
type leaseNews struct {
	*holder
	epoch   uint64
	renewed bool
	// at is by the fastest clock: when a renewal was sent, or when the other answer came.
	at time.Duration
}

// leaseSlack allows for ticks, which come a little early or late.
const leaseSlack = 2 * protocol.TickInterval

const mostHolders = 6

func (m *mix) timeLeases() {
	shortest := protocol.TickInterval
	for _, n := range m.nodes {
		shortest = min(shortest, n.tickInterval)
	}
	m.fastest += mixStep * protocol.TickInterval / shortest
}

func (m *mix) anyLeaseOrNone() (kvapi.Owner, int64) {
	if len(m.holders) == 0 || m.chance(0.4) {
		return m.anyOwner(), 0
	}
	h := pick(m.Group, m.holders...)
	return h.owner, h.id
}

func (m *mix) grant() {
	if len(m.holders) >= mostHolders {
		return
	}
	r, sent := &pb.LeaseGrantRequest{Ttl: pick[int64](m.Group, 2, 2, 3, 5)}, m.fastest
	h := &holder{owner: m.anyOwner(), ttl: time.Duration(r.Ttl) * time.Second, diesAt: m.now + m.between(0, 8*time.Second), revoked: never}
	if h.owner.Limited() == 0 && m.chance(0.7) {
		r.Id = int64(m.sent) + 1
	}
	m.plan(h)
	m.ask(h.owner, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: r}}, func(e *exchange) {
		if h.id = e.response.GetLeaseGrant().GetId(); e.ok() {
			m.holders = append(m.holders, h)
			m.hear(h, e, true, sent)
		}
	})
}

// plan follows a grant or a renewal. Some renewals come so late that they cross the votes to end the lease.
func (m *mix) plan(h *holder) {
	h.renewAt = m.now + pick(m.Group, h.ttl/3, h.ttl/3, m.between(h.ttl-100*time.Millisecond, h.ttl+100*time.Millisecond))
	h.probeAt = m.now + h.ttl - m.between(2*leaseSlack, 6*leaseSlack)
}

func (m *mix) tendLeases() {
	for _, h := range m.holders {
		switch sent := m.fastest; {
		case m.now >= h.renewAt && m.now < h.diesAt:
			m.plan(h)
			m.ask(h.owner, &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: h.id}}}, func(e *exchange) {
				if e.ok() {
					m.hear(h, e, true, sent)
				} else if e.response.Error == pb.Error_ERROR_LEASE_NOT_FOUND {
					m.hear(h, e, false, m.fastest) // a restore may only have deposed it, so it may still have keys
					h.diesAt = 0
				}
			})
		case m.now >= h.probeAt:
			h.probeAt = m.now + m.between(0, time.Second)
			m.ask(h.owner, &pb.Request{Op: &pb.Request_LeaseTimeToLive{LeaseTimeToLive: &pb.LeaseTimeToLiveRequest{Id: h.id, Keys: m.chance(0.5)}}}, func(e *exchange) {
				if e.response.Error == pb.Error_ERROR_LEASE_NOT_FOUND {
					m.onGone(h, e)
				}
			})
		}
	}
}

func (m *mix) revoke() {
	if len(m.holders) == 0 {
		return
	}
	h := pick(m.Group, m.holders...)
	again := h.revoked != never && m.chance(0.5)
	h.revoked = min(h.revoked, m.fastest)
	m.ask(h.owner, &pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: h.id, Again: again}}}, func(e *exchange) {
		if e.ok() && !again || e.response.Error == pb.Error_ERROR_LEASE_ENDING {
			m.noteEnded(h.id, e)
		}
	})
}

// queue puts a key in the lock's queue, as a client does that runs its own recipe.
func (m *mix) queue() {
	if owner, lease := m.anyLeaseOrNone(); lease != 0 {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%x", lockName, lease), Lease: lease, QueuedAt: m.recent()}
		m.ask(owner, &pb.Request{Op: &pb.Request_Put{Put: put}}, nil)
	}
}

func (m *mix) listLeases() {
	m.ask(m.anyOwner(), &pb.Request{Op: &pb.Request_LeaseList{LeaseList: &pb.LeaseListRequest{Holder: pick(m.Group, "", "north")}}}, nil)
}

func (m *mix) onGone(h *holder, e *exchange) {
	m.hear(h, e, false, m.fastest)
	m.noteEnded(h.id, e)
	m.holders = slices.DeleteFunc(m.holders, func(other *holder) bool { return other == h })
}

func (m *mix) hear(h *holder, e *exchange, renewed bool, at time.Duration) {
	if m.counts(e) {
		m.leaseNews = append(m.leaseNews, leaseNews{h, e.epoch(), renewed, at})
	}
}

// judgeLeases demands that no lease ends, unless it is revoked, within its TTL of the sending of a renewal that was answered.
func (m *mix) judgeLeases() {
	for _, gone := range m.leaseNews {
		if gone.renewed || gone.revoked <= gone.at {
			continue
		}
		for _, renewal := range m.leaseNews {
			sameEpoch := m.checker.judged(renewal.epoch) == m.checker.judged(gone.epoch)
			if lasted := gone.at - renewal.at; renewal.renewed && renewal.holder == gone.holder && sameEpoch && lasted < gone.ttl-leaseSlack {
				m.fail("a lease ends early: %d has a TTL of %v, and is gone in epoch %d, %v after a renewal", gone.id, gone.ttl, gone.epoch, lasted)
			}
		}
	}
}
