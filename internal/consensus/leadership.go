package consensus

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// leadership is this replica's own part in the promised ballot, or in the next. A higher promise clears it.
//
// Invariant: token is this seat's signature on the last entry that it made in its ballot, and
// is never on disk. So there is no role that corruption could set: a replica that restarts, or
// whose log changes under it, has no valid token, and is simply not the leader any more.
// Restored: the timers are clamped, and the pre-votes are verified at each step.
type leadership struct {
	// token is on the ballot alone while this replica is a candidate.
	token Signature
	// idle is the time since the last progress, and lonely the time without a majority of live voters.
	idle, lonely ticks
	preVoting
	pacing
	founding
}

// preVoting is the part of the leadership that requests pre-votes, and grants one.
type preVoting struct {
	// eligible is how long this replica could have requested pre-votes, and backoff how long
	// it leaves that to others after it has stepped down.
	eligible, backoff ticks
	// request has the ballot that it asks pre-votes for, and those that it has received.
	request Certificate
	// chosen is the one ballot that it grants a pre-vote to, until chosenTimer runs out. So two
	// replicas that ask at the same moment do not both get a certificate.
	chosen      Ballot
	chosenTimer ticks
}

// founding is the part of the leadership that only the candidate of a reset or a roll call uses.
type founding struct {
	// witnesses are the incarnations whose reports the ballot rests on.
	witnesses Roster
	// stoodWith is the candidate's tip when the ballot was certified.
	stoodWith Point
	// salvaging is the root of a damaged checkpoint that is being put together, and salvaged the
	// checkpoint that the new epoch is to start from. preparing is how long that has taken.
	salvaging checksum.Hash
	salvaged  Checkpoint
	preparing ticks
}

func (l *leadership) hasToken() bool { return l.token != Signature{} }

func (l *leadership) holdsToken(env *environment, mark *markState, at Point) bool {
	return l.hasToken() && at.Ballot == mark.promised() && env.Signer.VerifiesLeaderToken(at, l.token)
}

func (l *leadership) isCandidate(env *environment, mark *markState) bool {
	return l.holdsToken(env, mark, Point{Ballot: mark.promised()})
}

func (l *leadership) isLeader(env *environment, mark *markState, log *chainLog) bool {
	return l.hasToken() && l.holdsToken(env, mark, log.tip().Point())
}

// onNewBallot ends any candidacy or leadership, since a higher ballot has been promised.
func (l *leadership) onNewBallot() { *l = leadership{} }

func (l *leadership) stepDown() { *l = leadership{preVoting: preVoting{backoff: progressTimeout}} }

// madeProgress restarts the time that a candidate has to win, or a leader to commit.
func (l *leadership) madeProgress() { l.idle = 0 }

// onAppended moves the token to the leader's newest entry, which the next entry must follow.
func (l *leadership) onAppended(env *environment, e *Entry) {
	l.token = env.Signer.LeaderToken(e.Point())
}

// requestPreVotes names the ballot that this replica asks pre-votes for, once its turn has come.
func (l *leadership) requestPreVotes(env *environment, ballot Ballot, turn ticks, ticked bool) {
	if ticked {
		l.eligible.up()
	}
	ballot.Nonce = l.request.Ballot.Nonce
	switch {
	case l.eligible < turn:
		l.request = Certificate{}
	case ballot != l.request.Ballot && (ticked || ballot.Round > 0): // a new era takes a fresh reading of the clock
		ballot.Nonce = env.nonce()
		l.request = Certificate{Ballot: ballot}
	}
}

func (l *leadership) withdrawRequest() { l.eligible, l.request = 0, Certificate{} }

func (l *leadership) onPreVote(from Seat, preVote Signature) { l.request.Signatures[from] = preVote }

// choose picks the ballot that gets this replica's pre-vote: that of the first live seat whose
// request is acceptable. It returns that seat if the choice is new, so that the seat can be told.
func (l *leadership) choose(env *environment, peers *peerTable, acceptable func(Ballot) bool) (tell Seats) {
	live := peers.live(env)
	for seat := range env.seats() {
		ballot := peers.seats[seat].status.PreVoteRequest
		if seat == env.self() {
			ballot = l.request.Ballot
		}
		if asks := ballot.Seat == seat && live.Has(seat); l.chosenTimer == 0 && asks && acceptable(ballot) {
			if l.chosen != ballot {
				tell = 1 << seat
			}
			l.chosen, l.chosenTimer = ballot, candidateStagger+1
		}
	}
	return tell
}

// preVoteFor returns this replica's pre-vote for a seat's request, or zero.
func (l *leadership) preVoteFor(env *environment, seat Seat, acceptable func(Ballot) bool) Signature {
	if l.chosen.Seat == seat && l.chosenTimer > 0 && acceptable(l.chosen) {
		return env.Signer.PreVote(l.chosen)
	}
	return Signature{}
}

