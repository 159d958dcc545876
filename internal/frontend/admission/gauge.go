package admission

import "time"

const (
	// A queue stands once its least wait has been over prompt for interval. One of under nextToNone is empty.
	interval, nextToNone = 300 * time.Millisecond, 20 * time.Millisecond
	// An age is only a bound, to which the laps of a loop that keeps up add about so much.
	lap = 40 * time.Millisecond
	// Some queues cannot be timed, such as that of costly reads. So what a wait has grown by counts as one too, beyond hidden.
	hidden = 500 * time.Millisecond
	// For so long a queue may be what a stall has left.
	aftermath = 2 * time.Second
)

// A gauge has what a controller measures.
type gauge struct {
	// lag is the last period's least wait in the sockets, and queued that in all later queues.
	lag, queued time.Duration
	// stood and empty are for how long the queue has been either, and silence is the time since an answer. steady is the time since a stall.
	stood, empty, silence, steady time.Duration
	// wait is what the latest batches took, calm what they took when no queue stood, and unloaded what they take with no load.
	wait, calm, unloaded time.Duration
	// rate is how many calls are answered in a second, and usual how many were before the overload.
	rate, usual float64

	// These are of the present period. lone is set if one of its batches had few calls ahead.
	ages              ages
	batches, answered int
	lone, idle        bool
}

// Observe is told of each batch that is answered or times out, and of how many calls were waiting when it left.
func (g *gauge) Observe(answered, waiting int, wait time.Duration) {
	lone := waiting <= 3*leastRoom && answered > 0
	g.batches, g.answered, g.lone = g.batches+1, g.answered+answered, g.lone || lone
	switch {
	case g.wait == 0 && answered > 0:
		g.wait, g.unloaded = wait, wait
	case lone:
		g.wait = (min(g.wait, 2*wait) + wait) / 2
	default:
		g.wait += (wait - g.wait) / 8
	}
}

// Wait is what the latest batches took.
func (g *gauge) Wait() time.Duration { return bound(g.wait, maxWait) }

// Queue is the least that calls have lately waited in queues.
func (g *gauge) Queue() time.Duration { return g.lag + g.queued }

func (g *gauge) silent() bool { return g.silence > 4*Period }

// NoteIdle says that the group serves, and no call is waiting as the period ends.
func (g *gauge) NoteIdle() { g.idle = true }

// noteStall takes a late review for a stall, and a second period in which calls have had no answer.
func (g *gauge) noteStall(elapsed time.Duration) {
	if g.steady = bound(g.steady, aftermath) + elapsed; elapsed >= 3*Period || g.answered <= 0 && g.silence > 0 && !g.idle {
		g.steady = 0
	}
}

func (g *gauge) measure(elapsed, queued time.Duration, overloaded bool) {
	g.wait, g.queued = g.Wait(), bound(queued, maxWait)
	if g.silence = bound(g.silence, maxWait) + elapsed; g.answered > 0 {
		g.silence = 0
	}
	if g.lag = bound(g.lag, maxWait) / 2; g.ages != (ages{}) { // A loop that read nothing may be idle, or stuck.
		g.lag = max(g.ages.young()-lap, 0)
	}
	g.measureHidden(overloaded)
	g.measureRate(elapsed, overloaded)

	switch g.stood, g.calm = bound(g.stood, interval), bound(g.calm, g.wait); {
	case g.Queue() <= prompt:
		g.stood, g.calm = 0, g.wait
	case g.batches != 0 || g.silence > time.Second: // What a short stall leaves may be gone at once.
		g.stood += elapsed
	}
	if g.empty = bound(g.empty, maxWait) + elapsed; g.Queue() > nextToNone || g.answered <= 0 {
		g.empty = 0
	}
	g.ages, g.batches, g.answered, g.lone, g.idle = ages{}, 0, 0, false, false
}

func (g *gauge) measureHidden(overloaded bool) {
	// Refusals shorten a queue, but leave the rate of answers. So if that has fallen instead, the group is only slow.
	slow := overloaded && g.rate < g.usual*3/4
	if !overloaded {
		g.usual = g.rate
	} else if slow {
		g.usual = 0
	}
	if g.unloaded = bound(g.unloaded, maxWait); g.lone || slow || g.wait < g.unloaded {
		g.unloaded = max(g.wait-g.queued, 0)
	}
	if !g.silent() {
		g.queued = max(g.queued, g.wait-g.unloaded-hidden)
	}
}

// measureRate is slow to believe a fall that a stall or the sockets may have caused.
func (g *gauge) measureRate(elapsed time.Duration, overloaded bool) {
	if !(g.rate >= 0 && g.rate <= maxCalls) {
		g.rate = 0
	}
	switch change := float64(bound(g.answered, maxCalls))/elapsed.Seconds() - g.rate; {
	case g.batches == 0:
	case change < 0 && (g.lag > g.wait || !overloaded && min(g.queued, g.wait) < patient+Period):
		g.rate += change / 16
	default:
		g.rate += change / 3
	}
}

// ages counts calls by how long they lay in their sockets, in steps of ageStep.
type ages [256]uint32

const ageStep = 8 * time.Millisecond

func (a *ages) add(age time.Duration) { a[bound(int(bound(age, maxWait)/ageStep), len(a)-1)]++ }

// young is the least age but for a sixteenth of the calls, since a few come by other ways than the sockets that are behind.
func (a *ages) young() time.Duration {
	var all, younger uint64
	for _, n := range a {
		all += uint64(n)
	}
	for i, n := range a {
		if younger += uint64(n); younger > all/16 {
			return time.Duration(i) * ageStep
		}
	}
	return 0
}
