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
//
// In a busy group the state has by then moved on to a tentative entry, whose seal is a round away. So a read is also
// tried early, on the state that will probably be its point. The echoes then arrive with the seal on that very state.
// A result counts only once the point is known, and only if its state has reached the point. Otherwise the read runs again.

// readIndex has the reads that have no result that counts yet. One probe serves all reads that arrived before it.
//
// Invariant: a read's probes were drawn after it arrived, and its position came from
// a majority's echoes of those probes.
// Restored: each read carries this seat's signature on both, and no result counts if
// the signature fails. No read stays for longer than requestTimeout.
type readIndex struct {
	probe   Nonce
	queries []query
	// lead is by how many entries the last read's point was ahead of the state at its probe. Any value is safe.
	lead uint64
}

// query is one batch of reads. It first gets a probe, and then the point after which it may run.
type query struct {
	ReadProof
	signature Signature
	data      []byte
	age       ticks
	// roster is that by which the votes for the point were counted.
	roster Roster
	// probedAt is the last position that had been sent to the state machine at the first probe.
	probedAt uint64
	// running is set once the query has been sent to the state machine, and tried if that was ever done early.
	running, tried bool
	// result is what came back, unless its ticket is zero.
	result Result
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

func (r *readIndex) drawProbe(env *environment, ahead *tentative) {
	r.probe = env.nonce()
	for i := range r.queries {
		q := &r.queries[i]
		if q.hasPoint() {
			continue
		}
		if !q.verifies(env) {
			clear(q.Probes[:])
			q.probedAt = ahead.sent
		}
		copy(q.Probes[1:], q.Probes[:])
		q.Probes[0] = r.probe
		q.sign(env)
	}
}

// advance gives a point to each read whose probe a majority has echoed, and runs
// the reads that are due. It takes out and returns the results that count.
func (r *readIndex) advance(env *environment, votes voteCounter, log *chainLog, state *applier, ahead *tentative) (results []Result) {
	if !state.onChain(log) {
		return nil
	}
	// This is the last moment at which the state is the one at ahead.sent.
	movingOn := state.State.Position <= ahead.sent && ahead.sent < log.tip().Position && !ahead.stuck()
	for i := 0; i < len(r.queries); i++ {
		q := &r.queries[i]
		q.findPoint(env, votes, log)
		switch applied := q.hasPoint() && !q.After.Above(state.State.Point); {
		case applied && q.result.Ticket != 0 && q.verifies(env):
			r.lead = max(q.After.Position, q.probedAt) - q.probedAt
			if result := q.result; len(result.Replies) > 0 && !q.After.Above(result.State.Point) && result.Ticket == q.Ticket {
				results, r.queries = append(results, result), slices.Delete(r.queries, i, i+1)
			} else {
				q.running, q.result = false, Result{}
			}
			i--
		case q.running:
		case applied && q.verifies(env):
			q.running = true
			env.emit(Read{Ticket: q.Ticket, After: q.After, Data: q.data})
		case movingOn && !q.tried && q.Probes[0] != 0 && ahead.sent >= q.expected(env, r.lead):
			q.running, q.tried = true, true
			env.emit(Read{Ticket: q.Ticket, Early: true, Data: q.data})
		}
	}
	return results
}

// expected returns the position of the read's point, or a guess.
func (q *query) expected(env *environment, lead uint64) uint64 {
	if q.hasPoint() {
		return q.After.Position
	}
	return q.probedAt + min(lead, uint64(env.Pipeline))
}

func (q *query) findPoint(env *environment, votes voteCounter, log *chainLog) {
	// The log that leads to the point may show that one of its voters had been replaced. If that
	// voter's machine is still running, its vote says nothing of what its successor has acknowledged.
	if q.hasPoint() && q.roster != log.tip().Roster && q.verifies(env) {
		q.After = Point{}
		q.sign(env)
	}
	// Any majority's heads will do. The first to form has this replica's own, which is newer than the others.
	mayFall := q.After.Position > log.committed().Position
	if after, ok := q.point(env, votes, mayFall); ok && q.verifies(env) {
		q.After, q.roster = after, log.tip().Roster
		q.sign(env)
	}
}

// point returns the lowest point that covers the heads of a majority that has echoed the read's probes,
// if the read has none yet, or may take a lower one.
func (q *query) point(env *environment, votes voteCounter, mayFall bool) (Point, bool) {
	if q.Probes[0] == 0 || q.hasPoint() && !mayFall {
		return Point{}, false
	}
	own := &votes.peers.own(env).vote // which is fresh without an echo
	heads := votes.acknowledged(func(vote *Vote) bool {
		echo, lower := vote.Probes[env.self()], !q.hasPoint() || vote.Head.Position < q.After.Position
		return lower && (echo != 0 && slices.Contains(q.Probes[:], echo) || vote == own)
	})
	if heads == nil || heads[env.majority()-1] == 0 {
		return Point{}, false
	}
	return Point{Ballot: votes.ballot, Position: heads[env.majority()-1]}, true
}

// onResult keeps the result of a read that is running. Any other is ignored.
func (r *readIndex) onResult(result Result) {
	for i := range r.queries {
		if q := &r.queries[i]; q.Ticket == result.Ticket && q.running {
			q.result = result
		}
	}
}

// rerun sends the reads again to a state machine that is being loaded afresh, or is undoing entries, and may have dropped
// them. A state machine that is merely slow is not asked again, which would only slow it further.
func (r *readIndex) rerun() {
	for i := range r.queries {
		r.queries[i].running, r.queries[i].result = false, Result{}
	}
}

func (r *readIndex) tick(env *environment) {
	if len(r.queries) == 0 { // or every heartbeat of an idle group would go on echoing it
		r.probe = 0
	}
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
