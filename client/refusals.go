package client

import (
	"fmt"
	"time"
)

const (
	// A certificate may be renewed within lasting, so a watch puts up with its refusal for so long.
	lasting = 10 * time.Second
	// remembered is longer than a round of the endpoints takes while all fail.
	remembered = 30 * time.Second
)

// refusal is what the client knows of being shut out.
type refusal struct {
	// since is when most endpoints had first refused a certificate.
	since time.Time
	// err is in the latest endpoint's words, and ends the watches that began before final.
	err   error
	final time.Time
}

// most reports whether something has happened at most endpoints since a time. Fewer may be faulty, or mistakes in the list.
func (r *replicas) most(happened func(*replica) time.Time, since time.Time) bool {
	count := 0
	for _, one := range r.order {
		if happened(one).After(since) {
			count++
		}
	}
	return count > len(r.order)/2
}

// replacedSince reports whether most endpoints have named another group since a time.
func (r *replicas) replacedSince(since time.Time) bool {
	return r.most(func(one *replica) time.Time { return one.foreign }, since)
}

func (r *replicas) refuseCertificate(now time.Time) bool {
	return r.most(func(one *replica) time.Time { return one.refused }, now.Add(-remembered))
}

// refusedBy takes note of a handshake that failed over either side's certificate.
func (r *replicas) refusedBy(one *replica, trouble error, now time.Time) {
	if !r.refuseCertificate(now) {
		r.refusal.since = now
	}
	one.refused, r.refusal.err = now, fmt.Errorf("%w: %w", ErrCertificate, &replicaError{one.address, trouble})
	if now.Sub(r.refusal.since) >= lasting {
		r.refusal.final = now
	}
}

func (r *replicas) refuseAll(err error) { r.refusal.err, r.refusal.final = err, time.Now() }

// admitted is told when any endpoint lets the client in to its own group.
func (r *replicas) admitted() {
	for _, one := range r.order {
		one.foreign, one.refused = time.Time{}, time.Time{}
	}
}

// shutOut explains a call that has run out of time, unless there is an outage to blame.
func (r *replicas) shutOut(now time.Time) error {
	switch {
	case r.replacedSince(now.Add(-remembered)):
		return ErrOtherGroup
	case r.refuseCertificate(now):
		return r.refusal.err
	}
	return nil
}

// endsWatch returns the error, if any, for a watch that began at a time.
func (r *replicas) endsWatch(began time.Time) error {
	switch {
	case r.replacedSince(began):
		return ErrOtherGroup
	case r.revoked.After(began): // perhaps while this watch was between two tries
		return ErrRevoked
	case r.refusal.final.After(began):
		return r.refusal.err
	}
	return nil
}
