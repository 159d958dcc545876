package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A read needs no disk, no clock and no leader. It is like Raft's ReadIndex, but any replica runs it.
// After the read has arrived, the replica draws a nonce, its probe, and collects votes that echo the
// probe. Every write that was acknowledged earlier is under the head of at least one voter in any
// majority. So the read runs once the highest of a majority's heads has been applied. Its result
// then waits for a seal like the result of a write.

// readIndex has the reads that have not run yet. One probe serves all reads that arrived before it.
//
// Invariant: a read's probes were drawn after it arrived, and its position came from
// a majority's echoes of those probes.
// Restored: each read carries this seat's signature on both, and does not run if
// the signature fails. No read stays for longer than requestTimeout.
type readIndex struct {
	probe   Nonce
	queries []query
}

// query is one batch of reads. It first gets a probe, and then the point after which it may run.
type query struct {
	ReadProof
	signature Signature
	data      []byte
	age       ticks
	// roster is that by which the votes for the point were counted.
	roster Roster
	// running is set once the query has been sent to the state machine.
	running bool
}

func (q *query) sign(env *environment) { q.signature = env.Signer.SignRead(&q.ReadProof) }
func (q *query) verifies(env *environment) bool {
	return env.Signer.VerifiesRead(&q.ReadProof, q.signature)
}
func (q *query) hasPoint() bool { return q.After.Position != 0 }

func (r *readIndex) add(env *environment, s Submit) {
	if len(r.queries) >= 4*env.Window {
		env.emit(Failure{Ticket: s.Ticket, Refused: true})
		return
	}
	r.queries = append(r.queries, query{ReadProof: ReadProof{Ticket: s.Ticket}, data: s.Data})
}

// needsProbe reports whether a read has arrived since the last probe. A new probe is sent without
// waiting for the echoes of the last probe, and peers echo only the newest probe that they have heard.
// So a waiting read accepts an echo of any probe drawn since the read arrived, and no probe is drawn
// while some read's list of probes is full.
func (r *readIndex) needsProbe() (needed bool) {
	for i := range r.queries {
		switch q := &r.queries[i]; {
		case q.hasPoint():
		case r.probe == 0 || q.Probes[0] != r.probe:
			needed = true
		case q.Probes[len(q.Probes)-1] != 0:
			return false
		}
	}
	return needed
}

func (r *readIndex) drawProbe(env *environment) {
	r.probe = env.nonce()
	for i := range r.queries {
		q := &r.queries[i]
		if q.hasPoint() {
			continue
		}
		if !q.verifies(env) {
			clear(q.Probes[:])
		}
		copy(q.Probes[1:], q.Probes[:])
		q.Probes[0] = r.probe
		q.sign(env)
	}
}

// advance gives a point to each read whose probe a majority has echoed, and runs each read whose point has been applied.
func (r *readIndex) advance(env *environment, votes voteCounter, log *chainLog, state *applier) {
	for i := range r.queries {
		q := &r.queries[i]
		// The log that leads to the point may show that one of its voters had been replaced. If that
		// voter's machine is still running, its vote says nothing of what its successor has acknowledged.
		if q.hasPoint() && !q.running && q.roster != log.tip().Roster && q.verifies(env) {
			q.After = Point{}
			q.sign(env)
		}
		if after, ok := q.point(env, votes); ok && q.verifies(env) {
			q.After, q.roster = after, log.tip().Roster
			q.sign(env)
		}
		applied := q.hasPoint() && !q.After.Above(state.State.Point) && state.onChain(log)
		if !q.running && applied && q.verifies(env) {
			q.running = true
			env.emit(Read{Ticket: q.Ticket, After: q.After, Data: q.data})
		}
	}
}

// point returns the lowest point that covers the heads of a majority that has echoed the read's probes.
func (q *query) point(env *environment, votes voteCounter) (Point, bool) {
	if q.Probes[0] == 0 || q.hasPoint() {
		return Point{}, false
	}
	own := &votes.peers.own(env).vote // which is fresh without an echo
	heads := votes.acknowledged(func(vote *Vote) bool {
		echo := vote.Probes[env.self()]
		return echo != 0 && slices.Contains(q.Probes[:], echo) || vote == own
	})
	if heads == nil || heads[env.majority()-1] == 0 {
		return Point{}, false
	}
	return Point{Ballot: votes.ballot, Position: heads[env.majority()-1]}, true
}

// remove takes out a read that has run, and reports whether it was there.
func (r *readIndex) remove(ticket Nonce) bool {
	before := len(r.queries)
	r.queries = slices.DeleteFunc(r.queries, func(q query) bool { return q.Ticket == ticket && q.running })
	return len(r.queries) < before
}

// rerun sends the reads again to a state machine that is being loaded afresh, and may have dropped
// them. A state machine that is merely slow is not asked again, which would only slow it further.
func (r *readIndex) rerun() {
	for i := range r.queries {
		r.queries[i].running = false
	}
}

func (r *readIndex) tick(env *environment) {
	for i := range r.queries {
		r.queries[i].age.up()
	}
	r.queries = slices.DeleteFunc(r.queries, func(q query) bool {
		if q.age > requestTimeout {
			// Not a refusal: a corrupted ticket could name a write, which may have been applied.
			env.emit(Failure{Ticket: q.Ticket})
		}
		return q.age > requestTimeout
	})
}
