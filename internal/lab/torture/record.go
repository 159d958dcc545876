// Package torture records what clients send and receive while faults are injected into a real
// group, and checks the record against each of Keelhaul's promises. [Run] makes a [Record], and
// [Report] judges it and prints the result.
//
// Recording and judging are kept apart: [Judge] is a pure function of a Record, so a record can be
// judged again later, or doctored to show that a check can fail.
package torture

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// Patience is how long the group may take to recover once faults stop.
const Patience = 30 * time.Second

// Record is everything that was seen in one run. Times count from its start,
// on the recorder's monotonic clock.
type Record struct {
	Scenario string
	Seed     uint64
	Replicas int
	Expect   Expect
	// Group is the id of the group under test, unless it is an outside one.
	// Answerers counts answers by the id that they bore.
	Group     uint64
	Answerers map[uint64]int
	// FirstEpoch is the epoch in which the run's keys were known to be absent.
	FirstEpoch uint64
	// ByRollCall says of each later epoch whose record was seen whether a roll call opened it.
	ByRollCall map[uint64]bool
	// GapAfter has the last index that each of those records vouches for.
	GapAfter map[uint64]int64
	// StateBytes is the largest size that the group reported for its state.
	StateBytes int64
	// Raced is set if the replicas ran under the race detector.
	Raced bool
	// LoadEnd is when the load stopped and the final reads began.
	LoadEnd time.Duration

	Ops        []Op `json:"-"`
	Faults     []Fault
	Samples    []Sample
	Audit      Audit
	Background Background
	// Findings are the verdicts that a scenario reached while it ran.
	Findings []Verdict
	Notes    []string
}

// Expect is what a scenario demands beyond the promises. Zero demands nothing.
type Expect struct {
	// NewEpochs, if set, is the exact number of new epochs that no roll call opened, and RollCalls
	// that of the others. Otherwise they are allowed only after faults that excuse them.
	NewEpochs, RollCalls *int
	// GivesUp says that the group resets when in doubt, instead of waiting.
	GivesUp bool
	// Salvage demands that what was written well before the first fault
	// outlives even a new epoch, because some replica still had it.
	Salvage bool
	// Lossless demands that of every acknowledged write.
	Lossless      bool
	LeaderChanges *int
	Stall         time.Duration
	RepairBytes   *uint64
}

// Kind names what a client asked for.
type Kind string

const (
	Get Kind = "get"
	Put Kind = "put"
	// Swap writes Value if the key still holds Expect, and otherwise reads it.
	Swap Kind = "swap"
	// Add adds one to a counter, and Count reads one. Both answer in Number.
	Add   Kind = "add"
	Count Kind = "count"
	// Produce is an Add by the producer named Key, which alone writes that key. It answers Yes for a duplicate.
	Produce Kind = "produce"
	// Grant makes a lease of TTL that holds Key. Renew and Probe answer Yes while it lives.
	Grant Kind = "grant"
	Renew Kind = "renew"
	Probe Kind = "probe"
	// Lock answers with a fencing token in Number, and is held until Until.
	Lock Kind = "lock"
	// Watch starts a watch after its stamp, which lasts until Until. Event is one change that it delivered.
	Watch Kind = "watch"
	Event Kind = "event"
)

// Outcome says how much the client knows of its request's fate.
type Outcome string

const (
	Answered Outcome = "answered"
	// Refused requests are promised to have had no effect.
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// Stamp is the epoch and index that a reply carried.
type Stamp struct {
	Epoch uint64 `json:"epoch,omitempty"`
	Index int64  `json:"index,omitempty"`
}

// Op is one request and its reply. A client has one Op in flight at a time.
// No two writes carry the same Value, and the empty string means "absent".
type Op struct {
	Client string `json:"client"`
	// Replica is the only replica that the client talks to, from 1, or 0 for any.
	Replica int           `json:"replica,omitempty"`
	Kind    Kind          `json:"kind"`
	Key     string        `json:"key"`
	Value   string        `json:"value,omitempty"`
	Expect  string        `json:"expect,omitempty"`
	TTL     time.Duration `json:"ttl,omitempty"`
	// Sequence rises by one, and only once it has been answered.
	Sequence int64 `json:"sequence,omitempty"`

	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	Until  time.Duration `json:"until,omitempty"`

	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	Yes     bool    `json:"yes,omitempty"`
	Got     string  `json:"got,omitempty"`
	// Version is the index of the write that Got came from.
	Version int64 `json:"version,omitempty"`
	Number  int64 `json:"number,omitempty"`
	Stamp
}

func (o *Op) answered() bool { return o.Outcome == Answered }

// wrote reports an acknowledged write to a register.
func (o *Op) wrote() bool { return o.answered() && (o.Kind == Put || o.Kind == Swap && o.Yes) }

// read reports a linearizable read of a register.
func (o *Op) read() bool { return o.answered() && (o.Kind == Get || o.Kind == Swap && !o.Yes) }

// Fault is one thing that was done to the group, and when it was undone.
type Fault struct {
	What       string
	Start, End time.Duration
	// Seats count from 0.
	Seats    []int
	Corrupts bool
	// Boots is set if the replicas may take their next start for a boot.
	Boots bool
}

// Sample is one look at one replica.
type Sample struct {
	At   time.Duration
	Seat int
	cluster.Status
	cluster.Usage
}

// Audit is the final reading of the preloaded records and of the leases.
type Audit struct {
	Records, Missing, Wrong, Unread int
	// Leases is how many abandoned leases still held a key after Patience, or -1 if unknown.
	Leases int
}
