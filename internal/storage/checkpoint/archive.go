package checkpoint

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/blobs"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// archivePin is the one pin that no tracked checkpoint has.
const archivePin blobs.Pins = 1 << maxTracked

// archive is any number of checkpoints whose blobs must stay, and of which nothing else is asked. They share
// one pin, which a pass gives to all that it finds under each root in turn.
//
// Invariant: while pinned is set, every blob of theirs that is here has the pin.
// Restored: passes go on for ever.
type archive struct {
	roots []checksum.Hash
	// begun counts the roots that this pass has come to, and todo is the nodes that it has yet to visit.
	begun int
	todo  []want
	// rest is the ticks until the next pass, or zero during one.
	rest int

	pinned, lacking bool
}

// Archive names more checkpoints to keep, beyond the few of [Store.Keep]. They are neither reported nor repaired.
func (s *Store) Archive(roots []checksum.Hash) {
	defer s.catch()
	if !slices.Equal(roots, s.archive.roots) {
		s.blobs.Unpin(archivePin)
		s.archive = archive{roots: slices.Clone(roots)}
	}
}

// doubt stops the cleaner until a new pass has ended.
func (a *archive) doubt() { *a = archive{roots: a.roots} }

func (a *archive) safe() bool { return a.pinned || len(a.roots) == 0 }

func (a *archive) tick() {
	a.lacking = a.lacking && len(a.roots) > 0
	if a.rest = min(a.rest, restTicks*len(a.roots)); a.rest == 1 {
		a.begun = 0
	}
	a.rest = max(a.rest, 1) - 1
}

// walkArchive visits a bounded number of nodes, and reports whether there were any.
func (s *Store) walkArchive() bool {
	a := &s.archive
	switch {
	case a.rest != 0 || len(a.roots) == 0:
		return false
	case len(a.todo) > 0:
	case a.begun < len(a.roots):
		if root := a.roots[a.begun]; root != s.emptyRoot() {
			a.todo = []want{{hash: root, height: merkle.Height}}
		}
		a.begun++
	default:
		// A file that cannot be read may have a node, and nobody knows what lies under that.
		a.pinned, a.rest = !a.lacking || s.blobs.Unread() == nil, restTicks*len(a.roots)
		s.blobs.Recount()
		return false
	}
	walker := checkpoint{pin: archivePin, round: round{todo: a.todo}}
	s.visitSome(&walker)
	a.todo, a.lacking = walker.todo, a.lacking || walker.lacked
	return true
}

// addTo tells the cleaner to risk none of the archive's blobs, and to try parity for those that are lacking.
func (a *archive) addTo(needs *blobs.Needs) {
	if needs.Whole |= archivePin; a.lacking {
		needs.Damaged |= archivePin
	}
}
