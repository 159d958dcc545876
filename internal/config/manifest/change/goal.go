package change

import (
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Goal is what an operator wants. If it has both parts, the new member votes before the old one leaves.
type Goal struct {
	Add    *manifest.Member
	Remove *protocol.Seat
	// Evict asks for a secret that the removed seat has never had.
	Evict bool
	// SecretAfter asks for a secret that is newer than this manifest's.
	SecretAfter *manifest.Manifest
}

// check refuses a goal that cannot be reached from a manifest.
func (g Goal) check(m *manifest.Manifest) error {
	if add := g.Add; add != nil {
		if holder, taken := m.Member(add.Seat); taken && holder.Tenure != add.Tenure {
			return fmt.Errorf("%v is a member already, at %s", add.Seat, holder.Client)
		}
		if m.HasRemoved(add.Seat, add.Tenure) {
			return fmt.Errorf("%v has been removed meanwhile; to give it new keys, run this again", add.Seat)
		}
	} else if g.Remove != nil && m.Membership().Seats().Without(*g.Remove) == 0 {
		return fmt.Errorf("%v is the only voter", *g.Remove)
	}
	return g.checkRemoved(m)
}

// CheckReplacement refuses to replace a member that is unknown, or by one that is not new. It comes before any files are made for the new one.
func (g Goal) CheckReplacement(m *manifest.Manifest, by protocol.Seat) error {
	if g.Remove != nil && *g.Remove == by {
		return fmt.Errorf("%v cannot replace itself; give the new member a free name", by)
	}
	if holder, taken := m.Member(by); g.Remove != nil && taken && !holder.Standby && !m.IsNewest(holder) {
		return fmt.Errorf("%v is a member already; give the new member a free name", by)
	}
	return g.checkRemoved(m)
}

func (g Goal) checkRemoved(m *manifest.Manifest) error {
	if g.Remove != nil {
		if used, _ := m.Past(*g.Remove); !used {
			return fmt.Errorf("the group has never had a member %v", *g.Remove)
		}
	}
	return nil
}

// next returns the manifest that comes one step nearer to the goal, or nil if that has been reached.
func (g Goal) next(m *manifest.Manifest) (*manifest.Manifest, error) {
	if err := g.check(m); err != nil {
		return nil, err
	}
	if g.Add != nil {
		switch member, found := m.Member(g.Add.Seat); {
		case !found:
			return m.Add(*g.Add), nil
		case member.Standby:
			return m.Promote(member.Seat), nil
		}
	}
	if g.Remove != nil {
		_, found := m.Member(*g.Remove)
		if _, knowsSecret := m.Past(*g.Remove); found || g.Evict && knowsSecret {
			return m.Remove(*g.Remove, g.Evict), nil
		}
	}
	if g.SecretAfter != nil && !slices.ContainsFunc(m.Steps[min(g.SecretAfter.Number(), len(m.Steps)):], func(s manifest.Step) bool { return s.NewSecret }) {
		return m.WithNewSecret(), nil
	}
	return nil, nil
}
