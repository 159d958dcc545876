package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// How a call ended.
const (
	answered = "ok"
	refused  = "refused" // promised to have changed nothing
	unknown  = "unknown"
)

// Op is one line of the record: a call and its reply.
type Op struct {
	// Kind is get, put, cas, add, event, lease, lock, status, hash, memory, reset or trespass.
	Kind    string
	Client  string `json:",omitempty"`
	Replica int    `json:",omitempty"` // from 1; 0 if the client chose
	// Call and Return are Unix seconds on the recorder's clock, which never jumps.
	Call, Return float64
	Outcome      string `json:",omitempty"`
	Error        string `json:",omitempty"`
	Epoch, Index uint64 `json:",omitempty"`

	Key    string `json:",omitempty"`
	Value  string `json:",omitempty"` // written, or a digest
	Expect string `json:",omitempty"` // what a cas asked for
	Found  string `json:",omitempty"` // read, or replaced
	Won    bool   `json:",omitempty"`
	// Number is a sum, a token, a TTL in seconds, a position, a hash's
	// revision, resident bytes, or the index that a reset went on from.
	Number int64 `json:",omitempty"`

	State, Leader   string   `json:",omitempty"`
	Bytes, Requests int64    `json:",omitempty"` // the state's size; requests answered
	Lost            []string `json:",omitempty"` // keys that a reset says may be missing
	Restored        uint64   `json:",omitempty"` // the index of the backup that a reset went on from
}

func (o Op) writes() bool   { return o.Kind == "put" || o.Kind == "cas" }
func (o Op) register() bool { return o.Kind == "get" || o.writes() }
func (o Op) wrote() bool    { return o.Outcome == answered && (o.Kind == "put" || o.Won) }

func (o Op) String() string {
	text, _ := json.Marshal(o)
	return string(text)
}

// Fault is something that was done to the group, and what it excuses.
type Fault struct {
	Name       string
	Begin, End float64 // Unix seconds
	// Epochs is the least and the most new epochs that it may cause.
	Epochs [2]int
	// Silent are replicas that must not answer while it lasts.
	Silent []int
	// Stall, if set, is the most seconds for which no write may be acknowledged.
	Stall float64
	// Elections, if set, is the most changes of leader.
	Elections int
	// State, if set, must be reported by some replica while it lasts.
	State string
}

func readLines[T any](path string) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var all []T
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		var one T
		if err := decoder.Decode(&one); err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(all)+1, err)
		}
		all = append(all, one)
	}
}
