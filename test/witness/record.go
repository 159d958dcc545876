package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"
)

// The recorder's keys. Only those under watched are replayed by the judge.
const (
	root     = "witness/"
	watched  = root + "w/"
	leased   = watched + "lease/"
	receipts = root + "receipt/"
	produced = root + "produced/"
	// The cold keys are many, so each rests for long between its writes.
	cold     = root + "cold/"
	lockName = root + "lock"
	// heldLock is a second lock, which only Keelhaul's client takes, and holds for a while.
	heldLock = root + "held"
	// The limited client may read and write under permitted, and nowhere else.
	permitted = root + "permitted/"
	forbidden = root + "forbidden/"
)

// Time is in microseconds since 1970.
type Time int64

const second Time = 1e6

var began = time.Now()

// now follows the monotonic clock, so that the order of calls survives a clock that is set.
func now() Time { return Time(began.UnixMicro() + time.Since(began).Microseconds()) }

func (t Time) seconds() float64 { return float64(t) / float64(second) }

// Stamp is what every reply carries: etcd's raft_term and revision.
type Stamp struct{ Epoch, Index int64 }

// Span is one key, or if End is set the keys from Key up to End.
type Span struct {
	Key string
	End string `json:",omitzero"`
}

func prefix(p string) Span { return Span{p, p[:len(p)-1] + string(p[len(p)-1]+1)} }

func (s Span) has(key string) bool { return key == s.Key || s.Key < key && key < s.End }

// KV is a key with its value, abridged. With no Version it is a deletion, or a missing key.
type KV struct {
	Key                          string
	Value                        string `json:",omitzero"`
	Created, Mod, Version, Lease int64  `json:",omitzero"`
}

// abridge keeps large values out of the record, but not damage to them.
func abridge(value []byte) string {
	if len(value) <= 24 {
		return string(value)
	}
	return fmt.Sprintf("%d#%x", len(value), crc32.ChecksumIEEE(value))
}

// Op is one step of a request. Puts and deletes always ask for what they replace.
type Op struct {
	Do string // get, count, put, delete or add
	Span
	Value            string `json:",omitzero"` // unique, so that it names its write
	At, Limit, Lease int64  `json:",omitzero"`
	Descending       bool   `json:",omitzero"`
	whole            []byte // Value, unabridged
}

// Guard holds if all keys of the span were last written below an index, or at one; or if the key has a value;
// or, with none of these, if the key exists.
type Guard struct {
	Span
	Below, At int64  `json:",omitzero"`
	Value     string `json:",omitzero"`
}

// fails reports whether a guard fails, given the keys in its span.
func (g *Guard) fails(kvs []KV) bool {
	if g.Below != 0 {
		return slices.ContainsFunc(kvs, func(kv KV) bool { return kv.Mod >= g.Below })
	}
	return len(kvs) == 0 || g.Value != "" && kvs[0].Value != g.Value || g.At != 0 && kvs[0].Mod != g.At
}

// Result answers an Op.
type Result struct {
	KVs   []KV  `json:",omitzero"`
	Count int64 `json:",omitzero"` // of a count or a delete, or the sum of an add
	More  bool  `json:",omitzero"`
}

// The ways in which a call ends.
const (
	answered = "answered"
	refused  = "refused" // promised never to take effect
	unknown  = "unknown"
)

// Call is a request and its reply.
type Call struct {
	Kind       string // kv, receipt, reread, cold, audit, produce, fenced, grant, renew, revoke, compact, hash, or one of recorder.header's
	Client     string
	Replica    int  `json:",omitzero"` // from 1, if the client talks to no other
	Plain      bool `json:",omitzero"` // see plain.go
	Start, End Time
	If         *Guard `json:",omitzero"`
	Then, Else []Op   `json:",omitzero"`
	Arg        int64  `json:",omitzero"` // the lease, the sequence, the fencing token, or the revision to compact or hash

	Outcome string
	Err     string `json:",omitzero"`
	// Doubted is set on a revocation or a renewal if one of clientv3's attempts had an unknown outcome. Outcome is the last attempt's.
	Doubted bool `json:",omitzero"`
	Stamp
	Failed  bool     `json:",omitzero"` // the guard did not hold
	Results []Result `json:",omitzero"`
	Number  int64    `json:",omitzero"` // the TTL, or the hash
	First   int64    `json:",omitzero"` // the index of the write of which it is a duplicate
}

// ran returns the branch that the reply says was run.
func (c *Call) ran() []Op {
	if c.Failed {
		return c.Else
	}
	return c.Then
}

