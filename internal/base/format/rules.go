package format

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
	// Rules8 never ration an entry for history that cannot be trimmed, and give each slice room for one key.
	Rules8 Rules = 8

	// Current are the rules of the entries that this program makes.
	Current = Rules8
)

// Known reports whether this program can apply an entry with these rules.
func (r Rules) Known() bool { return r == Unsliced || Rules7 <= r && r <= Current }
