package pace

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// readingTurn is how long reads may keep the machine from the rest of its mail.
const readingTurn = protocol.TickInterval

// After reads have taken over longTurn, none runs for restTicks. The leader orders nothing while
// entries wait to be applied, so without a rest a write would wait for the next long read as well.
const longTurn, restTicks = time.Second, 8

// maxPutOff is how many batches of reads the node waits for. It has given up any that are older.
var maxPutOff = 4 * protocol.DefaultLimits.Window

// Reading keeps a flood of reads from holding up the log. A read of thirty bytes can
// have a chunk of a megabyte checked, so only the clock can tell what a batch costs.
// A read is good at any later point of the log, so it is safe to put one off.
type Reading struct {
	putOff []waitingRead
	// rest counts down the ticks until reads may run again.
	rest uint8
	// longReads counts the reads that were put off and then took over longTurn.
	longReads uint8
}

type waitingRead struct {
	read  protocol.Read
	since time.Duration
}

// Machine is the state machine, as [Reading] drives it.
type Machine struct {
	Handle func(mail []any)
	// Uptime is a monotonic clock.
	Uptime func() time.Duration
	// Abandoned, if set, reports whether a batch has been given up, so that it need not run.
	Abandoned func(ticket protocol.Nonce) bool
	// Urgent, if set, reports whether renewals depend on a batch. Such batches have a turn of their own, and overtake the rest.
	Urgent func(ticket protocol.Nonce) bool
}

// Waited is for how long the first of the reads that are put off has been.
func (r *Reading) Waited(uptime time.Duration) time.Duration {
	if len(r.putOff) == 0 {
		return 0
	}
	return max(uptime-r.putOff[0].since, 0)
}

// Handle gives the machine its mail, and then the reads that were put off, but no
// more reads once they have had their turn. It reports whether any are left that may run now.
//
// Reads run in the order in which they came. Otherwise a client that repeats a long
// read would take every turn, since its next one arrives during the rest after its last.
func (r *Reading) Handle(mail []any, machine Machine) (more bool) {
	var spent, spentUrgently time.Duration
	turn := readingTurn
	// settle runs a read or drops it, unless it has to wait.
	settle := func(read protocol.Read, first bool) bool {
		used := &spent
		if machine.Abandoned != nil && machine.Abandoned(read.Ticket) {
			return true
		} else if machine.Urgent != nil && machine.Urgent(read.Ticket) {
			used, first = &spentUrgently, true
		}
		if !first || *used >= turn || r.rest > 0 {
			return false
		}
		began := machine.Uptime()
		machine.Handle([]any{read})
		*used += machine.Uptime() - began
		return true
	}
	for item := range slices.Chunk(mail, 1) {
		if read, is := item[0].(protocol.Read); !is {
			if _, tick := item[0].(replica.Tick); tick {
				r.rest = max(min(r.rest, restTicks), 1) - 1
			}
			machine.Handle(item)
		} else if !settle(read, len(r.putOff) == 0) {
			r.putOff = append(r.putOff, waitingRead{read, machine.Uptime()})
		}
	}
	waiting := r.putOff[max(len(r.putOff)-maxPutOff, 0):]
	r.putOff = nil
	for _, item := range waiting {
		before := spent
		if !settle(item.read, true) {
			r.putOff = append(r.putOff, item)
		} else if spent-before > longTurn && turn == readingTurn {
			// Those behind would time out if each long read had its turn and its rest. Until
			// the next tick they get only rations, so small ones are answered and others refused.
			// Now and then they keep their places instead, or a retry would always be behind again.
			if r.longReads++; r.longReads%4 != 0 {
				turn += spent
			}
		}
	}
	if spent+spentUrgently > longTurn {
		r.rest = restTicks
	}
	return len(r.putOff) > 0 && r.rest == 0
}
