package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// A savepoint is a state that a replica has saved for itself, so that its next load need neither read the
// whole anchor nor replay the log since. It is a hint. It is written only once the state is sealed,
// and resumed only if its entry is on the chain, and no salvage follows it. From then on it is a state like any other: if it proves
// wrong or incomplete, the anchor is loaded.

// presume judges a report that the checkpointer has made from its map, before it has read its files. The
// report stands, for the anchor alone, only in the ordinary case: the log leads from that anchor through
// the savepoint to the mark's head, and no reset is due. Otherwise the checkpointer is told to find out.
//
// If the anchor then turns out to be damaged, that is as if a scrub had found the damage a little later.
func presume(env *environment, mark *markState, held *checkpoints, log *chainLog, decision Decision, report *CheckpointReport) bool {
	if !mark.recovered() {
		return false
	}
	anchor := mark.Anchor
	ordinary := log.whole(mark) && log.anchor == anchor && len(log.chain) > 0 && decision <= Precaution
	if !held.reported {
		ordinary = log.leadsThrough(anchor, report.Savepoint.Checkpoint(), &mark.Head)
	}
	if !ordinary || anchor.Root != (checksum.Hash{}) && !slices.Contains(report.Held, anchor.Root) {
		env.emit(OpenCheckpoints{})
		return false
	}
	report.Held = []checksum.Hash{report.Held[0], anchor.Root}
	report.Remains = report.Held[1:]
	return true
}

// leadsThrough reports whether complete records lead from a checkpoint, through the entry of another, to a head.
func (l *chainLog) leadsThrough(from, through Checkpoint, head *Entry) bool {
	passed := through == from
	position, hash := head.Position, head.Hash
	for ; position > from.Position; position-- {
		it := l.find(position, hash)
		if it == nil || !it.complete() {
			return false
		}
		passed, hash = passed || position == through.Position && hash == through.Entry, it.Prev
	}
	return passed && hash == from.Entry && head.Position > from.Position
}

// savepoint returns the state from which a load may resume, or zero. A state that has differed again is replayed from the anchor.
func (n *Node) savepoint() Checkpoint {
	if n.confirmer.divergence.reloads > 0 {
		return Checkpoint{}
	}
	return n.log.resumable(n.checkpoints.Savepoint.Checkpoint())
}

// resumable returns a savepoint if it is the anchor or the state of an entry of the chain, and else zero.
// An epoch that goes on from a salvage gives the entries before it other states than they first had.
func (l *chainLog) resumable(savepoint Checkpoint) Checkpoint {
	if savepoint == l.anchor {
		return savepoint
	}
	if savepoint.Position <= l.anchor.Position || !l.has(savepoint.Position, savepoint.Entry) {
		return Checkpoint{}
	}
	for position := savepoint.Position + 1; l.at(position) != nil; position++ {
		if l.at(position).Reset.Salvaged {
			return Checkpoint{}
		}
	}
	return savepoint
}

// sealedLoad says up to which position the states of a load may become savepoints.
type sealedLoad struct {
	load    Nonce
	through uint64
}

// vouched goes by the last seal on this replica's own state, which covers the states before. A
// savepoint beyond its own disk's head would be of no use after a power cut.
func vouched(env *environment, peers *peerTable, state *applier, c *confirmer) sealedLoad {
	if !state.loaded() {
		return sealedLoad{}
	}
	return sealedLoad{state.LoadID, min(c.confirmed.Position, peers.own(env).vote.Head.Position)}
}

// warmPeers returns the peers that take requests and have read all of their states, if this replica has not, and
// they are a majority. Those then set the group's pace, and answer sooner than this replica would.
func warmPeers(env *environment, peers *peerTable, own *applier) Seats {
	if !own.Cold {
		return 0
	}
	warm := peers.live(env) & peers.where(env, func(seat Seat, p *peer) bool { return seat != env.self() && p.status.Accepting && !p.status.Cold })
	if !env.isMajority(warm) {
		return 0
	}
	return warm
}

// Relieved reports whether this replica is cold, and passes its requests on to a majority that is not.
func (n *Node) Relieved() bool { return warmPeers(&n.env, &n.peers, &n.applier) != 0 }
