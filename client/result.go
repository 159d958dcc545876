package client

import (
	"fmt"
	"time"
)

// Stamp says where a group stood.
type Stamp struct {
	// Epoch rises at each reset, the only way that confirmed data can be lost.
	Epoch uint64 `json:"epoch"`
	// Index rises by one for each request that changes a key, and jumps at a
	// new epoch. It is what etcd calls the revision.
	Index uint64 `json:"index"`
}

// Before reports whether s is older than other.
func (s Stamp) Before(other Stamp) bool {
	return s.Epoch < other.Epoch || s.Epoch == other.Epoch && s.Index < other.Index
}

func (s Stamp) String() string { return fmt.Sprintf("epoch %d, index %d", s.Epoch, s.Index) }

// LeaseID names a lease; 0 is none.
type LeaseID int64

// String is in hexadecimal, as etcd's tools show it.
func (id LeaseID) String() string { return fmt.Sprintf("%x", int64(id)) }

// Entry is a key and what it holds.
type Entry struct {
	Key   string
	Value []byte
	// Created and Modified are the indexes at which the key was last created,
	// and last written.
	Created, Modified uint64
	// Version counts the writes since it was created.
	Version int64
	Lease   LeaseID
}

// Producer is a name under which writes apply once, and the sequence of its latest: see [Op.Once].
type Producer struct {
	Name     string `json:"name"`
	Sequence uint64 `json:"sequence"`
}

// Result is the answer to an [Op], whose documentation says which fields it fills.
type Result struct {
	// Stamp is where the group stood once the operation was done. It is also
	// set beside an error that came from the group's state.
	Stamp Stamp

	Entries []Entry
	// More is whether a limit left entries out.
	More  bool
	Count int64

	Counter int64

	// Succeeded is whether a transaction's conditions held, and Results has one
	// result for each operation of the branch that ran.
	Succeeded bool
	Results   []Result

	Lease LeaseID
	TTL   time.Duration

	// Duplicate is whether a write with [Op.Once] had been applied before, and First is then the stamp that it had.
	Duplicate bool
	First     Stamp
	Producers []Producer
}

// Found reports whether there is an entry.
func (r Result) Found() bool { return len(r.Entries) > 0 }

// Entry returns the first entry, or the zero Entry.
func (r Result) Entry() Entry {
	if !r.Found() {
		return Entry{}
	}
	return r.Entries[0]
}

// Value returns the first entry's value, or nil.
func (r Result) Value() []byte { return r.Entry().Value }
