package server

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// readingTurn is how long reads may keep the machine from the rest of its mail.
const readingTurn = protocol.TickInterval

// maxPutOff is how many batches of reads the node waits for. It has given up any that are older.
var maxPutOff = 4 * protocol.DefaultLimits.Window

// reading keeps a flood of reads from holding up the log. A read of thirty bytes can
// have a chunk of a megabyte checked, so only the clock can tell what a batch costs.
// A read is good at any later point of the log, so it is safe to put one off.
type reading struct{ putOff []any }

// handle gives the machine its mail, and then the reads that were put off, but no
// more reads once they have had their turn. It reports whether any are left.
func (r *reading) handle(mail []any, machine func([]any)) (more bool) {
	var spent time.Duration
	earlier := r.putOff
	r.putOff = nil
	for _, list := range [][]any{mail, earlier} {
		for item := range slices.Chunk(list, 1) {
			if _, read := item[0].(protocol.Read); !read {
				machine(item)
			} else if spent < readingTurn {
				began := time.Now()
				machine(item)
				spent += time.Since(began)
			} else if len(r.putOff) < maxPutOff {
				r.putOff = append(r.putOff, item[0])
			}
		}
	}
	return len(r.putOff) > 0
}
