package server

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

// reading keeps a flood of reads from holding up the log. A read of thirty bytes can
// have a chunk of a megabyte checked, so only the clock can tell what a batch costs.
// A read is good at any later point of the log, so it is safe to put one off.
type reading struct {
	putOff []any
	// rest counts down the ticks until reads may run again.
	rest uint8
	// abandoned, if set, reports whether a batch has been given up, so that it need not run.
	abandoned func(ticket protocol.Nonce) bool
}

// handle gives the machine its mail, and then the reads that were put off, but no
// more reads once they have had their turn. It reports whether any are left that may run now.
func (r *reading) handle(mail []any, machine func([]any)) (more bool) {
	var spent time.Duration
	earlier := r.putOff
	r.putOff = nil
	for _, list := range [][]any{mail, earlier} {
		for item := range slices.Chunk(list, 1) {
			switch read, ok := item[0].(protocol.Read); {
			case !ok:
				if _, tick := item[0].(replica.Tick); tick {
					r.rest = max(min(r.rest, restTicks), 1) - 1
				}
				machine(item)
			case r.abandoned != nil && r.abandoned(read.Ticket):
			case spent < readingTurn && r.rest == 0:
				began := time.Now()
				machine(item)
				spent += time.Since(began)
			case len(r.putOff) < maxPutOff:
				r.putOff = append(r.putOff, item[0])
			}
		}
	}
	if spent > longTurn {
		r.rest = restTicks
	}
	return len(r.putOff) > 0 && r.rest == 0
}
