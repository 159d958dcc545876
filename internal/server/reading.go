package server

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

// readingTurn is how long reads may keep the machine from the rest of its mail.
const readingTurn = core.TickInterval

// mostPutOff is how many batches of reads the core waits for. It has given up any that are older.
var mostPutOff = 4 * core.DefaultLimits.Window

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
		for piece := range slices.Chunk(list, 1) {
			if _, read := piece[0].(core.Read); !read {
				machine(piece)
			} else if spent < readingTurn {
				began := time.Now()
				machine(piece)
				spent += time.Since(began)
			} else if len(r.putOff) < mostPutOff {
				r.putOff = append(r.putOff, piece[0])
			}
		}
	}
	return len(r.putOff) > 0
}
