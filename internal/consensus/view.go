package consensus

import (
	"time"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// State is a word for whether a replica serves, or why not.
type State string

// The states, in the order in which a replica gets past them.
const (
	StateStarting   State = "starting"    // it is reading its disk, or listening to the others
	StateIsolated   State = "isolated"    // it hears no majority
	StateDoubt      State = "doubt"       // only an absent replica can say whether a write is missing
	StateResetting  State = "resetting"   // a new epoch is about to open
	StateRepairing  State = "repairing"   // it lacks data that it had, or that the group has
	StateElecting   State = "electing"    // there is no leader
	StateCatchingUp State = "catching-up" // it is replaying the log
	StateJoining    State = "joining"     // it is not a voter yet
	StateStandby    State = "standby"     // it is ready to vote, once a manifest lets it
	StateServing    State = "serving"
)

// View is a replica's own account of itself, for the server around the node and for operators.
type View struct {
	State State
	// Members are those of the manifest that the replica obeys.
	Members Membership
	// Accepting is set while the replica takes requests, if only to delay them.
	Accepting bool
	// Lag is how many entries the replica is behind, if that is its only reason for
	// catching up: it is a voter, and a majority has sealed its state in this ballot.
	Lag uint64
	// Durable is set when the disk has the whole log.
	Durable bool
	// Unordered is set while the replica has a batch for the leader's next entry.
	Unordered bool
	// Tip, Stored and Committed are positions, and Ordered counts the batches in the log.
	Tip, Stored, Committed, Ordered uint64
	// Signed is the position of the last state that the replica has confirmed. Applying is set if it is
	// about to confirm the last entry that it has stored, as soon as the state machine has applied that.
	Signed   uint64
	Applying bool
	// Reached is the position that the others have applied: a majority, or else all that are heard.
	Reached uint64
	// Leader is zero unless a leader has committed an entry of its ballot.
	Leader Ballot
	// Leads is set if that leader is this replica.
	Leads bool
	// Applied is the state machine's state, and Confirmed the latest of its states that a majority has sealed.
	Applied, Confirmed AppliedState
	// ConfirmedBy has the signatures of that seal, so that a reader can tell whether Confirmed has been corrupted since.
	ConfirmedBy Signatures
	// Absent is the seats that the replica does not hear, and in doubt also those whose disks do not work.
	// Willing is the seats that answer promptly and take requests.
	Absent, Willing Seats
	// Impasse is set in doubt.
	Impasse Impasse
	// Led is the willing seats that have a leader.
	Led Seats
	// Stalled is the seats that say that their disks take no writes.
	Stalled Seats
	// Straggling is the seats that keep answering later than a majority does.
	Straggling Seats
	// Ahead is the seats that would each answer a request sooner than this replica: a majority
	// that has applied much more or is warm while it is cold, or those that hear a leader which this replica does not.
	Ahead Seats
	// Front is the peers that have applied as far as Reached, if they are a majority and Confirmed is not that far.
	Front Seats
	// Pending is how many of the replica's own batches have not been applied.
	Pending int
	// Log is how many entries the replica keeps.
	Log int
	// LogFull is set while the leader orders no writes until a majority has saved a checkpoint.
	LogFull bool
	// Size is the bytes in the state, and OthersSize the smallest state that a peer has loaded.
	Size, OthersSize uint64
	// Restoring is set while a restore keeps clients from the keys, even if this replica has not got that far.
	Restoring bool
	// Cold is set while the replica has yet to read some of its state from disk, so that requests may be slow.
	Cold bool
	// Settling is set while a new group has yet to vote on its quota, so that requests should wait.
	Settling bool
	// ResetWaits is set if a majority has lost its marks, and its reset will go on without a replica that has not started by then.
	ResetWaits time.Duration
	// Beat counts the replica's ticks. A majority has been heard since it sent the beat of NewsAge ticks ago.
	Beat, NewsAge uint64
	// Clock is the median of the clocks that the replica hears, and ClockSkew is its own minus that.
	Clock     Time
	ClockSkew time.Duration
	// Earliest and Latest bound the true time, if only a minority of the clocks is wrong. They are zero unless a majority is heard.
	Earliest, Latest Time
}

// View returns how things stand.
func (n *Node) View() View {
	env, peers, log := &n.env, &n.peers, &n.log
	tip, stored, present := log.tip(), peers.own(env).vote.Head, peers.present(env)
	v := View{
		Members: env.members(), Accepting: n.accepting(), Durable: stored == tip.Point(), Unordered: n.inbox.unordered(env, peers, tip),
		Tip: tip.Position, Stored: stored.Position, Committed: log.committed().Position, Reached: peers.reached(env),
		Applied: n.applier.State, Confirmed: n.confirmer.confirmed.AppliedState, ConfirmedBy: n.confirmer.confirmed.Signatures,
		Absent:  env.all() &^ present,
		Willing: peers.live(env) & peers.where(env, func(_ Seat, p *peer) bool { return p.status.Accepting }),
		Stalled: present & peers.where(env, func(_ Seat, p *peer) bool { return p.status.Stalled }),
		Ahead:   seatsAhead(env, peers, &n.mark, &n.leader, &n.applier),
		Pending: len(n.outbox.pending),
		Log:     len(log.chain) + len(log.unlinked),
		Size:    n.applier.Size, Settling: n.applier.Settling, Cold: n.applier.Cold,
		Beat: env.beat, NewsAge: peers.newsAge(env), ResetWaits: n.resets.patience(env, peers),
		Clock: env.clock.unled(env.Lead), ClockSkew: time.UnixMicro(int64(env.clock.own)).Sub(time.UnixMicro(int64(env.clock.median))),
	}
	v.Signed, v.Applying = n.confirmer.latest, n.tentative.applied(&n.applier) < stored.Position && stored.Position <= n.tentative.sent
	if c := &env.clock; c.readings >= env.majority() {
		v.Earliest, v.Latest = v.Clock-min(c.high, v.Clock), v.Clock+c.low
	}
	v.LogFull = v.Accepting && !n.applier.roomInLog(env, log.successor(env, &n.mark, &n.checkpoints))
	if v.Confirmed.Position < v.Reached {
		v.Front = peers.majorityAt(env, v.Reached)
	}
	v.Straggling = n.stragglers.seats(env)
	v.Restoring = restoring(env, peers, &n.applier, v.Willing)
	v.Led = v.Willing & peers.where(env, func(_ Seat, p *peer) bool { return !p.status.Leaderless })
	for _, last := range tip.LastSequence {
		v.Ordered += last
	}
	for seat := range env.others(present) {
		if size := peers.seats[seat].status.Size; size != 0 && (v.OthersSize == 0 || size < v.OthersSize) {
			v.OthersSize = size
		}
	}
	if ballot := n.mark.promised(); n.leaderHeard() && (log.committed().Ballot == ballot || n.confirmer.ahead.Ballot == ballot) {
		v.Leader, v.Leads = ballot, ballot.Seat == env.self()
	}
	n.explainState(&v)
	return v
}

// majorityAt returns the peers that have lately said that they have applied a position, if they are a majority.
func (t *peerTable) majorityAt(env *environment, position uint64) Seats {
	seats := t.where(env, func(seat Seat, p *peer) bool {
		return seat != env.self() && p.latestAge < leaderTimeout && p.latest.Position >= position
	})
	if !env.isMajority(seats) {
		return 0
	}
	return seats
}

func seatsAhead(env *environment, peers *peerTable, mark *markState, leader *leaderWatch, own *applier) Seats {
	// After so long, the peers that had lost the leader too would have said so.
	if leader.leaderless > leaderTimeout {
		return peers.live(env) & peers.where(env, func(_ Seat, p *peer) bool { return !p.status.Leaderless && p.status.Promised == mark.promised() })
	}
	if warm := warmPeers(env, peers, own); warm != 0 {
		return warm
	}
	// A peer that only lags less would hold the requests up too.
	return peers.majorityAt(env, max(own.State.Position+uint64(env.Window/2)+1, peers.reached(env)))
}

// restoring goes by the latest state among this replica's and the willing peers'. A replica that is behind
// passes its requests on, or catches up before it answers, so its own state says nothing of their fate.
func restoring(env *environment, peers *peerTable, own *applier, willing Seats) bool {
	latest, closed := own.State.Point, own.Restoring
	for seat := range env.others(willing) {
		if p := &peers.seats[seat]; p.latest.Above(latest) || latest.Position == 0 {
			latest, closed = p.latest.Point, p.status.Restoring
		}
	}
	return closed
}

// ledThrough reports whether one of some peers follows a leader that has won the promised ballot. A replica
// that does not hear that leader may count too few voters, but the group is not in doubt.
func ledThrough(env *environment, peers *peerTable, mark *markState, seats Seats) bool {
	return seats&peers.where(env, func(_ Seat, p *peer) bool {
		return !p.status.Leaderless && p.status.Tip.Certificate.Ballot == mark.promised()
	}) != 0
}

// explainState sets a view's state to the first reason why the replica does not serve.
func (n *Node) explainState(v *View) {
	env, mark, log := &n.env, &n.mark, &n.log
	led, voter := v.Leader != Ballot{}, n.peers.own(env).vote.Counts
	switch decision := n.resets.decision; {
	case !mark.recovered() || !mark.listening.done && !led:
		v.State = StateStarting
	case !env.isMajority(n.peers.present(env)):
		v.State = StateIsolated
	case n.resets.inDoubt() && !n.leaderHeard() && !ledThrough(env, &n.peers, mark, v.Ahead&v.Willing):
		group := n.resets.reports(env, &n.peers)
		v.State, v.Absent = StateDoubt, n.resets.awaitedSeats(env, group[:])
		v.Impasse = n.resets.impasse(env, &n.peers, mark, group[:])
	case decision > Doubt && !led || n.confirmer.alarmed(env, mark, log):
		v.State = StateResetting
	case !log.whole(mark) || len(log.wants) > 0 && led:
		v.State = StateRepairing
	case !led:
		v.State = StateElecting
	case !v.Accepting || v.Confirmed.Ballot != v.Leader:
		v.State = StateCatchingUp
		if onlyBehind := voter && n.fit() && n.applier.onChain(log); onlyBehind && v.Confirmed.Ballot == v.Leader {
			v.Lag = log.best().Position - v.Applied.Position
		}
	case !voter:
		v.State = StateJoining
	case !env.all().Has(env.self()):
		v.State = StateStandby
	default:
		v.State = StateServing
	}
}
