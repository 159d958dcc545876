package local

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

func newTicket() protocol.Nonce { return protocol.Nonce(rand.Uint64() | 1) }

// Cut turns queued requests into batches, and appends them to the consensus node's mail. It reports whether
// requests remain queued. If this replica cannot accept batches, or lags behind its peers, Cut forwards them to a peer instead.
func (b *Backend) Cut(mail []any, view *consensus.View, now time.Time) (_ []any, more bool) {
	out := &outlet{backend: b, view: view, mail: mail, here: view.Accepting, others: view.Willing &^ (1 << b.config.Seat)}
	b.mu.Lock()
	held := b.held
	b.held = nil
	b.unsealed.look(view, now)
	b.mu.Unlock()
	for _, batch := range held {
		if !b.Abandoned(batch.Ticket) {
			out.release(batch)
		}
	}
	if ahead := out.others & view.Ahead; ahead != 0 {
		out.here, out.others = false, ahead
	}
	// A peer could serve before this replica has heard enough to say that it is ready.
	if !out.here && b.groupReady(b.host.View()) != nil {
		out.others = 0
	}
	more = b.Batcher.Cut(out, now)
	return out.mail, more
}

// An outlet gives the batches of one Cut to the node if here is set, and otherwise each to one of the others.
type outlet struct {
	backend *Backend
	view    *consensus.View
	mail    []any
	here    bool
	others  protocol.Seats
}

// Takes implements [batcher.Outlet].
func (o *outlet) Takes(readOnly bool) bool {
	if !o.here {
		return o.others != 0
	}
	return !o.view.Settling && (readOnly || o.mayWrite())
}

// mayWrite reports whether the node should get another batch of this replica's own writes. Those that peers
// forward do not count against it: nothing holds them back, so they would take every place.
func (o *outlet) mayWrite() bool {
	o.backend.mu.Lock()
	defer o.backend.mu.Unlock()
	own := o.view.Pending
	for _, g := range o.backend.guests {
		if !g.readOnly {
			own--
		}
	}
	return own < pace.PendingWrites && o.view.Pending < protocol.DefaultLimits.Window-batcher.Kinds
}

// TakesLarge implements [batcher.Outlet]. The links that count are those to the leader and a majority.
func (o *outlet) TakesLarge() bool {
	backlogged := o.backend.host.Backlogged() & o.view.Willing
	return backlogged == 0 || !backlogged.Has(o.view.Leader.Seat) && o.backend.config.Manifest().Membership().IsMajority(o.view.Willing&^backlogged)
}

// Send implements [batcher.Outlet].
func (o *outlet) Send(batch batcher.Batch) (_ batcher.Ticket, bytes int) {
	out := heldBatch{Submit: protocol.Submit{ReadOnly: batch.ReadOnly, Data: make([]byte, 0, batch.MaxBytes)}}
	for i := range batch.Len() {
		wrapped, owner, proof := batch.Request(i)
		if out.Data = owner.AppendRequest(out.Data, wrapped); proof == nil {
			continue
		}
		if seal := new(protocol.Seal); protocol.Decode(proof, seal) == nil {
			out.proofs = append(out.proofs, *seal)
		}
	}
	if out.Ticket = ticketBehind(len(out.proofs)); !batch.ReadOnly {
		out.Data = kvapi.Pack(out.Data)
	}
	if o.here {
		o.release(out)
	} else {
		o.backend.forward(out, o.others)
	}
	return batcher.Ticket(out.Ticket), len(out.Data)
}

// heldBatch is a batch that Cut gives to the consensus node, behind the seals that its calls carry.
type heldBatch struct {
	protocol.Submit
	proofs []protocol.Seal
}

// release appends a batch to the consensus node's mail, or holds it until the next Cut. A seal can be judged only by a
// log of a later ballot. A node that is behind may forget the seal while it catches up, and would then answer the read.
func (o *outlet) release(batch heldBatch) {
	early := slices.ContainsFunc(batch.proofs, func(s protocol.Seal) bool { return !o.view.Confirmed.Ballot.Above(s.Ballot) })
	switch b := o.backend; {
	case o.view.Settling || early && o.view.Accepting:
		b.mu.Lock()
		defer b.mu.Unlock()
		b.held = append(b.held, batch)
	case early:
		b.host.Post(protocol.Failure{Ticket: batch.Ticket, Refused: true})
	default:
		for _, proof := range batch.proofs {
			o.mail = append(o.mail, protocol.Presented{Seal: proof})
		}
		o.mail = append(o.mail, batch.Submit)
	}
}
