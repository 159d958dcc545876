package consensus

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// peerTable is the failure detector, and what each seat last said. A replica has a row for itself too.
//
// Invariant: a seat is silent unless it has echoed a recent beat.
// Restored: silence only grows between echoes, and any echo zeroes it. From any
// value, even 2^32-1, a dead peer is suspected within leaderTimeout, and a live peer is
// trusted when next heard. Everything else here is overwritten by the next status,
// within statusInterval. No replica's counter is ever compared with another's.
type peerTable struct {
	seats [MaxSeats]peer
	// ownVote is the signature of this replica's latest vote, so that an older vote cannot pass for it.
	ownVote Signature
}

type peer struct {
	// silence is the time since the peer last echoed a recent beat, and delay is how old that beat was.
	silence, delay ticks
	// echoAge is how old that beat is now. While the peer is napping its silence stands still, and this does not.
	echoAge ticks
	napping bool
	// echo is the last beat that the peer echoed too late to count, and sinceLate how long ago that echo first came.
	echo      uint64
	sinceLate ticks
	// heard is the highest log position that this replica knew of at that moment.
	heard uint64
	// beat and probe are the peer's latest, which this replica echoes.
	beat  uint64
	probe Nonce
	// owed is set when the peer should get a heartbeat at the end of this step.
	owed bool

	vote   Vote
	status Status
	// age is the time since this replica sent the beat that the status echoed.
	age ticks
	// latest is the last state that the peer confirmed, latestAge ticks ago.
	latest    AppliedState
	latestAge ticks
}

// promising reports whether the peer has yet to get its latest promise onto its disk.
func (p *peer) promising() bool { return p.vote.Promise != p.status.Promised }

// late reports whether the peer's last echo came too late to count. The round trip is the same from either
// end, so the peer ignores this replica's heartbeats too.
func (p *peer) late() bool { return p.sinceLate < p.silence }

func newPeerTable() (t peerTable) {
	for seat := range t.seats {
		t.seats[seat] = peer{silence: maxTicks, echoAge: maxTicks, sinceLate: maxTicks, age: maxTicks}
	}
	return t
}

func (t *peerTable) own(env *environment) *peer { return &t.seats[env.self()] }

// where returns the voting seats for which the test holds.
func (t *peerTable) where(env *environment, test func(Seat, *peer) bool) Seats {
	return t.among(env.all(), test)
}

func (t *peerTable) among(some Seats, test func(Seat, *peer) bool) (seats Seats) {
	for seat := range some.Each() {
		if test(seat, &t.seats[seat]) {
			seats = seats.With(seat)
		}
	}
	return seats
}

func (t *peerTable) tick(env *environment, napping Seats) {
	for seat := range env.everyone().Each() {
		p := &t.seats[seat]
		if p.napping = napping.Has(seat); !p.napping {
			p.silence.up()
			p.latestAge.up()
		}
		p.sinceLate.up()
		p.age.up()
		p.echoAge.up()
	}
	own := t.own(env)
	own.silence, own.age, own.echoAge = 0, 0, 0
}

// live returns the seats that answer promptly enough to take part in an election.
func (t *peerTable) live(env *environment) Seats {
	return t.where(env, func(_ Seat, p *peer) bool { return p.silence < leaderTimeout })
}

// present returns the seats whose status is recent enough to reason from.
func (t *peerTable) present(env *environment) Seats {
	return t.where(env, func(_ Seat, p *peer) bool { return p.present() })
}

func (p *peer) present() bool { return p.age < 2*peerTimeout && p.silence < peerTimeout }

// silent returns the seats that have missed a few beats, though they may still be live.
func (t *peerTable) silent(env *environment) Seats {
	return t.where(env, func(_ Seat, p *peer) bool { return p.silence > batchGrace })
}

// newsAge is the age of the newest beat that a majority has echoed.
func (t *peerTable) newsAge(env *environment) uint64 {
	return uint64(t.ofMajority(env, func(p *peer) ticks { return p.echoAge }))
}

