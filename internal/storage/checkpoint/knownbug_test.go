package checkpoint

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// No fix is possible: a replica that has nothing must be sent every byte.
func TestKnownBugARefillCannotBeatItsLink(t *testing.T) {
	const promised = 1200 // ticks in 30 s
	g := newGroup(t, 2, 0)
	root := g.save(1)
	g.narrow(int(g.state.Size())/(3*promised/2) + 1)
	g.stores[0].Want(roots(root))
	began := g.now
	g.untilHeld(root, 10*promised, 0)
	var wrong error
	if took := g.now - began; took > promised {
		wrong = fmt.Errorf("a refill took %d s over a link that carries the state in 45 s", took/40)
	}
	knownbug.Shows(t, wrong)
}
