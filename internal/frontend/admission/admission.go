// Package admission is the rule for overload: calls are refused only while a queue stands. The package has no clock, goroutine or socket.
//
// The whole wait cannot tell a slow group from a full one. So the rule goes by the waits in the queues themselves, and by
// their least, as CoDel does: a queue that empties now and then is no overload. While one stands, only so many calls may wait as keep it at a target.
//
// A queue is cheaper than retries, so the target is long, and a refusal invites a retry. But hasty clients copy a call that has
// waited 300 ms, and a group that serves copies can stay behind for ever. So refusals are final once they have lasted, or are many
// and no stall explains them. That is an overload. The more is then refused, the shorter is the target. A load that nearly fits has a long one again, and gets in.
//
// spec/CONVERGENCE.md argues that a load comes back, and journal/clients/refuse-only-for-a-queue.md has the measurements.
package admission

import "time"

const (
	// A client has given up a call that is older than givenUp.
	givenUp = 3 * time.Second
	// So many calls may always wait.
	leastRoom = 32
	// In an overload one refusal in trickle still invites a retry, so that clients leave a replica that has too many of them.
	trickle = 32

	// Period is the usual time between two reviews.
	Period = 100 * time.Millisecond
	// These bound figures that may be damaged.
	maxWait, maxCalls = 5 * time.Second, 1 << 20
)

// A Controller judges the calls of one replica or gateway. Its zero value is ready. It is not safe for concurrent use.
//
// Invariant: none is needed for safety, since a refusal is always safe.
// Restored: each review bounds every figure, and moves it towards what was measured.
type Controller struct {
	gauge
	// room is how many calls may wait. Unless it is positive, any number may.
	room int
	// pressure follows the share of calls that are refused, and refused counts them since the last review. The stale ones had been given up.
	pressure       float64
	refused, stale int
}

// A Call is all that is known of one before it is decoded.
type Call struct {
	// Age is the longest that it can have lain in its socket.
	Age     time.Duration
	Renewal bool
	// Own is its client's part of the load, which so many Clients share.
	Own     Load
	Clients int
}

// A Load is the calls that have been admitted, and not answered.
type Load struct{ Renewals, Others int }

// A Standing says whether other replicas are better off than this one.
type Standing int

const (
	// Abreast means that none is known to be.
	Abreast Standing = iota
	// Behind replicas invite every retry.
	Behind
	// Lagging ones have been behind for long. If they are slow too, they admit little but renewals.
	Lagging
)

// A Verdict is what becomes of a call.
type Verdict int

const (
	// Admit means that it is served.
	Admit Verdict = iota
	// Retry means that it may do better at another replica, or a moment later.
	Retry
	// Refuse means that its client should not send it again soon.
	Refuse
)

// Judge decides on a call. It may be judged early, and again.
func (c *Controller) Judge(call Call, ahead Load, standing Standing) Verdict {
	if c.ages.add(call.Age); c.fits(call, ahead, standing) {
		return Admit
	}
	if call.Age > givenUp {
		c.stale++
	}
	if c.refused++; c.Overloaded() && standing == Abreast && c.refused%trickle != 0 {
		return Refuse
	}
	return Retry
}

// fits counts no more of any other client's calls than its own client would have. So a flood is refused first.
func (c *Controller) fits(call Call, ahead Load, standing Standing) bool {
	counted := func(all, own int) int { return min(all, call.Clients*(own+1)) }
	// While the sockets are behind, the loop needs the processor. A review would take room too late, and give it back too late.
	late := max(min(call.Age-lap, 2*c.lag), 0).Seconds() / (2*c.target() + Period).Seconds()
	left := func(late float64) int { return max(int(float64(c.room)*(1-late)), leastRoom) }
	room := left(late)
	switch {
	case call.Renewal && (c.room <= 0 || c.silent() && standing != Lagging): // In an outage it costs nothing to let it wait.
		return true
	case call.Renewal: // It keeps its lease even if nobody waits for the answer. A flood of them gets half of their room.
		if room = left(late / 3); c.Overloaded() {
			room = max(room*7/4, ahead.Others)
		}
		return counted(ahead.Renewals, call.Own.Renewals)+call.Own.Renewals < room
	case call.Age > givenUp, standing == Lagging && (c.wait > patient || c.silent()): // Even a peer with a full queue would be quicker.
		room = leastRoom
	case c.room <= 0:
		return true
	}
	// Renewals leave the others an eighth.
	return counted(ahead.Renewals+ahead.Others, call.Own.Renewals+call.Own.Others) < room || counted(ahead.Others, call.Own.Others) < max(room/8, leastRoom/4)
}

func bound[T int | time.Duration](value, most T) T { return min(max(value, 0), most) }
