package kv

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// reaper ends leases, with their keys: when they are revoked, or when a majority has timed them out. It owns no table.
type reaper struct {
	*transaction
	endings *endingKeeper
	audit   *auditor
	leases  *leaseKeeper
	keys    *recordKeeper
	budget  *budgeter

	// expiryWork is what the call has spent on leases that ran out, and lateWork the part that went on rations for those with all rights.
	expiryWork, lateWork int64
}

func (p *reaper) begin() { p.expiryWork, p.lateWork = 0, 0 }

// revokeAsked is revoke for a client. Only the one that has ended a lease asks again, and to any other it is gone.
func (p *reaper) revokeAsked(r *pb.LeaseRevokeRequest) (finished bool) {
	p.request.deletion = pb.AuditKind_AUDIT_KIND_REVOKE
	if r.Again {
		return !p.leases.isEnding(r.Id) || p.revoke(r.Id)
	}
	if p.rules >= format.Rules8 && p.endings.of(r.Id) != nil {
		p.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return false
	}
	return p.revoke(r.Id)
}

// revoke ends a lease, and reports whether all of its keys are gone.
//
// A lease must be able to end however many keys it has. So revoke deletes a few slices
// of them, which is nearly always all. If some remain, the lease stays with a TTL of
// zero: clients no longer find it, and it runs out again at once, a slice of keys each time. See endings.go.
func (p *reaper) revoke(id int64) (finished bool) {
	l, found := p.leases.find(id)
	if !found || !p.client.Sees(l.owner) {
		p.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return false
	}
	if p.client != 0 && l.ttl > 0 && !p.mayWriteAttached(id) {
		p.fail(pb.Error_ERROR_DENIED)
		return false
	}
	attachedUnder := func(prefix []byte) span {
		return attachments.under(id).within(append(attachments.append(nil, id), prefix...))
	}
	begins := l.ttl > 0 && p.meta.format7
	if begins && p.request.deletion == pb.AuditKind_AUDIT_KIND_REVOKE && !p.audit.admitsAll(attachedUnder) {
		return false
	}
	p.request.maxWork = min(p.request.maxWork, p.limits.maxWorkFor(l.owner.Limited()))
	if l.ttl == 0 {
		p.request.maxWork = min(p.request.maxWork, p.limits.sliceWork())
	} else {
		p.request.maxSlice *= wholeSlices
	}
	p.request.ending = p.endings.of(id)
	finished = p.removeAttached(id)
	if e := p.request.ending; e != nil {
		e.finished = finished
	} else if !finished && len(p.request.pending) > 0 && p.meta.format5 {
		p.request.ending = &ending{lease: id, next: p.firstMoment()}
		if begins {
			p.request.ending.cause = p.audit.cause()
		}
	}
	switch {
	case p.failed() || p.abandoned():
		p.fail(pb.Error_ERROR_BUSY)
	case finished:
		p.leases.remove(id, l)
	case p.request.ending == nil && p.slicing() && len(p.request.pending) == 0 && p.request.sweptKeys > 0:
		p.fail(pb.Error_ERROR_BUSY) // it has met only keys that went with a range, and an ending must begin with a deletion
	case p.rationing && l.ttl > 0:
		p.fail(pb.Error_ERROR_BUSY) // with a whole request's limits it may end at once
	default:
		p.leases.start(id, 0, l.owner, granted)
	}
	return finished
}

// mayWriteAttached reports whether the client may write every key of a lease. It looks at one key for each prefix.
func (p *reaper) mayWriteAttached(id int64) bool {
	attached := attachments.under(id)
	var allowed [][]byte
	for in := (Reader{Rest: p.writable}); in.More(); {
		allowed = append(allowed, slices.Concat(attached.from, in.Bytes()))
	}
	slices.SortFunc(allowed, bytes.Compare)
	for _, prefix := range allowed {
		if bytes.Compare(prefix, attached.from) < 0 {
			continue // it is within the last
		}
		if p.holdsRows(span{attached.from, prefix}) {
			return false
		}
		attached.from = afterPrefix(prefix)
	}
	return !p.holdsRows(attached)
}

