package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// replica is what the client knows of one endpoint.
type replica struct {
	address    string
	connection *connection
	// learned is set if the group named it, and the Config did not.
	learned bool
	// After connections fail, it is left alone until rested.
	failures int
	rested   time.Time
	trouble  error
	// foreign is when it last named another group, unless any endpoint has named the client's since.
	// refused is the same for a handshake that failed over a certificate.
	foreign, refused time.Time
}

func (r *replica) available(now time.Time) bool { return !now.Before(r.rested) }

// replicas ranks the endpoints. The first is home, where every call goes; one
// that disappoints goes to the back.
type replicas struct {
	order       []*replica
	connections int
	// failures counts the connections that have failed since the last answer.
	failures int
	// made counts all connections. rebuffed is what it was when the first since the last answer was
	// told that the certificate is revoked, or zero.
	made, rebuffed uint64
	// revoked is when that was last confirmed, or zero if there has been an answer since.
	revoked time.Time
	refusal refusal

	// twin, if set, stands for one of the endpoints, and is in no rank. Its connection is for renewals to overtake on.
	twin *replica

	homing homing
	// relieved is when it last left a home that was under repair.
	relieved time.Time

	// stay ends when home changes, and takes the watches along.
	stay  context.Context
	leave context.CancelFunc
}

// turn deals the clients of one process out evenly over the replicas.
var turn atomic.Uint32

func init() { turn.Store(rand.Uint32() / 2) }

func newReplicas(addresses []string) replicas {
	order := convert(addresses, func(address *string) *replica { return &replica{address: *address} })
	first := int(turn.Add(1) % uint32(len(order)))
	order[0], order[first] = order[first], order[0]
	scatter(order[1:])
	return replicas{order: order, homing: homing{favourite: order[0]}}
}

// scatter keeps the clients of a replica that fails from moving as one.
func scatter(rest []*replica) {
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
}

func (r *replicas) promote(one *replica, now time.Time) { r.place(one, 0, now) }
func (r *replicas) demote(one *replica, now time.Time)  { r.place(one, len(r.order)-1, now) }

func (r *replicas) place(one *replica, rank int, now time.Time) {
	home := r.order[0]
	at := slices.Index(r.order, one)
	if at < 0 { // it has left the group
		return
	}
	r.order = slices.Insert(slices.Delete(r.order, at, at+1), rank, one)
	if r.order[0] == home {
		return
	}
	r.homing.moved(home, r.order[0], now)
	if r.leave != nil {
		r.leave()
		r.stay, r.leave = nil, nil
	}
}

// forsake demotes a replica whose link may be thin. It is the favourite no longer, since a probe is
// small and would lead back to it.
func (r *replicas) forsake(one *replica, now time.Time) {
	r.demote(one, now)
	if r.homing.favourite == one {
		r.homing = homing{favourite: r.order[0]}
	}
}

func (r *replicas) twinOf(one *replica) *replica {
	if r.twin == nil || r.twin.connection == nil && r.twin.address != one.address {
		r.twin = &replica{address: one.address, learned: one.learned}
	}
	return r.twin
}

// all returns a copy of the order, and then the twin.
func (r *replicas) all() []*replica {
	all := slices.Clone(r.order)
	if r.twin != nil {
		all = append(all, r.twin)
	}
	return all
}

func (r *replicas) firstRested() time.Time {
	return slices.MinFunc(r.order, func(a, b *replica) int { return a.rested.Compare(b.rested) }).rested
}

// home returns the replica for the next call, or nil if all are resting.
func (c *Client) home(now time.Time) *replica {
	c.probeFavourite(now)
	r := &c.replicas
	for rank, one := range r.order {
		if one.available(now) {
			if rank > 0 {
				r.promote(one, now)
			}
			return one
		}
	}
	return nil
}

// moveTo makes a replica home, and sends it every call that it does not have.
func (c *Client) moveTo(home *replica, now time.Time) {
	if old := c.replicas.order[0]; old != home {
		c.replicas.demote(old, now)
		c.replicas.promote(home, now)
	}
	for call := c.calls.oldest; call != nil; call = call.newer {
		if len(call.attempts) == 0 || call.tried(home, now) {
			continue
		}
		// A copy that has not left yet would only take room on the link.
		if last := call.attempts[len(call.attempts)-1]; last.sent.IsZero() {
			c.calls.drop(last, true)
		}
		c.send(call, home, now)
	}
}

// relieve sends further calls past a replica that is under repair, if another
// seems well. It does so seldom, since that may be the only one within reach.
func (r *replicas) relieve(one *replica, now time.Time) {
	well := slices.IndexFunc(r.order, func(other *replica) bool { return other != one && other.failures == 0 })
	if r.order[0] == one && well > 0 && now.Sub(r.relieved) > spareLife {
		r.relieved = now
		r.promote(r.order[well], now)
		r.demote(one, now)
	}
}
