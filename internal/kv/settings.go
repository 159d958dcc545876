package kv

import (
	"bytes"
	"cmp"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Settings are the limits that an operator chooses. They decide outcomes, so a
// replica's configuration must not reach Apply: the log would replay differently
// after an edit. The group's are in the state, and each replica only votes for
// its own. A zero field stands for the one in Limits.
//
// Invariant: the group's settings are those that a majority is configured with,
// if there are such, and a seat has a vote on record only while it wants others, or if it voted in a new group.
// Restored: each replica votes whenever the state misrepresents it.
type Settings struct {
	QuotaBytes, HistoryBytes int64
}

func (tx *transaction) orDefaults(s Settings) Settings {
	return Settings{cmp.Or(s.QuotaBytes, tx.limits.QuotaBytes), cmp.Or(s.HistoryBytes, tx.limits.HistoryBytes)}
}

// settings are the group's.
func (tx *transaction) settings() Settings { return tx.orDefaults(tx.meta.settings) }

func (s Settings) encode() []byte { return AppendNumbers(nil, s.QuotaBytes, s.HistoryBytes) }

// groupKeeper owns what operators tell the group: the votes for settings, the next manifest (members.go) and the revocations (revocations.go).
type groupKeeper struct{ *transaction }

func (k *groupKeeper) clearProposals() { k.drop(proposals.all()) }

// propose is as [Machine.Propose], without the vote on audit records.
func (k *groupKeeper) propose(seat int, own Settings) (data []byte, group Settings, agreed bool) {
	own, group = k.orDefaults(own), k.settings()
	recorded, found := k.store.Get(k.key(proposals, nil, int64(seat)))
	if !found {
		recorded = group.encode()
	}
	// In a new group the others wait to hear whether this seat is content, or only slow.
	asked := !found && k.meta.isNew() && k.voters(nil) != 0
	// The votes on record become a majority if enough others leave the group.
	asked = asked || found && k.members().IsMajority(k.voters(recorded))
	if proposal := own.encode(); (asked || !bytes.Equal(recorded, proposal)) && k.isMember(seat) {
		if k.meta.isNew() && k.meta.index > 1 {
			proposal = AppendNumbers(proposal, 1)
		}
		data = ByOperator.Append(nil, proposal)
	}
	return data, group, own == group
}

// isNew is as [Machine.IsNew].
func (t *meta) isNew() bool {
	unwritten := t.index == 1 || t.index == t.rollCalls.end && t.chain == 0 && t.compacted < 0
	return unwritten && t.settings == Settings{}
}

// voters returns the seats that have this vote on record, or with nil any vote.
func (k *groupKeeper) voters(vote []byte) (voters protocol.Seats) {
	for seat := range k.members().Seats().Each() {
		if recorded, found := k.store.Get(k.key(proposals, nil, int64(seat))); found && (vote == nil || bytes.Equal(recorded, vote)) {
			voters = voters.With(seat)
		}
	}
	return voters
}

// countProposal records a seat's vote, and adopts what a majority has now voted for.
func (k *groupKeeper) countProposal(encoded []byte, seat int) {
	in := Reader{Rest: encoded}
	proposal := Settings{in.Number(), in.Number()}
	if proposal.QuotaBytes <= 0 || proposal.HistoryBytes <= 0 || !k.isMember(seat) {
		return
	}
	// After a roll call, a new group's vote has a third number. Logs of format 4 have none, and must replay as they did.
	if kept := k.meta.isNew() && (k.meta.index == 1 || in.More()); proposal == k.settings() && !kept {
		k.store.Delete(k.key(proposals, nil, int64(seat)))
		return
	}
	encoded = proposal.encode()
	k.store.Put(k.key(proposals, nil, int64(seat)), encoded)
	if k.members().IsMajority(k.voters(encoded)) {
		k.meta.settings = proposal
		k.clearProposals()
	}
}
