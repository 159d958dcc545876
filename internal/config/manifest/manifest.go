// Package manifest says who is in a group. A group begins with the members that `keelhaul init` gave it, which is
// manifest 0. Each change is a further manifest, which the group's authority signs.
//
// Rot cannot forge that signature, so a replica obeys the latest manifest that it has seen, whoever brought it. Each
// manifest has what the entries of all earlier ones need for their verification, so only the latest is kept.
package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Addresses are a replica's three ports, each as host:port.
type Addresses struct {
	Client string `toml:"client"`
	Peer   string `toml:"peer"`
	HTTP   string `toml:"http"`
}

// All returns the addresses in the order of their ports.
func (a Addresses) All() []string { return []string{a.Client, a.Peer, a.HTTP} }

// Tenure tells apart the members that have had one seat. It is random, is in their certificates, and is empty for a founder.
type Tenure string

// Member is one replica of a group.
type Member struct {
	Seat   protocol.Seat
	Tenure Tenure `json:",omitempty"`
	Addresses
	// Standby is set while the member has no vote.
	Standby bool `json:",omitempty"`
}

// Step is what later manifests remember of one.
type Step struct {
	// ID is a hash of the manifest, and so of all before it.
	ID       string
	Voters   protocol.Seats
	Standbys protocol.Seats `json:",omitempty"`
	// Began is the tenure of the member that it added.
	Began Tenure `json:",omitempty"`
	// NewSecret is set if it replaced the group's secret.
	NewSecret bool `json:",omitempty"`
}

// Manifest is never changed once it has been made.
type Manifest struct {
	Group    string
	Founders int
	// Members are in the order of their seats.
	Members []Member
	// Steps has a step for each manifest from the first to this one.
	Steps []Step
	// Epoch is the group's when the manifest was proposed.
	Epoch uint64 `json:",omitempty"`
	// Fingerprint is that of the secrets.
	Fingerprint string `json:",omitempty"`

	// public is the signed text. secrets has the secret of each step that has a new one, or nothing if they were withheld.
	public, secrets []byte
}

// Number counts the changes since the founding.
func (m *Manifest) Number() int { return len(m.Steps) }

// step returns the step that led to a manifest.
func (m *Manifest) step(number int) Step {
	if number == 0 {
		return Step{Voters: protocol.Founding(m.Founders).Seats()}
	}
	return m.Steps[number-1]
}

func (m *Manifest) last() Step { return m.step(m.Number()) }

// Compare orders manifests by their numbers. Two of one number take two operators, and an epoch that has lost
// the record of the first. The group has gone on with the second, and under the first its log would not verify.
func (m *Manifest) Compare(other *Manifest) int {
	return cmp.Or(cmp.Compare(m.Number(), other.Number()), cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.last().ID, other.last().ID))
}

// Follows reports whether a manifest comes straight after another.
func (m *Manifest) Follows(other *Manifest) bool {
	return m.Number() == other.Number()+1 && m.step(other.Number()) == other.last()
}

// Membership returns the seats, for questions of quorum.
func (m *Manifest) Membership() protocol.Membership {
	return protocol.NewMembership(uint16(m.Number()), m.last().Voters, m.last().Standbys)
}

// Member returns the member that has a seat.
func (m *Manifest) Member(seat protocol.Seat) (Member, bool) {
	for _, member := range m.Members {
		if member.Seat == seat {
			return member, true
		}
	}
	return Member{}, false
}

// Lists reports whether a tenure has its seat.
func (m *Manifest) Lists(seat protocol.Seat, tenure Tenure) bool {
	member, found := m.Member(seat)
	return found && member.Tenure == tenure
}

// HasRemoved reports whether a tenure has had its seat, and has lost it. It never gets it back.
func (m *Manifest) HasRemoved(seat protocol.Seat, tenure Tenure) bool {
	began := tenure == "" || slices.ContainsFunc(m.Steps, func(s Step) bool { return s.Began == tenure })
	return began && !m.Lists(seat, tenure)
}

// IsNewest reports whether a member is the last that was added.
func (m *Manifest) IsNewest(member Member) bool {
	for _, step := range slices.Backward(m.Steps) {
		if step.Began != "" {
			return step.Began == member.Tenure
		}
	}
	return false
}

// Past reports whether anybody has ever had a seat, and whether somebody has had it under the present secret.
func (m *Manifest) Past(seat protocol.Seat) (used, knowsSecret bool) {
	knowsSecret = true
	for number := m.Number(); number >= 0; number-- {
		step := m.step(number)
		if (step.Voters | step.Standbys).Has(seat) {
			return true, knowsSecret
		}
		knowsSecret = knowsSecret && !step.NewSecret
	}
	return false, false
}

// Each of the next four returns the manifest that follows, unsigned. None changes more than one vote,
// so any majority of one manifest shares a seat with any majority of the next.

// Add gives a free seat to a standby.
func (m *Manifest) Add(member Member) *Manifest {
	member.Standby = true
	return m.next(append(m.without(member.Seat), member), Step{Began: member.Tenure})
}

// Promote gives a standby its vote.
func (m *Manifest) Promote(seat protocol.Seat) *Manifest {
	member, _ := m.Member(seat)
	member.Standby = false
	return m.next(append(m.without(seat), member), Step{})
}

// Remove frees a seat, if it is not free already.
func (m *Manifest) Remove(seat protocol.Seat, newSecret bool) *Manifest {
	return m.next(m.without(seat), Step{NewSecret: newSecret})
}

// WithNewSecret keeps the members.
func (m *Manifest) WithNewSecret() *Manifest {
	return m.next(slices.Clone(m.Members), Step{NewSecret: true})
}

func (m *Manifest) without(seat protocol.Seat) []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.Seat == seat })
}

func (m *Manifest) next(members []Member, step Step) *Manifest {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Seat, b.Seat) })
	for _, member := range members {
		if member.Standby {
			step.Standbys = step.Standbys.With(member.Seat)
		} else {
			step.Voters = step.Voters.With(member.Seat)
		}
	}
	step.ID = fingerprint(asJSON([]any{m.Group, m.last().ID, members, step}))
	return &Manifest{Group: m.Group, Founders: m.Founders, Members: members, Steps: append(slices.Clip(m.Steps), step)}
}

// Signer returns a seat's signer under this manifest, given the secret with which the group was founded.
func (m *Manifest) Signer(firstSecret []byte, seat protocol.Seat) *protocol.Signer {
	changes, secrets := make([]protocol.Change, len(m.Steps)), m.secrets
	for i, step := range m.Steps {
		changes[i] = protocol.Change{ID: step.ID, Voters: step.Voters, Standbys: step.Standbys}
		if step.NewSecret && len(secrets) >= secretBytes {
			changes[i].Secret, secrets = secrets[:secretBytes], secrets[secretBytes:]
		}
	}
	return protocol.NewSigner(firstSecret, m.Founders, seat, changes...)
}

// Secret returns the group's present secret, given that with which it was founded.
func (m *Manifest) Secret(first []byte) []byte {
	if len(m.secrets) < secretBytes {
		return first
	}
	return m.secrets[len(m.secrets)-secretBytes:]
}

func fingerprint(of []byte) string {
	sum := sha256.Sum256(of)
	return hex.EncodeToString(sum[:16])
}

func asJSON(value any) []byte {
	text, _ := json.Marshal(value) // these types cannot fail
	return text
}