// ofMajority returns the least time that a majority's times are within. This replica's own counts as zero.
func (t *peerTable) ofMajority(env *environment, timeOf func(*peer) ticks) ticks {
	times := make([]ticks, 1, MaxSeats)
	if !env.all().Has(env.self()) { // a standby is part of no majority
		times = times[:0]
	}
	for seat := range env.others(env.all()) {
		times = append(times, timeOf(&t.seats[seat]))
	}
	slices.Sort(times)
	return times[env.majority()-1]
}

// reached is the position that a majority of other replicas have lately confirmed, or else all that have confirmed any.
func (t *peerTable) reached(env *environment) uint64 {
	positions := make([]uint64, 0, MaxSeats)
	for seat := range env.others(t.where(env, func(_ Seat, p *peer) bool { return p.latestAge < leaderTimeout })) {
		positions = append(positions, t.seats[seat].latest.Position)
	}
	if len(positions) == 0 {
		return 0
	}
	slices.Sort(positions)
	return positions[max(len(positions)-env.majority(), 0)]
}

// linkDelay is how long the quickest peer takes to echo. A slow peer delays only
// its own echoes, but a queue on this replica's link delays them all.
func (t *peerTable) linkDelay(env *environment) ticks {
	delay := peerTimeout
	for seat := range env.others(t.present(env)) {
		delay = min(delay, t.seats[seat].delay)
	}
	return delay
}

// clocks returns the wall clocks of the other replicas that are present.
func (t *peerTable) clocks(env *environment) []Time {
	clocks := make([]Time, 0, MaxSeats)
	for seat := range env.others(t.present(env)) {
		clocks = append(clocks, t.seats[seat].status.Clock)
	}
	return clocks
}

// backupEra returns the era of the backup that the group is restoring, or zero. Like the
// clock it is the median of what the present replicas say, so they agree on the next era, and a
// corrupt minority cannot move it. A value that could be beyond anybody's horizon is ignored.
func (t *peerTable) backupEra(env *environment, own uint64) uint64 {
	eras := append(make([]uint64, 0, MaxSeats), timeline.Era(own))
	for seat := range env.others(t.present(env)) {
		eras = append(eras, timeline.Era(t.seats[seat].status.BackupEpoch))
	}
	slices.Sort(eras)
	if median := eras[(len(eras)-1)/2]; median < (Built + 99*Year).Seconds() {
		return median
	}
	return 0
}

// vote returns a seat's latest vote, or nil if its signature does not verify.
func (t *peerTable) vote(env *environment, seat Seat) *Vote {
	vote := &t.seats[seat].vote
	if seat == env.self() && vote.Signature != t.ownVote || !env.Signer.VerifiesVote(seat, vote) {
		return nil
	}
	return vote
}

// setOwnVote turns a mark that is now on disk into this replica's vote.
func (t *peerTable) setOwnVote(env *environment, m *Mark) {
	vote := m.Vote()
	if m.Seal.Ballot == vote.Head.Ballot {
		vote.Sealed = m.Seal.Position
	}
	env.Signer.SignVote(&vote)
	t.own(env).vote, t.ownVote = vote, vote.Signature
}

// clearOwnVote leaves this replica without a vote until its next mark is on disk.
func (t *peerTable) clearOwnVote(env *environment) { t.own(env).vote, t.ownVote = Vote{}, Signature{} }

// voteToSend returns the vote for a heartbeat, or the zero vote. It echoes every peer's
// probe, which shows a reader that the vote is fresh. It counts only while this replica is fit.
func (t *peerTable) voteToSend(env *environment, fit bool) (vote Vote) {
	own := t.vote(env, env.self())
	if own == nil {
		return vote
	}
	vote = *own
	vote.Counts = own.Counts && fit
	for seat := range env.others(env.everyone()) {
		vote.Probes[seat] = t.seats[seat].probe
	}
	env.Signer.SignVote(&vote)
	return vote
}

