package consensus

import (
	"slices"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// outbox has this replica's own batches, until their results arrive.
//
// Invariant: the batches that are not in the log yet have consecutive sequence numbers, and the first
// of them follows this seat's last batch in the log.
// Restored: otherwise none of the batches can be ordered, and all fail within requestTimeout.
type outbox struct {
	pending []pendingBatch
	// numbered is the last number that this process has given out, or zero.
	numbered uint64
	// sentTo is the ballot whose leader has been sent the batches.
	sentTo Ballot
	// ordered is the last sequence number of this seat that the leader has ordered, waited ticks ago.
	ordered uint64
	waited  ticks
	tickets Tickets
}

// isRepeat notes a write's ticket, and reports whether the same write has been submitted before.
func (b *outbox) isRepeat(ticket Nonce) bool { return b.tickets.Repeats(ticket) }

// add makes the next batch from a write. It returns nil, and refuses the write, if too many are pending.
func (b *outbox) add(env *environment, log *chainLog, s Submit) *Batch {
	if len(b.pending) >= env.Window {
		env.emit(Failure{Ticket: s.Ticket, Refused: true})
		return nil
	}
	tip := log.tip()
	b.numbered = b.lastUsed(env, tip.LastSequence[env.self()]) + 1
	batch := &Batch{BatchName: BatchName{Seat: env.self()}, Epoch: tip.Epoch, Sequence: b.numbered, First: len(b.pending) == 0, Ticket: s.Ticket, Data: s.Data}
	batch.SetHash()
	b.pending = append(b.pending, pendingBatch{Batch: *batch})
	return batch
}

// lastUsed returns the number that the next batch must exceed, given this seat's last in the log. A batch that was
// given up, or whose process has ended, may still reach the leader. If it shared its number with a later batch, it could
// take that one's place. A wrong answer costs a write an unknown outcome, and never applies a batch twice.
func (b *outbox) lastUsed(env *environment, logged uint64) uint64 {
	switch n := len(b.pending); {
	case n > 0 && !reached(logged, b.pending[n-1].Sequence):
		return b.pending[n-1].Sequence
	case n == 0 && b.numbered == 0:
		// Far above the earlier process's numbers, and apart from those of one that began at the same log.
		return logged + MaxSkip/64 + env.Random()%(MaxSkip/2)
	case n == 0 && b.numbered-logged < MaxSkip:
		return b.numbered
	}
	return logged
}

// remove takes a batch out of the outbox, and reports whether it was there.
func (b *outbox) remove(ticket Nonce) bool {
	before := len(b.pending)
	b.pending = slices.DeleteFunc(b.pending, func(p pendingBatch) bool { return p.Ticket == ticket })
	return len(b.pending) < before
}

// tick fails the batches that will get no result, or have waited too long.
func (b *outbox) tick(env *environment, log *chainLog, state *applier) {
	tip, self := log.tip(), env.self()
	last := tip.LastSequence[self]
	// Once a batch's number has been applied or skipped, there is no result to wait for.
	if applied := log.at(state.State.Position); applied != nil && state.onChain(log) {
		b.fail(env, func(p pendingBatch) bool {
			return p.Epoch == applied.Epoch && reached(applied.LastSequence[self], p.Sequence)
		})
	}
	for i := range b.pending {
		b.pending[i].age.up()
	}
	// A batch that is in the log holds up no other, and fails alone. Each of the rest
	// needs the batch before it, so they fail together.
	b.fail(env, func(p pendingBatch) bool { return p.age > requestTimeout && reached(last, p.Sequence) })
	hopeless := func(p pendingBatch) bool { return p.age > requestTimeout || p.Epoch != tip.Epoch }
	if slices.ContainsFunc(b.pending, hopeless) || b.orphaned(last) {
		b.fail(env, func(pendingBatch) bool { return true })
	}
}

// firstAfter returns the index of the first batch that comes after a sequence number, or -1.
func (b *outbox) firstAfter(last uint64) int {
	return slices.IndexFunc(b.pending, func(p pendingBatch) bool { return !reached(last, p.Sequence) })
}

// orphaned reports whether the batches wait for a predecessor that is not in the outbox. That happens
// when they were numbered after an entry that another leader's entry has since replaced.
func (b *outbox) orphaned(last uint64) bool {
	first := b.firstAfter(last)
	return first >= 0 && !b.pending[first].Follows(last) && b.pending[first].age > orphanTimeout
}

func (b *outbox) fail(env *environment, hopeless func(pendingBatch) bool) {
	b.pending = slices.DeleteFunc(b.pending, func(p pendingBatch) bool {
		if hopeless(p) {
			env.emit(Failure{Ticket: p.Ticket})
		}
		return hopeless(p)
	})
}

// resend sends the first batches again, to a leader that is new or has stopped ordering them. While the leader
// is ordering batches, however late, the rest are behind those on the link, and copies would only delay them.
// A large batch is given a second. resend returns all unordered batches, which this replica's inbox needs too.
func (b *outbox) resend(env *environment, peers *peerTable, mark *markState, log *chainLog) (unordered []*Batch) {
	latest := log.tip()
	newLeader := b.sentTo != latest.Certificate.Ballot
	b.sentTo = latest.Certificate.Ballot
	if log.best().Certificate.Ballot == b.sentTo {
		latest = log.best()
	}
	last := latest.LastSequence[env.self()]
	first := b.firstAfter(last)
	b.waited = (b.waited + 1) % (oneSecond + resendDelay)
	if first < 0 || last != b.ordered {
		b.ordered, b.waited = last, 0
	}
	if first < 0 || !newLeader && b.waited%(2*resendDelay) != resendDelay {
		return nil
	}
	// On a link with no queue, a batch that has not arrived is lost. Sending a little at a time
	// would be so slow that the leader dropped the later batches before their turn came.
	room := env.EntryBytes / 16
	if leader := mark.leaderSeat(); !newLeader && peers.live(env).Has(leader) && peers.seats[leader].delay <= idleLinkDelay {
		room = env.EntryBytes
	}
	for i := range b.pending[first:] {
		batch := new(b.pending[first+i].Batch)
		if room > 0 && (len(batch.Data) <= tickBytes || b.waited == oneSecond) {
			env.send(1<<b.sentTo.Seat, batch)
		}
		unordered, room = append(unordered, batch), room-len(batch.Data)
	}
	return unordered
}
