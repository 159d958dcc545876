package format

import "fmt"

// Rules says what applying an entry does. Each entry names its own, so a log replays as it first ran, whichever program reads it.
//
// Any change to a response, to the state, or to the work that the state machine counts needs the next number, even if it only makes
// something faster. [Disk] and [Wire] can stay as they are.
type Rules uint8

const (
	// Unsliced rules are those of an entry that names none. It deletes a range at once, and as much of a lease as a
	// request may, and refuses a write of an unswept key.
	Unsliced Rules = 0
	// Rules7 delete large ranges and leases in slices.
	Rules7 Rules = 7
	// Rules8 never ration an entry for history that cannot be trimmed, and give each slice room for one key. A deletion in slices counts
	// whole against the quota, a lease is revoked only once, and a salvage that has lost the totals assumes that there were endings.
	// A producer's retirement leaves a row, a trail whose start was overtaken has a gap, and a waiting reserve takes the settings of trails.
	Rules8 Rules = 8
	// Rules9 differ from those in these ways:
	//   - Locks are decided by requests of their own. An epoch writes down its last loss, and a loss drops the tickets of locks.
	//   - A restore notes which of the places that it brings back had ended, and their fences fail. It notes the first of each queue too.
	Rules9 Rules = 9

	// Current are the rules of the entries that this program makes.
	Current = Rules9
)

// Known reports whether this program can apply an entry with these rules.
func (r Rules) Known() bool { return r == Unsliced || Rules7 <= r && r <= Current }

// Fingerprint is a hash of what the current rules make of a recorded log: see recorded_test.go in package kv, which checks it.
const Fingerprint = "3d66978a"

// Link returns the name by which replicas open a link on a lane. Builds that would apply an entry differently never agree on it.
func Link(lane string) string { return fmt.Sprintf("keelhaul/%d-%s/%s", Wire, Fingerprint, lane) }