// owe marks seats to be sent a heartbeat at the end of this step, without waiting for a tick.
func (t *peerTable) owe(env *environment, seats Seats) {
	for seat := range env.others(seats) {
		t.seats[seat].owed = true
	}
}

func (t *peerTable) onHeartbeatSent(to Seat) { t.seats[to].owed = false }

// onBeat takes what is to be echoed from any heartbeat, however old. It reports whether the probe is new.
func (t *peerTable) onBeat(from Seat, h *Heartbeat) (newProbe bool) {
	p := &t.seats[from]
	newProbe = h.Probe != p.probe && h.Probe != 0
	p.beat, p.probe = h.Beat, h.Probe
	return newProbe
}

// onEcho takes the vote from a heartbeat that echoes a recent beat.
func (t *peerTable) onEcho(from Seat, vote *Vote, age, delay ticks, bestPosition uint64) {
	p := &t.seats[from]
	p.silence, p.vote, p.heard, p.echoAge, p.delay = 0, *vote, bestPosition, age, delay
}

// onLateEcho notes that the link to a peer works in both directions, though behind a long queue.
func (t *peerTable) onLateEcho(from Seat, echo, delay uint64) {
	if p := &t.seats[from]; echo != p.echo && delay < uint64(slowestReply) {
		p.echo, p.sinceLate = echo, 0
	}
}

// onStatus keeps a status. A new request for pre-votes is answered at once.
func (t *peerTable) onStatus(from Seat, status *Status, age ticks) {
	p := &t.seats[from]
	p.owed = p.owed || status.PreVoteRequest != p.status.PreVoteRequest
	p.status, p.age = *status, age
}

func (t *peerTable) setOwnStatus(env *environment, status *Status) { t.own(env).status = *status }

func (t *peerTable) onConfirmed(from Seat, state AppliedState) {
	t.seats[from].latest, t.seats[from].latestAge = state, 0
}

// onRelayedVotes takes the votes of the seats that are not live. Their signatures are checked when they are counted.
func (t *peerTable) onRelayedVotes(env *environment, votes []RelayedVote) {
	if len(votes) == 0 {
		return
	}
	wanted := (env.all() &^ t.live(env)).Without(env.self())
	for i := range votes {
		if relayed := &votes[i]; wanted.Has(relayed.Seat) {
			t.seats[relayed.Seat].vote = relayed.Vote
		}
	}
}

// liveVotes returns the votes of the other live seats in a ballot, for a peer that cannot hear those seats itself.
func (t *peerTable) liveVotes(env *environment, ballot Ballot) (votes []RelayedVote) {
	inBallot := t.where(env, func(_ Seat, p *peer) bool { return p.vote.Promise == ballot })
	for seat := range env.others(t.live(env) & inBallot) {
		votes = append(votes, RelayedVote{Seat: seat, Vote: t.seats[seat].vote})
	}
	return votes
}

// needIsolated reports whether a majority can serve with the seats that hear no majority, and none can without
// them. After a blackout there are no voters, and the roll call needs each seat's link to be free.
func (t *peerTable) needIsolated(env *environment) bool {
	able := t.where(env, func(_ Seat, p *peer) bool {
		return p.status.Voter && p.status.Accepting && !p.status.Isolated && !p.status.Stalled
	})
	voters := t.where(env, func(_ Seat, p *peer) bool { return p.status.Voter })
	return !env.isMajority(able&t.live(env)) && env.isMajority(voters&t.live(env))
}

// blankMajority reports whether a majority is present that has read its disks and found no marks. A reset must then come.
func (t *peerTable) blankMajority(env *environment) bool {
	blank := t.where(env, func(_ Seat, p *peer) bool { return p.status.Finished() && p.status.Blank() })
	return env.isMajority(blank & t.present(env))
}
