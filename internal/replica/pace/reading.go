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
	putOff []any
	// rest counts down the ticks until reads may run again.
	rest uint8
	// longReads counts the reads that were put off and then took over longTurn.
	longReads uint8
}

// Machine is the state machine, as [Reading] drives it.
type Machine struct {
	Handle func(mail []any)
	// Uptime is a monotonic clock.
	Uptime func() time.Duration
	// Abandoned, if set, reports whether a batch has been given up, so that it need not run.
	Abandoned func(ticket protocol.Nonce) bool
}

// Handle gives the machine its mail, and then the reads that were put off, but no
// more reads once they have had their turn. It reports whether any are left that may run now.
//
// Reads run in the order in which they came. Otherwise a client that repeats a long
// read would take every turn, since its next one arrives during the rest after its last.
func (r *Reading) Handle(mail []any, machine Machine) (more bool) {
	var spent time.Duration
	turn := readingTurn
	// settle runs a read or drops it, unless it has to wait.
	settle := func(item any) bool {
		if read, _ := item.(protocol.Read); machine.Abandoned != nil && machine.Abandoned(read.Ticket) {
			return true
		}
		if spent >= turn || r.rest > 0 {
			return false
		}
		began := machine.Uptime()
		machine.Handle([]any{item})
		spent += machine.Uptime() - began
		return true
	}
	for item := range slices.Chunk(mail, 1) {
		if _, read := item[0].(protocol.Read); !read {
			if _, tick := item[0].(replica.Tick); tick {
				r.rest = max(min(r.rest, restTicks), 1) - 1
			}
			machine.Handle(item)
		} else if len(r.putOff) > 0 || !settle(item[0]) {
			r.putOff = append(r.putOff, item[0])
		}
	}
	waiting := r.putOff[max(len(r.putOff)-maxPutOff, 0):]
	r.putOff = nil
	for _, item := range waiting {
		before := spent
		if !settle(item) {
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
	if spent > longTurn {
		r.rest = restTicks
	}
	return len(r.putOff) > 0 && r.rest == 0
}
