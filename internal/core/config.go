package core

import (
	"fmt"
	"time"
)

// TickInterval is how often a replica expects a [Tick]. The protocol counts
// ticks and never measures time, so a replica that wakes from a pause has seen
// none of it pass, and accuses nobody.
const TickInterval = 25 * time.Millisecond

// ticks is a duration. Each is either counted up to a limit, so that corruption
// can only make it expire early, or down from one that clamps it.
type ticks uint32

const (
	oneSecond = ticks(time.Second / TickInterval)

	// patience is how long a leader may be silent.
	patience = 6
	// absence is how long any replica may be silent and still count as present,
	// and how old an echo may be.
	absence = oneSecond
	// statusEvery is how often a pulse carries an unchanged status.
	statusEvery = 4
	// stagger separates the candidacies of successive ranks.
	stagger = 2
	// retry is how long anything that was asked for may take before it is asked for again.
	retry = 8
	// term is how long a candidate may take to win, or a leader to commit.
	term = 2 * oneSecond
	// linger is how long a request is worked on.
	linger = 3 * oneSecond
	// slack is how long the log is kept for replicas that lack the newest checkpoint.
	slack = 5 * oneSecond
	// grace is how long a reset waits for absent replicas.
	grace = 10 * oneSecond
	// forever is how long a reset waits for replicas that are still checking,
	// and where counts saturate.
	forever = 120 * oneSecond
	// never is where the time in doubt saturates instead, after three years.
	never = ^ticks(0)
)

// up counts one tick, and saturates.
func (t *ticks) up() { *t = min(*t, forever-1) + 1 }

// down spends one tick of at most limit.
func (t *ticks) down(limit ticks) { *t = max(min(*t, limit), 1) - 1 }

// Config is what a replica is told at its start. The protocol takes it to be
// beyond corruption; see [Replica.Settings].
type Config struct {
	Notary *Notary
	// Random is the source of nonces.
	Random func() uint64
	// GiveUpAfter is how long doubt may last before it ends in a reset. Zero
	// waits for ever.
	GiveUpAfter time.Duration
	Limits
}

// Settings spells out the configuration as it now lies in memory. Whoever runs
// the replica starts it afresh if that ever changes.
func (r *Replica) Settings() string {
	return fmt.Sprint(r.config.Notary, r.config.GiveUpAfter, r.config.Limits)
}

// Limits bound everything that a replica holds.
type Limits struct {
	// Pipeline is how many entries may be uncommitted, and EntryBytes the size
	// past which an entry takes no further batch.
	Pipeline, EntryBytes int
	// Window is how many entries may wait for the state machine, and how many
	// batches of one seat for the leader.
	Window int
	// Confirmations is how many positions' stamps are remembered.
	Confirmations int
	// Log is how many entries may follow the base.
	Log int
	// FewStrays can be looked through at every step, and ManyStrays at every tick.
	FewStrays, ManyStrays int
	// SaveBytes is the least log between checkpoints. A large state waits for
	// a fortieth of its size.
	SaveBytes uint64
	// Unwritten is how many bytes may wait for the disk.
	Unwritten int
}

// DefaultLimits suit a few gigabytes of state at full load.
var DefaultLimits = Limits{
	Pipeline:      8,
	EntryBytes:    512 << 10,
	Window:        64,
	Confirmations: 1024,
	Log:           1 << 18,
	FewStrays:     256,
	ManyStrays:    2 << 10,
	SaveBytes:     32 << 20,
	Unwritten:     64 << 20,
}
