package core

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
	StateServing    State = "serving"
)

// View is a replica's own account of itself.
type View struct {
	State State
	// Accepting is set while it takes requests, if only to delay them.
	Accepting bool
	// Lag is set if it is catching up for no other reason than that it is so many
	// entries behind: it is a voter, and a majority has sealed its state in this ballot.
	Lag uint64
	// Durable is set when its disk has all that its log does.
	Durable bool
	// Gathered is set while it is a hub or has one.
	Gathered bool
	// Tip, Stored and Committed are positions, and Ordered counts the batches in its log.
	Tip, Stored, Committed, Ordered uint64
	// Leader is zero unless a leader has committed in its ballot.
	Leader Ballot
	// Applied is what its state machine has got to, and Confirmed the part of
	// that which a majority has sealed.
	Applied, Confirmed Stamp
	// Absent is the seats that it does not hear, and Willing those that answer
	// promptly and take requests.
	Absent, Willing Seats
	// Stalled is the seats that say that their disks take no writes.
	Stalled Seats
	// Ahead would each answer a request sooner than this replica: a majority that
	// has applied much more, or those that hear a leader whom it does not.
	Ahead Seats
	// Pending is how many of its batches have not been applied.
	Pending int
	// Log is how many entries it keeps, and Backlog how many checkpoints' worth
	// have come since the last was ordered.
	Log     int
	Backlog float64
	// Size is the bytes in its state, and OthersSize the least that another has loaded.
	Size, OthersSize uint64
	// Restoring is set while a restore keeps clients from the keys.
	Restoring bool
}

// View returns how things stand.
func (r *Replica) View() View {
	v := View{
		Accepting: r.accepting(), Applied: r.machine.Stamp, Confirmed: r.seals.confirmed.Stamp,
		Durable: r.me().word.Head == r.log.tip().Point(),
		Absent:  r.all() &^ r.present(), Pending: len(r.outbox.parcels), Size: r.machine.Size,
		Willing: r.live() & r.where(func(_ Seat, p *peer) bool { return p.status.Accepting }),
		Log:     len(r.log.chain) + len(r.log.strays), Backlog: float64(r.log.tip().Weight) / float64(r.saveBytes()),
	}
	v.Gathered, v.Tip, v.Committed = r.carried() > 0, r.log.tip().Position, r.committed().Position
	v.Restoring = r.machine.Restoring
	v.Stored = r.me().word.Head.Position
	for _, last := range r.log.tip().Lanes {
		v.Ordered += last
	}
	for seat := range r.others(r.present()) {
		if size := r.peers[seat].status.Size; size != 0 && (v.OthersSize == 0 || size < v.OthersSize) {
			v.OthersSize = size
		}
	}
	v.Stalled = r.present() & r.where(func(_ Seat, p *peer) bool { return p.status.Stalled })
	ahead := r.where(func(_ Seat, p *peer) bool {
		return p.latestAge < patience && p.latest.Position > v.Applied.Position+uint64(r.config.Window/2)
	})
	if ahead.Count() >= r.majority() {
		v.Ahead = ahead
	}
	// After so long, those who had lost the leader too would have said so.
	if r.office.vacant > patience {
		v.Ahead = r.live() & r.where(func(_ Seat, p *peer) bool { return !p.status.Leaderless && p.status.Promised == r.promised() })
	}
	if r.leaderHeard() && (r.committed().Ballot == r.promised() || r.seals.ahead.Ballot == r.promised()) {
		v.Leader = r.promised()
	}
	led := v.Leader != Ballot{}
	switch verdict := r.grounds.verdict; {
	case !r.disk.recovered() || !r.listening.done && !led:
		v.State = StateStarting
	case r.present().Count() < r.majority():
		v.State = StateIsolated
	case verdict == Doubt && !r.leaderHeard():
		v.State = StateDoubt
	case verdict > Doubt && !led || r.alarmed():
		v.State = StateResetting
	case !r.whole() || len(r.log.wants) > 0 && led:
		v.State = StateRepairing
	case !led:
		v.State = StateElecting
	case !v.Accepting || v.Confirmed.Ballot != v.Leader:
		v.State = StateCatchingUp
		if v.Confirmed.Ballot == v.Leader && r.fit() && r.onChain() && r.me().word.Counts {
			v.Lag = r.log.best().Position - v.Applied.Position
		}
	case !r.me().word.Counts:
		v.State = StateJoining
	default:
		v.State = StateServing
	}
	return v
}
