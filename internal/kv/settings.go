package kv

import (
	"bytes"
	"cmp"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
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

func (m *Machine) orDefaults(s Settings) Settings {
	return Settings{cmp.Or(s.QuotaBytes, m.limits.QuotaBytes), cmp.Or(s.HistoryBytes, m.limits.HistoryBytes)}
}

// settings are the group's.
func (m *Machine) settings() Settings { return m.orDefaults(m.meta.settings) }

func (s Settings) encode() []byte { return appendNumbers(nil, s.QuotaBytes, s.HistoryBytes) }

// Propose returns the data of a batch by which a seat votes for its own settings,
// or nil if the state says so already. It also returns the group's settings, and
// whether they are the seat's. The store is only read. A vote to drop old audit records goes along.
func (m *Machine) Propose(seat int, own Settings) (data []byte, group Settings, agreed bool) {
	m.begin()
	own, group = m.orDefaults(own), m.settings()
	recorded, found := m.store.Get(m.key(proposals, nil, int64(seat)))
	if !found {
		recorded = group.encode()
	}
	// In a new group the others wait to hear whether this seat is content, or only slow.
	asked := !found && m.IsNew() && m.voters(nil) != 0
	// The votes on record become a majority if enough others leave the group.
	asked = asked || found && m.limits.Members.IsMajority(m.voters(recorded))
	if proposal := own.encode(); (asked || !bytes.Equal(recorded, proposal)) && m.limits.isMember(seat) {
		if m.IsNew() && m.meta.index > 1 {
			proposal = appendNumbers(proposal, 1)
		}
		data = byOperator.append(nil, proposal)
	}
	return m.audit.appendVote(data, seat), group, own == group
}

// IsNew reports whether the group has neither been written to, nor adopted any settings. It may have begun with a roll call's epoch.
func (m *Machine) IsNew() bool {
	unwritten := m.meta.index == 1 || m.meta.index == m.meta.rollCalls.end && m.meta.chain == 0 && m.meta.compacted < 0
	return unwritten && m.meta.settings == Settings{}
}

// Undecided is for after Propose. It reports whether a new group has yet to hear a majority's votes.
func (m *Machine) Undecided() bool { return m.IsNew() && !m.limits.Members.IsMajority(m.voters(nil)) }

// voters returns the seats that have this vote on record, or with nil any vote.
func (m *Machine) voters(vote []byte) (voters protocol.Seats) {
	for seat := range m.limits.Members.Seats().Each() {
		if recorded, found := m.store.Get(m.key(proposals, nil, int64(seat))); found && (vote == nil || bytes.Equal(recorded, vote)) {
			voters = voters.With(seat)
		}
	}
	return voters
}

// countProposal records a seat's vote, and adopts what a majority has now voted for.
func (m *Machine) countProposal(encoded []byte, seat int) {
	in := reader{rest: encoded}
	proposal := Settings{in.number(), in.number()}
	if proposal.QuotaBytes <= 0 || proposal.HistoryBytes <= 0 || !m.limits.isMember(seat) {
		return
	}
	// After a roll call, a new group's vote has a third number. Logs of format 4 have none, and must replay as they did.
	if kept := m.IsNew() && (m.meta.index == 1 || in.more()); proposal == m.settings() && !kept {
		m.store.Delete(m.key(proposals, nil, int64(seat)))
		return
	}
	encoded = proposal.encode()
	m.store.Put(m.key(proposals, nil, int64(seat)), encoded)
	if m.limits.Members.IsMajority(m.voters(encoded)) {
		m.meta.settings = proposal
		m.drop(proposals.all())
	}
}