// removeAttached deletes a lease's keys until the request reaches a limit, and reports whether none is left.
func (p *reaper) removeAttached(id int64) (finished bool) {
	attached := attachments.under(id)
	var keys, size int64
	p.scan(attached, func(stored, _ []byte) bool {
		key := bytes.TrimPrefix(stored, attached.from)
		p.aside(1, func() { keys, size = keys+1, size+changeSize(key, p.keys.current(key).Encoded, nil) })
		return size < p.roomForChanges() && p.requestWork() < p.request.maxWork/4 && !p.fillsSlice(keys, size)
	})
	p.expectChanges(min(size, p.roomForChanges()))
	for stored := range p.keysOf(attached, nil) {
		if !p.sweep(id, bytes.TrimPrefix(stored, attached.from)) || p.lacksLabel() {
			return false
		}
	}
	return true
}

// sweep deletes one key of a lease, if the request has room for it.
func (p *reaper) sweep(id int64, key []byte) (swept bool) {
	var found Record
	switch {
	case p.endings.wentWithRange(key):
	case p.salvage != nil:
		return p.salvage.sweep(id, key)
	default:
		found = p.keys.current(key)
	}
	if !p.hasRoomFor(key, &found) {
		return false
	}
	if found.OnLease(id) {
		p.keys.remove(key, found)
	} else {
		p.keys.detach(key, id) // a stale attachment, which would otherwise come first in every slice
	}
	return true
}

// countVotes ends each lease whose latest renewal a majority has now timed out,
// in a revision of its own.
func (p *reaper) countVotes(r *pb.ExpiryVotes, seat int) {
	if r.Epoch != uint64(p.meta.epoch) || !p.isMember(seat) {
		return
	}
	for _, vote := range r.Votes {
		if vote.Id == RestoreLease && p.meta.restoring == 0 && p.slicing() {
			p.countSweepVote(vote)
			continue
		}
		l, found := p.leases.find(vote.Id)
		if !found || uint64(l.renewal) != vote.Renewal || p.meta.restoring != 0 && vote.Id != RestoreLease {
			continue
		}
		if p.votesHaveLapsed(l) {
			l.votes, l.epoch, l.votedAt = 0, p.meta.epoch, p.meta.clock
		}
		l.votes |= 1 << seat
		if !p.members().IsMajority(protocol.Seats(l.votes)) || !p.expire(vote.Id, l) {
			p.leases.save(vote.Id, l)
		}
	}
}

// voteLife is how long the votes on a lease count, from the first of them. Otherwise the false votes
// of replicas that were corrupt at different times would add up. A replica repeats its vote sooner
// than this even if every lease is due, and it gets only a twentieth of its ticks.
func (p *reaper) voteLife() time.Duration {
	return 5*revoteAfter + time.Duration(min(max(p.meta.leases, 0), p.limits.Leases))*time.Millisecond
}

func (p *reaper) votesHaveLapsed(l lease) bool {
	return l.epoch != p.meta.epoch || uint64(p.meta.clock-l.votedAt) > uint64(p.voteLife())
}

// expire ends a lease that has run out. If the entry has no work budget left for that, expire
// reports false and the next vote tries again: replicas repeat their votes every second.
//
// A small lease still ends then, on a ration, so that large ones delay nobody's locks.
func (p *reaper) expire(id int64, l lease) bool {
	late, owner := p.expiryWork > p.limits.sliceWork(), l.owner.Limited()
	if late && (l.ttl == 0 || !p.hasRationLeft(owner)) || p.hasSpent(p.limits.ceiling()) {
		p.workDecided = true
		return false
	}
	p.budget.chargeTo(owner)
	defer p.budget.chargeTo(0)
	p.rationing = p.shareIsSpent() || late
	p.workDecided = p.workDecided || late
	p.startRequest()
	p.ration(nil)
	p.request.deletion = pb.AuditKind_AUDIT_KIND_EXPIRE
	p.revoke(id)
	p.endSlice()
	if p.expiryWork += p.requestWork(); late && owner == 0 {
		p.lateWork += p.requestWork()
	}
	return !p.failed()
}

// hasRationLeft bounds the work on rationed leases: by its allowance for a limited name, and by a slice for all others.
func (p *reaper) hasRationLeft(owner Owner) bool {
	if owner == 0 {
		return p.lateWork <= p.limits.sliceWork()
	}
	return p.budget.spending.byOwner[owner].work <= allowanceWork
}