// becomeCandidate takes the token of a ballot of this replica's own, which it has just promised.
func (l *leadership) becomeCandidate(env *environment, ballot Ballot, witnesses Roster, tip Point) {
	l.token, l.witnesses, l.stoodWith = env.Signer.LeaderToken(Point{Ballot: ballot}), witnesses, tip
}

func (l *leadership) tick(env *environment, mark *markState) {
	l.backoff.down(progressTimeout)
	l.chosenTimer.down(candidateStagger + 1)
	if !l.isCandidate(env, mark) {
		l.founding = founding{} // or the checkpointer would go on salvaging
	}
}

// tickCandidate returns a reason to step down, if there is one.
func (l *leadership) tickCandidate(mark *markState) string {
	l.idle.up()
	if l.idle > progressTimeout || mark.stalled() {
		return "it could not win"
	}
	return ""
}

// tickLeader returns a reason to step down, if there is one. A leader that does not work ends its own
// leadership, so that the followers need only watch for its heartbeats.
func (l *leadership) tickLeader(env *environment, peers *peerTable, mark *markState, log *chainLog, seals *confirmer, votes voteCounter) string {
	tip := log.tip()
	l.idle.up()
	l.lonely.up()
	if log.committed() == tip.Point() {
		l.idle = 0
	}

	followers, timeout := votes.voters(func(*Vote) bool { return true }), progressTimeout
	// Not log.committed(), which is zero whenever the log has been trimmed up to the commit point.
	if log.commit.Ballot != mark.promised() && tip.Founders != 0 {
		// Founders may have the whole state to fetch before their votes can count.
		if founders := followingFounders(env, peers, mark, tip); peers.mayGetNotes(env, founders, tip) {
			followers |= founders
		}
		timeout = maxTicks - 1
	}
	if env.isMajority(followers & peers.live(env)) {
		l.lonely = 0
	}
	diverged := peers.where(env, func(seat Seat, p *peer) bool { return log.divergesFrom(p.vote.Head) && peers.vote(env, seat) != nil })

	switch {
	case !votes.selfFit || mark.stalled():
		return "it is not fit"
	case l.lonely > leaderTimeout:
		return "it reaches no majority of voters"
	case l.idle > timeout:
		return "nothing commits"
	case diverged != 0 || log.best() != tip || seals.ahead.Above(tip.Point()):
		return "its log is not the latest"
	}
	return ""
}

// followingFounders returns the founders that still follow the leader. An alarm does not count
// against a founder that lacks the new epoch's log, since the new epoch is the answer to that alarm.
func followingFounders(env *environment, peers *peerTable, mark *markState, tip *Entry) Seats {
	return tip.Founders & peers.where(env, func(seat Seat, p *peer) bool {
		follows := p.vote.Promise == mark.promised() && p.vote.Incarnation == tip.Roster[seat]
		return follows && (!p.status.Alarm || p.status.Tip.Epoch < tip.Epoch)
	})
}

// founders returns the seats that a reset would fill, and whether a majority of all seats is among
// them and has promised. An incarnation that is younger than the ballot does not know whether its
// predecessor promised a higher ballot. So it is no founder, and waits to be admitted.
func (l *leadership) founders(env *environment, peers *peerTable, mark *markState) (founders Seats, enough bool) {
	founders = peers.present(env) & peers.where(env, func(seat Seat, p *peer) bool {
		return p.status.Incarnation == l.witnesses[seat] && p.status.Condition != Starting
	})
	promised := founders & peers.where(env, func(seat Seat, p *peer) bool {
		return p.vote.Promise == mark.promised() && peers.vote(env, seat) != nil && p.status.Head == p.vote.Head
	})
	return founders, env.isMajority(promised)
}

// salvageCheckpoint starts the new epoch from a checkpoint. If that is damaged, the checkpointer puts together what is left.
func (l *leadership) salvageCheckpoint(held *checkpoints, c Checkpoint) {
	l.salvaged = c
	if !held.holds(c) {
		l.salvaging, l.salvaged.Root = c.Root, held.remains(c).Salvaged
	}
}

// salvageMemory starts the new epoch from the state in memory, and has that state saved.
func (l *leadership) salvageMemory(env *environment, held *checkpoints, state AppliedState) {
	l.salvaged = state.Checkpoint()
	if !env.clock.sanePoint(state.Point) {
		l.salvaged.Position, l.salvaged.Entry = 0, state.Root
	}
	if !held.holds(l.salvaged) && !held.Busy && env.beat%salvageInterval == 0 {
		env.emit(Save{})
	}
}

// awaitSalvage keeps a reset's candidate from timing out while its checkpoint is being made.
func (l *leadership) awaitSalvage(held *checkpoints) {
	l.preparing.up()
	if held.Busy && !held.saveStalled() || l.preparing < salvageTimeout {
		l.madeProgress()
	}
}
