package sim

import (
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// noteCrashed is the simulator's own: scrambled memory crashed the process.
const noteCrashed core.NoteKind = "crashed"

// referee watches every step, and knows what no replica can: who was corrupted.
type referee struct {
	// strict is set while corruption has never covered more than a minority, so
	// that consensus itself must hold and the epoch stay.
	strict bool
	// judgeFrom is when the clients' history starts to count.
	judgeFrom time.Duration
	// hurt is the replicas that were corrupted and may not have healed, and
	// away those that are kept down.
	hurt, away core.Seats

	committed map[uint64]sum.Hash
	proposed  map[core.Point]sum.Hash
	vows

	faults map[string]int
	notes  map[core.NoteKind]int
	// explained counts those in which a replica, as it starts, tells of damage done to it.
	explained map[core.NoteKind]int
	lastNote  time.Duration
	troubles  int
}

func newReferee() referee {
	return referee{
		strict: true, faults: map[string]int{}, notes: map[core.NoteKind]int{}, explained: map[core.NoteKind]int{}, vows: newVows(),
		committed: map[uint64]sum.Hash{}, proposed: map[core.Point]sum.Hash{},
	}
}

func (r *referee) note(n *node, note core.Note) {
	n.group.tell(n, "%s: %s", note.Kind, note.Detail)
	r.notes[note.Kind]++
	if r.hurt.Has(n.seat) && note.Kind == core.NoteRecordLost && strings.HasPrefix(note.Detail, "its disk does not reach") {
		r.explained[note.Kind]++
	}
	r.lastNote = n.group.now
}

// watch checks the invariants that a client might take long to see broken.
func (r *referee) watch(n *node, mail any) {
	g := n.group
	if r.strict {
		r.watchVows(n, mail)
	}
	switch mail := mail.(type) {
	case core.Apply:
		if !r.strict || r.hurt.Has(n.seat) {
			return
		}
		if other, ok := r.committed[mail.Position]; ok && other != mail.Hash {
			g.fail("the log forks: %v applies %v, where another entry was committed", n, mail.Point())
		}
		r.committed[mail.Position] = mail.Hash
	case core.Write:
		if g.random.IntN(64) == 0 {
			g.donors.keep(g, new(mail.Mark))
		}
	case core.Send:
		e, ok := mail.Message.(*core.Entry)
		if !ok {
			return
		}
		g.tell(n, "proposes %v with %d batches, base %d", e.Point(), len(e.Batches), e.Base.Position)
		if !r.strict {
			return
		}
		place := core.Point{Ballot: e.Certificate.Ballot, Position: e.Position}
		if other, ok := r.proposed[place]; ok && other != e.Hash {
			g.fail("%v proposes a second entry for %v", n, place)
		}
		if r.proposed[place] = e.Hash; e.Epoch != 1 {
			g.fail("%v opens epoch %d, though no more than a minority was corrupted", n, e.Epoch)
		}
	}
}

// forbid fails a run that has made repairs for which its faults gave no cause.
func (g *Group) forbid(kinds ...core.NoteKind) {
	for _, kind := range kinds {
		if g.referee.notes[kind] > g.referee.explained[kind] {
			g.fail("a replica noted %q, and no fault was of that kind", kind)
		}
	}
}

// Whatever the counters say, a replica never holds more than this for the usual length of log.
const mostMemory, mostDisk = 4_000_000, 4 << 20

func (g *Group) checkBounds(n *node) {
	scale := 1
	if g.strained() {
		scale = n.config.Core.Log / limits.Log
	}
	if n.up() {
		if size := footprint(n.process); size > scale*mostMemory {
			g.fail("%v holds %d bytes of memory", n, size)
		}
	}
	if size := n.log.Used() + n.checkpoints.Used() + n.marks.Used(); size > int64(scale)*mostDisk {
		g.fail("%v holds %d bytes of disk", n, size)
	}
}
