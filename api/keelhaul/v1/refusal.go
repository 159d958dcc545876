package keelhaulv1

// Retry says where and when a refused call is worth repeating. Every API words a refusal by it.
type Retry uint8

const (
	// RetryElsewhere means that the trouble may be this replica's or gateway's alone.
	RetryElsewhere Retry = iota
	// RetrySoon means that there was no room just then. The others probably have none either, so wait a moment.
	RetrySoon
	// RetryLater means that the lack of room has lasted, and that prompt repeats would prolong it.
	RetryLater
)

// String is the advice in JSON.
func (r Retry) String() string {
	switch r {
	case RetrySoon:
		return "soon"
	case RetryLater:
		return "later"
	default:
		return "elsewhere"
	}
}

const refused = "request refused"

type refusalRow struct {
	label string
	retry Retry
	text  string
}

// refusals is the one table of what each reason means.
var refusals = [...]refusalRow{
	Refusal_REFUSAL_OTHER:          {"other", RetryElsewhere, refused},
	Refusal_REFUSAL_OVERLOADED:     {"overloaded", RetryLater, refused + ": too many requests"},
	Refusal_REFUSAL_QUEUE_FULL:     {"queue_full", RetrySoon, refused + ": too many requests at this replica"},
	Refusal_REFUSAL_NO_ROOM:        {"no_room", RetrySoon, refused + ": the requests that wait here have reached their limit"},
	Refusal_REFUSAL_COLD:           {"cold", RetryLater, refused + ": too many requests for keys that have yet to be read from disk"},
	Refusal_REFUSAL_WARMING:        {"warming", RetrySoon, refused + ": it would go through too many keys that have yet to be read from disk"},
	Refusal_REFUSAL_LINKS_FULL:     {"links_full", RetrySoon, refused + ": the links between the replicas are full"},
	Refusal_REFUSAL_IN_FLIGHT:      {"in_flight", RetrySoon, refused + ": too much in flight"},
	Refusal_REFUSAL_LARGE_REQUESTS: {"large_requests", RetrySoon, refused + ": too many large requests at once, or a restore is under way"},
	Refusal_REFUSAL_OVER_BUDGET:    {"over_budget", RetrySoon, refused + ": the client's name is over its budget for large writes"},
	Refusal_REFUSAL_GIVEN_UP:       {"given_up", RetrySoon, refused + ": its client may have given it up"},
	Refusal_REFUSAL_TIMED_OUT:      {"timed_out", RetrySoon, refused + ": no replica within reach can serve"},
	Refusal_REFUSAL_NOT_SERVING:    {"not_serving", RetryElsewhere, refused + ": this replica cannot serve"},
	Refusal_REFUSAL_STARTING:       {"starting", RetryElsewhere, refused + ": starting"},
	Refusal_REFUSAL_STOPPING:       {"stopping", RetryElsewhere, refused + ": the replica is stopping"},
	Refusal_REFUSAL_OUT_OF_TOUCH:   {"out_of_touch", RetryElsewhere, refused + ": it cannot learn which certificates are revoked"},
	Refusal_REFUSAL_RESERVE:        {"reserve", RetryElsewhere, refused + ": this group is a reserve, and serves nobody until a restore has filled it"},
	Refusal_REFUSAL_DAMAGED:        {"damaged", RetryElsewhere, refused + ": it was corrupted in this replica's memory"},
	Refusal_REFUSAL_CERTIFICATE:    {"certificate", RetryElsewhere, refused + ": the client's certificate is not accepted"},
}

// RefusalTrailer has the label of a refusal in etcd's API, whose texts are fixed.
const RefusalTrailer = "keelhaul-refusal"

// Refusals is the number of reasons. They count from 0.
const Refusals = Refusal(len(refusals))

// Known returns the reason, or REFUSAL_OTHER if this release has no such reason.
func (x Refusal) Known() Refusal {
	if x < 0 || x >= Refusals {
		return Refusal_REFUSAL_OTHER
	}
	return x
}

// Label is the reason's name in metrics and in JSON.
func (x Refusal) Label() string { return refusals[x.Known()].label }

// Retry says what a client should do about the refusal.
func (x Refusal) Retry() Retry { return refusals[x.Known()].retry }

// Error makes a reason a Go error, which takes no allocation.
func (x Refusal) Error() string { return refusals[x.Known()].text }

// Is makes every reason match REFUSAL_OTHER in errors.Is, so that stands for any refusal.
func (Refusal) Is(target error) bool { return target == Refusal_REFUSAL_OTHER }