// wrote reports whether the reply says that a key changed.
func (c *Call) wrote() bool {
	for i, op := range c.ran() {
		if i < len(c.Results) && !c.duplicate() && (op.Do == "put" || op.Do == "add" || op.Do == "delete" && c.Results[i].Count > 0) {
			return true
		}
	}
	return false
}

func (c *Call) String() string {
	text, _ := json.Marshal(c)
	return fmt.Sprintf("%.900s", text)
}

// Watch is a read of all watched keys at Stamp, and the start of a watch from there.
type Watch struct {
	ID     int64
	Client string
	Plain  bool `json:",omitzero"`
	Stamp
	KVs []KV
}

// Event is a key after a change, and before it.
type Event struct{ New, Old KV }

// Change is one revision as a watch delivered it. Without events, it is a notice of progress.
type Change struct {
	Watch int64
	Seen  Time
	Stamp
	Events []Event `json:",omitzero"`
}

// Status is what a replica says of itself. State is empty if it did not answer.
type Status struct {
	Replica               int
	Seen                  Time
	State, Leader, Digest string
	Epoch, Position       uint64
}

// Memory is what a replica's metrics say of its resident memory and of the size of its state, in bytes.
type Memory struct {
	Replica         int
	Resident, State int64
}

// Hold lasts from when a client was given heldLock until the last moment at which it was told that it still had the lock.
type Hold struct {
	Client     string
	Start, End Time
	Token      uint64
}

// Attempt is a request by a client that lacks some rights.
type Attempt struct {
	Client  string // limited or revoked
	Replica int
	Start   Time
	Do, Key string // get, put, or nested for a put in a transaction in a transaction
	Outcome string // answered, refused for lack of rights, or unknown
	Err     string `json:",omitzero"`
}

// Epoch is the group's record of a reset or a roll call.
type Epoch struct {
	Opened, Previous  Stamp
	Lossy, LostLeases bool
	RollCall          bool `json:",omitzero"`
	LostSpans         int
	LostKeys          map[string]bool // those of the recorder's keys that are in the spans
	Restored          Stamp           `json:",omitzero"` // where the backup stood, if the epoch ended a complete restore
}

// Summary ends a record.
type Summary struct {
	Replicas  int
	Stopped   Time  // when the load ended
	LastWrite int64 // the index of a write after that, which every watch must deliver
	StateSize int64 // the most that a replica reported
	Epochs    []Epoch
	// Announced has every record of an epoch that was seen during the run. Epochs has only those that were left at the end.
	Announced []Epoch `json:",omitzero"`
}

// Line is one line of a record, in JSON. One field is set.
type Line struct {
	Call    *Call    `json:",omitzero"`
	Watch   *Watch   `json:",omitzero"`
	Change  *Change  `json:",omitzero"`
	Status  *Status  `json:",omitzero"`
	Memory  *Memory  `json:",omitzero"`
	Hold    *Hold    `json:",omitzero"`
	Attempt *Attempt `json:",omitzero"`
	Audited *Audited `json:",omitzero"`
	Summary *Summary `json:",omitzero"`
}

// Record is all that the clients sent and got.
type Record struct {
	Calls    []*Call
	Watches  []*Watch
	Changes  []*Change
	Statuses []*Status
	Memories []*Memory
	Holds    []*Hold
	Attempts []*Attempt
	Trail    []*Audited
	Summary
}

func readRecord(from io.Reader) (*Record, error) {
	r := new(Record)
	for decoder := json.NewDecoder(from); r.Replicas == 0; {
		var line Line
		switch err := decoder.Decode(&line); {
		case err != nil:
			return nil, errors.Join(errors.New("the record has no end"), err)
		case line.Call != nil:
			r.Calls = append(r.Calls, line.Call)
		case line.Watch != nil:
			r.Watches = append(r.Watches, line.Watch)
		case line.Change != nil:
			r.Changes = append(r.Changes, line.Change)
		case line.Status != nil:
			r.Statuses = append(r.Statuses, line.Status)
		case line.Memory != nil:
			r.Memories = append(r.Memories, line.Memory)
		case line.Hold != nil:
			r.Holds = append(r.Holds, line.Hold)
		case line.Attempt != nil:
			r.Attempts = append(r.Attempts, line.Attempt)
		case line.Audited != nil:
			r.Trail = append(r.Trail, line.Audited)
		case line.Summary != nil:
			r.Summary = *line.Summary
		}
	}
	return r, nil
}
