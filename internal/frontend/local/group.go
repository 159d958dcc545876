package local

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// This file is the rest of [backend.Backend]: what the APIs may ask of a replica besides Submit.

// Follow implements [backend.Backend].
func (b *Backend) Follow(follow func([]byte)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.followers = append(slices.Clip(b.followers), follow)
}

// Present implements [backend.Backend].
func (b *Backend) Present(data []byte) {
	var presented protocol.Presented
	if protocol.Decode(data, &presented.Seal) == nil {
		b.host.Offer(presented)
	}
}

// Compare implements [backend.Backend].
func (b *Backend) Compare(shown, later []byte) backend.Kinship {
	signer := b.config.Signer()
	var before, after protocol.Seal
	switch {
	case protocol.Decode(shown, &before) != nil || protocol.Decode(later, &after) != nil,
		before.Epoch != after.Epoch || !signer.HasLatestSecret(before.Ballot) || !signer.Seals(&before) || !signer.Seals(&after):
		return backend.Unrelated
	case before.Above(after.Point):
		return backend.WentBack
	case before.Ballot == after.Ballot: // which has one chain of entries
		return backend.Follows
	}
	return backend.LogDecides
}

// Seal implements [backend.Backend].
func (b *Backend) Seal(epoch, index uint64) []byte {
	if seal := b.seal.Load(); seal != nil && seal.state.Epoch == epoch && seal.state.Index >= index {
		return seal.bytes
	}
	return nil
}

// Ready implements [backend.Backend].
func (b *Backend) Ready() error {
	if err := b.groupReady(b.host.View()); err != nil {
		return err
	}
	return b.controller.Ready()
}

func (b *Backend) groupReady(view *consensus.View) error {
	switch {
	case view.State == consensus.StateDoubt:
		return fmt.Errorf("in doubt: a confirmed write may be only on replicas that are absent; waiting for %v; %s", view.Absent, view.WaysOutOfDoubt())
	case view.State == consensus.StateIsolated:
		return fmt.Errorf("isolated: no majority is within reach; %v cannot be heard", view.Absent)
	case b.stalled(view):
		return fmt.Errorf("the disks of %v are full or failing, so no majority can write", view.Stalled)
	case view.Leader == protocol.Ballot{} && view.Ahead&view.Willing != 0 && (view.State == consensus.StateElecting || view.State == consensus.StateRepairing):
		// Cut forwards requests to these peers, which hear a leader.
	case view.State == consensus.StateStarting && b.config.Manifest().Membership().IsMajority(view.Led):
		// Likewise, while this replica reads its disk.
	case view.Leader == protocol.Ballot{} || view.State == consensus.StateResetting:
		return fmt.Errorf("%s: there is no leader", view.State)
	case !b.config.Manifest().Membership().IsMajority(view.Willing):
		return fmt.Errorf("%s: no majority has caught up yet", view.State)
	}
	return nil
}

var _ backend.Patient = (*Backend)(nil)

// slowElection is how much longer than usual an election takes among replicas that are short of processor time.
const slowElection = 3 * time.Second

// Grace implements [backend.Patient]. A replica that hears a majority, of whom none could serve either, keeps its clients through
// a slow election. Their handshakes elsewhere would starve the voters into another one.
func (b *Backend) Grace() time.Duration {
	view, members := b.host.View(), b.config.Manifest().Membership()
	switch view.State {
	case consensus.StateElecting, consensus.StateCatchingUp, consensus.StateServing:
		if members.SparesMajority(view.Absent|view.Stalled) && !members.IsMajority(view.Led) {
			return slowElection
		}
	default:
	}
	return 0
}

// stalled reports whether full or failing disks are the reason that there is no leader.
func (b *Backend) stalled(view *consensus.View) bool {
	return view.Leader == protocol.Ballot{} && view.Stalled != 0 && !b.config.Manifest().Membership().SparesMajority(view.Stalled|view.Absent)
}

// Manifest implements [backend.Backend].
func (b *Backend) Manifest() int { return b.config.Manifest().Number() }

// Group implements [backend.Backend].
func (b *Backend) Group() backend.Group {
	c := b.config
	group := backend.Group{ID: c.GroupID(), Site: c.SiteID(), Self: c.Seat, Leader: -1, Reserve: c.Succession > 0, Succession: uint32(c.Succession)}
	edition := c.MembersEdition()
	for _, member := range c.Members() {
		group.Members = append(group.Members, backend.Member{
			Seat: int(member.Seat), Name: member.Seat.String(), ClientURL: c.URL(member.Client), PeerURL: "https://" + member.Peer, Standby: member.Standby,
		})
	}
	if edition == c.MembersEdition() && !b.listedAlike(edition, group.Members) {
		group.Members = nil
	}
	if leader := b.host.View().Leader; leader != (protocol.Ballot{}) {
		group.Leader = int(leader.Seat)
	}
	return group
}

// A listing is the checksum of the members, as they were first listed in an edition.
type listing struct {
	edition any
	// If the two differ, the listing itself is damaged, and is made anew.
	sum, again uint64
}

func (b *Backend) listedAlike(edition any, members []backend.Member) bool {
	var sum uint64
	for _, m := range members {
		sum = checksum.OfNumbers(sum, uint64(m.Seat), checksum.OfFlags(m.Standby), checksum.OfBytes([]byte(m.ClientURL)), checksum.OfBytes([]byte(m.PeerURL)))
	}
	if first := b.listed.Load(); first != nil && first.edition == edition && first.sum == first.again {
		return first.sum == sum
	}
	b.listed.Store(&listing{edition, sum, sum})
	return true
}
