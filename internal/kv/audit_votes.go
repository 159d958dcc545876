package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A record is dropped for its age only at a time that a majority has voted for, so no one replica's clock or memory can erase it.
//
// Invariant: no seat's vote is ahead of its time, and no record stays that is due by a majority's time.
// Restored: each replica votes whenever the state misrepresents it, or has such a record.

// voteSlack is how far a replica's time may fall behind its vote before it votes again.
const voteSlack = 10_000

// due returns when a record may be dropped. It rounds up, so that a trail needs only 16 rounds of votes while it turns over.
func (row auditRow) due(t *pb.AuditTrail) int64 {
	grain := max(t.KeepMillis/16, minKeepMillis)
	return (max(row.latest, 0)+t.KeepMillis)/grain*grain + grain
}

// votes returns a time for each seat, and the latest that a majority has reached.
func (a *auditor) votes() (bySeat []int64, agreed int64) {
	bySeat = make([]int64, protocol.MaxSeats)
	copy(bySeat, a.trails().Votes)
	var cast []int64
	for seat := range a.members().Seats().Each() {
		cast = append(cast, bySeat[seat])
	}
	slices.Sort(cast)
	if spare := len(cast) - a.members().Majority(); spare >= 0 {
		agreed = cast[spare]
	}
	return bySeat, agreed
}

// appendVote adds a seat's vote to a batch's data, if one is needed. It is a label with no request.
func (a *auditor) appendVote(data []byte, seat int) []byte {
	label := a.now()
	if label == nil || !a.isMember(seat) {
		return data
	}
	votes, agreed := a.votes()
	now := label.Earliest()
	needed := votes[seat] > now+voteSlack
	for _, t := range a.trails().Trails {
		if t.UnsureIndex != 0 {
			needed, label.Index = true, uint64(a.meta.index)
		}
		a.each(t, 0, func(oldest auditRow) bool {
			due := oldest.due(t)
			needed = needed || t.Bytes > t.MaxBytes || due <= now && (votes[seat] < due || due <= agreed)
			return false
		})
	}
	if !needed {
		return data
	}
	return ByOperator.Append(data, WithLabel(nil, label))
}

// closeGap ends the time of the writes that overtook a trail's start, at a vote that was timed after they had applied.
// An index that is corrupt, and too high, takes the next vote that has one.
func (a *auditor) closeGap(t *pb.AuditTrail) {
	if t.UnsureIndex != 0 && a.label.Index != 0 && (a.label.Index >= t.UnsureIndex || t.UnsureIndex > uint64(a.meta.index)) {
		a.append(t, nil, between(pb.AuditKind_AUDIT_KIND_UNAUDITED, t.UnsureMillis, a.label.Latest()))
		t.UnsureIndex, t.UnsureMillis = 0, 0
	}
}

func (a *auditor) countVote(seat int) {
	if a.label == nil || !a.isMember(seat) || len(a.trails().Trails) == 0 {
		return
	}
	a.loaded.Votes, _ = a.votes()
	a.loaded.Votes[seat] = a.label.Earliest()
	_, agreed := a.votes()
	a.aside(maxTrails, func() {
		for _, t := range a.loaded.Trails {
			if a.closeGap(t); a.store.Work() < a.limits.sliceWork() {
				a.trim(t, agreed)
			}
		}
		a.save()
	})
}
