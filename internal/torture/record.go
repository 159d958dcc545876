// Package torture records what clients send and get while a real group is
// hurt, and judges the record against each of Keelhaul's promises.
//
// Recording and judging are kept apart: Judge is a pure function of a Record,
// so a record can be judged again later, or doctored to show that a check bites.
package torture

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab"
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
	// NewEpochs, if set, is the exact number of new epochs. Otherwise they are
	// allowed only after faults that excuse them.
	NewEpochs *int
	// GivesUp says that the group resets when in doubt, instead of waiting.
	GivesUp bool
	// Salvage demands that what was written well before the first fault
	// outlives even a new epoch, because some replica still had it.
	Salvage       bool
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
}

// Sample is one look at one replica.
type Sample struct {
	At   time.Duration
	Seat int
	lab.Status
	lab.Usage
}

// Audit is the final reading of the preloaded records and of the leases.
type Audit struct {
	Records, Missing, Wrong, Unread int
	// Leases is how many abandoned leases still held a key after Patience, or -1 if unknown.
	Leases int
}

// episode is a stretch of faults with less than Patience between them. The
// group owes a full recovery after each, so damage does not carry over.
type episode struct {
	start, end, next time.Duration
	corrupt          map[int]bool
}

func (r *Record) episodes() []episode {
	faults := slices.Clone(r.Faults)
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	var all []episode
	for _, f := range faults {
		if len(all) == 0 || f.Start > all[len(all)-1].end+Patience {
			if len(all) > 0 {
				all[len(all)-1].next = f.Start
			}
			all = append(all, episode{start: f.Start, next: forever, corrupt: map[int]bool{}})
		}
		last := &all[len(all)-1]
		last.end = max(last.end, f.End)
		for _, seat := range f.Seats {
			if f.Corrupts {
				last.corrupt[seat] = true
			}
		}
	}
	if len(all) == 0 {
		return []episode{{next: forever}}
	}
	return all
}

const forever = time.Duration(1<<63 - 1)

// where returns the ops that match, in the order of their calls.
func (r *Record) where(match func(*Op) bool) []*Op {
	var ops []*Op
	for i := range r.Ops {
		if match(&r.Ops[i]) {
			ops = append(ops, &r.Ops[i])
		}
	}
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	return ops
}

// grouped splits ops by name, keeping their order and that of the groups' first ops.
func grouped[K comparable](ops []*Op, name func(*Op) K) [][]*Op {
	var groups [][]*Op
	place := map[K]int{}
	for _, op := range ops {
		i, ok := place[name(op)]
		if !ok {
			i = len(groups)
			place[name(op)] = i
			groups = append(groups, nil)
		}
		groups[i] = append(groups[i], op)
	}
	return groups
}

func byKey(o *Op) string    { return o.Key }
func byClient(o *Op) string { return o.Client }

type keyInEpoch struct {
	key   string
	epoch uint64
}

func byKeyInEpoch(o *Op) keyInEpoch { return keyInEpoch{o.Key, o.Epoch} }

// sweep walks through real time. Before it calls begun for an op, it has called
// finished for exactly the ops that returned before that op's call.
func sweep(ops []*Op, finished, begun func(*Op)) {
	returns := byReturn(ops)
	for _, op := range ops {
		for ; len(returns) > 0 && returns[0].Return < op.Call; returns = returns[1:] {
			finished(returns[0])
		}
		begun(op)
	}
}

func byReturn(ops []*Op) []*Op {
	ops = slices.Clone(ops)
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.Return, b.Return) })
	return ops
}
