package kv

import (
	"bytes"

	"github.com/zeebo/xxh3"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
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
	in := Reader{Rest: row}
	if l = (lease{in.Number(), in.Number(), in.Number(), in.Number(), in.Number(), 0, false}); in.More() {
		l.owner = Owner(in.Number())
		l.deposed = in.More()
	}
	l.ttl = min(max(l.ttl, 0), MaxTTL)
	return l, !in.Broken
}

// leaseKeeper owns the leases, and restarts this replica's timer of each that it writes. The reaper ends them.
type leaseKeeper struct {
	*transaction
	accounts *accountKeeper
	endings  *endingKeeper
}

func (k *leaseKeeper) clear() { k.drop(leases.all()) }

func (k *leaseKeeper) find(id int64) (l lease, found bool) {
	row, _ := k.store.Get(k.key(leases, nil, id))
	return decodeLease(row)
}

func (k *leaseKeeper) save(id int64, l lease) {
	k.rowBuffer = AppendNumbers(reuse(k.rowBuffer), l.ttl, l.renewal, l.votes, l.epoch, l.votedAt)
	if l.deposed {
		k.rowBuffer = AppendNumbers(k.rowBuffer, int64(l.owner), 1)
	} else if l.owner != 0 {
		k.rowBuffer = AppendNumbers(k.rowBuffer, int64(l.owner))
	}
	k.store.Put(k.key(leases, nil, id), k.rowBuffer)
}

// each shows the leases from an id on, in the order of unsigned numbers.
func (k *leaseKeeper) each(from int64, visit func(id int64, l lease) bool) {
	k.scan(span{leases.append(nil, from), leases.all().to}, func(key, row []byte) bool {
		l, ok := decodeLease(row)
		return !ok || len(key) != 1+8 || visit(lastNumber(key), l)
	})
}

// mustFind fails the request if the client has no such lease.
func (k *leaseKeeper) mustFind(id int64) (l lease, found bool) {
	if l, found = k.find(id); !found || l.ttl == 0 || !k.client.Sees(l.owner) {
		k.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return lease{}, false
	}
	return l, true
}

// requireOwn fails a put unless its lease is 0 or the client's own. That holds for a
// client with all rights too, since a lease's owner can delete every key on the lease.
// Clients with all rights share the leases that they granted.
func (k *leaseKeeper) requireOwn(id int64) {
	if id == 0 {
		return
	}
	if l, found := k.mustFind(id); found && l.owner.Limited() != k.client && !l.owner.SameName(k.named) {
		k.fail(pb.Error_ERROR_DENIED)
	}
}

func (k *leaseKeeper) grant(r *pb.LeaseGrantRequest) *pb.LeaseGrantResponse {
	id := r.Id
	if id == 0 {
		k.requireExact()
		id = k.newID()
	}
	if _, found := k.find(id); found {
		k.endings.awaitSweep(id)
		k.fail(pb.Error_ERROR_LEASE_EXISTS)
	}
	if k.accounts.requireRoom(KeyOverhead, 1); k.failed() {
		return nil
	}
	k.accounts.countLease(k.client, +1)
	ttl := max(r.Ttl, MinTTL)
	k.start(id, ttl, k.named, granted)
	return &pb.LeaseGrantResponse{Id: id, Ttl: ttl}
}

// newID scatters ids over 63 bits, so that the holder of a lease that a
// reset lost does not go on to renew somebody else's.
func (k *leaseKeeper) newID() int64 {
	seed := AppendNumbers(bytes.Clone(k.meta.results[:]), k.meta.epoch, k.meta.nextSerial())
	return int64(xxh3.Hash(seed)>>1 | 1)
}

func (k *leaseKeeper) renew(id int64) *pb.LeaseRenewResponse {
	l, found := k.mustFind(id)
	if !found || l.deposed {
		k.fail(pb.Error_ERROR_LEASE_NOT_FOUND)
		return nil
	}
	k.start(id, l.ttl, l.owner, renewed)
	response := k.spares.renew.take()
	response.Id, response.Ttl = id, l.ttl
	return response
}

func (k *leaseKeeper) start(id, ttl int64, owner Owner, why occasion) {
	l := lease{ttl: ttl, renewal: k.meta.nextSerial(), owner: owner}
	k.save(id, l)
	k.meta.longestTTL = max(k.meta.longestTTL, ttl)
	k.host.Timers.restart(id, l, k.meta.epoch, why)
}

func (k *leaseKeeper) remove(id int64, l lease) {
	k.store.Delete(k.key(leases, nil, id))
	k.accounts.countLease(l.owner, -1)
	k.host.Timers.remove(id)
}

func (k *leaseKeeper) endRestoreLease() {
	if k.store.Delete(k.key(leases, nil, RestoreLease)) {
		k.accounts.countLease(0, -1)
	}
	k.host.Timers.remove(RestoreLease)
}

// ofClients counts all leases but that of a restore which is under way.
func (k *leaseKeeper) ofClients() int64 {
	if k.meta.restoring != 0 {
		if _, underWay := k.find(RestoreLease); underWay {
			return k.meta.leases - 1
		}
	}
	return k.meta.leases
}

func (k *leaseKeeper) isEnding(id int64) bool {
	l, found := k.find(id)
	return found && l.ttl == 0 && k.client.Sees(l.owner)
}

// timeToLive reports the granted TTL as the time left. Timers differ between replicas, so only
// a read fills in the real time left.
func (k *leaseKeeper) timeToLive(r *pb.LeaseTimeToLiveRequest) *pb.LeaseTimeToLiveResponse {
	l, found := k.mustFind(r.Id)
	response := &pb.LeaseTimeToLiveResponse{Id: r.Id, Ttl: l.ttl, GrantedTtl: l.ttl}
	if found && r.Keys {
		attached := attachments.under(r.Id)
		k.scan(attached, func(stored, _ []byte) bool {
			key := bytes.TrimPrefix(stored, attached.from)
			if k.endings.wentWithRange(key) {
				return k.withinLimit()
			}
			response.Keys = append(response.Keys, k.keep(key))
			return k.reserve(len(key))
		})
	}
	return response
}

func (k *leaseKeeper) list(r *pb.LeaseListRequest) *pb.LeaseListResponse {
	response := new(pb.LeaseListResponse)
	holder := OwnerOf(r.GetHolder())
	k.each(0, func(id int64, l lease) bool {
		if l.ttl == 0 || !k.client.Sees(l.owner) || r.GetHolder() != "" && !l.owner.SameName(holder) || l.ttl < r.GetMinTtl() {
			return k.withinLimit()
		}
		response.Ids = append(response.Ids, id)
		return k.reserve(0)
	})
	return response
}

// repair counts the leases again and restarts them. It returns the ranges from which it dropped malformed rows.
func (k *leaseKeeper) repair() (dropped []merkle.Range) {
	for key := range k.keysOf(leases.all(), nil) {
		row, _ := k.store.Get(key)
		l, ok := decodeLease(row)
		if !ok || len(key) != 1+8 {
			dropped = append(dropped, k.discard(key))
			continue
		}
		k.accounts.countLease(l.owner, +1)
		k.save(lastNumber(key), lease{ttl: l.ttl, renewal: k.meta.nextSerial(), owner: l.owner, deposed: l.deposed})
	}
	return dropped
}
