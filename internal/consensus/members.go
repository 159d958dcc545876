package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Membership stays out of the log, since a log can be lost or go back in time. The group's authority signs numbered
// manifests, and the node is handed a [Signer] for the latest. A ballot names its manifest, ranks by that first, and
// counts that manifest's voting seats. So a change of members is an election, in the same epoch.
//
// That election finds every committed entry, because a manifest changes one vote at most, and is signed only once an
// entry of its predecessor has been sealed. A new member begins as a standby, which follows the log and
// is admitted to the roster like any other replica, but is in no count.

// obey takes up a later manifest. This replica then hears only those that obey it too.
func (n *Node) obey(signer *Signer) {
	if signer == nil || !signer.Supersedes(n.env.Signer) {
		return
	}
	n.peers.forget(n.env.everyone().Without(n.env.self()) &^ signer.Members().Everyone())
	n.env.setSigner(signer)
	n.leader.suspect()
	n.leadership.onNewBallot()
}

func (env *environment) setSigner(signer *Signer) {
	env.Signer = signer
	env.notify(NoticeManifest, "%v", env.members())
}

// everyone returns the voting seats and the standbys.
func (env *environment) everyone() Seats { return env.members().Everyone() }

// current reports whether a ballot is of the manifest that this replica obeys.
func (env *environment) current(b Ballot) bool { return b.Manifest == env.members().Manifest() }

// oldDisks is [Config.OldDisks] for the present size of the group.
func (env *environment) oldDisks() int { return min(env.OldDisks, env.members().Minority()) }

// mayBeOutgrown reports whether all the voting seats could be a minority of a later manifest's. Old disks that have
// the keys on them too would then pass a roll call by themselves, so after a boot they wait to be offered that manifest.
func (env *environment) mayBeOutgrown() bool {
	return env.members().Size() <= Founding(MaxSeats).Minority()
}

// previousMembers returns those of the manifest before this one, or the founders.
func (env *environment) previousMembers() Membership {
	previous, _ := env.Signer.MembersOf(Ballot{Manifest: max(env.members().Manifest(), 1) - 1})
	return previous
}

// oldDisksToHideAnyWrite also counts by the previous manifest, while a write may be on a majority of that one only.
func oldDisksToHideAnyWrite(members, previous Membership, group []Report) int {
	under := func(m Membership) int {
		var theirs [MaxSeats]Report
		for seat := range (m.Seats() & members.Seats()).Each() {
			theirs[seat] = group[seat]
		}
		c := takeCensus(theirs[:])
		return c.oldDisksToHideWrite(m)
	}
	if hasBegun(members, group) {
		return under(members)
	}
	return min(under(members), under(previous))
}

// hasBegun reports whether a present log has an entry of this manifest, and so all earlier writes.
func hasBegun(members Membership, group []Report) bool {
	return slices.ContainsFunc(group, func(r Report) bool { return r.sound(false) && r.Head.Ballot.Manifest == members.Manifest() })
}

// lastBallot returns the ballot that the next must follow. A later manifest outranks any era, so an earlier manifest
// may have had a higher era than the highest ballot. That era is then taken, or an epoch could fall.
func (n *Node) lastBallot() Ballot {
	env := &n.env
	last := n.confirmer.highestBallot(env, &n.mark)
	if last.Manifest == 0 {
		return last
	}
	for seat := range n.peers.present(env).Each() {
		status := &n.peers.seats[seat].status
		if era := timeline.Era(status.Tip.Epoch); era > last.Era && env.validEntry(&status.Tip) {
			last.Era = era
		}
		if era := timeline.Era(status.Seal.Epoch); era > last.Era && env.validSeal(&status.Seal) {
			last.Era = era
		}
	}
	return last
}

// lacksManifest reports whether a disk has been written under a later manifest than this replica knows.
// It would take its own mark and log for corrupt.
func lacksManifest(env *environment, mark *Mark, entries []Entry) bool {
	known := env.members().Manifest()
	return mark.Promise.Ballot.Manifest > known && env.Signer.Owns(mark) ||
		slices.ContainsFunc(entries, func(e Entry) bool { return e.Certificate.Ballot.Manifest > known })
}

// provesLaterManifest reports whether this replica has stored an entry under a manifest that it now lacks. Its members are then
// known to be out of date, however many of them it hears. Corruption gives no entry its hash, and nothing signs without the manifest's keys.
func provesLaterManifest(env *environment, mark *Mark) bool {
	head := &mark.Head
	return head.Certificate.Ballot.Manifest > env.members().Manifest() && head.Signature != Signature{} && head.Hashed() && env.Signer.Owns(mark)
}

// forget clears the rows of some seats, so that a seat's next holder inherits nothing.
func (t *peerTable) forget(seats Seats) {
	fresh := newPeerTable()
	for seat := range seats.Each() {
		t.seats[seat] = fresh.seats[seat]
	}
}

// standbys returns those that are live.
func (t *peerTable) standbys(env *environment) Seats {
	return t.among(env.everyone()&^env.all(), func(_ Seat, p *peer) bool { return p.silence < leaderTimeout && p.age < peerTimeout })
}

// checkedStandbys returns those that are present, and know what their disks hold.
func (t *peerTable) checkedStandbys(env *environment) Seats {
	return t.among(env.everyone()&^env.all(), func(_ Seat, p *peer) bool { return p.present() && p.status.Finished() })
}

// neededStandbys returns those that may have the only whole state, since nobody has shown one, and they have not said what they hold.
func (t *peerTable) neededStandbys(env *environment, group []Report) Seats {
	checked := t.checkedStandbys(env)
	survivors := t.among(checked, func(_ Seat, p *peer) bool { return new(p.report()).survived() })
	if survivors != 0 || takeCensus(group).survivors > 0 {
		return 0
	}
	return env.everyone() &^ env.all() &^ checked
}

// sources returns the seats that are asked for what this replica lacks. If no election is in sight, a standby
// that knows of a seal beyond the log is among them, since it may have the last copy of an acknowledged write.
func (n *Node) sources() Seats {
	working := n.resets.working(&n.env, &n.peers)
	if n.resets.decision == Elect {
		return working
	}
	tip := n.log.tip().Point()
	ahead := n.peers.among(n.peers.checkedStandbys(&n.env), func(_ Seat, p *peer) bool {
		return p.status.Seal.Above(tip) || p.status.Offer.Above(tip)
	})
	return (working | ahead) &^ n.drained()
}
